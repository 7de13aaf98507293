# K12. `access` can ignore `chattr +i` or root-squash on a directory

Status: fixed

## Who found it

A review of the mount's checks of rights. It was a known issue with no id and no test.

## How it shows

`access` calls such a directory writable if the path has `..` below `/proc/self`, or an uncached step on an overlay. Opens and changes are still refused.

## Cause

The mount follows the caller's path itself, to learn whether the call ends at that directory (`fuse/src/caller/paths.rs`). At those steps it gives up, and the kernel judges by the mode alone. [kernel-rights.md](../kernel-rights.md#access-and-a-squashed-root) says why.

## Fix

The walk no longer gives up. At `..` from the caller's own directory, it goes back to the caller's `/proc`.

On an overlay it took only cached steps, because the caller may be inside that very lookup, waiting for the mount. The caller's kernel stack in `/proc` shows whether it is. If not, the walk takes the step.
If so, the request is the overlay's, and not the call's last check. A mount that may not read the stack gives `EACCES`, and so does any at another user's link in `/proc`.

To refuse every such path, as was proposed, would have failed `test -w` in a container whose image lies under an immutable directory.

## Test

`as_root_access_heeds_an_immutable_directory_by_any_path` in `cli/tests/cluster/mounted/trash.rs`.

## Cost

A mount that is not root's on the host can refuse such a path although it only passes through the directory.
