# Overload must not feed itself

## The problem

Two loops turned a short overload into a hang.

- **Dials.** With 128 idle servers and 64 mounts, a pause of the voters for 10 s cost 477 dials for each process. A first checkpoint from 256 mounts on five cores never ended:
  it made 31,000 dials a second, and 343,000 connections waited to be accepted.
- **Probes.** After one second, each late write sent `Learn` to every member at every tick. One mount's 16 writes sent 5,388 in 30 s.

## The causes, and what each does now

| Source | Before | Now |
|---|---|---|
| A search for the leader | It made new links to all voters, and dropped them at its end. A leader that takes over 0.8 s sets off a search in every process, again and again. | The links are kept. |
| A probe that failed, or was silent for 4 s | A new link, and a second beside it | The same link |
| The pace of a search | Each voter every 50 to 400 ms | Up to 1.2 s with ten voters. A node that another names is asked at once, and then every 400 ms at most. |
| Last resorts | Up to 256 servers at once | Four at random. Four more each half second while none answers, and otherwise each 15 s. |
| Relays to a voter | Any three servers, for every silent probe | Only servers that have just said that this voter leads. With no leader there are none. |
| Relays to a storage server | Three at once; 12 searches, then one a second | One first, and others only if that is out of reach or the search has failed before |
| The exchange of voters' addresses | **Every node without a leader dialled every voter every second** | It uses the search's links. |
| Greetings | A new link after each 3 s of silence | A link that is only slow is kept. |
| A handshake that takes 10 s | It was begun again, at the end of the same queue. | Once the budget is spent it is kept, for up to 30 s. |
| A hello whose caller has gone | A key exchange | It is closed unanswered. |
| A stuck round | Every member at every tick | Each server has one probe at a time from a process, and then 400 ms of rest. |
| Asking the leader for a deserted group | One group in each request, back to back | All wanted groups in one request, about once a second |
| A call that the leader turns away | Every 50 ms | Growing to 400 ms |

Relays, last resorts and repeated handshakes draw on one token bucket (`host/dial_budget.rs`). An answered dial is refunded, so a node with many broken routes is not slowed by it.
A repeated search may use 6 dials of the burst, a first one 12, and one for the metadata service 30. So dead servers cannot use up what the lease depends on.

## Options that were not built

| Option | Why not |
|---|---|
| Charge every dial, first ones too | A mount needs 256 connections to 128 servers at once, and so does one that comes back from a partition. |
| A limit on handshakes in flight | A frozen server's kernel accepts connections, so its handshakes would hold the places. |
| A long poll for the leader, at the followers | It would end the polling altogether, but needs a new question. With kept links, polling costs each voter about one small request a second from each process. |
| One probe for each group | Sixteen ranks' writes are usually in sixteen groups. |

## Measured

Real processes on three cores of a busy machine, with disks in memory, one run each. The figures for `651906b3` marked * are from five cores.

| | `651906b3` | now |
|---|--:|--:|
| Ten voters pause for 10 s (128 servers, 64 mounts): dials for each process | 477* | 28 |
| the same: seconds until health is ok | 8* | 3 |
| 256 ranks on 256 mounts write 1 GiB to 128 servers, s | unfinished at 60* | 52, and 27 to read it |
| the same: the most dials in a second | 31,000* | 2,700 |
| 256 servers are formatted, s | unfinished at 100* | 49 |
| The leader is killed, and eight mounts each make a directory (12 servers), s | 2.07; 2.08; 2.13 | 2.06; 1.98; 1.95 |
| 1,024 ranks on 64 mounts open a file (32 servers), s; dials | 3.7; 593 | 3.0; 42 |
| the same, with the leader killed after 0.4 s | 8.5; 6,128 | 9.7; 2,735 |
| the same, with a storage server leading | 6.0; 2,853 | 7.5; 670 |

The last three rows are bound by the three cores. They show the dials that a slow leader used to cause, but no gain in time, and two of them are slower. The changes were not timed apart.

## Wrong guesses

- The search was taken for the only source. With its last resorts and relays switched off, 229 dials for each process remained, and reading the code found the exchange of addresses.
- The first budget paid for three relays in each round. Each also costs the relay a dial, so a simulated server still made 88 dials in a pause. With one relay first it makes 63.

## What is left

- **A server that is only backed up can still be relayed.** With 1,024 mounts and write-behind, hundreds of links took a relay, mostly to two servers. A stalled connection now gets four times as long as the relayed handshake took, up to 2 s, before it is replaced. That covers a server that was paused or slow to run, and has been tested only in simulation. It does not cover a route whose queue holds more than 4 s of fragments.
- **First dials are not paced.** 256 servers make 130,000 connections to one another when they are formatted. On three cores that starves the voters for half a minute, and a checkpoint afterwards did not end in 40 s, though the dials had stopped.
- **The first pause of the voters can open a second connection between every two servers.** A later run of the first row above gave 166 to 177 dials for each process, and 31 for a second pause: see [the release checks](release-checks.md#the-storm-of-dials).
- A request that has been read is still started if its connection has closed behind it. Its handler is dropped when the end of the stream is read.
- A reader that waits for an undecided record still sends `Decide` to every member at each attempt.
- Nothing was run at 1,024 mounts. There the opens took 31 s with the leader killed, but also 27 s under a storage server that had led all along. So the election is the small part. That leader was slow enough to set off
  the searches in the first row, and its busiest servers handled four times the median's packets. We infer that those were the voters, shaking hands.
