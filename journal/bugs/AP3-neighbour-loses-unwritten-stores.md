# AP3. One rank's repeated `msync` cost its neighbour a page

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

Two ranks' slabs met inside a page, and both ranks' `msync` failed in an outage. The first repeat succeeded. The other rank then got `EIO` for good, and `SIGBUS`.

## Cause

The notice of a write-back names whole pages, and was taken for a write of every byte in them.

## Fix

That of [AP2](AP2-unwritten-stores-land-late.md). A notice now only evicts, and the records say which bytes were written.

## Test

[`ap3.py`](../../testing/scenes/tests/ap3.py), played by `as_root_unwritten_stores_outlast_a_neighbours_write_back_of_their_page`.

## Cost

See AP2.
