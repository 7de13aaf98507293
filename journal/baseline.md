# The baseline

The tag `baseline` is commit `d3afc5e`, the first that ran from end to end. Later versions are measured against it.

Its first figures, on the rig (20 servers at 200 Mbit/s, raw = 477 MiB/s, 16 mounts, 64 ranks, read back by 48). They are
single runs on a machine that was also compiling, at a load of about 100 on 32 cores. Every byte was right in each.
[earlier-measurements.md](earlier-measurements.md) has it on a quiet machine, beside the present code.

| case | write, of raw | longest write | read, of raw |
|---|---|---|---|
| 4 GiB of slabs, 1 MiB calls | 73.5% (11.7 s) | 1.1 s | 86.6% |
| 1 GiB of 47,008-byte records | 36.2% | 0.2 s | 33.3% |
| slabs, one server stopped for 30 s | 66.4% (12.9 s) | 0.9 s | 68.2% |
| slabs, one server killed | 67.8% (12.7 s) | 1.1 s | 76.9% |

It has bugs that were found afterwards ([bugs.md](bugs.md)), so it is for comparison only.

**Wrong guess:** that FUSE could not keep up with the reference checkpoint, and that the preload library would be needed.
With a kernel inode for each writer ([fuse.md](fuse.md)), 20 machines wrote 5,960 MiB/s to 20 others on the first day.
