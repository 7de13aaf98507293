# Truncates by every rank

## The problem

Each rank's `O_TRUNC` or `ftruncate` went through the whole protocol: a fence, a bar, a commit, a cut and a witness. 2,048 ranks took 40 s. Callers on different nodes already shared a bar. But the kernel takes a node's `ftruncate`s one at a time, so there were at least as many cuts as ranks on a node.
And each cut was dear: every seat that heard a bar or a cut woke three peers, to pass on what the leader had already sent them.

## Why a truncate that changes nothing still needs a cut

A cut does two jobs. It sets the length, and it covers the delayed writes of processes that died before it. Suppose that a rank on another node is killed while its write beyond the end is in the network. That node's lease lives on, so no fence stops the write.
If the next truncate is skipped because the size is right already, the write lands afterwards. `shared_truncates-beside-writer` in the model shows it.
To rule that out, the leader would have to ask every writing node whether it has a write in doubt, which costs more than a cheap cut. So the plan to skip every such truncate was dropped, for three narrower changes.

## Decisions

| change | rule | weaker rule that fails in `shared_truncates.cc` |
|---|---|---|
| **A node's ranks share a truncate** | It must have begun after the rank's call, and be complete. The credentials, the length and the job's step must be the same. | One that began earlier; one that is under way |
| **The only writer lengthens a file by an extension,** as `fallocate` does | No other node writes it, no write is in doubt, and it holds the appends' turn. This node must have made or cut the file since it opened it, so that the takeover is on record. | Another writer; an own write in doubt; no turn |
| **Members wake no peer for a bar, a cut or a lift** | A member whose bar has stood for 0.5 s reads three peers' logs. | None: `truncates.cc` already lets members follow peers at any time |

An `ftruncate` reaches the mount only once it has the inode's lock, which is too late to show that it overlapped a neighbour's. But the kernel asks for the file's capabilities before it takes that lock, and the mount dates the call by that request.

A first version shared nothing once the node had written the file again, out of caution. That passed a benchmark with a barrier after the truncates. With ranks that write at once, it shared 6 truncates of 128, because nearly always a write came between two of them.
The rule does not need that condition: the write counts as made after both.

Not built:

- **One cut for all nodes,** by having each request say how old its call is. The leader would compare that with its own clock, which a virtual machine cannot trust.
- **No cut at the same size, even for the only writer.** Such a truncate frees what `fallocate` has set aside beyond the end, and the client does not know whether there is any.
- **One survey for all the open files of a listing.** `ls -l` still asks for each file by itself.

## Figures

384 ranks of one ordinary user on 24 mounts, with 12 servers at 8+2, all on four cores of a busy virtual machine. Both builds are of the test profile, and ran in turn, three times each. The mounts were in a process namespace, where `O_TRUNC` is an open and then a truncate.

| | truncates at the leader: before | after | seconds: before | after |
|---|--:|--:|---|---|
| `O_TRUNC` by every rank | 384 | 24 to 31 | 2.70, 3.61, 2.72 | 1.46, 1.07, 1.39 |
| `ftruncate` by every rank | 384 | 24 | 2.24, 2.09, 2.18 | 0.77, 0.76, 0.82 |

Those runs have a barrier after the truncates. With none, so that each rank writes at once, 128 ranks on 8 mounts made 11 to 15 truncates in four runs. The last was done after 0.7 to 1.0 s, against 1.6 to 2.3 s when nearly none was shared.

The other two changes, on 32 servers at 16+4, with a file of 4 GiB. Each figure is from one run, and counts packets on the loopback device, idle load included.

| | before | after |
|---|--:|--:|
| A real cut, with a pause of 0.4 s after each. Only the wake-ups have changed | 7,352 | 812 |
| An `ftruncate` that lengthens, by the only writer, 20 in a row | 1,642 | 233 |
| `fallocate`, for comparison | 140 | 138 |

No test counts the messages of a cut.

## What is left

Before each `ftruncate` the mount still has the kernel take a fresh size, under the inode's lock. That is a `Describe` and a survey for each rank, and is now most of the cost. For a file that other nodes write, the `Describe` adds nothing and could go. [Ranks have since come to share that refresh](leader-throughput.md), [even if they write at once](a-jobs-opens.md).
