# Small reads: why they stay out of the page cache

## The problem

An 8 KiB read from read-ahead took over 70 µs with trusted clocks, although no server was asked. Most of that was the read gate, and the rest a FUSE request.
The goal was twice MooseFS's rate for one reader, about 920 MiB/s or 8.5 µs a call. A FUSE request alone takes about 17 µs on our machine, so only the kernel's page cache could reach it. **The goal was missed.**

## What was tried

MiB/s of a 256 MiB file, in three runs each, with every byte checked. Twelve servers, the mounts and the readers shared eight cores of a virtual machine whose other cores were busy.
[page-cache.patch](page-cache.patch) has the last two rows as switches.

| | one reader, 8 KiB | eight, 8 KiB | one, 1 MiB | eight, 1 MiB |
|---|--:|--:|--:|--:|
| direct I/O, exempt from the gate, answered with no future (kept) | 261 to 272 | 740 to 773 | 983 to 1,054 | 1,373 to 1,461 |
| the same, and the thread polls for 40 µs after its reply | 346 to 356 | 757 to 831 | 1,040 to 1,110 | 1,313 to 1,449 |
| the page cache, filled from read-ahead, at the kernel's default 128 KiB | 466 to 561 | 803 to 847 | 576 to 610 | 962 to 1,016 |

The last row kept no watch on its pages, so it is an upper bound for that setting. A larger `read_ahead_kb` would raise it, and was not tried.
Polling gives a lone reader 30% more for 40% more of the mount's CPU, and gives little to several. It was left out.

Before the answer with no future, one reader made 143 to 169 MiB/s while exempt, and 186 with no gate at all. Those runs were on a busier machine, so they overstate that step's gain.
Its profile was flat: a span, a loan, a task and an interrupt listener, all on cold caches, because four threads take the requests in turn.

## The page cache gives zeros

`filemap_read` takes its pages and then reads the size, with no lock between. If the size rises there, a plain `read` returns the zeros that pad the last page. That is the race of [D13](bugs/D13-kernel-answers-from-its-caches.md)'s splices,
and it breaks the promise that a file which is written in order never shows zeros. It is no help to use the cache only for files that nobody writes: FUSE fixes a descriptor's mode at the open, and a writer may come later.

For 25 s, one node emptied a file and rewrote it in order. On another, five processes read it and three called `fstat`.

| | reads that returned bytes | with zeros |
|---|--:|--:|
| direct I/O | 9,729 | 0 |
| the page cache, under the watches that mappings use | 2,839 | **2** |

| way around it | why it was not built |
|---|---|
| Store the new bytes in the page before the size rises | `fuse_notify_store` raises the size first. |
| Wait until nobody holds the page, by `POSIX_FADV_DONTNEED` | A mapping or a pipe holds it for ever, and a direct write removes it unasked. |
| At a recall, set `O_DIRECT` on each descriptor, and restart by `ptrace` any read that asks for the last page | It may work where the mount can trace. But ordinary reads would be stopped, a read under way could end short in the middle of a file, and a cached open makes that node's writers take turns. |

A second design was worked out, and not built. Files are opened for the page cache, and the read gate sets `O_DIRECT` on a descriptor whenever its file is not exempt. That leaves the readers who have passed the gate before a recall.
Any of them may be descheduled between taking the last page and reading the size, so the mount must know them all before the size rises.

- Without `FUSE_AUTO_INVAL_DATA`, exactly the reads that cross the kernel's size send a `GETATTR`, so it would know them. But the kernel then checks no time-out for any other read.
  If the daemon and its watchdog were frozen or killed together, plain reads would give old bytes, which today they never do.
- With that flag, which holds for the whole mount, every read checks the time-out, and none shows itself.

Without the page cache, a lone reader's limit is two context switches for each call: see [mount-threads.md](mount-threads.md#one-warm-reader-for-a-lone-caller).

## Exempting a file from the gate

The gate is needed only while the kernel's size may be too small. So after 256 held reads the mount watches the file's end, makes the size true, and adds an ignore mark (`fuse/src/kernel/pages/exemptions.rs`).

- A far size needs no lease, but shows through ([D90](bugs/D90-far-size-shows.md)) for files that nobody writes.
- The metadata service's lease on a closed file needs no session. But Fortran opens files for writing in order to read them, and would never be exempt.
- All marks are removed together. To remove one needs a path, and so a lookup, which a paused mount cannot answer for its watchdog.
