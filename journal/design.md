# The choice of design

**The problem.** 512 ranks each write an unaligned 1 GiB slab of one file, on 64 servers, in under a minute,
also while one server is slow or dead, and no crash may lose a slab. That is 137 MiB/s of payload for each
server, so whatever redundancy costs in bytes or in waiting comes straight out of checkpoint time.

## What was known before any code

Existing systems on one machine: 20 servers with links of 200 Mbit/s (raw = 477 MiB/s), 16 mounts, 64 ranks,
1 MiB calls. These figures were measured before this repository began.

| system | redundancy | write, of raw | 47,008-byte records | longest call, one server stopped |
|---|---|---|---|---|
| OrangeFS 2.10 | none | 85-92% | no result | |
| GlusterFS 10 | 8+2, updated in place | 46-51% | 5% | 14 s |
| MooseFS 3 | 2 copies | 32-39% | 5-20% | 37 s |
| CephFS 16 | 2 copies | 25% | 13% | 15 s |
| CephFS 16 | 8+2, updated in place | 13-14% | 4% | 14 s |
| a bare probe of the design below | 8+2, wait for 9 | 76% | | 4 s |

The best restart read among the redundant systems was GlusterFS's, at 87% of raw.

## The options

| design | why not |
|---|---|
| Mirrors or chains | Two copies cap writes at 50% of raw and three at 33%, and a write waits for every copy. |
| Parity updated in place | Every unaligned edge needs a lock and a read. Through FUSE every call has two such edges. |
| Copy partial stripes, encode later | Needs a leader, which can be the slow server, and pays twice for large unaligned writes. |
| Acknowledge from memory | Needs replay by clients, and real models seldom fsync. The probe paid only 4% for the disk. |
| Send a slow server's share elsewhere | Readers would have to be told where, which puts a directory on the data path. |
| Trust a restarted server's disk | A disk that went back in time would serve stale reads. |

**Chosen:** every write carries its own parity, and returns on all but one acknowledgement. It is the only
option whose ceiling (80% of raw at 8+2) is above the goal, and that never has to declare a server dead first.
Its price is paid by readers, who must work out which record is the highest complete one, and by the servers,
which must heal what was skipped and settle what a dead writer left.

## Where the build departs from the first design

| first design | as built | why |
|---|---|---|
| Readers test for absent, then for complete | Complete first | A member's mark then needs no tracking byte by byte. `testing/model/` checks it (`markFirst`). |
| A truncate is a record that must be complete | It is a fact wherever it is seen | It is committed before it is sent, so it can never be withdrawn. One is in flight for each file, so a generation implies that all earlier cuts are complete, which is what compaction needs. |
| Tombstones are sent, and inherited | Pulled from the service, as merged runs of ids | One row for each run instead of ten for each file on each server, for ever. |
| Unmarked records of the current epoch are healed | Only marked ones are; the rest are counted or settled | One path fewer. It costs an epoch when a writer dies. |
| Peers push decoded fragments | The member that lacks one asks a peer for it | The same bytes cross the same links, and the weak member sets the pace. |
| Groups are signed | See [preload.md](preload.md) | |
| Segments for each large file | One log, with holes punched | See [storage-engine.md](storage-engine.md). |
