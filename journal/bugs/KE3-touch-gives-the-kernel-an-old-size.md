# KE3. `touch` or `chmod` gave the kernel an old size

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

In the scene of [KE1](KE1-stat-zeroes-mapped-bytes.md), 8 to 36% of another node's synced bytes became zeros. Stores to new pages were lost, or got `SIGBUS`.

## Cause

The reply's size was measured beside the change. The kernel takes it even if the mount has raised the size since, and discards what lies beyond.

## Fix

The reply has the size that the kernel has, and no later growth counts until the inode's lock has passed on ([the rule](../sweeps.md)). The same goes for `link`. A truncate of a mapped file measures it again before it replies.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_touch_beside_a_mapping_…` and `a_link_beside_a_mapping_…`.

## Cost

Not measured. After such a call, the next write that makes the file longer waits until a thread of the mapping node has had the inode's lock.
