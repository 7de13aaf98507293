# RD2. A killed truncate dropped a later store that `msync` had confirmed

Status: fixed

Found by independent testing of the core, by a model, at 0a51b52.

## How it showed

A process was killed in `ftruncate(fd, 0)`, after the commit and before the cut had reached the file's group. Another node then stored to its shared mapping, and `msync` and `fsync` succeeded. The file ended with 0 bytes.

It did not matter whether the write-back began before the cut or was set off by its eviction, or whether the mapping was on the truncate's own node. An `msync` that had failed at its deadline also succeeded when it was repeated.

## Cause

A bar holds back writes, but not stores. A write-back leaves out the stores beyond the file's end, as it must if they raced with a truncate. Nothing told those from stores that were made after the truncate's caller had gone.

## Fix

A caller that is still alive once its cut is complete tells the metadata service, as the cut's *witness*. A complete cut has evicted every page that it cuts off, so each store that it dropped was made during or before the call.

A write-back that leaves stores out notes the cut on the descriptors that may have stored. Their next `msync`, `fsync` or `close` asks for the witness. If none comes within 10 s of the cut, that call and all later ones give `EIO`.
The store cannot be saved: had the truncate come first, it would have given `SIGBUS`.

[`cut_stores.cc`](../../testing/model/cut_stores.cc) models the rule.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Evict at the bar, and make faults wait for it | The eviction's write-back waits for that same bar. Reads of mappings would also wait for truncates. |
| Fail a write-back that meets a bar | Live truncates would cause errors. |
| Ask whether the truncater is still waiting | The service hears of a death late. And a mount that was cut off writes back only after a live truncater has returned. |
| Keep witnesses in the leader's memory | After an election, either a loss is silent or a live truncate causes an error. |
| Let the stores make the file longer | The same witness is needed, or a live truncate would be undone by older stores. |

## Cost

A truncate takes one more round trip and commit. Callers that share a cut need the commit only until one of them has made it.

Unsynced stores from *before* a killed truncate also give `EIO` if it cuts them off, because a mount cannot tell when a store was made.
A sync whose stores were cut off needs the metadata service.

A metadata restore forgets which of the cuts since its backup had no witness.

## Test

`as_root_no_msync_vouches_for_a_store_that_a_killed_truncate_cuts_off` plays [`rd2.py`](../../testing/scenes/tests/rd2.py).
`node/tests/service/mapped_truncates.rs` has `a_truncate_that_is_killed_at_any_moment_drops_no_later_store_in_silence` and `live_truncates_that_race_with_write_backs_fail_no_sync`.
