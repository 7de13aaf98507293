# Layers and import circles

## The problem

Nearly every file of `crates/fuse` added methods to `Volume`, which had 41 fields and imported their types from those same files.
So 47 files formed one import circle, and a signature said nothing of what a function could touch. `caller/` and `limits/` imported `ops/`, and `ops/` imported `dispatch/`.

## The mount

Folders now import one way: `dispatch`, `ops`, `watchdog`, `kernel`, `limits`, `caller`. No two files import each other, even indirectly. To see a folder's imports:

```sh
grep -rhoP '^use crate::\K\w+' crates/fuse/src/kernel | sort -u
```

| Type | Holds | Files with its methods |
|---|---|---|
| `Connection` | The ways to the kernel, and what it can do | 2 |
| `Files` | Regular files' inodes, opens, sizes and pages | 11 |
| `Appends`, `Mappings` | | 2 each |
| `Gate`, `Exemptions`, `Splices`, `EarlyAnswers` | `Files` or `Connection`, and their own state | 1 each |
| `Lifetimes`, `Publications`, `Moves`, `OpenDirectories` | Directories only. None can reach `Files`. | 1 each |
| `Volume` | The above, and the budgets: 26 fields | 16, from 47 |

One `Kernel` struct below `Volume` was considered, and not built. It would have been the same circle under another name.
`Files` was not divided into sizes and pages, because a raise of the size evicts pages, and a fault lowers the size.

**The crate did not get smaller.** It was meant to fall below the 9,238 lines that it had before quotas, ACLs, mappings and caches. The layers added about 290 lines of imports, constructors and longer paths, net of the merges below.
The wrong guess was that much would be dead or written twice. A reading of every file found nothing dead, and only small things twice:

- parsers of `/proc`'s `status`, `fdinfo` and directories, now in `caller/thread.rs`;
- the check that a descriptor leads to a given file, now `Kept::is`;
- the reading of `io_submit`'s requests. The gate's copy took every pointer for 8 bytes, and now reads a 32-bit program's too.

The rest answers a kernel behaviour that a promise depends on. To delete it is to drop a promise or a platform: for example `early_answers` for Linux before 6.2, `split_writes` before 6.13, and `append/pieces` for callers that cannot be traced.

## Other crates

A few misplaced types made most circles, and moving them down was enough.

| Crate | Files in circles, before | After |
|---|--:|--:|
| `fuse` | 47 | 0 |
| `engine` | 33 | 0 |
| `protocol` | 16 | 3 |
| `consensus` | 13 | 2 |
| `fsck` | 3 | 0 |
| `preload` | 2 | 0 |
| `cli` | 6 | 2 |
| `transport` | 6 | 4 |
| `client` | 41 | 36 |
| `meta` | 67 | 61 |
| `store` | 29 | 28 |

These counts follow `use` lines and qualified paths, including those between a folder's `mod.rs` and its files. What stays:

| Circle | Why |
|---|---|
| `meta`: `namespace/` and `cluster/` | They are one state machine, and call each other: a deletion makes a tombstone, and a lost disk cancels copies. To part them needs events between the two, which is a redesign of code that replays old logs. |
| `store`: `Server` and its workers; `client`: `Session` | The same shape as `Volume` had, and the same cure would do. Not done, because healing and buffered writes were being changed at the same time. |
| `client`: `rpc/servers.rs` holds read-ahead's memory and writes' tails | Likewise, for deadlines and hedging |
| Pairs such as `network` and `proof`, `dialer` and `detour`, `open` and `truncate` | Each calls the other. Moving a type would only hide that. |
| `testing/sim`, `testing/simhost` | Not attempted |

## Mechanisms that overlapped

| Once | Now | What stays, and why |
|---|---|---|
| Five per-user budgets | The mount's, the port's, `PerUser` and the write buffer's bytes in flight are all built on `host::Budget`. | The write buffer's count of waiting bytes, and read-ahead's. The latter's shares change with the number of readers and it never waits, while a `Budget` has a fixed total and a queue. |
| Five gates before a write | One, `store/qos/gate.rs`. | `shares` and `pace` behind it. One divides among users, and the other holds background work back. One queue for both would change scheduling, and needs measurements. |
| Seven files for the kernel's size | One `Inode` under one lock, and one pure state machine, `size/state.rs`. | The files around it, one for each kind of call. Mappings, turns, raises and exemptions keep their own tables. The first two look at `Inodes` while they hold their own locks. |
| Three judges of histories | Three. | They share no logic on purpose, so a mistake in one does not hide a bug from the others. A merge would remove checks. |
| Four ways to start a cluster | `soak` uses `harness`, and only supplies a network. | `bench/rig` also starts other file systems. `testing/audit` starts each daemon by hand, to make an operator's mistakes. |

## An `EIO` in the log

Every request runs in a span with its operation, file and user. Reads that the gate holds are no requests, and had none. They now do.
Four refusals wrote no line at all, and now do: a `fallocate` beside a far size, a stuck raise, a write behind a failed one at a shared position, and a copy whose start cannot be read. No test looks for those five lines.
A read that is refused by the gate's listener itself, or by the watchdog of a dead mount, still logs nothing.
