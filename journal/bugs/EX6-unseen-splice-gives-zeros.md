# EX6. A splice gives zeros that nobody wrote

Status: fixed, but for [a race that was not seen](#what-is-left)

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

One node appends. On a mount in a container, a process follows with `sendfile` while others call `fstat`. It gets zeros within seconds, with or without the read gate. 6 of 6 runs, five of them at the first call.
[K1](K1-rare-stale-sizes-and-attributes.md) and [D13](D13-kernel-answers-from-its-caches.md) had taken this for rare, and for impossible to fix.

## Cause

A splice takes a page, reads the kernel's size, and hands on every byte below that. The mount let that size pass a page's padding in three ways:

- It raised the size beyond an unfinished [sweep](../sweeps.md), and then served a page that was cut off at the sweep.
- After eight tries at a growing file, it served the last page whatever the size was.
- It raised the size just after evicting the padded page, or by a `stat` of its own with no eviction.

## Fix

For a file with a blind caller, each is closed (`fuse/src/kernel/pages/padding.rs`). A raise waits for sweeps. A read is padded only at the kernel's very size, and goes before the next raise if one has spoilt it.
A larger size is given only 0.1 s after the padded page was evicted.

## What is left

A splice that loses its processor for over 0.1 s, between taking the page and reading the size, still gives zeros. The far size at a lapse follows the eviction with no such wait.

`POSIX_FADV_DONTNEED` and `cachestat` can show that nobody holds a page. But a mapped page looks held for ever, and a local write evicts the page before the mount hears of it. So that wait would need the same limit, unless mapped files were refused growth.
We tried to stage it with a follower at `SCHED_IDLE` beside up to six busy processes on its core. It gave no zeros in 3,000 appends, nor in two runs of 30 s.
Nor did it with no read gate, when a real-time process took its core for 0.2 s around each of 526 appends. So no test shows it, and it may need a kernel that preempts itself.
The cure is a kernel whose FUSE splices bypass the page cache.

## Test

`as_root_an_unseen_splice_gives_no_zeros_…` in `cli/tests/cluster/mounted/blind.rs`.

## Cost

While a blind caller keeps reading a file's last page by a splice or a mapping, that file's size moves at most ten times a second, and appends on all nodes wait for it. Plain reads cost nothing.
