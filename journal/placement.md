# Placement, replacement and health

## The problem

A large file's chunks go to each group equally often, so a checkpoint runs at the pace of the server that is in
the most groups. At 8+2 the mean is 10, and one server with 11 costs the whole job a tenth. Balance therefore has
to be exact, not statistical. Second, a rebuild reads from the lost server's partners, so those should be many.

## Options

N servers, N groups of 10. Each cell gives: the most groups that any server is in / the most groups that any two
servers share / the fewest partners that any server has.

| N | ring (group g is servers g..g+9) | random (rendezvous hashing) | quotas, greedy, then exchanges | time to compute |
|---|---|---|---|---|
| 12 | 10 / 9 / 11 | 12 / 12 / 11 | 10 / 9 / 11 | 0.3 ms |
| 20 | 10 / 9 / 18 | 13 / 9 / 18 | 10 / 6 / 19 | 0.7 ms |
| 32 | 10 / 9 / 18 | 14 / 8 / 26 | 10 / 5 / 31 | 1.8 ms |
| 64 | 10 / 9 / 18 | 17 / 6 / 29 | 10 / 4 / 56 | 5 ms |
| 128 | 10 / 9 / 18 | 19 / 6 / 26 | 10 / 3 / 76 | 11 ms |
| 1,000 | 10 / 9 / 18 | 20 / 3 / 9 | 10 / 1 / 90 | 207 ms |

Hashing needs no state, but at 64 servers its busiest has 17 seats, which would leave 59% of the bandwidth. The
ring is exact, but a rebuild leans on two neighbours for nine groups in ten, and it knows nothing of domains or of
unequal disks. We keep the groups in a table anyway, so we can afford to search.

The search has three parts. *Quotas* deal the seats one at a time to whichever server they burden least.
*Levelling* passes seats from servers above quota to servers below, along the shortest chain that the domains
allow. *Mingling* exchanges members between newborn groups, which costs nothing as they hold no data. Format,
growth, drain, replacement and relieving a full disk are all these same steps, with other quotas and other seats
pinned.

A wrong guess: we expected at most 4, 3 and 2 shared groups at 32, 64 and 128 servers, and got 5, 4 and 3. The
exchanges minimise the sum of squares and leave a few pairs above the rest. A tighter design would gain a rebuild
little, so the test pins what we have.

Capacities within 80% to 125% of the median count as equal. Otherwise disks that differ by a few percent would
tip one server to 11 seats.

## Unequal disks

Seats first went by capacity, up to four times the median's. With 8 of 40 disks eight times as large, at 16+4 on equal links, those eight sat in every group and set the pace. `statfs` counted all their bytes, though a server holds at most one column.

Equal seats for good would waste the large disks. So a seat's burden is now the pair of how full it makes its disk, counted only beyond 60%, and how many seats the server has. That is even while there is room, and by capacity once all are beyond 60%.
In a test that fills that cluster step by step, 162 seats move where 160 must. Checkpoints that come and go must not move seats back and forth. A separate threshold for held and for new seats was rejected on paper, because equal disks between the two would never be levelled.
Instead the threshold is that of the fullest server as the seats are now, kept between 35% and 60%, which needs no state.

| one run each | checkpoint, over the ideal for equal disks | `statfs` offers, MiB | first disk is full at, MiB |
|---|--:|--:|--:|
| by capacity | 2.70 | 73,640 | 34,696 |
| even while there is room | 1.11 | 28,528 | 25,860, unless seats move |

That was still 10.3% too much. Checkpoints with 84% of the room that `statfs` offered had taken 89% of it, so it now keeps back a sixteenth for padding, checksums, the index and the ballast.
`f_bavail` is what fits with the seats as they are, because a fast job can fill the small disks before any seat has moved. `f_blocks` and `f_bfree` count what fits in the end.

## Growth

Layouts name groups for good, so growth has two halves: new groups, so that each server stays in about n, and
moves, so that old files spread too. Two ways were weighed:

- Make the new groups from the new servers alone, and then exchange seats. Bandwidth doubles at once, but twice
  as many seats move, and data that was just written moves again.
