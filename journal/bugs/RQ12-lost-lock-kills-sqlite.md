# RQ12. SQLite in WAL mode gets `SIGBUS` after its node's lease has lapsed

Status: partly fixed

## Who found it

It was listed with no record of its finder, and was staged again from that line.

## How it shows

A mount was paused for 25 s while SQLite had a database open in WAL mode. The process died of `SIGBUS` at its next commit. After a pause of 5 s it went on.

## Cause

SQLite keeps a shared lock on its index for as long as it is connected, and maps the index through the same descriptor. A lapse loses the lock, and reads through that descriptor then fail. A fault can fail only by `SIGBUS`.

## Fix

Shared locks are now taken back if nobody wanted them, as exclusive ones are ([EX8](EX8-lost-lock-fails-every-user.md)). A descriptor that held only shared locks then goes on (`client/src/session/regain.rs`).

From the lapse until the new lease, its reads, faults and write-backs wait for the answer. The write-backs must: the mount drops the stores of a descriptor that has lost a lock, and relies on its faults failing from then on.

## What is left

SQLite is still killed if another node has locked the database or [opened it for writing](FD2-fenced-sqlite-goes-on-with-an-old-index.md), or if it held an exclusive lock at the lapse, as it does in a write transaction.

| option | verdict |
|---|---|
| Serve the fault although the lock has passed on | The program would read, with no error, what it believes to be locked. The other node may have rebuilt the index. |
| Serve the faults of a descriptor that has regained an exclusive lock | Its stores are refused and dropped, so SQLite would go on with an old index. Not built. |
| Let that descriptor write too | The holder would never learn of the lapse, which can have cost it buffered writes to the other files that the lock guards. Not built. |

## Test

`a_descriptor_with_a_shared_lock_…` in `crates/node/tests/service/lapses.rs`, and [`rq12_idle.py`](../../testing/scenes/tests/rq12_idle.py). `known_bug_rq12_…` plays [`rq12.py`](../../testing/scenes/tests/rq12.py), which has what is left.

## Cost

A lapse with only shared locks now costs a request and two commits, like one with an exclusive lock. Not measured.
