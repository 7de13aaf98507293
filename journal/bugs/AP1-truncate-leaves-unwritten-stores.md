# AP1. Truncating unwritten stores away gave `SIGBUS`

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

An `msync` failed in an outage. The program then emptied its file and lengthened it again. Touching the page gave `SIGBUS`, and every `fsync` gave `EIO`.

## Cause

That of [AP2](AP2-unwritten-stores-land-late.md). The zeros were taken for another node's write.

## Fix

That of AP2. A truncate also ends the loss of the pages that it cuts off.

## Test

[`ap1.py`](../../testing/scenes/tests/ap1.py), played by `as_root_a_truncate_ends_the_stores_that_an_outage_left_unwritten`.

## Cost

See AP2.
