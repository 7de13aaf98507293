# One rule for the kernel's size and its pages

## The problem

A [twin](shared-mappings.md) takes every difference in a page for a program's store. But the kernel changes pages too. Independent testing found seven losses at e16078b (KE1 to KE7), and four of them needed no fault.

## What the kernel does to a page

This is from `fs/fuse/file.c` and `notify.c` of Linux 7, and from excerpts of `inode.c` and `dir.c`. The rows marked * are from knowledge of code that was not read again.

| Where | When | What it does | What the mount does now |
|---|---|---|---|
| `fuse_change_attributes` | A reply to `GETATTR` or `LOOKUP` has another size, even a larger one | **Sweeps**: zeroes the last page beyond that size, and discards later pages, dirty or not | It has such replies dropped, unless the `stat` is its own. |
| The same* | `LINK`, `CREATE`. These are never dropped. | Sweeps | `LINK` is treated as `SETATTR`. `CREATE` of a guarded file gives `ESTALE`, and the kernel looks it up. |
| The same | A new size, or with `FUSE_AUTO_INVAL_DATA` a new mtime | Evicts every page | It asks for `FUSE_EXPLICIT_INVAL_DATA`. |
| `fuse_do_setattr` | Any reply with another size. It is never dropped. | Sweeps, and evicts every page | It replies with the kernel's own size if it can, and counts a sweep until the inode's lock passes on. |
| The same, and `fuse_file_fallocate`, with the patch "zero the partial EOF page when extending a file" | The size rises | Sweeps from the old size | It raises the size by a store first. |
| `fuse_open`, and `fuse_do_setattr`* | `O_TRUNC` with `FUSE_ATOMIC_O_TRUNC`, after the reply | Sets the size to 0 and sweeps, twice | It counts a sweep until the descriptor is used, or the thread is seen outside the call. |
| `fuse_short_read` | A read for the page cache is short | Pads with zeros, and lowers the size | It lowers the size first, or has that step dropped. |
| `fuse_send_writepage`, `iomap_writeback_handle_eof`* | Each write-back | Leaves out the bytes beyond the size, and may zero them in place | It serves no such byte. |
| `__fuse_copy_file_range` | After the reply | Discards the target's pages, partial ones too | It leaves the copy to plain writes. |
| `fuse_file_fallocate` | A hole is punched | Discards the range | That mode was always refused. |
| `fuse_open`, `fuse_file_mmap`, `fuse_direct_io`, `fuse_direct_write_iter`, `fuse_reverse_inval_inode` | An open, each `mmap`, each write, each notification | Writes back and evicts, even a **pinned** page | Opens keep the cache. The rest cannot be held back, so [reads are repaired](bugs/KE2-read-into-a-mapping-is-lost.md). |
| `fuse_get_user_pages` | Each read and write | Pins the caller's buffer until the reply | The same |
| `fuse_writepage_end` | A write-back fails | Keeps the page, clean, with its stores | After a fence it evicts the page, and refuses it until then. Otherwise it [keeps the stores](bugs/US7-full-cluster-ruins-sqlite.md). |
| `fuse_write_file_get` | Each write-back | Names the file that was mapped last | It checks every `O_RDWR` description. |

## The rule

**A page is given no byte at or beyond the least size that the kernel surely has and that no unfinished sweep reaches below** (`fuse/src/kernel/size/bounds.rs`). Whatever the kernel then zeroes or clips is zero in the twin too.

The mount must therefore know when each sweep is over, and it allows only those for which it can (`size/moves.rs`). That holds from the moment at which a file is open with `O_RDWR` or has a page, since `mmap` sends no request.

Apart from that, a write-back is cut off at the file's size and stays in the generation in which that was measured, as an append does. So it cannot make a truncated file longer.

## The options

| option | verdict |
|---|---|
| Move the size only while pages are evicted and faults are held | Not built, because it deadlocks. A fault that is held has locked its page, and the sweep waits for that lock. Nor can `mmap` or a write be held before it evicts. |
| Allow writers on one node only | Not needed so far. It would not end KE2 or KE5, which take one node. |
| Keep the size far for as long as a file is mapped | Every splice would give the last page's padding, and a seek to the end still needs the true size. |
| **Bound the bytes by the sweeps** | Kept. A fault that a sweep may be waiting for is answered with the bytes below the sweep. That is right because the end is watched, so a write beyond it has not returned. |

## What we got wrong

The first build answered a `touch` with the largest size that anybody had seen. That was often above the kernel's, so the reply made a real sweep, which waited for a fault that could not be clipped. The mapper got `SIGBUS` in 4 runs of 4.
The reply now has the size that the kernel has, and growth waits for it.

The random test then had a fault refused once in 22 seeds, under a load of 270. The cause was not traced, but two were found by reading. A write can hold the inode's lock while it waits for the fault's page, and so hide that an older sweep is over; the mount now also looks at that sweep's thread.
And a sweep from before the first fault can be clipped at, if the file was no longer when the watch began. In CI the test's processes now take turns to open the file, because of the first case below.

## What is left

- A fault that is in the way of a sweep, and cannot be clipped, fails after 5 s. It takes growth beside a sweep that began before the file's first fault, or a lapse during one.
- A reply that was sent before a file became guarded is dropped at its first fault. But its thread may have set the size and then lost its processor before the sweep, for the whole of an open, an `mmap`, another node's write and a fault. This was not seen.
- [Pins that the mount cannot see](bugs/KE2-read-into-a-mapping-is-lost.md).
- A store counts as under way until it is synced. So if its node is paused while another truncates the file and fills it again, it can still land inside the new size.

## Cost

Not measured. A write-back takes a measure of the file, and two rounds instead of one. A `stat` that finds a new size of a guarded file takes a thread and two notifications, or a second `stat` if the file has shrunk.
