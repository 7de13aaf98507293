# PG13. A 32-bit ARM program's lock can lie at the old end

Status: open

Found by reading, as what was left of [KE8](KE8-lock-from-an-old-end.md) and [PG6](PG6-32-bit-lock-from-an-old-end.md).

## How it shows

Another node changes a file's size. On root's mount, a program then locks a range that counts from `SEEK_END`. The lock lies at the old end, so two nodes can both hold the file's last bytes.

## Cause

The kernel turns the range into offsets by its own size. Root's mount corrects that by reading the caller's `struct flock`, but decodes no 32-bit ARM call. It then refuses only a range in the last MiB and the second half of a file that is mapped or open with `O_APPEND`.

## What was weighed

- **Decode those calls,** as for x86. That is the fix. We had no machine that runs them, and code that takes a wrong field for `l_whence` would move locks that are right today.
- **Refuse every such lock while the size is out of date.** That was KE8's first fix, and it failed programs that lock fixed bytes ([DI5](DI5-fixed-ranges-refused.md)).
- **Have the size follow the file's end,** as for a blind mount. That must begin at the open, and so takes a look at the caller of every open.

None was built.

## Test

`known_bug_pg13_…` in `cli/tests/cluster/mounted/locks.rs`. It takes the same path on x86, by a 32-bit call from a 64-bit program.
