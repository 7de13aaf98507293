# M8. A lost+found file lost the size that fallocate gave it

Status: fixed

## How it showed

Files that had been extended by `fallocate` came back from `fsck` with the size of their data.

## Cause

`fallocate` stores a record with no bytes. `fsck` looked only for records with bytes, so its layout could leave that record's group out, or begin with a group that had not heard of the spill.

## Fix

The layout must now put such chunks where they are, too. If none does, as when a file with a unit of its own has no bytes at all, `fsck` extends the file under the layout that it has, to the size
that the groups with its chunks report. It does that before it links the file, and with no truncate.

In that second case the old chunk stays where the new layout does not put it, and later runs of `fsck` called it misplaced. They now look such a chunk up, and pass over it if a witness set shows that it has
no bytes, and the file is at least as long as its group says, or has been truncated since.

## Test

`a_file_in_lost_and_found_keeps_the_size_that_fallocate_gave_it`, on real processes, and `fsck_finds_no_problem_in_a_fallocated_file_in_lost_and_found` in `sim/src/scenarios/checking.rs`.

## Cost

Two size queries for each file that is linked, and a lookup and two more for each misplaced chunk.
