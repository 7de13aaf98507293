# RE2. A read of holes never returned while another node kept lengthening the file

Status: fixed

Found by independent testing of the data path, by a model, at e16078b.

## How it showed

One program added slots with `ftruncate`. Another node's read of bytes that no longer changed outlasted four deadlines.

## Cause

A hole counted as zeros only if no truncate at all had come between the size and the lookups.

## Fix

Once the read has measured the size itself, only a truncate that reaches into its range makes it start again.

## Test

`holes_are_read_while_another_node_keeps_lengthening_the_file`.

## Cost

None.
