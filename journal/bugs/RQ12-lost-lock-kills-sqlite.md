# RQ12. SQLite in WAL mode gets `SIGBUS` after its node's lease has lapsed

Status: open

## Who found it

It was listed with no record of its finder, and was staged again from that line.

## How it shows

A mount was paused for 25 s while SQLite had a database open in WAL mode. The process died of `SIGBUS` at its next commit. After a pause of 5 s it went on.

## Cause

SQLite keeps a shared lock on its index for as long as it is connected, and maps the index through the same descriptor. A lapse loses the lock, and reads through that descriptor then fail. A fault can fail only by `SIGBUS`.

## What was considered

Nothing was built.

| option | verdict |
|---|---|
| Serve the fault | The program would read, with no error, what it believes to be locked. Another node that found no lock may have rebuilt the index meanwhile. |
| Take the lock back if nobody wanted it, as for [EX8](EX8-lost-lock-fails-every-user.md), and let the descriptor go on | It is the fix left to try. The service would have to remember shared locks too, and the mount would have to hold calls and faults until it knows, where today it fails them at the lapse. It cannot help if another node has used the database. |

## Test

`known_bug_rq12_…` plays [`rq12.py`](../../testing/scenes/tests/rq12.py).
