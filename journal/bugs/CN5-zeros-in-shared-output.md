# CN5. A follower read zeros from output that two processes shared

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

With `{ a & b; } > out` under `stripeline run`, a reader of `out` was given about a MiB of zeros. The finished file had none.

## Cause

A direct write moved the position past its range, and then let go of it. The other process's next line landed beyond that range first.

## Fix

The move is now a claim that the mount knows of (`fuse/src/kernel/claims.rs`). A write that starts at its end waits for it, and so does a seek to the end.
Only the process that opened a file may claim, so a shell's redirected output goes through the kernel, and a killed command leaves no gap in it. See [the options](../deputies.md#writes-at-a-shared-position).

## Test

`a_write_at_a_shared_position_lands_only_after_the_one_before_it` and `no_write_at_a_shared_position_follows_the_gap_that_a_killed_writer_has_left`.

## Cost

Three more requests to the mount for a direct write at the position. Inherited and contended positions lose the direct path. Not measured. See also DI3.
