# HI1. A killed unlink or rename lands late, and destroys a newer checkpoint

Status: fixed

## How it showed

Independent testing of histories under faults, by a model, at e16078b. A job was killed in `unlink` while its link dropped packets. Its successor saved the checkpoint, and the unlink then deleted it.

## Cause

A change to a name or an attribute carried nothing that ended with its caller.

## Fix

Every change carries the last position that its client heard of while the caller lived. The leader refuses it if it could undo anything later, or if its lease has lapsed. See [late-names.md](../late-names.md), which also says what is left.

## Test

`late_names::` in `crates/node/tests/service`.

## Cost

One more commit for a change that meets a recent one, and for an unlink, rename or `utimes` of a file that has a writer or was closed in the last 100 ms. The leader walks to the root for each change. Not measured.
