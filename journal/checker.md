# The history checker

## The problem

It must judge a hundred thousand tiny histories from the simulator, and a soak that moves tens of GiB, with one set
of rules. And it must demand what the design promises and nothing else: a false alarm costs as much time as a bug.

## Bytes are not checked for linearizability

That was the obvious choice, and it is wrong. A write that goes round twice has two versions, so a reader may see it,
then a concurrent write, then it again. A failed write may land after any number of later ones. So each byte is a
*regular* register, with one rule added for promise 4: a read that no write runs beside decides among the writes that
had returned. This needs no search. One pass in time order keeps, in an interval map, the writes that may still be there.

A failed *write* that has been seen must stay, for only a complete record is ever read. A failed *truncate* is treated
as running for ever, since the service goes on delivering it, group by group, after its caller has given up.

Names are linearizable, and are searched depth first, with failed calls tried last.

## What a read keeps

| option | why not |
|---|---|
| The bytes | 13 GB in the five seconds of the run below. |
| A hash | It cannot be judged when several outcomes are allowed, and explains nothing. |
| A writer's id in every block | Writes of one byte, and unaligned edges, could not be judged. |
| **Runs of a pattern that can be inverted** (chosen) | |

A write's bytes are a function of its stamp and their offset, and any aligned word gives the stamp back. The reader
shortens what it got without knowing what anyone wrote, so recorders on different machines need not meet. What fits no
pattern is kept as it is. No pattern byte is zero, so a hole is always told from data. A single wrong byte that happens
to equal the right one (1 in 128) is, of course, no wrong byte.

Six clients on tmpfs for five seconds made 109,025 calls, wrote 7.9 GB and read 13.2 GB. The journals took 22 MB. Reading
everything back and judging it took 0.8 s in a debug build, and found nothing, as it should on tmpfs.

## What went wrong

The checker is tested against a small reference file system that is as lax as the design allows. That found a false
alarm at once: a stat that fixed the size made the checker forget a truncate, and a write that was still racing that
truncate was then taken to have survived it. Thinking that through showed a second one. "A later, longer write makes an
earlier one irrelevant to the size" is false while a truncate is on its way, which may cut the later write in one group
and spare the earlier in another.

## Faults on one machine

`kill -9` leaves the page cache alone, so it tests no fsync. Each daemon therefore gets ext4 on a loop device, and
`EXT4_IOC_SHUTDOWN` without flushing drops what was not synced. It does not model a drive's own volatile cache: a direct
write into blocks that were already allocated survives. The simulator's disk covers that.

The load runs in processes of its own. In the test's process, every child that the harness starts would close the
inherited descriptors at exec, which sends a request to the mount, and would hang if that mount were frozen.
