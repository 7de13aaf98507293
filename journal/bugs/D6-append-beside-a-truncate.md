# D6. An append beside a truncate left a hole of zeros

Status: fixed

## How it showed

One node appended lines while another emptied the file. Now and then the file began with zeros, which no order of the two calls gives.

## Cause

An append measures the file and then writes. If a truncate came in between, the write moved on to the new generation at its old offset.

## Fix

An append's records stay in the generation that it measured (`File::write_at_end`). A truncate that comes in between is then ordered after
it, and cuts it off wholly, in part or not at all. The measure waits for a bar, so that truncate's caller was alive after the append began.

## Test

`an_append_beside_a_truncate_lands_before_it_or_after_it_and_leaves_no_hole`, in `node/tests/service/late_truncates.rs`.

## Cost

No more rounds. An append gives EIO if it is held up while the file is truncated to beyond its offset and its chunk is then compacted.
