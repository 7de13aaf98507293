# EX7. A copy ends early, with success

Status: open, beside an appender on a mount that is paused or cut off. It is fixed on a healthy one.

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

A process reads a file to its end, beside a local appender or mapping. Another node adds 16 KiB and syncs. `copy_file_range` then returns 0, on a mount in a container or with no read gate. With no gate, so does `sendfile`. 7 of 7 runs.

## Cause

The appender keeps the kernel's size near (`fuse/src/kernel/size/state.rs`), and `generic_copy_file_checks` cuts the length to that size before the mount gets any request. See [D13](D13-kernel-answers-from-its-caches.md).

## Fix

A blind mount's near size now [follows the file's end](../blind-mounts.md). If other nodes stop waiting for the mount, the size becomes far.

## What is left

It cannot become far beside a descriptor with `O_APPEND`, whose position would be 6 EiB, nor during a seek or a resize. A copy that begins then still stops at the old end. Other nodes also stop waiting if one append here takes over 1.7 s.
The gate cannot refuse that copy without refusing plain reads, and with no gate the mount hears nothing.

## Test

`as_root_a_copy_from_the_old_end_…` and `known_bug_ex7_…` in `cli/tests/cluster/mounted/blind.rs`, and [`ex7.py`](../../testing/scenes/tests/ex7.py).

## Cost

That of the push.


## Why waiting or refusing cannot close it

The copy sends no request, so only the size decides it, and that must be chosen before anyone knows whether a copy or an append comes next.

- If it stays near, other nodes' writes must wait for the paused mount without limit. Its lease does not help, because the copy needs none.
- If it becomes far, an append in the outage leaves its descriptor at 6 EiB, which a blind mount cannot correct. To refuse that append would fail every `>>` that meets a pause of 2 s.

A mount that can hold its appenders [now takes the second way](KE9-sigbus-during-a-pause.md). For the others, only [a second inode](BX2-racing-write-gets-ebusy.md) would do.

We built the second way for blind mounts, and took it out. With the daemon paused, a copy of 2 added bytes gave 2, where it had given 0. But an append to a file of 4 bytes that no other node wrote left its descriptor at 6,917,529,027,641,081,857, where it had left it at 5.
That trades a rare wrong answer for one that needs no second node: a program that notes `tell()` after each record would store it.

**Second reading, by a model.** Not agreed that refusing cannot close it. A far size with the append refused gives no wrong answer, and only the way without the refusal was built. It was turned down for availability.
