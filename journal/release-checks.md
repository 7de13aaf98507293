# Release checks, with write-behind as the default

## The problem

The long checks of a release last ran before write-behind, spare seats and the read cache became defaults. Many assume that a returned write is on disk, so a failure could be a regression or only the new line of durability.
This is independent testing, by a model that wrote none of those mechanisms. Each check ran once, on release builds, on five cores that were shared with the other checks and with builds. So no time here measures the product.

They found no lost byte and no wrong answer. One bug was open and unlisted ([PC6](bugs/PC6-closed-buffered-file-is-doubted.md)), one bound on dials is [not met](#the-storm-of-dials), and fsx met [an old limit of mappings](#a-first-fault-after-another-nodes-write).

## Old data

Each old build made a cluster of 13 servers, and stored large and small files, overwrites, links, owners and attributes. Then the new build had to give back every name, attribute and byte, and again after a restart and the loss of a server.

| what the old cluster did last | at `33d643ab` | at `0b0f3bb1` |
|---|---|---|
| It stopped cleanly. | All four | All four |
| It was killed during a write. | All four | All four |
| It wrote a `backup`, overwrote part of a file, made another, and stopped. Every voter was then wiped, and the new build ran `recover --from`. | All four | All four |
| The same, but it was killed, and `recover` had to find the automatic backup on the servers. | All four | All four |

The four are `60e3e56` (disk format 9), `2329060` (10), `e16078b` (11) and `651906b3` (12). After `recover` the overwrite stood, and the newer file was whole: in `lost+found` from the older backup, and under its name from the automatic one.
The first tries of `recover` were refused through the check's own faults: it gave no `--yes`, and then named a missing directory where the runbook says an empty one.

## pjdfstest, fsx and the old kernel

Unless a row says otherwise, pjdfstest and fsx used seven servers with disks in memory, and default mounts, which did not trust this virtual machine's clocks.
They shared a process namespace of their own with the mounts. A mount there does not assume that it can trace every caller, so two runs were repeated in the outermost one.

| check | commit | result |
|---|---|---|
| pjdfstest (`85a8aea`) | `33d643ab` | 8,798 of 8,798 |
| the same, eight files at a time, in each kind of namespace | `0b0f3bb1` | 8,798 of 8,798, twice. Each time the mount warned once that "the kernel cannot be told where a directory was moved", which was not traced. |
| fsx 0.3.2, seed 6701: nine runs, 82,000 operations | `33d643ab` | All passed, and `fsck` found nothing. |
| fsx, seed 6702 | `4f606e4f` | Four runs passed, with 33,000 operations. Five were ended at a limit of 540 s, with no mismatch until then, and so have **no verdict.** |
| fsx, seed 6703: nine runs, 24,600 operations | `0b0f3bb1` | All passed, and `fsck` found nothing. |
| fsx, seed 6704: nine runs, 16,400 operations, on 16 servers with spare seats and trusted clocks | `0b0f3bb1` | Eight passed. **One got `SIGBUS`:** see below. |
| the same in the outermost namespace, with an `fstat` before each `mmap` | `0b0f3bb1` | All passed. That is a weaker check of mappings. |
| `testing/old-kernel/run`, Linux 6.1 | `33d643ab`, `0b0f3bb1` | Passed, with `sync` and `syncfs` of a stream. No older kernel was tried. |

fsx writes at random offsets through one descriptor, which hardly starts a stream. So only three of the nine runs were fsx as it is: plain, mapped, and under `stripeline run`.
For six, a preloaded library cut two thirds of its reads and writes into sequential calls of 10 to 50 KB, mostly in files of 4 or 8 MiB. In four of those it also sent the calls through three mounts in random turn, with no `close` or `fsync` in between.
Two runs left out fsx's check of the size after each call, which asks the writer how far it has come. In every set, each mount's `record_window` counted records written behind, from 45 to 891, so claims were in use.

The first set made only about five operations a second in each run, which looked like a new wait. It was load: side by side, 600 operations took 50 s at `33d643ab` and 69 s at `651906b3`.

### A first fault after another node's write

The run that maps through three mounts died at its 129th operation, with no fault in the cluster. So it did with untrusted clocks, with `--synchronous`, and at `651906b3`, so it is no regression.
Another seed died at its ninth, and was cut down to this: node B opens a file, node A lengthens and syncs it, and B maps the new page and touches it. That gives `SIGBUS` even 3 s later, and the right byte if B calls `fstat` first.
[The mount's notes](../crates/fuse/README.md#after-another-node-has-changed-the-size) say that a mapping follows growth only from its first fault on. The known issues did not, and now do. It has no test.

## The scripts of earlier bugs

At `33d643ab`, on default mounts, 254 of 271 cases passed. None of the other 17 is a regression.

| cases | why they did not pass |
|---|---|
| CN14, PW3 | They cannot stage their fault once writes return from memory. Both passed unchanged with `--synchronous` mounts. |
| RE1, twice | The busy cores were too slow for its 12,000 writes. Both passed on quieter ones. |
| L8 | It was started in the wrong directory, and passed in the right one. |
| E2 `late`, L5, M4 twice, O6, O9 | As before, they stage scenes that the product has ruled out. Their six replacements in `testing/scenes` passed with `WRITE_BEHIND=1`. |
| KE7 | As before, it needs an open that is now refused. |
| D10 | As before, it takes `sync_file_range` for a sync. |
| D17, EX16 twice, RE7 | Known issues |

## The scripts of the bugs found at `651906b3`

| script | at `33d643ab` |
|---|---|
| PC1 to PC5, seven cases | Passed |
| The blank `subdir`, the removed directory, the external journal and the stale file handle | Passed |
| PC6, two cases | **Failed.** It was to go with permits, which stayed for `--buffered`. It now has a known issue and an expected failure. Without `--buffered`, both cases passed, with short writes and with streams. |
| The inherited step | **Failed,** with and without write-behind. Its batch script has no `slurmstepd` above it, so it is [the same as a hung rank](bugs/PC7-script-inherits-a-step.md), which must be refused. `pc7.py` adds that parent. |

The hidden hypervisor and the sector size were found by reading, and have no script. The script of the hang at 4,096 first writes ran with only 12 mounts in place of 256, at `4f606e4f`. It passed, which says little.

### The storm of dials

Ten voters of 128 idle servers pause for 10 s. The script allows 40 dials for each process. With 12 mounts in place of its 64, it **fails** at `4f606e4f`, although health is ok 2 s after the pause.

| run | dials for each process |
|---|--:|
| As it is, three times | 173; 167; 166 |
| After 30 s of rest, in case the first dials were still going on | 177 |
| At 16+4, in case spare seats were the cause | 168 |
| A second pause, right after the first | 31 |

About 16,000 dials come in one burst, 2 to 4 s into the first pause, and their connections stay. That is one for each ordered pair of servers.
By reading, each server then asks all its peers to vouch for its [serving lease](serving-lease.md), and `Vouch` goes over the `bypass` link, which an idle cluster has not opened. So the burst does not feed itself, but it grows with the square of the servers.
[The earlier figure](storms.md#measured) of 28 may come from a run in which those links were already open, since `Vouch` took that link then too. That build was not run again, so a regression is not ruled out.

## Installation

Both were built from a clean clone of `3a69f962`, with link-time optimisation off to save time, and ran `stripeline demo` outside the checkout. Every byte was right.

- The Debian package was installed with `dpkg -i`, over overlays of `/usr` and `/etc`. The demo ran as root and as `nobody`, and `dpkg --purge` removed the program and its configuration.
- `cargo install --locked --git file://… stripeline` ran it as root.

## Not run

`testing/copy-from-old` and the RPM. The scripts of bugs and the installations were not repeated after the last fixes.
