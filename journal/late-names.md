# Changes to names that arrive late

## The problem

A job was killed in `unlink("ckpt")` while its link dropped packets. Its successor saved a new `ckpt`. TCP then delivered the unlink (HI1). Writes and truncates had a rule against that, and no other change did.

## Options

None was timed.

| option | verdict |
|---|---|
| Send the inode that the lookup found | Misses a file that is rewritten in place, and every attribute. Kept only for directories that the kernel will mark as dead (HI4). |
| Cancel the request when its caller goes | The mount may die, and the cancellation is held up with the request. |
| A bar before every change, as for truncates | Doubles the cost of every create. |
| Refuse requests that are older than some time | Any time that a slow network meets is long enough for a successor. |
| **Send the last position heard of, and refuse if anything that the change could undo is later** | Chosen. It costs no message unless there is a conflict. |

Positions alone would starve a distant client beside a busy near one, and n clients would need n² attempts. So a refused change keeps its place for half a second, and for twice as long after each miss.

The positions are in the leader's memory, in 2^18 slots by hash. A stored position for each name would have to outlive the name. The price is one more attempt for a client's first change after an election.

A refusal goes through the log, so that a retry of a request that has succeeded still gets its first answer.

## Writes that the service does not see

A descriptor that is open already writes without a request. So the end of a writer counts as a change to its file, and an unlink, rename or `utimes` of a file that has a writer always takes two attempts.

That second attempt is good for its whole turn, so its caller can die and a write come in between ([HI5](bugs/HI5-late-unlink-beside-an-open-writer.md)).
We first thought that only a bar on the storage servers could close that, and a file could then not be deleted while its servers are down or full.
But the write need not be stopped. A write to a file that has just been unlinked is legal, so it is enough that nobody sees the name during the turn.
