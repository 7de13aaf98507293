# A11. A mount that has lost a buffer refuses bytes that another node has saved since

Status: open, not tried

## How it showed

A mount was frozen for 19 s with a write in its buffer. Another node overwrote those bytes and called `fsync`. With every server up, each later read of them on the first mount gave `EIO`, through new descriptors too (P11).
No answer is wrong, and other nodes read the bytes.

The promise check had excused this. It let a mount refuse any bytes to which it had lost a write, and did not ask whether that write was still the latest.

## Cause

The mount must not return what lay beneath a lost write ([C8](C8-read-after-a-loss-is-stale.md)), and it cannot tell that from a later write. The lost write never got a version, and a compaction
gives old bytes a new one.

## Fix

None yet. The service could tell the mount the epochs with which it fenced the file, since another writer's record of those or later ones is later than the loss. That would hold only until the chunk is compacted,
so compacted records would also have to say which of their bytes are that new.

## Test

`known_bug_a11_…` in `node/tests/service/losses.rs`, and `lapses` in `audit/runs`.

## Cost

None.
