# FE5. An idle mapping stores for a second in an account that has long been full

Status: open

Found by independent testing of the fix of [QF1](QF1-old-figure-of-a-quota-admits-writes.md), by a model. 7b02332 does the same.

## How it shows

A program maps a sparse file and computes, while another node fills the account. 15 s later it stores about 25 MiB into holes before it gets `SIGBUS`.

## Cause

A fault asks only whether the account was full by the last figure, however old that is (`fuse/src/ops/mapped_quota.rs`).

## Fix

None has been tried. To distrust a stale figure would send every fault of an idle writer's file down the slow path, since only one in a hole fetches a new figure. That path would have to fetch one itself.

## Test

`known_bug_fe5_as_root_an_idle_mapping_stores_nothing_in_an_account_that_has_long_been_full` plays [`fe5.py`](../../testing/scenes/tests/fe5.py).
