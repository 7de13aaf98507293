# K12. `access` can ignore `chattr +i` or root-squash on a directory

Status: open

## Who found it

A review of the mount's checks of rights. It was a known issue with no id and no test.

## How it shows

`access` calls such a directory writable if the path has `..` below `/proc/self`, or an uncached step on an overlay. Opens and changes are still refused.

## Cause

The mount follows the caller's path itself, to learn whether the call ends at that directory (`fuse/src/caller/paths.rs`). At those steps it gives up, and the kernel judges by the mode alone. [kernel-rights.md](../kernel-rights.md#access-and-a-squashed-root) says why.

## Proposed fix

Refuse a call whose path the mount cannot follow.

It was not reached, so nothing has been tried.

## Test

`known_bug_k12_…` plays [`k12.py`](../../testing/scenes/tests/k12.py).
