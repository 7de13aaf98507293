# PG2. Unsynced stores make the watchdog start thousands of threads

Status: open, for one thread a page, up to 4,608 for a mount.

Found by independent testing of the fixes for mappings, by a model, at b0f8b60.

## How it showed

A mount with 8 MiB of dirty pages paused for 5 s. The machine ran out of tasks, and the mapper of another file got `SIGBUS` on a page that another node had added. In another run the watchdog aborted. Each was seen once.

## Cause

An eviction sleeps at each dirty page until the mount answers, so reaching the pages behind takes two threads a page, up to 8,192 for each lapse. [Sizes became far](KE9-sigbus-during-a-pause.md) only after that.

## Fix

Sizes become far after 100 ms at the latest. Each server's session lapses by itself, and each lapse started its own threads. They are now shared, under one limit, and 16 pages are split at once. The watchdog no longer ends if it cannot start one.

With 64 dirty pages and four servers paused in turn, it had 397 threads, and now has 80. This was not tried at the size that showed it.

## What is left

The threads. No notification passes a locked page, and each holds its page until the mount answers. Beyond about 4,000 dirty pages, those behind stay readable and stale, and a smaller limit would make that likelier.

## Test

`known_bug_pg2_…` counts the threads for 32 pages. `as_root_lapses_at_several_servers_…` plays [`pg2.py`](../../testing/scenes/tests/pg2.py).

## Cost

Not measured.
