# D91. Two mounts that have dirtied one page wait for each other

Status: open. It costs time, and the bytes came out right in every run

## How it showed

Two mounts mapped one file, and each stored to a different byte of its first page. The first `msync` took 22.5 s.

## Cause

By reading: a page's write-back is answered only once the other mount has evicted that page. That eviction writes the other's page back, which waits for the first mount's eviction, and that for its own write-back.
Only the limit on an eviction ends it.

## Fix

None yet. A write-back could be answered before its watchers have evicted, if `fsync` and `close` then waited for them with no page locked.

## Test

`known_bug_d91_…` in `cli/tests/cluster/mounted/mappings.rs`.
