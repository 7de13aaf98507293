# CR4. With one server down and another full, writes give `EIO` instead of `ENOSPC`

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

Writes waited for their whole deadline first.

## Cause

`Sending::outcome` needs m full members.

## Fix

A write that reaches its deadline gives `ENOSPC` if the full members would have made up its quorum.
It still waits that long, because the silent member may return, and a restart should cost no error.

## Cost

None.

## Test

[`cr4.py`](../../testing/scenes/tests/cr4.py), and `a_write_that_waits_in_vain_…` in `node/tests/service/busy_writers.rs`.
The scene shows the bug at 0a51b52, and the other test fails with the fix undone.