- Choose the new groups as if the old ones were already spread, and then spread them. Going from 12 to 24 servers
  moves 60 seats, exactly half the data, and leaves each server with 5 old seats and 5 new ones. Until the moves
  are done the old servers have up to 15 seats, so bandwidth starts at 1.33 times (on paper) and rises from there.

We took the second. The plan is not stored. It is worked out from the groups as they are, so a new leader needs
nothing from the old one: 2.4 ms for 1,000 balanced servers, 4 ms for 64 to 128, and 311 ms for 500 to 1,000. It is
cached until a group or a server changes.

Measured on one busy machine, with each server's link capped at 50 Mbit/s, through the client library, 48 ranks and
768 MiB. In MiB/s, three runs each:

| | write | read |
|---|---|---|
| 12 servers | 56.4, 54.7, 56.5 | 66.3, 65.6, 65.9 |
| grown to 24 | 106.2, 112.3, 96.0 | 121.3, 120.6, 116.5 |

That is 1.88 times by the medians. A file that was written on 12 servers read at 119.5 on 24.

Not explained: in three growths of nine, the first checkpoint afterwards ran at 68 to 74, and in the other six at 101
to 106. The one that we have details of had calls of 5.5 s, and skipped fragments. The machine's disk and cores were
shared with much else, and five tries with the client's log on did not bring it back.

Spreading that file (480 MiB to move) first took 45 s, and now takes 20 s. Two things were wrong, and were mended
together. A moved seat was healed like any other, through a peer, so each fragment crossed two links, and a peer
that tired of waiting decoded it from k more; now it is copied straight from the former. And each new plan began
with the same server, so up to four groups would move onto it at once; now the shortest goes first.

After a loss the seats no longer divide evenly: 200 seats on 19 servers is 10.5 each, so ten have 11. That costs 4%
more than the lost server's own share, until another is added.

## When to replace

The grace is 60 s. It is cut to 10 s in a group where a second member is down or not caught up, or where a reader
is blocked. Three rules keep a replacement from doing harm:

- The members that stay must be able to unfence the newcomer, and with it make a witness set. Otherwise the
  group waits, whatever the grace.
- Those members must have been up for 10 s. After a power cut every server is long overdue, and without this the
  last two to boot would be rebuilt.
- A server is never seated in a group that it still holds fragments of.

The design also cuts the grace short when a server's debt of healing keeps growing. A silent server reports no
debt, and guessing it from its peers' traffic would rebuild every server that restarts during a checkpoint. So the
rule is applied only to servers that answer: one whose debt grows for five minutes without once falling is
emptied by moves, as is one that finds 1,000 damaged fragments, or starts ten times without catching up. If more
than a tenth of the servers look like that, the fault is taken not to be theirs.

## Full disks

Fullness was first 1 - free / size. On machines whose disks were mostly other people's data, that called every
empty server 90% full. It is now used / (used + free). A server at 90% gives up one seat at a time, while the median
server is under 65%. It takes no seat that would bring it to 80% and well above the median: judged by its present
fullness alone, a server with three seats would fall to 60%, and be handed the seat straight back.

Requests name no server. So when a new server appears at a known address, the old one's address is struck from its
groups in the same command; else one process could answer for two seats, and be counted twice.

## Health that is not stale

Scripts run `status` straight after killing a server, or after a write that skipped one, and heartbeats are up to a
second old. Waiting for the next ones would make every `status` take two seconds. Instead the leader holds each
heartbeat's reply for up to a second, and so can call the roll at any moment by releasing them all. The same trick
carries a new epoch to its members at once.

"ok" takes two clean roll calls in a row. News of a missed write moves from the holders (who report the peer as
uninformed) to the peer (who reports the fragment as wanted), and one round could ask the peer just before and the
holders just after. With 128 idle servers, `status` takes 22 ms in all, and the leader uses 2% of a core and 19 MB.

## Naming the slow server

A slow disk shows in the server's own latency. A slow link does not, for the queue is outside the server: with its
link at a tenth, a server's writes took 23 ms while its peers' took 50. It shows as a server that takes in far less
than the others, and lacks fragments. Both are compared with the median.

At first one slow sample was enough, and four healthy servers of 18 were blamed within two minutes, for stalls of a
shared disk. Now it takes four seconds in a row. With that, a link cut to an eighth under load was named after 7 s,
and no other server was.
