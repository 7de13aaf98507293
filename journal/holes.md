# Holes, and how many bytes a file holds

## The problem

`st_blocks`, `SEEK_HOLE` and `SEEK_DATA` treated every file as dense. So `du` showed 100 TiB for a file of that length with 64 MiB in it, and `cp` set out to write all of it.
Usage and quotas need the same number. Only the storage servers know it, because writes tell the metadata service nothing. Yet `stat` of a closed file must ask no server.

The two kinds of error differ. Taking a hole for data costs time. Taking data for a hole makes `cp` lose it, and with an `st_blocks` of 0, `tar -S` stores zeros without reading.

## The design

| part | where | rule |
|---|---|---|
| Bounds | `protocol/src/allocation.rs` | Each file has a solid prefix and a ceiling. A writer reports a run that it has covered, and a bound on its bytes. If the two bounds meet, nothing is measured. |
| Map | `protocol/src/extents.rs` | A group has data in the union of the ranges that a read quorum lists. Undecided records and unwritten bytes count, and so does all of a suspect group. |
| Listing | `store/src/shard/extents.rs` | A chunk's summary answers, unless it shows gaps, has a cut in it, or may hide gaps in the file's first 64 MiB. |
| Measurer | `meta/src/namespace/measurer.rs` | The leader maps the closed files whose bounds do not meet, 256 to a command. For an open file it takes one member's sum, which sets the charge and never the ceiling. |
| `stat` of a file with a writer | `client/src/names/attributes.rs` | The answers about its size bring maps, up to 256 rows for each server. Failing that, its only writer adds its own bytes to the ceiling, and anyone else shows the size. |

**Why a compaction cannot hide a byte.** Members answer at different moments. Some member of the quorum knew each write that had returned. A member drops a complete record only for a cut, or for marked
records that it knows and that cover the same bytes, and it lists in one step. So it lists either the write or its successor. The same holds when a wide compaction replaces narrow records, because the core has seats in both codes.
A compaction does fill the gaps in its chunk with zeros. Those are then data to a seek, though no writer has reported them.

**Why the measurer rarely disturbs anyone.** It recalls a file from the mounts' caches only if `st_blocks` changes, which it does not for a dense checkpoint. With nothing in doubt and nothing open for writing, it sends and commits nothing.
A file that cannot be settled is tried after 2 s, and then ever later, up to a minute.

## Options

Only the design above was built. These were ruled out by argument, and have no measurements.

| option | why not |
|---|---|
| One member of each group gives the map | A write returns without its slowest member, so every member may lack a different record. The simulator has this as `ListHolesFromOneMember`, and 6 of 6 seeds catch it. |
| The greatest count in a quorum | It is too low for the same reason. |
| A quorum must agree on a digest of its ranges | It sends less, but has no answer until a straggler has caught up, and seeks need the ranges anyway. |
| A counter for each object on the servers | It adds a row to every write, and counts overwrites twice. |
| A file is dense if its writers' bytes add up to its size | Two ranks may have written the same half. The sum is only a ceiling. |
| Reading every record | A strided checkpoint of 4 TiB has 94 million records, and 262,144 chunks. |

## Wrong guesses

- Writers' reports seemed enough for `du` straight after a close. But closes are gathered for 100 ms, and a program under `stripeline run` makes no report. That is why a `stat` that asks the servers now gets maps, and why a client remembers its last 256 ended writers.
- The count behind `fallocate` ignored cuts, so it included a truncated file's records until they were freed. As a charge, that would have outlived an `O_TRUNC` by up to 45 s. It now heeds them.
- Two tests of the name cache compared every attribute between clients. Blocks are only a bound until the file is measured, so they are now compared after that.

## Measurements

One run each, of a debug build, on a busy machine of 32 cores (load average up to 360). Only the ratios mean much. The cluster had 8 servers and two mounts.

| call | time |
|---|--:|
| A random read of 4 KiB, for comparison | 1.16 ms |
| `SEEK_HOLE` in a closed dense file, which sends nothing | 0.09 ms |
| `SEEK_DATA` and `SEEK_HOLE` among 1,000 extents of 4 KiB | 0.97 and 1.03 ms |
| `SEEK_DATA` over a hole of 100 TiB | 1.68 ms |
| `cp` of those 1,000 extents | 2.0 s |
| `tar -S` of the same | 10.1 s |

On 12 servers, the file of 100 TiB showed exactly 64 MiB, and `cp` took about a second.

## What is left

- For about 100 ms after a close, other mounts show the full size of a file with more than about 256 extents on one server, or one so wide that proxies measure it (over 64 groups). They do so for as long as it has a writer, and a dead writer counts until the file is next opened for writing or truncated.
- Beyond a file's first 64 MiB, a chunk hides its gaps if overwrites outweigh them, or if it has over 64 records and they are under an eighth of it.
- `st_blocks` counts bytes, and seeks round to 4 KiB. So it can be less than the sum of the extents that seeks find.
- Why `tar -S` takes five times as long as `cp` was not traced.
- The measurer's cost was not measured on a large cluster.
