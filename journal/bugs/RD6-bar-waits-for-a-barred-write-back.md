# RD6. A truncate beside two nodes' mapped stores stalled for 20 s

Status: fixed

Found by independent testing of the core, by a model, at 0a51b52.

## How it showed

On each of two nodes, a process stored scattered words to one page of a 5 MiB file and called `msync`, while others set the file's size with `ftruncate`. With no fault, some calls took 16 to 25 s, and so did calls on those mounts' other mapped files.

## Cause

The bar of a truncate to beyond a file's first chunks comes with a [widening](../widths.md), and a member answered that only once each mount that watches the file's end had taken note.
A mount takes its notices one batch at a time. If it was evicting a dirty page, the write-back waited for the bar, and the bar for the mount. The leader's log showed bars that timed out and were lifted.

## Fix

The leader's widening tells the watchers, but does not wait for them. The cut still does, and so does each writer's own widening. Nothing else makes the file longer.

## Cost

None is known.

## Test

`a_bar_that_widens_a_file_waits_for_no_watcher_and_its_cut_does` in `node/tests/service/mapped_truncates.rs`.
