# M8. A lost+found file lost the size that fallocate gave it

Status: partly fixed. The size is kept, but `fsck` can then call the old, empty chunk misplaced.

## How it showed

Files that had been extended by `fallocate` came back from `fsck` with the size of their data.

## Cause

`fallocate` stores a record with no bytes. `fsck` looked only for records with bytes, so its layout could leave that record's group out, or begin with a group that had not heard of the spill.

## Fix

The layout must now put such chunks where they are, too. If none does, as when a file with a unit of its own has no bytes at all, `fsck` extends the file under the layout that it has, to the size
that the groups with its chunks report. It does that before it links the file, and with no truncate.

## What is left

In the second case, later runs of `fsck` call the old chunk misplaced until the file is deleted, though nothing is lost. That breaks P56.

A fix is left to try: look a misplaced chunk up, as `orphans::locate` does, and pass over it if it has no bytes and the file's size covers it.

## Test

`a_file_in_lost_and_found_keeps_the_size_that_fallocate_gave_it`, on real processes.
`known_bug_m8_…` in `sim/src/checking.rs` shows what is left.

## Cost

Two size queries for each file that is linked.
