# WA1. An appender was killed with its mount, at any point of its hold

Status: fixed

Found by [the promise check](../promise-check.md#after-the-fixes-to-mappings-restores-and-elections), at 9b5a378, in the run `all`.

## How it showed

A client was 60 ms into an append when its mount was killed, and got `SIGKILL`. The record cannot tell this bug from [WA2](WA2-writer-dies-as-it-is-seized.md). Both repeat on real processes.

## Cause

After another node's append, the mount holds the caller to [correct its position](D70-position-after-an-append.md). [EX9](EX9-held-writers-die-with-their-mount.md) spared a held caller only around chosen waits, and that seek was not one.
Yet it is a request to the mount, and can wait for the position's lock without limit. The `fstat` for a dead guest's claim was another such wait.

## Fix

The hold itself spares every 64-bit write as soon as it has stopped, and puts the result back as its last step (`fuse/src/caller/hold.rs`). So no user of a hold can forget to, and nobody is killed at its end.
After `umount -f` the append fails too, where its caller was killed.

## Test

`as_root_an_appender_outlives_a_mount_that_is_killed_…` and the test before it, in `cli/tests/cluster/mounted/endings.rs`.

## Cost

Five more `ptrace` calls for an append that follows another node's. Not measured.
