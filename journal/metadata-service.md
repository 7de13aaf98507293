# The replicated core of the metadata service

`crates/consensus` is Raft and what we add to it. `crates/meta` decides who votes and how a cluster is formed.
`client::MetaLink` follows the leader, and `crates/node` ties them to a directory and a port.

## One vault for the log and the state

Raft is `openraft` 0.10.2, with pre-vote. Its tasks and its randomness go through `Host`, so the simulator runs it
unchanged. The log and the state machine share a vault, whose changes reach the disk in order. That removes every
ordering question between them, and only a vote or an append waits for a sync. Two vaults would have let a snapshot
be installed by swapping directories, but the state could then be ahead of a log with a conflicting tail, which
`openraft` refuses to start from. That was read in its source, not built.

## Snapshots

The tables are their own snapshot, so cutting the log costs nothing. To send one, the leader reads 256 KiB pages
from a frozen view of the vault. The receiver stages them as rows, commits one marker, and then copies them over its
tables; after a crash it copies again. The log is not cut while a snapshot is on its way, or a busy leader would
always be further ahead than the log reaches.

The alternative was to dump the tables with the state machine paused, which would have stopped the service for
the length of the dump. So the vault was given a frozen view.

## A retried request

An id is (client, slot, sequence), as in NFSv4.1 sessions, and the state keeps one answer for each slot. The usual
"all answers above the client's lowest open request" was rejected on paper: one blocked lock holds that floor down
for as long as it waits. Answers are swept 2^24 entries later, a slice of the client ids at a time, so the sweep has
no cursor to replicate.

## Tenures

A leader's services live for one *tenure*, which begins with an entry of its own and ends at a change of vote or
after 2.2 s without a majority. Commands carry its number and are ignored under any other. `openraft` refuses writes
whenever its lease lapses; if that came back as an error, a background task would end while its node still led. So
a tenure retries inside, and `Deposed` means only that it is over.

Reads wait for a majority, never trusting the lease, so no clock decides what a reader sees. That was Raft's read-index,
and is now usually [a cheaper round](small-files.md#a-cheaper-proof-of-leadership).

## A voter that restarts

*The inquiry that this section describes has been replaced by [an even number of voters](even-voters.md).*

The design says that such a voter does not *vote* until it has caught up or asked around. That is not quite enough:
if it acknowledges entries meanwhile, a disk that has forgotten a later term gives a deposed leader its majority
back (`an_old_disk_gives_a_deposed_leader_no_majority`). So it takes no part in Raft until a majority plus one have
answered, leader or no leader, which is also one path instead of two. The cost: with three voters of which one is
dead, restarting a second stalls the service for 30 s.

With the inquiry switched off, that test, `an_old_disk_elects_nobody_who_lacks_what_it_had_acknowledged` and
`a_bare_majority_that_restarts_waits_before_it_goes_on` fail, as they should.

**A majority plus one is not enough either.** It covers what the voter helped to decide, but not what it may yet be *counted toward*. We had
noted that, and taken it for a matter of an instant. Seed 14185718 stretched it to 8 s: a leader kept an acknowledgement from a disk that then went back,
was cut off during the inquiry, later reached one more voter and committed. The other three elected a leader without that entry. One old disk lost a committed change.

| Option | Why not |
|---|---|
| Wait for the leader's own answer | After a power cut that the leader does not survive, that is 30 s. |
| Have a leader forget the acknowledgements of a voter that it cannot reach | It means forging replies to `openraft`, and still needs a clock. |
| Depose a leader that holds an entry uncommitted for long | Slow disks would then depose every leader. |
| **The witnesses promise to take no more entries from a silent voter** | Chosen. It is skipped when the leader answers and all hold its vote. |

A forgotten *vote* cannot be fenced so, for no witness need know the candidate's term. But a candidate counts no vote after 3 s, so unless everyone answers, the
inquiry begins again after that time. This half was found by reasoning, and has no staged test. The price: with a voter down, another's restart takes 3 s longer,
and up to 5 s if the silent one led. Neither half covers a bare majority after its 30 s, nor a candidate that is paused between sending one request and the next.

**A mistake in the mend:** the second round did not fit the time allowed to a renewed inquiry, so a bare majority could stay leaderless. The simulator passed, by a tie at exactly 4 s.

A voter's id is drawn when its vault is made, and every message names the id that it is for. A wiped voter
therefore cannot be mistaken for its predecessor, and `allow_log_reversion` is needed only for old disks.

## Forming a cluster, once

`format` draws the cluster's id itself. That lets it follow its own work through a crash or a change of leader, and
refuse anything else. A wiped metadata node usually knows only its own address, so the others must come to it: voters
greet the addresses that they were given every second, and a blank node listens for 1.5 s before it founds anything.
What it hears is kept in memory only. Had it adopted the first cluster that greeted it, one forgotten server would
have claimed a whole new site.

First guess, wrong: nodes that do not vote need greet only every 20 s. A test that wiped all but one server just after
a format formed a second cluster, because the survivor had not yet learnt that it was a voter. Now any node that is
out of touch with its leader greets every second.

## Who votes

`voters/choice.rs` is a pure function. A voter silent for 10 s loses its seat only if somebody can take it. While
there is no metadata node a fifth storage server takes its seat, since four voters survive no more than three do.

## A leader with a sick disk

Raft replaces a leader that stops talking, not one that stops writing. With syncs of up to 3 s or 10 minutes on the
metadata node, the first version failed `a_metadata_node_whose_disk_crawls_or_hangs_does_not_hold_up_the_service`: a
create ran into its 60 s deadline while the heartbeats went on. Now each voter times its syncs. A leader whose sync has
taken 2 s hands over, if another voter is well ahead of it, and a metadata node does not ask for the lead back until
30 s after its last slow or failed sync.

## Figures

Five voters in one process on loopback, with one shared disk, on a machine busy with other builds (load about 19).

| | one at a time | 512 at once |
|---|---|---|
| create | 0.97 ms median | 25,400 a second, 14 ms median |
| lookup | 0.21 ms median | 60,500 a second, 5 ms median |

With 1,050,000 files in one directory, creates ran at 23,700 a second, and a voter's directory held 330 MB. A wiped
metadata node led again 9.4 s after it started: 597 pages were sent in 3.4 s and installed in about as long. Creates
went on meanwhile, and none took more than 15 ms.

In the simulator a leader that loses power is replaced, and a request answered, in under 3 s on each of 150 seeds.
With up to 50 ms of delay each way (150 ms for one message in twenty) and syncs of up to 500 ms, there was no election.
Three hundred seeds of `node`'s `chaos` test (pauses, one-way cuts, power losses, old and wiped disks, under creates and
lookups) lost no name and repeated no request.

