# MP5. Unwritten stores landed over a write by a node whose clock was behind

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

As in [AP2](AP2-unwritten-stores-land-late.md), but the later writer's clock was two minutes behind.

## Cause

That of [MP4](MP4-early-write-taken-for-late.md).

## Fix

That of MP4.

## Test

`other_nodes_writes_are_dated_rightly_whatever_their_clocks_say`.
It fails with the fix undone.

## Cost

None.
