# KE7. A fenced job's mapping overwrote its successor

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

A fenced job's `pwrite` gave `EIO`. But once a rank of the new job had mapped the file on that node, the old job's `msync` succeeded, and replaced synced bytes.

## Cause

The kernel writes all of a file's pages back through the open file that was mapped last, and only that one was checked.

## Fix

A write-back is refused while any `O_RDWR` description of the file on that node has been fenced or has lost a lock. The kernel keeps a refused page with its stores, so the page is evicted, and stays refused until it has been read again.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_fenced_jobs_stores_…`.

The script that found it now stops at the new rank's open, which gives `EIO`. With that error caught, the old job's `pwrite` and `msync` give `EIO`, and the successor's bytes stand.

## Cost

The new job on that node [gets `EIO` or `SIGBUS`](PG1-refused-write-back-ruins-sqlite.md), until the old job has closed the file. The two share their pages, so their stores cannot be told apart.
