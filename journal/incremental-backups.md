# Backups follow the log

## The problem

The service copied all of its tables to three servers, at most every 10 s and at a mean of 1 MiB/s. With 100 million files that is 55 GB every 15 hours, and `recover` would undo as many hours of names.

## Options

- **Send the rows that have changed.** The engine would have to track them, on every voter and across elections. Not built.
- **Make the keepers Raft learners.** They would apply every command and keep two index files, and a bug in `apply` would spoil them with the voters. Not built.
- **Append the Raft log to the backup's file,** and apply it only in `recover`. Chosen. It is still one file, so fetching it and `--from` are unchanged, and so is the file that `stripeline backup` writes.

What that needed:

| trouble | rule |
|---|---|
| After a restore by hand, the same index can hold another entry | A keeper names its place by the digest that voters use to tell histories apart. |
| The leader keeps 20,000 entries, and a large copy takes minutes | The keeper reads the log while it copies, and stores the entries among the pages. It keeps the old backup current meanwhile. |
| `recover` must compare backups without reading them through | A small file notes the end. It counts only if the backup has that checksum there. |
| A power cut tears the last increment, or one rots | The first bad one ends the backup. `recover` then tries the other keepers, and takes the one that reaches furthest. |
| The log grows, and old copies rot | The tables are copied again when the log has outgrown them, or after an hour, or at a mean of 256 KiB/s if that is later. |

## Result

24 servers on a quiet machine, during 40 s of about 3,000 creates a second. Three runs of each, in turn.

| | before | after |
|---|---|---|
| the oldest backup that `status` showed, s | 11, 10, 10 | 0, 0, 1 |
| current after the last create, s | over 8, 4.9, 4.9 | 0.3, 0.0, 0.8 |
| files made | 128,089, 112,783, 113,459 | 127,464, 114,557, 114,805 |

A voter's start needed nothing, since the [new index](index.md) reads only its root. One run on a very busy machine:

| files | 5,000 | 100,000 |
|---|--:|--:|
| read at a start, MiB | 3 | 3 |
| the metadata node leads again after a kill, s | 1.7 | 1.6 |
| a wiped voter is whole after, s | 3.8 | 4.4 |

At `7c692985`, with five servers whose disks were in memory:

| files | 100,000 | 1,000,000 |
|---|--:|--:|
| load average, on 32 cores | 112 to 145 | 17 to 23 |
| read at a start, MiB | 1.6, 1.8, 1.9 | 1.5, 1.6, 1.6 |
| the metadata node leads again after a kill, s | 4.1, 2.2, 1.4 | 4.0, 2.1, 2.2 |
| a wiped voter is whole after, s | 2.2, 3.2, 3.2 | 10.3, 10.4, 10.4 |
| the keepers' backup is current after the last create, s | 2 at most | 2 at most |
| `stripeline backup`: MB; s | 26; 0.4 | 260; 4.7 |
| the index of a voter that has just caught up; of the leader, MiB | 35; 12 | 348; 107 |

The time that a new voter has to install a snapshot now grows with its size. **Ten million files were not reached.** The leader still holds a frozen view for the whole of a copy, during which its index reuses no page.
