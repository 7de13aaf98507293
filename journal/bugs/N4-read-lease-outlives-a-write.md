# N4. A read lease stands after another node's write

Status: partly fixed

## How it showed

A program took a read lease (`F_SETLEASE`), as Samba does before it lets its clients cache. Another node rewrote the file, and the lease stood for good.

## Cause

The kernel grants the lease by itself. FUSE has no request for it, and there is no `fsnotify` event.

## Fix

When a file gets its first writer or is truncated, the leader recalls the other mounts that have it open, before it commits. A mount that finds a lease in `/proc/locks` opens the file for writing without blocking, which breaks it (`fuse/src/kernel/recalls.rs`).
The writer sends no more messages, and waits for nothing.

## What is left

The first write can return before the lease is broken. A lease that is taken while the writer has the file open is not broken at all, and nor is a write lease by another node's reader.

A mount learns of a lease only after it has been granted. So an exact rule must act on every file that *could* have one, in one of two ways:

| rule | what it costs |
|---|---|
| Refuse leases. The kernel does that only while the file is open for writing, so the mount would open it so itself, before it answers a read-only open. | A hand-over to another thread and two more requests from the kernel, for a node's first open of each file. |
| Break them in time. An open for writing would wait until every node that has the file open to read has opened it for writing in its own kernel. | A round trip for such an open, and a whole lease of 15 s if a reader is dead. |

Neither was built, because each slows an ordinary open. Once read-only files are cached under leases, an open for writing must wait for their recall anyway, and the second rule is then free.

## Test

`cli/tests/cluster/mounted/file_leases.rs`.

## Cost

Two messages and a read of `/proc/locks` for each node that has a file open when it gets its first writer.
