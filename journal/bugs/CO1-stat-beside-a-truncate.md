# CO1. A `stat` that met a truncate showed an old `mtime`

Status: fixed

Found by independent testing of the core against every promise, by a model, at e16078b.

## How it showed

In about one of 100 truncates on another node, `stat` gave the new size with an `mtime` from before writes that had returned.

## Cause

The inode was fetched before the truncate, and the servers were measured after it. The truncate had ended the writes' stamps, so the old inode's time stood.

## Fix

A measure names its generation, and an inode that is older is fetched again.

## Test

`a_stat_that_meets_a_truncate_shows_no_mtime_from_before_the_last_write`.

## Cost

One more request, in that race alone.
