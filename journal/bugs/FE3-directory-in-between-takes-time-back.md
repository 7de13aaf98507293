# FE3. A directory in between can take a longer time back from entries of the trash

Status: fixed

Found by independent testing of the fixes for the trash, by a model, just after that of [FC9](FC9-changed-setting-takes-time-back.md).

## How it shows

The root keeps 10 s. After `rm a/sub/result`, `trash set a --keep 1d` gives the entry a day. Then `trash set a/sub --keep 5s`, or `mv a/sub .`, has it expire after its first 10 s.

## Cause

An entry passes to a longer setting only when its time is up. The search stops at the nearest setting, and goes by where the directories are then. Only a directory's own earlier settings are remembered, not inherited ones.

## Options

| option | verdict |
|---|---|
| Fix each entry's expiry at its deletion | Not built. It is the simplest rule, but it undoes [OR11](OR11-longer-keep-misses-earlier-entries.md) and [UG5](UG5-longer-keep-misses-earlier-entries.md): someone who notices a bad `rm` could no longer buy time with `--keep`. |
| Refile every entry when a setting is lengthened | Not built. One command would have to walk a whole subtree. |
| Store the inherited time on the directory that stops inheriting it | Kept. |

## Fix

A change that can cut a directory off from a setting compares the promises above it before and after, and stores each lost one as a past setting of that directory (`keeping_times` in `meta/src/namespace/trash/lifetime.rs`).
Those changes are a new setting, a rename, and a third that the report did not have: restoring a removed directory to another place while entries remain in it.

Old commands in the log must keep their old effect, so the rule starts with a command of its own.

## Test

`entries_keep_an_inherited_time_…` in `crates/node/tests/service/trash.rs` has all three, and checks that later deletions get the shorter time. [`fe3.py`](../../testing/scenes/tests/fe3.py) has the first two on real processes.

## Cost

While the trash has entries, a directory's rename walks up to the nearest setting twice. It stores a row only if it leaves a longer setting. Neither was timed.
