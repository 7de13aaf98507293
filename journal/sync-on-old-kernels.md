# `sync` and `syncfs` wait for buffers on old kernels

## The problem

Before Linux 6.18 the kernel answers `sync` and `syncfs` on a FUSE mount by itself. They would confirm writes that were only in the mount's memory, so such a mount [buffered nothing](bugs/C4-syncfs-leaves-buffers.md).
Sites run 5.14, and [write-behind](claims.md) is of no use if they cannot have it.

## The options

| Option | Verdict |
|---|---|
| Buffer anyway (`--ignore-syncfs`) | `sync` then lies. It stays as the user's choice. |
| Keep a page of one of the mount's own files dirty | These kernels end a FUSE page's write-back before the mount has answered, so nothing waits. |
| **Keep the mount's loop device dirty, and serve its backing file** | Chosen. Both calls write the device back and wait, on every kernel that we tried. |

The backing file, the *bell*, is the root of a second FUSE connection, attached nowhere (`fuse/src/kernel/sync_bell.rs`). A write dirties the device before it is answered, unless it is dirty already, so that costs two atomic loads for most writes.
The bell's write is answered once the buffers have drained.

A toy daemon came first, on Debian's kernels under emulation. One run each:

| | 5.10 | 6.1 | 6.12 |
|---|--:|--:|--:|
| `syncfs` without the bell, ms | 1 | 0 | 2 |
| With it, and a drain of 300 ms | 330 | 326 | 327 |
| Early returns in 4,000 racing calls | 0 | 0 | 0 |
| The same if the device counts as dirty until the drain has ended, of 1,000 | 250 | 308 | 297 |
| False successes after a loss, of 1,000 | 0 | 0 | 0 |
| The same if only the bell's write fails, of 400 | 0 | 0 | 277 |

## Reporting a loss

The last row is why a failed write of the bell is not enough: callers that wait for the same write share one error flag. A failed write-back on the mount itself is noted in its superblock, for every descriptor.
So on a loss the mount dirties a page of a hidden file, and refuses its write (`fuse/src/kernel/sync_errors.rs`). It also dirties the device again, so that the next call fails too.

That needs the mount point, because mounting the superblock again would wait for the very `syncfs`. A mount that is detached, covered or evicted can only fail the bell's write.

## What differs from the toy

| The toy | The mount | Why |
|---|---|---|
| A lock and a flag | Two counters | Dirtying a page can wait for write-back. The bell should not wait for a lock that such a thread holds. |
| One table of descriptors | Only the bell's thread has its connection | A killed process closes its descriptors one by one. The dirty device's last close would wait for a connection that is later in the queue. |
| It maps the hidden file itself | A child process does | From Linux 6.16, an exit with a dirty mapping should wait for the mount's own answer. |

Those three hangs are reasoned from the kernel's design, and we provoked none.

The bell is made only if the kernel's release is below 6.18, because the device's backing must be chosen before the mount can try `syncfs`. One path for all kernels would be simpler, but it would give new kernels a second connection and early drains for nothing.
The release is only a hint. The mount buffers once it has seen its own `syncfs` arrive, in either way.

## Tests

`cli/tests/cluster/mounted/old_syncs.rs` runs on a new kernel, with the hidden flag `--old-syncfs`, under which the mount refuses the kernel's request. Three of its tests fail if the mount does not dirty the device, fails only the bell's write, or trusts the bell untried.
`testing/old-kernel` buffers a write with the guest's network down, and checks both calls and a loss. It passed on 6.1 and 6.12, and on 6.12 those three checks fail without their rules. It also passes on 5.10, where it checks that both calls save a stream that is written behind. With the call left out, the other mount's read gives `EIO`, so the stream really was in memory.
A guest that seemed to hang on 5.10 was waiting for a program that it lacked, because the binary had been copied under another name. The mount was not run on Red Hat's 5.14.

## Costs

- The kernel's periodic write-back drains the buffers about every 30 s while the mount is written to. We did not measure what that costs a stream.
- While a loss stands, each `syncfs` and each periodic write-back starts a process, and logs a warning. Unmounting then makes the kernel log an I/O error on the loop device.
- A dead mount is sure to fail only the first `syncfs`.
