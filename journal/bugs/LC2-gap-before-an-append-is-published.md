# LC2. A file can be renamed though the gap before an append gives `EIO`

Status: open

It is the price of the rule for [an append beside a silent holder](../claims-in-use.md#an-append-beside-a-silent-holder).

## How it shows

A node with unsynced writes is silent for 15 s, and another appends to the file. The append goes after all that was claimed, and the claimed bytes that nobody wrote give `EIO`.
They still do after the node has returned and stored its writes, or a rerun has rewritten them. By then a rename succeeds, so the file can replace a good one. No read gives a wrong byte.

## Cause

The appender marks the claimed bytes as unwritten, so that a release cannot turn them into zeros in the middle of a log. Only a write or a truncate removes that mark.
A rename looks for open claims, and not for such marks.

## Fix

None has been tried. A rename could look for the marks too. That would report the gap, and not repair it.

## Test

`known_bug_lc2_a_file_that_can_be_renamed_after_an_append_can_be_read` in `crates/node/tests/service/streams/appends.rs`.
