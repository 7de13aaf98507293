# PG13. A 32-bit ARM program's lock can lie at the old end

Status: fixed

Found by reading, as what was left of [KE8](KE8-lock-from-an-old-end.md) and [PG6](PG6-32-bit-lock-from-an-old-end.md).

## How it shows

Another node changes a file's size. On root's mount, a program then locks a range that counts from `SEEK_END`. The lock lies at the old end, so two nodes can both hold the file's last bytes.

## Cause

The kernel turns the range into offsets by its own size. Root's mount corrects that by reading the caller's `struct flock`, but decodes no 32-bit ARM call. It then refuses only a range in the last MiB and the second half of a file that is mapped or open with `O_APPEND`.

## What was weighed

- **Decode those calls,** as for x86. That is the fix. We had no machine that runs them, and code that takes a wrong field for `l_whence` would move locks that are right today.
- **Refuse every such lock while the size is out of date.** That was KE8's first fix, and it failed programs that lock fixed bytes ([DI5](DI5-fixed-ranges-refused.md)).
- **Have the size follow the file's end,** as for a blind mount. That must begin at the open, and so takes a look at the caller of every open.

## Fix

The second way, but only for a caller that the mount can see asleep in a system call that it cannot decode (`Origin::Undecoded` in `fuse/src/kernel/size/lock_ranges.rs`). If the kernel's size is out of date, the lock gives `ENOLCK` and the size is corrected, so the repeat succeeds.
DI5 came from applying that to every untraced caller. Kernel threads, such as an NFS server's, are in no system call and give absolute ranges, so they are never refused. The guess about the file's last MiB is gone.

## Test

`as_root_a_lock_that_the_mount_cannot_decode_…` in `cli/tests/cluster/mounted/locks.rs`. It takes the same path on x86, by a 32-bit call from a 64-bit program. No ARM machine ran it.

## Cost

A 32-bit ARM program that locks part of a file which other nodes resize gets `ENOLCK`, even for fixed bytes, and each of its range locks measures the file. An unlock is never refused, so one from `SEEK_END` can still count from the old end.
