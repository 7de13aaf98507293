# TO6. `fsck PATH` through a `--subdir` or bind mount checks another directory

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

With `/projects/ice` mounted, `fsck MOUNT/runs` checked `/runs`, and said "Nothing is lost" of a directory that had an unreadable file.

## Cause

The command took the top of the mount for the root of the file system.

## Fix

It asks the mount for its cluster and the path's inode, refuses another cluster's, and walks from that inode. A path in a mount that does not exist is an error, and is no longer tried from the root.

## Test

`fsck_checks_what_a_path_in_a_mount_of_a_subdirectory_leads_to`, in `cli/tests/cluster/mounted/confinement.rs`.

## Cost

None.
