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

The watchdog also leaves an eighth of the threads that the machine and its cgroup have free, and a quarter of its `ulimit -u` (`fuse/src/watchdog/headroom.rs`). So the daemon can still start some when it resumes, and so can programs.
It leaves no more, because each thread that it does without is a page that may stay stale.

## What is left

The threads. No notification passes a locked page, and each holds its page until the mount answers. Beyond about 4,000 dirty pages, those behind stay readable and stale, and a smaller limit would make that likelier.

We tried to bound the dirty pages instead, by the mount's `max_bytes`. At 8 MiB, a program still had all 8,192 pages of a 32 MiB mapping dirty or being written at once, in both runs, just as at 128 MiB.
At 2 MiB, rewriting a mapping took two to three times as long.

## Test

`as_root_the_watchdog_leaves_its_user_some_threads` checks the share of `ulimit -u`. The other two shares have no test under a real shortage.
`known_bug_pg2_…` counts the threads for 32 pages. `as_root_lapses_at_several_servers_…` plays [`pg2.py`](../../testing/scenes/tests/pg2.py).

## Cost

Not measured.
