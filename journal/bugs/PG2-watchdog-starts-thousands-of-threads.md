# PG2. Unsynced stores make the watchdog start thousands of threads

Status: open

Found by independent testing of the fixes for mappings, by a model, at b0f8b60.

## How it showed

A mount with 8 MiB of dirty pages paused for 5 s. The machine ran out of tasks, and the mapper of another file got `SIGBUS` on a page that another node had added. In another run the watchdog aborted. Each was seen once.

## Cause

An eviction sleeps at each dirty page until the mount answers, so reaching the pages behind takes two threads a page, up to 8,192 for each lapse. [Sizes became far](KE9-sigbus-during-a-pause.md) only after that.

## Fix

Sizes become far after 100 ms at the latest. This was not tried at the size that showed it.

## What is left

The threads. A smaller limit would leave stale pages readable behind the dirty ones.

## Test

`known_bug_pg2_…` counts the threads for 32 pages.

## Cost

Not measured.
