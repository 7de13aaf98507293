# O31. A `fallocate` or a short write could be filled in after a lock's fence had passed it by

Status: fixed

## How it showed

In the model, a dead holder's `fallocate` landed after its lock had passed on (S7), or was seen and then dropped (S6). A write with bytes in fewer than k columns did the first beside one wiped disk.
In the simulator, both were filled in after three members of four had reported their epoch as settled.

## Cause

The fence rests on this: a member that reports an epoch as settled keeps no fragment of it, so fewer than k seats do. But a fragment with no bytes was made without asking anybody.
A member that restarted and inherited the header counted as a source, and the decoding then succeeded.

## Fix

- A record with no bytes is staged like any other, and so is an extension over a write in doubt. The special rule of [L4](L4-one-loss-blocks-saved-bytes.md) for it is deleted.
- Before the settler fills in a record that has an empty fragment, k seats must say that they keep theirs (`fill_in` in `store/src/workers/settle.rs`).

A second poll, to hear whether the epoch has been settled meanwhile, was tried in the model. It fails S6: the record can be filled in and read before the group is told, and then dropped because nobody has marked it.

A short write cannot replace a later one ([L3](L3-dead-write-replaces-later-one.md)) in this way. Since [A10](A10-first-write-in-doubt.md), no member holds a record before its intent is on a quorum.

## Test

`a_fallocate_is_not_filled_in_once_…` and `a_short_write_is_not_decoded_from_empty_fragments_…` in `sim/src/scenarios/overwrites.rs`. They take the fence's first step by hand, and do not let the lock pass on.
In the model, `without-staging-empty` and `without-counting-keepers` fail S7, and `staged-lock-wipe-2+2` passes.

## Cost

`fallocate` takes one more round. A `fallocate` or a short write can now be in doubt wherever a long write can, as beside a lost server and an old disk. While a `fallocate` is, its file cannot be
measured or opened until the awaited server returns or is removed. No format changes.
