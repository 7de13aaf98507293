# An even number of voters

## The problem

With five voters, a review lost an fsynced file on real processes: two voters were away while it was created, a third came back with an old disk, and
the other two were slow to reboot. The [inquiry](metadata-service.md#a-voter-that-restarts) waited 30 s for a fourth opinion and then settled for three. The
simulator had never seen this, because it raised that wait to 150 s.

No rule for five voters can do better. To the three that are up, "two are down" and "two are down, and one of us has forgotten" look the same. They must go on in
the first case and must not in the second.

| Option | Why, or why not |
|---|---|
| Five voters, and an inquiry that never gives up | Safe, but losing the metadata node and a server, and then restarting any voter, stops the service for good. |
| Five voters, with quorums of four | It survives only one loss. Promise 1 needs two. |
| **Six voters, and plain Raft** | Chosen. Two quorums of four share two voters, and one of them remembers. It needs no timer, and deletes the inquiry, its fences and the limit on a candidacy. |

It costs one more copy of the log, one more acknowledgement for each change, and a fourth failure domain. We have not measured the latency.

## What else an old disk does

`testing/model/voters.cc` takes 100,000 random walks for each set of rules. Four and six voters pass. Each of these fails:

- **A ballot is granted twice.** A leader whose disk went back wins its own term again, and writes other entries under the same indexes.
- **A leader resumes** after a restart, with the same result.
- **Voters change in one step.** With joint consensus, an old *membership* is harmless. The joint entry is on a majority of the old voters, all but one of which
  remember it, and they refuse a candidate that lacks it. That holds for voters that were removed and still run.
- **Half of the voters confirm a read.**
- **The cluster begins as one voter**, as ours did. A copy of the founder's disk from those two seconds is a quorum by itself, whenever it is put back. The inquiry
  had this hole too, and we had not seen it. Now the founder and three storage servers begin the log together. So a voter's id must be on disk before it has any entry,
  and a storage server can come to lead before the format is in the log: it hands the lead back to the founder.
- **Two old disks at once.** That is beyond the promise.

`openraft`'s leader lowers its record of a follower's log when the follower reports a conflict. Until then it counts the forgotten acknowledgement, which is the
one lie that the even number allows for.

## Small clusters

With four domains the metadata node cannot vote: losing it and a server would leave two of four. So none of those four servers can be drained. If one dies and the administrator removes it, the metadata node
takes its seat, because any live voter is better than a dead one, and `status` says that a server should be added.

**A mistake.** At first it also took the seat of a server that was draining, or had been silent past the grace. The simulator's bent plans lost the quorum for good in 2 of their first 32 seeds:
the metadata node and a server were then wiped together, and the server that had only been away no longer had a vote.

That change showed how many tests had assumed that the metadata node leads a cluster of four servers. Some failed, and some would have passed without testing anything.
They now have five.

## In the simulator

`sim/src/scenarios/voters.rs` aims an old disk at a voter that was part of a bare majority, and keeps the others who remember down for 45 s. Its first form was caught in only 5 seeds
of 20 with the `OddVoters` switch on. It created the same name before and after, and the lost file's id was handed out again, so the loss looked like no change at all.
With two names it is caught in 20 seeds of 24.
