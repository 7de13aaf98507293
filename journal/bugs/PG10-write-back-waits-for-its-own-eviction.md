# PG10. Two nodes' first `msync` of a large file took 23 s

Status: fixed

Found while [US1](US1-memmap-flush-hangs.md)'s fix was tried at 8 MiB. It may be the hang that was reported as US5.

## How it showed

Two nodes stored to their halves of a file of just over 8 MiB, and flushed together. In 7 of 8 runs, the first flush took 23 s.

## Cause

A client announces a file's [width](../widths.md) before its first write to a later chunk, and that waited for each mount that watches the file's end. Such a mount may be in an eviction that waits for a write-back, which is making the same announcement.
It is [D91](D91-two-mounts-dirty-one-page.md)'s cycle by another way.

## Fix

A write-back's announcement waits for no watcher, since it never makes the file longer. It counts only for other write-backs, so a plain write still waits.

## Test

`a_write_back_that_widens_a_file_…` in `node/tests/service/write_backs.rs`.

## Cost

`Announce` has a flag. A node that maps and then writes a file announces its width twice.