As separate processes (one metadata node and six storage servers, load about 75), idle for 20 s: the leader used 0.53%
of a core, a storage server that votes 0.15 to 0.19%, and one that does not 0.05%. From the signal to the next answer,
three times each: 2.26 s after SIGKILL, 2.26 to 2.33 s after SIGSTOP, and 0.06 to 0.07 s after SIGTERM. With a million
files, the service answered 2.3 to 3.1 s after every process was killed and started again. Three runs of a million creates
at loads of 130 to 250 on 32 cores saw no election.

A voter peaked at 107 to 128 MB in such a run. Wrong guess: that this was the vault's overlay. Cutting that from 8 to 3 MiB
gave 125 to 152 MB, and was undone. `MALLOC_ARENA_MAX=2` gave 56 to 64 MB with the same binary, so about half is the C
library's arenas.

## A field with a table of its own

`Group::founded` is stored beside the groups, not in their rows. Folding it in was weighed and left. Rows are positional, and
every build must run on the first release's disks (`golden/disks.bin`), so the old row would have to be read too, in snapshots as
well. That is more code than the second table.

## Not done

A client that can reach some voters but not the leader waits: nobody forwards for it. If every voter changes its address
at once, they cannot find one another.

## Waits of 39 s

The audit's storms saw three, each after a wipe. Twelve cases were then run on real processes: kill and wipe at one instant, restart the others
3 s later, and time a `mkdir`, a `stat` and a create from that restart.

| voters | wiped | restarted | answering | wait |
|---|---|---|---|---|
| 5 | one | two, with the leader or not, or all four | 4 | 0.8-2.5 s, in six cases |
| 3 | none | two | 3 | 0.5 s |
| 5 | the metadata node and one more | one, or all three | 3 | 32.3-33.4 s, in three cases |
| 3 | one | one, or both | 2 | 32.7 and 33.8 s |

So only a bare majority waits. A storm keeps a killed node down for up to 7 s; with the rule's 30 s and an election that makes 39.

**Not done:** ending the wait when every silent voter's address answers as a stranger. That looks like proof that nobody else can come. But a voter
that was retired answers in the same way, and then it is just the voters that an old disk has never heard of who are worth waiting for.
