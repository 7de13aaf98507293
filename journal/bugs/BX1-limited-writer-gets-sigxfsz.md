# BX1. A lone writer under `ulimit -f` got `SIGXFSZ` on a blind mount

Status: fixed

Found by independent testing of container mounts, by a model, at 9cbee78. It came with [the push of sizes](../blind-mounts.md).

## How it showed

A node's only writer of a log turned `O_APPEND` on, as `make` does, after another node had appended. It was killed. A reader on its own node, such as `tail -f`, had the same effect by reading of the code.

## Cause

Growth from elsewhere made the size far, so that limited ranks would not wait for each other. So did any other open. The kernel checks an append's offset against the limit.

## Fix

The size stays near, and follows the end, for as long as a limited caller has been the node's only writer (`is_lone_and_limited` in `fuse/src/kernel/size/state.rs`). It still becomes far during an outage, and beside a second writer: see [D90](D90-far-size-shows.md).

## Test

`as_root_a_lone_limited_writer_turns_to_appending_…` in `cli/tests/cluster/mounted/blind.rs`.

## Cost

Each write that extends the file waits for every such node. That is a job with one rank a node, on blind mounts, under `ulimit -f`. Not measured.
