# PW3. Two unreadable blocks that held nothing kept a server from starting

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

8 KiB of bad sectors in the space that is written ahead of the log stopped every start.

## Cause

Recovery counted unreadable blocks anywhere after the log's end, because they might hide a batch.

## Fix

It does not count them if an end marker or a stamp shows that the next batch was never durable. Over 16 bad blocks in one MiB are still refused, as a failing drive.

## Test

`unreadable_blocks_ahead_of_the_log_do_not_keep_it_from_opening`.

## Cost

None.
