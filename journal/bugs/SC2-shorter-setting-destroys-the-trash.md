# SC2. `trash set --keep 0` destroyed what was in the trash

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A directory's owner set `--keep 0` for 5 s. Another user's file, deleted under `--keep 3d`, was gone.

## Cause

An entry's end came from its policy's present time, which the setting replaced.

## Fix

A shorter setting turns the old policy off, as `--off` does, and begins a new one under a spare key. The old entries stay under the old policy. Logs of format 11 keep their effect, because the rule depends on a row that a new command writes (`namespace/rules.rs`).

## Test

`a_shorter_setting_leaves_earlier_entries_their_time`, in `node/tests/service/trash.rs`. The simulator's scenes cleaned up by shortening the time. They now shorten it before they delete, or discard their entries.

## Cost

Two small tables. Whoever wants the room back at once must run `trash empty`.
