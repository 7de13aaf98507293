# A write waits while space is being freed

## The problem

At 89% full, a job deleted its oldest checkpoint and wrote one of the same size. That failed with `ENOSPC` at once and 3 s later, and worked after 10 s.
A deleted file spends 2 to 4 s in limbo, its tombstone waits up to 1 s for a heartbeat, and its holes wait 2 s for the engine's checkpoint. The write failed on the first m refusals.

## Options

| option | why not |
|---|---|
| Retry for a fixed time | Every true `ENOSPC` takes that long, and a large delete outlasts any constant. |
| Heartbeats say whether anything is being deleted | The flag is up to 1 s old, which is exactly when the next write comes. On a busy cluster it is never off, so a full cluster would never say so. |
| The client asks the metadata service | A preloaded program cannot. Nor does the service know when the holes are punched. |
| A full server holds its refusal until it knows | One full server would delay every write that goes around it. |
| **A barrier on the servers, which the client polls** | Chosen. |

Only the last was built. After m refusals the client sends `AskRoom`, with the time since the refusal. A server answers `Enough`, or `Full` if a pass that began after the refusal has ended, or else starts a pass and answers `Freeing`.
A pass asks the service once, and waits for limbo, tombstones, records and holes in turn. With nothing deleted it takes one round trip. The client sends its fragments again only when k + 1 members have room, so waiting leaves no pile of failed records.
A write that is not refused pays nothing. In an outage of the service, `ENOSPC` takes 15 s.

## Result

12 servers with 400 MiB each, and checkpoints of 557 MiB. One run each, on a busy machine.

| the write begins | before | after |
|---|---|---|
| straight after the unlink | `ENOSPC` | 5.1 s, longest call 3.6 s |
| 3 s after it | `ENOSPC` | 2.1 s |
| with no shortage | 1.4 s | 1.9 s (a debug build) |

Most of the wait is limbo. `fallocate` is judged by the service from heartbeats, so there the leader waits, while limbo or any report shows that space is coming, for 15 s at most.

## One exhausted member

The leader refused a small truncate if any one member had only the room for deletes. Refusing only at m, and nothing more, would have let the truncates stop that member. Having it always refuse them would stall every truncate once another member is down.
So the first delivery is optional, and an exhausted member refuses it, as a silent one would miss it. A group that this leaves open is asked again, and the member must then take it. It also puts off hearing of such cuts from its peers, unless they free something.
While one member is exhausted and m - 1 are down, enough truncates can therefore still stop it, at 25 a second.

## Narrow records

The wait asked every seat of the group, with the length of its fragment. A [narrow record](narrow-records.md) has fragments only for the core, so a small write on full servers killed the mount. No test had seen it, because those of full disks used codes with no core. It was found by reading.

## Queued appends

While any job keeps deleting files, even empty ones, limbo is never empty, so each pass takes its full 6 s, and a write waits for the rest of one pass and all of the next. That wait began anew with each refusal, and for each append only once it had the turn. So in the audit's run `full`, writes took up to 20 s, and the third append in a queue got `EIO`, with a false report of a lost lease.
A write now counts from its first refusal, and an append from when it asked for its turn. The time-out has an error of its own. Beside endless deletes, `ENOSPC` still takes 6 to 12 s, and an append that must first widen its file still counts from that refusal.

A long queue was still slow. In E4's test with ten appends, the first four heard `ENOSPC` within 7 s, and each later one 4 s after the last. An append that has sent a record and failed keeps its turn until its group is fenced, and fences are paced (`FENCING_BURST`).
The fence cannot be skipped, because a member that had room may have stored the record. So an append that queued while a write of its own node failed with `ENOSPC` now asks for room first. If there is none, it has sent nothing and needs no fence.

Each node still finds out by itself, so a queue from many nodes can outlast the deadline. Asking before every append that had to wait would cure that, and add a round trip to each append to a busy shared log.
