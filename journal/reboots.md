# A server that returns keeps its data

**The problem.** A server that came back just after the grace cost twice as much as one that never did. Its seats were rebuilt elsewhere, it freed its shards, and then other seats moved to it.

| Option | Why not, or why |
|---|---|
| Undo the replacement | The successor has acknowledged writes. Each of the two would be the other's former, which no rule for fences or witnesses allows for. |
| Let the rebuild finish, and then move the seat back with its shard | Simple, but the data still moves once. |
| Let placement prefer servers that hold a shard | After a move the old holder has one too, so a seat could pass to and fro. And nothing moves while any other server is down. |
| **Seat it as any replacement, and use its earlier shard only for fragments** | Chosen. No quorum rule changes. A replicated row says who lost which seat while it was down, and is used up by the return. |

The only new rule is to let a former go before the rebuild ends. The model loses a write if the earlier shard is freed (`without-return-keeps`), and is stuck if the member has not caught up (`without-return-waits`).
Random walks found neither, so those two and their sound twins are exhaustive, at 1+2 only.

**A hole that was there already.** A former answered from whatever shard it had for the seat. If it had the seat twice, and never heard of the second time, it passed for an unfenced member that had only restarted.
That needed an old disk before, and would now be common. Each former's entry says when it took the seat (`a_server_that_never_heard_that_it_had_its_seat_back_vouches_for_nothing`).

**A wrong guess.** The earlier shard first supplied only records that one of the two shards had marked. But a server that is replaced again before it catches up may then hold a last fragment and refuse it.

**A stall.** The rebuild of a seat pauses while its owner is on the way back. It also paused where the seat had a second former, and so could not go back before it was rebuilt. With a grace of an hour, a fault test
never became healthy. The pause now needs what the return does, and ends 15 s after the owner has registered.

**Measured**, once, on 24 servers at 16+4 with 80 MiB each. A return after the whole rebuild healed nothing, and 0.3 bytes were sent for each that the server held, against 15.6 for a loss.
The disks still took 1.5 MiB a server, for the new epochs. So bytes to disk are a poor measure at this size.
On 12 servers at 8+2 with 208 MiB each, and links of 100 Mbit/s, a return just after the grace healed 3% of its share, and wrote 0.14 bytes to disk for each.

**What is left.** The returning server reads its peers' header logs, and rewrites a row for each record. That is no data, but it grows with the server and not with what it missed.
Its fragments are not verified as they move, any more than after a restart.

## Where the bytes of a return go

On 32 servers at 16+4 with 60 MiB each, a return just after the grace had the disks take 1.43 bytes for each that the server held. The aim is 0.1. **It is now 0.76 to 0.98 in five runs, so the aim is still missed at this size.**
A trace of each write, and two controls, split the 86 MiB:

| | MiB | for each byte held |
|---|--:|--:|
| The same return with no file at all (six runs) | 37 to 46 | 0.61 to 0.77 |
| Fragments that the successors rebuilt | 12 | 0.21 |
| The returning server's own rows | 2 | 0.03 |
| The rest, not split: the successors' rows and commits, and the scrubbers | about 30 | 0.5 |
| For comparison, a restart within the grace, in which no seat moves | 18 | 0.30 |

So the larger part is not data. It is about 1 MiB on each server, and 2 more on each of nine voters. Each new epoch, and each new stamp of the leader, costs every server a commit, which is 20 KiB with its end marker and receipt.
A checkpoint of 48 KiB or more follows. The aim allows 190 KiB a server, and a plain restart takes three times that.

| Change | To disk, for each byte held |
|---|---|
| None | 1.43, 1.44 |
| **Fragments that are being decoded when the owner announces itself are dropped.** The pause stopped only runs that had not begun. | 0.94, 0.85 |
| **A fragment also moves from the earlier shard in the step that marks its record.** It was first queued for healing, so its rows were written twice. | 0.81, 0.77, 0.85 |
| **The scrubber also saves its place only once a minute.** An idle cluster wrote 2 to 6 MiB in 6 s, against 0.6 when nearly empty. | 0.94, 0.82, 0.98, 0.76, 0.92 |

Only the first shows a gain beyond the noise. The machine's load average rose from 70 to over 400 during these runs. Of eight later runs that counted fragments, five rebuilt nothing, and three rebuilt 0.02 to 0.06.

**A wrong guess.** With the empty cluster's cost taken off, the result should have been well under 0.1. It was 0.07, 0.13 and 0.24, and the scrubber was blamed. Without its writes, it was 0.05, 0.22 and 0.22.
The three highest are the runs in which something was rebuilt. A size at which the fixed cost would fade, over 1 GiB a server, was not run.

**Not built.** Small checkpoints could wait longer, and the log could be laid ahead only under a steady load. Together they might halve the fixed cost, but the commits alone exceed the aim, and the second would slow the first writes after each pause.
A rebuild could also begin a few seconds late, which is only a longer grace.

After a real loss, the busiest survivor had 1.33 to 1.52 times the mean CPU, and 1.40 to 1.65 times the mean bytes on its link, in six runs. The aim is under 2. An idle server scrubbed 4.2 MiB/s.

## Starting, and maintenance

A start is waited for during ten graces, and only that of the first process since the last heartbeat, so a crash loop gets the usual grace. Where writes wait, it is not waited for at all, since a return is now cheap.

A planned stop ends by the wall clock, because it must outlast a stop of every node. It does not keep a voter: that would leave the metadata less safe to save a small copy.
