# L6. A write that never returned left its file longer, with zeros

Status: fixed

## How it showed

A client died in an append, one server was lost, and another restarted. Somebody called `stat`, and later the operator removed the lost server. The file was then as long as the append
would have made it, and ended in zeros that nobody had written. The checker had been taught to allow that.

## Cause

The append might have returned, so the size had to cover it, and a member extended the file for good with an empty record. Once the append was dropped, its range was a hole.

## Fix

Before it extends a file, a member stores `Fact::Unwritten` for the new bytes on a quorum. Lookups return the fact. A read fails with `EIO` if it meets such a byte that no record and no later
truncate covers, a compaction that would turn one into a zero is given up, and `fsck` lists the range. If the write is filled in after all, its bytes hide the fact. A file is now extended only when a
size is waited for, and no longer for a reader of the bytes. The checker's excuse is deleted.

| Option | Why not |
|---|---|
| Let `stat` wait | Every open waits with it, so one write would hold up its whole file, and its truncation too. |
| Let the size shrink when the write is dropped | Clients tell holes from the end of a file by a size that only a truncate lowers. |
| End the doubt without an operator | The model refutes the rule that was proposed: see [L4](L4-one-loss-blocks-saved-bytes.md). It would not have covered appends either. |

## Test

In `sim/src/scenarios/doubts.rs`: `the_bytes_of_a_dropped_write_that_a_size_has_covered_never_read_as_zeros`, and `a_dropped_write_that_no_size_has_covered_leaves_nothing_behind`.
On real mounts: `only_the_bytes_in_doubt_wait_until_a_dead_server_is_removed`.

## Cost

Such a file cannot be read to its end until the range is written again or cut off, and its chunk is not compacted across the range. A new fact and table, and a field each in
`Found`, `Decide` and the row of a file.
