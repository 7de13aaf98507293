# SC12. A paused `--subdir` mount acted outside its directory as it woke

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

The mount was paused past its lease, and a tree was moved out. Processes that sat one level down in that tree then read one file and deleted another.

## Cause

The mount checked that a directory was still inside only after a recall had failed. A woken mount hears its recalls a moment after the first calls, and an ancestor's move does not change a directory's `ctime`.

## Fix

A mount of a subdirectory checks every directory that a path starts from or passes through, from the end of its lease until all places are claimed again and every recall is followed.

## Test

`a_mount_of_a_subdirectory_that_wakes_reaches_nothing_that_has_left_meanwhile`, in `cli/tests/cluster/mounted/confinement.rs`.

## Cost

For some seconds after a lapse or an election, such a mount walks up from each directory. Not measured. The end of the lease is told by the node's two clocks, so a virtual machine that was frozen with both stopped is covered only from its next renewal.
