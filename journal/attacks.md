# A checkpoint under attack

## The measurement

`bench/hostile.py`, once, in a release build on a quiet machine with 32 cores and one disk: twelve servers at 8+2, and two mounts. The victim's 64 ranks
write 16 MiB each through both mounts. The attacker uses the first mount, and starts 3 s earlier. Each cell has three checkpoints, in seconds.
One of those under attack was read back and verified each time.

| attack | usual | attacked | ratio of medians | `status` and `top` name |
|---|---|---|---|---|
| `pile`: unfinished records on one byte | 0.50, 0.52, 0.50 | 0.55, 0.52, 0.53 | 1.06 | user and file |
| `piles`: the same in every group | 0.50, 0.54, 0.52 | 0.66, 0.58, 0.88 | 1.27 | user and file |
| `lookups` of a pile of 16,000 | 0.52, 0.60, 0.53 | 1.01, 0.69, 0.67 | 1.32 | user and file |
| `flood` of complete 1 MiB writes | 0.45, 0.55, 0.50 | 1.05, 0.93, 0.80 | 1.87 | user and file |
| `withhold` one member's fragments | 0.70, 0.54, 0.53 | 0.56, 0.58, 0.60 | 1.07 | user and file |
| `stray` records outside the layout | 0.63, 0.54, 0.47 | 0.54, 0.54, 0.57 | 0.99 | user and file |
| `drip`, just too fast to be dropped | 0.66, 0.65, 0.45 | 0.56, 0.54, 0.49 | 0.82 | nobody |
| `deep` renames | 0.63, 0.60, 0.53 | 0.56, 0.51, 0.59 | 0.93 | user |
| `locks` | 0.64, 0.70, 0.58 | 0.62, 0.60, 0.61 | 0.95 | nobody |
| `cuts` at every byte | 0.85, 0.68, 0.57 | 0.61, 0.59, 0.64 | 0.91 | user and file |
| `wedge` through `/proc` | 0.69, 0.72, 0.49 | 0.57, 0.59, 0.59 | 0.85 | user and file |
| `leases` on the victim's file | 0.65, 0.67, 0.53 | 0.54, 0.58, 0.60 | 0.90 | user |
| `crowd`: 1,000 writing threads on the mount | 0.54, 0.56, 0.60 | 1.59, 1.99, 2.08 | **3.54** | user and file |

The first checkpoint under `flood` took 2.1 times the usual median, and the first under `lookups` 1.9 times. No write paused for the 2 s that
[user-shares.md](user-shares.md) saw, since no whole checkpoint under `lookups` took that long. I did not find that pause's cause.
The attacks are short, so `cuts` reached no great number, and I did not check that `leases` ever held a lease in a writer's way.
By hand, readers on another mount never delayed a write by more than 0.13 s.

## A crowd on the mount

This was the worst by far: 33 times, with 16 ranks in a debug build on a busy machine. The threads that read the kernel's queue waited for the attacker's budget.
Parking such writes at once, while the mount has several users, gave 15 times. I had guessed that it would be enough. But the attacker's 72 MiB in flight were
still ahead of the victim on the mount's connections, so shares now shrink to a quarter while users compete. The table has the result, which is not
comparable with those two. An equal share of one mount is already twice. I have not profiled the rest; parking copies each byte twice more.
A user who is alone on a mount pays for none of this.

## Withheld fragments

A guest sent each record to k + 1 members. After 50 s, a drain had not begun to move a single seat, because it waited for a moment at which no member lacked anything.
A guest could do the same with almost no traffic, by leaving records on one member, and covering each before it was blamed for it.

Refusing such a guest would also refuse an honest one that skips a slow server. So the drain changed instead. It ignores what guests wrote after a member
took its seat. No former ever had those fragments, and a move takes none away. With that, ten seats were moving under the same attack.
Healing was one pass in the order of file ids, which an endless backlog would never let reach later files, so it now has a queue for each user.

## Cuts

A limit on their number would refuse a program that grows a file by `ftruncate`. So the work is bounded instead: lookups page through them, and a write bisects.
A reply too large for a message would have cost the mount its connection. I reasoned that, and did not reach it.
