# CR4. With one server down and another full, writes give `EIO` instead of `ENOSPC`

Status: open

## Who found it

Independent testing of the data path, by a model, at e7a6d55.

## How it showed

Writes waited for their whole deadline first.

## Cause

`Sending::outcome` needs m full members.

## Fix

Proposed: count a member that is down with the full ones.

## Test

[`cr4.py`](../../testing/scenes/tests/cr4.py).
