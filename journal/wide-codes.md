# Wide codes, and several codes in one cluster

## The problem

A write returns at k + 1 acknowledgements, so a group stalls when m of its members are slow. Every rank of a checkpoint passes through
every group. With three of 64 servers slow, 6% of the groups stall at 8+2, and the checkpoint took twice as long. 16+4 takes the same
space and stalls no group. But it sends twice the messages for each record, needs 21 failure domains, and could only be chosen at `format`.

## Which code is the default

The widest of 2+2, 4+2, 8+2, 12+3 and 16+4 that leaves a domain spare (`DEFAULT_CODES` in `layout/src/code.rs`). The last three take the same
space. The two wide ones need 32 servers as well. If 3% of servers are slow, as on the machines that we have measured, a cluster of 20 has two slow ones
12% of the time, one of 32 has them 25%, and one of 64 has them 58%. A small cluster would pay for the messages always, and gain seldom. The line is a judgement. [stragglers.md](stragglers.md#the-codes) compares 16+4, 12+4, 12+3 and 8+3 where the links are the limit.

64 servers in 16 racks cannot give a group 20 domains. There were two choices.

| | for | against |
|---|---|---|
| 16+4, with up to two seats in a rack | The widest code everywhere. | A write that has returned is on 17 servers. A rack takes two, which leaves 15, and 16 are needed. To be safe, a write would have to wait for k + 2, and could skip only two members. |
| **12+3, one seat in each rack** | "Survives the loss of a domain" keeps one meaning, and no quorum rule changes. It also skips two members. | After a rack is lost and rebuilt, no domain is spare. |

## On machines that are short of CPU

An earlier trial had 16+4 within 7% of 8+2 on separate machines, and **we wrongly expected that to hold.** On 64 servers and 64 clients of 3 cores, with 256 mounts, it cost a quarter.
512 ranks wrote 80 GiB in unbuffered 1 MiB calls, with the codes in turn on one cluster at `64e6edb`. These files were not read back.

| code | messages for each MiB | seconds | median call, ms |
|---|--:|---|---|
| 8+2 | 12.5 | 7.5; 7.1; 7.4 | 32 to 33 |
| 12+3 | 18.8 | 8.3; 7.9; 8.6 | 35 to 39 |
| 16+4 | 25 | 9.2; 9.1; 11.8 | 41 to 42 |

Larger chunks split fewer calls into two records. At 16+4, in a build without link-time optimisation, and while the machines were noisier:

| chunk | seconds | median call, ms |
|---|---|---|
| 4 MiB | 10.8; 11.4 | 47; 42 |
| 8 MiB | 11.5; 9.8 | 46; 42 |
| 16 MiB | 9.5; 10.1 | 36; 38 |

So 16 MiB may win back half of the loss. It was left, because each doubling costs about a point of the rate on capped links, where 16+4 has none to spare, and it would quadruple the narrow first chunk.

At [full size](reference-checkpoint.md#the-reference-checkpoint-on-256-mounts), with three servers slow and one lost, 16+4 took 70.6 s and 12+3 took 58.3 s, in one run each. On the rig the order is the
reverse: 16+4 is 4% faster when healthy and 12% faster beside six slow servers. It also had the shorter longest call in both places, and survives one more loss. Buffered writes met the bar with it.
**16+4 stays the default, but the choice is close, and rests on few runs.** A site whose servers are short of CPU should use 12+3, and `code set` changes it at any time.

## Small files

Beside a code of 12 or more seats, the first chunk of every file goes to a narrow group. `bench/small_files.py` writes 1,000 files through
one mount on 24 servers, and reads them back. It counts the TCP segments and processor time of the whole cluster, the metadata service included.
Each figure is the median of three, with the worst in brackets.

| files of 100,000 bytes | packets to write one | to read one | CPU-s to write all | to read all | disk for each byte |
|---|--:|--:|--:|--:|--:|
| 8+2 | 81 (81) | 112 (112) | 26 (26) | 25 (26) | 1.31 |
| 16+4 throughout | 109 (114) | 157 (160) | 43 (48) | 39 (39) | 1.40 |
| **16+4, first chunk 5+4** | 83 (86) | 130 (134) | 28 (29) | 26 (30) | 1.85 |

| files of 4,000 bytes | | | | | |
|---|--:|--:|--:|--:|--:|
| 8+2 | 89 (89) | 107 (107) | 34 (42) | 31 (35) | 3.8 |
| 16+4 throughout | 104 (104) | 126 (126) | 31 (31) | 17 (21) | 6.6 |
| **16+4, first chunk 5+4** | 83 (84) | 125 (129) | 23 (23) | 21 (22) | 5.7 |

Go by the packets. The processor times are of a development build on a machine whose load swung between 40 and 200, and the second table's 8+2 met the worst of it.

So writing a small file costs what it did at 8+2. Reading costs a sixth more, probably because a read or a size must hear m + 1 members whatever k is.
A tiny file is still stored five times, and a file of up to 4 MiB takes 1.8 times its size. Nothing here helps small calls into a large file:
for those there are buffered writes, and `setstripe --code`.

The other designs were reasoned about, and not built. `code set --first-chunk` gives the first two to anyone who wants to measure them.

| design | why not |
|---|---|
| 4+2 or 8+2 for the first chunk | Cheaper still. But every writer first notes in the first group that the file has spilled, so two stopped servers there would hold up a whole checkpoint. And "survives any four" would be false for every file. |
| 4+4 | With four members down, four are left, and a read needs five. The first chunk would be unreadable while the rest could be read. Hence k = m + 1. |
| A narrow part shorter than a chunk, to waste less space | A file that goes beyond its first group needs every group for its size. That would begin at 1 MiB instead of 4. Chunks would also stop being equally long. |
| Only `setstripe --code` | Users who unpack a source tree do not set stripes. |

The narrow group is `groups[0]` of the layout, and not a field of its own. So code that visits all of a file's groups, to truncate, fence or
measure it, cannot forget that one.

## Several codes

- **Each code is placed by itself.** A file uses the groups of one code. If only the total of seats were even, a server could have more than its
  share of the wide ones, and slow every checkpoint.
- **Old groups are never retired.** That would need a count of the files in each group, which a restored backup would get wrong. They get no new
  siblings as the cluster grows. On 24 servers an idle cluster sent 550 to 780 packets and used about 0.1 CPU-s a second, with one code or three.
  The price is that a cluster cannot shrink below the widest code that it has ever had.
- **A restored service** takes in groups of any code from the servers. Its default code goes back to the backup's.
- **`fsck`** tries each code for a file that has no inode. A file of one chunk does not show the code of the others, which decides how long a chunk is:
  4,194,304 bytes at 4+2, and 4,177,920 at 6+2. A wrong guess would make the end of the file read as zeros, so `fsck` looks for records beyond the guess.

## What assumed two parities

The quorum rules did not. The model passes at 3+3, 4+3, 3+4 and 4+4, within narrower bounds than at 2+2, and the simulator's first 330 seeds with a wide code forced all passed.

| | what was done |
|---|---|
| A server's grace was cut to 10 s when two members of a group were down. | It now takes m, which is when writes wait. |
| `getstripe` listed each seat's server by id in an extended attribute, whose 64 KiB would have been full at about 300 servers. | It lists positions, which should last to about 900. |
| A capability listed group ids one by one unless they began at 0. | It lists runs. |
| The metadata service has six voters, and so rides out two down. | **Left.** Riding out four takes ten voters, for every create and open. Of four servers that fail together, three are voters 0.1% of the time among 64, and 2.8% among 21. Open files go on, and `format` says so. |
| A `stat` of a very wide file asks two proxies. | **Left.** If both are silent it waits 5 s and then asks the groups itself. With three of 64 silent, that is one file in 700. |
