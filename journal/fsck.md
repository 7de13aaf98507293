# The servers check the data for `fsck`

## The problem

`fsck` fetched every fragment through one process, which used one whole core for 700 MiB/s. That is 17 days for a petabyte. It also kept about 1 KiB for each file and 140 bytes for each chunk.

## Options

- **Each server checks only its own fragments' checksums.** No data moves, but nobody compares parity with data, or sees that a record has too few fragments. Not built.
- **A second checker in the server,** which would repeat the rules for what is live, lost or undecided. Not built.
- **The servers run `fsck`'s own first look** (`fsck/src/screening.rs`). A member gets 16 chunks, fetches their fragments from its peers, and answers with counts. Whatever is in doubt, `fsck` looks at itself, as before. So every problem is still reported by the same code. Chosen.

Each byte still crosses the network once, but over all the servers' links. The chunk lists are merged a page at a time, and files are forgotten after their batch. The price is one more question to the metadata service for each file and group, and a second walk to find the paths of files with problems.

## Result

24 servers at 16+4 on one quiet machine of 32 cores, with disks in memory. Three runs of each, in turn.

| | before | after |
|---|---|---|
| 8 GiB in one file: seconds | 11.6, 11.9, 11.5 | 3.2, 2.8, 3.0 |
| the command's CPU-seconds; MiB | 11.6; 98 | 0.04; 15 |
| with 113,000 to 128,000 empty files too: seconds | 21.3, 19.4, 21.4 | 9.7, 10.3, 11.7 |
| the command's CPU-seconds; MiB | 13.3; 148 | 1.4; 14 |

Names go at about 15,000 a second, which would be two hours for 100 million. Files that have been truncated cost more, because the command still asks their groups itself. Neither was measured at that size.

## The scrubber

It read 4 MiB/s, so 10 TB took a month. Each batch now gets its share of `--scrub-period`, a week by default, if that is faster. It yields to checkpoints, and then runs at up to twice its rate until it is back on schedule. Only that schedule has been tested, and no large disk.
