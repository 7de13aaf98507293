# S4. A reader could fetch bytes that were erased before the file became readable

Status: fixed

## How it showed

An owner cut off or overwrote the secret part of a private file, and then let others read it. Another user's guest fetched the secret from the servers.

## Cause

A record stays whole while any byte of it is live, and a capability to read covers every record of the file. Servers cannot hold the dead bytes back, because checksums,
parity and degraded reads all need them.

## Fix

Only root, and the owner of a file that has never had another, get a capability to read (`Handle::pass`). That owner could read the file at any time in its life.
Letting in whoever may write, or any owner, would have left the same leak after a `chmod 666` or a `chown`. Everyone else reads through the kernel.

## Test

`only_root_and_a_files_only_owner_may_fetch_its_records`.

## Cost

Under `stripeline run` and the C API, another user's files are read at the mount's speed, and so are files that were given away or came through `lost+found`. The inode gains a flag.
