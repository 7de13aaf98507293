# FD2. A fenced SQLite went on with an old index, and overwrote its commits

Status: fixed

Found by independent testing of the fix for [RQ12](RQ12-lost-lock-kills-sqlite.md), by a model, at 84880873. That fix brought it in.

## How it showed

SQLite was idle in WAL mode during a lapse, and another node ran `touch` on its index. The next commit succeeded, and left 11 of 21 rows.

## Cause

`touch` opens for writing, which fences the descriptor, but takes no lock. So the shared lock was regained, and the descriptor could read again. Its stores were dropped because of the fence, and a fault then gave the old page.

## Fix

A descriptor recovers only if its file's writer was not fenced (`client/src/session/regain.rs`).

## Test

`a_fenced_descriptor_reads_nothing_…` in `crates/node/tests/service/lapses.rs`, and [`fd2.py`](../../testing/scenes/tests/fd2.py) on real processes.

## Cost

That SQLite gets `SIGBUS`, as it did before RQ12's fix.
