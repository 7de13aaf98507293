# D4. `RWF_APPEND` overwrote other nodes' bytes, and `RWF_NOAPPEND` appended

Status: fixed. Two cases that no FUSE file system can see are in the fault model, with the proof below. Neither replaces a byte.

## How it showed

One node appended and fsynced. Another then wrote with `RWF_APPEND`, over those bytes. No fault or race was needed.

## Cause

A write request has the descriptor's flags, and of the call's only `O_SYNC` and `O_DSYNC`. For `RWF_APPEND`, its offset is the size that the kernel keeps.

## Fix

The kernel's size is now [far](../far-size.md) while a file is written, so the offset shows an append whoever makes it, and a plain write takes no look at its caller.

While the size must be near, an unseen write at that size may be an append or not. It is written if the file ends there, or if no write has ever put bytes there. Otherwise it is refused with `EBUSY`,
and the mount raises the kernel's size, so the same call succeeds when it is repeated. At first zeros counted as a hole, and another node's appended zeros could be replaced.
An unseen write beyond a near size also raises it to the true end. Otherwise a rank's second write over fill values would be refused.

On a descriptor with `O_APPEND`, an unseen write at any offset that the kernel was never given as a size has `RWF_NOAPPEND`, and is refused with `EOPNOTSUPP`.

## Proof for what is left

**The mount cannot tell an unseen append from a plain write at the kernel's size S.** `fuse_direct_write_iter` sends nothing before `generic_write_checks` has turned `IOCB_APPEND` into the offset S.
`fuse_write_flags` gives the descriptor's flags, and of the call's only `O_SYNC` and `O_DSYNC`. `fuse_dio_wr_exclusive_lock` takes the lock alone for both, since both go past S. No answer makes the kernel repeat the call.

**S can be an old end.** It must be the true end when a seek to the end returns (`fuse_file_llseek` gives `i_size`), when a resize is answered (a `stat` is given `i_size` until `FUSE_I_SIZE_UNSTABLE` is cleared),
while pages are read (`filemap_fault`, `filemap_splice_read`), and for a lone appender's position and `RLIMIT_FSIZE`. Pause the mount's daemon at such a moment. Another node's write must still return, and the caller's next request has S.

So in each row the mount gets the same request, with the same file, and must give one answer:

| The request | The common call | The rare call | We answer |
|---|---|---|---|
| At S, with no `O_APPEND`, into a hole | A rank asks for the size and writes its slab there, after another node's rank has written beyond it. | `RWF_APPEND` | It is written at S. To refuse or move it would fail MPI-IO on that mount ([D40](D40-overwrites-were-interrupted.md)). |
| At S, with `O_APPEND` | A line for a log to which another node has appended. | `RWF_NOAPPEND` at exactly S | It is appended. To refuse it would fail shared logs, and to write it at S would destroy the other node's line. |

## The first attempt

The mount looks at the system call behind every write (`fuse/src/kernel/append/placement.rs`). That covers `pwritev2` and `libaio`. Looking only at writes that start at the kernel's size would need a true copy of
that size, which the mount cannot keep, because it is not told which replies the kernel drops. Where one `io_submit` has both an append and a plain write to one file, the plain write is refused,
and so is the append if the two could be confused.

`io_uring` shows its flags nowhere. But it polls before it writes, and the mount now brings the kernel's size up to date there. So its `RWF_APPEND` goes after every write that had returned.

With both `O_NONBLOCK` and `O_DIRECT` it does not poll, but tries the write at once on its caller's thread. That is the one write which the kernel can be made to repeat: `io_write` (`io_uring/rw.c`) takes `EAGAIN` from
such a try as a reason to queue the request again. So if it is at the kernel's size, and the file is longer, the mount raises that size and answers `EAGAIN`. An append then comes back at the new size, and any other write at its own offset.
A later piece of a call is let through. The thread's `write_bytes` in `/proc` tells it from a first, and on a kernel that does not count those, only a thread's first write through each descriptor is repeated.

A 32-bit x86 program's calls are decoded too. The instruction before its return address tells it from a 64-bit program with a low stack, whose calls used to go unseen as well.

On a descriptor with `O_APPEND`, an unseen write that is surely not at the kernel's size has `RWF_NOAPPEND`, and is refused .

**It stayed open** for callers that the mount may not trace: `RWF_APPEND` goes to the kernel's size, over whatever other nodes have written there. Through `io_uring` that takes a write at the same moment, or a kernel thread that does not poll:
one that goes on from a linked request, such as an `fsync`, or that has a descriptor with `O_NONBLOCK` and `O_DIRECT`. `RWF_NOAPPEND` appends if its offset may be the kernel's size.

No right answer is possible there. `generic_write_checks` (`fs/read_write.c`) turns `IOCB_APPEND` into the offset `i_size`, and asks the file system nothing. `fuse_write_flags` (`fs/fuse/file.c`) adds only `O_DSYNC` and `O_SYNC` to the
descriptor's flags. `fuse_dio_wr_exclusive_lock` takes the same lock for an append as for any write past `i_size`, and nothing later looks at the flag. So the mount sees the same for an append as for a `pwrite` at that
offset, before the answer and after it. It must write both at the offset, or refuse both:

- With a hole at the offset, or nothing, that `pwrite` is every write of a rank that fills its slab in order.
- With bytes there, it is a rank that overwrites fill values. Refusing both with `EINTR` was built, and [lost a PnetCDF job's data](D40-overwrites-were-interrupted.md), so it was taken out.
- To refuse only those that race would fail ranks that write the same header at once, in the same way. To make them take turns is no help, because the mount would still not know where the second belongs.
- The kernel cannot be made to repeat the call: `fuse_dev_do_write` (`fs/fuse/dev.c`) rejects `ERESTARTSYS` as an answer. `EAGAIN` reaches the program from `pwritev2` and `io_submit`, and from a worker of
  `io_uring` that is allowed to block (`io_wq_submit_work`). The mount cannot tell that worker from one that is not, nor an untraced caller's `io_uring` from its `pwritev2`.
- Nothing asks the mount before `generic_write_checks`, so it cannot refresh the size first. `fuse_direct_write_iter` begins with the lock and that check, and `fanotify` holds up no write on FUSE. Only `fuse_cache_write_iter`
  asks for attributes first, and only with the write-back cache, which writes whole pages over other nodes' bytes.
- To refuse only a write over bytes that were themselves appended would not help where every node appends unseen, because those are stored as plain writes. It would also fail a program that fills in a record which another node has appended.

## Test

`cli/tests/cluster/mounted/appends.rs`: the tests with `rwf_append` and `rwf_noappend` in their names, `as_root_an_unseen_append_…` in `blind.rs`, and `as_root_an_unseen_writer_fills_its_slab_…`.

## Cost

A look at `/proc` for a file's first write, and for each while the size is near. An unseen write at a near size takes the append lock and a measure. Each `stat` of a file with a far size takes one notification.
