# PG1. A refused write-back took a healthy program's stores, and SQLite lost its commits

Status: fixed

Found by independent testing of the fixes for mappings, by a model, at b0f8b60.

## How it showed

An idle SQLite connection in WAL mode lost its shared locks in a 25 s cut. A new process on that node then committed 20 rows and checkpointed. No call failed, and the table was gone.

## Cause

[KE7's fix](KE7-fenced-mapping-overwrites-its-successor.md) refused each write-back of the WAL index while the idle descriptor was open, and evicted the page. The writer's index went back to zeros. SQLite never calls `msync` on it, so nobody was told.

## Fix

A healthy program's stores are never taken back in silence.

- An `O_RDWR` open of a mapped file gives `EIO` while a fenced or lock-less `O_RDWR` description of it is open on that node. It first waits 2 s, since the kernel reports a `close` late.
- If a page is refused while a healthy description is open, it gives `SIGBUS` until the descriptions of that moment are closed.

Not counting lost shared locks would have kept this writer running, but would have left the loss beside a fenced descriptor.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_mapped_file_cannot_be_opened_…` and `a_fenced_jobs_stores_…`.

## Cost

After such an outage, no new process on that node can write the database until the old connection is closed. The `SIGBUS` also hits that node's read-only mappers of the page.
