# Bounded work, and a share for each user

## The problem

A user with no key sent one-byte records to four members of a group, and never finished them. Each write, mark and vote read every
record that overlapped it, so the work grew with the square of the pile, on the one thread that a server has. A review found that 15 s of
this stopped the cluster until the file was deleted. The same user could store records in groups outside the file's layout, and give two
headers one version, because 64 bits of digest collide in a birthday search.

## What was chosen

**Bound the scan, not the chunk.** A limit on a chunk's records that is low enough to make scans cheap would refuse honest programs: 16-byte
records put 260,000 in a chunk. So a scan stops after 256 records and errs on the safe side, and `book/reclaim.rs` finishes in the
background. A write that is the highest in its chunk scans nothing.

Two things had to follow from that.

- A vote may now say "lacks" of a record that the member has reclaimed. I reasoned that dropping a covered record is harmless. The model
  disagreed in 18 steps (`without-marks-stay`): if the cover is a compaction that only one member has marked, a member that drops its marked
  record leaves a read stuck. The code never dropped a marked record for the settler, but the model did not have that rule. It does now, and passes
  the ten configurations that I ran.
- A member that cannot see a record's cover takes a late mark as news. If it logged that for its peers, the record could circulate
  for ever. So it does not. I reasoned this, and did not see it happen.

**Count in memory.** A table of counts by user would add a change to every write. An upper bound in memory, counted afresh from the table when it
passes the limit, adds none, and needs nothing for restarts.

**Deficit round robin on measured time,** because the costs of requests differ a thousandfold, and a list of costs would miss the next
expensive request. With 32 connections against one, a server answered 4,223 lookups against 320 without it. The test demands better than 3 to 1.

**A 128-bit writer id** costs 8 bytes in each key. Telling records apart by their whole headers would have changed every quorum rule.

## Measurements

Twelve servers at 8+2 and two mounts on one machine, in a debug build with optimization, at a load average of 40 to 65 on 32 cores. So these are
rough. The victim is one stream of 1 MiB writes, in calls a second: for 4 s before the attack, and then twice for 5 s during it.

| attack | equal shares only | with throttling, as landed |
|---|---|---|
| One pile on one byte, 16 connections | 146; 116, 160 | 137; 105, 131 |
| Piles in all 12 groups | 117; 52, 21 | 76; 84, 106 |
| Lookups of a pile of 16,000 | 167; 83, 112 | 203; 110, 172 |
| 64 complete writes of 1 MiB in flight | 92; 32, 27 | 222; 75, 43 |

I had guessed that an equal share of the thread would be enough. It was not for piles in all groups, where the servers took 60,000 fragments a second.
So a user past a limit is throttled even when the thread is idle.

The last row is still worse than twice, and is what any large honest job does to a single stream. To protect the stream, a server would have to
hold a job of 512 ranks to the queue depth of one `dd`. I did not measure a victim with many ranks.

One thing is unexplained. If the victim starts a second after the flood of lookups, one of its writes takes up to 2 s (0.4 s in one run). If it was already
writing, none took 0.2 s. I guessed that one sync released many long answers at once, and made those wait for their turn. The pause stayed.

Honest load, as 512 threads of one user on two mounts, was never refused.

| | before | after |
|---|---|---|
| 100 bytes each, on one hot range | 370 writes a second, 49 ms of server CPU each | 2,046, and 4.8 ms |
| Interleaved 16-byte records, four runs | 5,600 to 9,500 a second | 6,600 to 10,000 |

Withheld fragments and unbounded cuts were left open here. [attacks.md](attacks.md) goes on from there.

## The limits

| | limit | past it |
|---|---|---|
| The server's thread | an equal share among the users that want it, however many connections each has | wait |
| The disk's queue | 4 MiB for a user's guests and 4 MiB for that user's calls through mounts, while another user is active. On a fast disk, [writes get up to 32 MiB](lanes.md#the-second-user). | wait |
| Lists of records in answers that are not yet encoded | 16 MiB and one answer more, for the guests and for the mounts likewise | wait |
| Requests from mounts that have waited 0.5 s for the user's turn, in memory that all users share | 2 MiB, while another user is active. They never queue behind the user's guests. | refused, and the mount sends them again |
| Leases on bytes, which only mounts get | One for each file that a mount has read ahead in or mapped, so they are bounded by its open files | |
| Watches, which only mounts get | one for each kernel inode that is open and has been read into the page cache | none is needed beyond the limit on open files |
| Unfinished (unmarked or staged) records | 16,384 of one user in a group, and as many in one chunk, also after a restart | that user's writes to the group, or writes to the chunk, wait; `EDQUOT` at the deadline |
| The same, in all of a server's groups together | 16,384 | the user gets a tenth of the thread while another user is active, as after any refusal for these limits |
| Writes that were announced and never sent | 16,384 of one user in a group, until its next epoch. Past half of that, one comes within a minute. | that user's writes in the group wait |
| Records in one chunk | a million; or 16,384, if they overlap so much that they add up to 64 MiB | writes to the chunk wait until it is compacted |
| Records that one write, mark or vote reads | 256 | the rest is done in the background |
| New epochs for abandoned records, each of which makes the group's writers resend | after three in a row, one a minute while another user is active | that user's readers wait |
| New epochs for writes that were given up under a lock | after six in a row, one every 2 s in a group, shared by all who wait | those locks pass on later |
| New epochs for buffered writes that were lost | one in 30 s in a group | that mount may go on refusing bytes that another node has overwritten |
| Truncate markers that one lookup reads | 2,048 | the reader asks again for the rest |
| Healing | users take turns, 1,024 fragments at a time | wait |
| Compaction | 20 s of each pass | that user's other chunks wait for the next |

A guest can keep withholding one member's fragment, just as an honest one skips a slow server. That cannot block a drain, which does not
wait for fragments that guests wrote after a member took its seat. `status` names the user after 10 s.

What is not shared out: the network, and disk space. A lookup in the most crowded chunk that is allowed reads some tens of thousands of records
in one step, after which its user rests. So may a poll among the servers about an abandoned record there, a few times a second. The users of one mount share its connection to each server.
