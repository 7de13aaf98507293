# MP4. A write by a node whose clock was ahead cost later stores

Status: fixed

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

A node whose clock was two minutes ahead wrote a file. Another mapped it, and its `msync` failed in an outage. The repeat gave `EIO`, though nobody had written since.

## Cause

[AP2](AP2-unwritten-stores-land-late.md)'s fix dated other nodes' writes by their versions, which come from their own clocks.

## Fix

It goes by each record's time, which the writer corrects by the servers' clocks.

## Test

`other_nodes_writes_are_dated_rightly_whatever_their_clocks_say`.
It fails with the fix undone.

## Cost

None.
