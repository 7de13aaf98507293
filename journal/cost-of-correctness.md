# What the fixes up to disk format 9 cost

Each cause is a file in [bugs](bugs). The script is in the history.

The speeds are from `bench/costs.py`, at `f579b4d` and `f5ac3c4`: 64 servers at 16+4, four mounts and 64 ranks, all on one machine of 32 cores that ran nothing else.
Each is the median of three runs in turn, with the range in brackets. Neither build had link-time optimisation. The causes are inferred, not measured one by one.
The whole benchmark takes 3.0 times the CPU.

| | before | after | cause |
|---|--:|--:|---|
| Checkpoint in 1 MiB calls, MiB/s | 1,281 (1,198 to 1,422) | **822** (785 to 903) | A10, E6, D4 |
| Its restart | 1,696 (1,616 to 1,774) | 1,678 (1,620 to 1,789) | K2, D13 |
| The same calls over existing bytes | 789 (424 to 1,078) | 421 (398 to 451) | L4, E6 |
| Checkpoint in buffered 8 KiB calls, now with `--disjoint` | 1,113 (974 to 1,136) | **353** (326 to 368) | D4 |
| Its restart in 8 KiB calls | 859 (764 to 907) | **127** (84 to 166) | K2, D13 |
| One rank that reads in 8 KiB calls | 166 (143 to 186) | **12** (11 to 13) | K2, D13 |
| One preloaded rank that extends a file | 844 (777 to 884) | **227** (198 to 238) | D8, A10, E6 |
| 512 opens of one file with `O_TRUNC`, ms | 811 (670 to 816) | 912 (869 to 1,329) | L1 |
| One truncate, ms | 102 (97 to 157) | 208 (190 to 290) | L1 |
| One `mkdir`, ms | 4.1 (3.8 to 5.0) | 7.7 (7.6 to 8.5) | M6, M10, E6 |
| One `stat` of a directory, ms | 1.1 (1.0 to 1.1) | **3.4** (3.4 to 4.2) | M6, M10, D71 |

## What the fixes after `e16078b` cost

This is `bench/score.py stripeline 1MiB overwrite 8KiB names --seconds 3` with trusted clocks, at `e16078b` and `55c2ae1`: 64 servers at 16+4 and 64 mounts, on one machine of 32 cores that ran nothing else.
Each cell is the median of three runs in turn, with the worst in brackets. Every byte was checked. Neither build had link-time optimisation.

| | before | after |
|---|--:|--:|
| `1MiB`, write, MiB/s | 1,198 (966) | 1,200 (1,124) |
| `1MiB`, read | 1,991 (1,956) | 1,772 (1,741) |
| `overwrite`, write | 1,006 (670) | 1,104 (967) |
| `overwrite`, read | 1,800 (1,485) | 1,843 (1,407) |
| `8KiB`, write | 52.9 (51.7) | 53.4 (51.9) |
| `8KiB`, read | 113 (109) | 112 (112) |
| `names`, files made a second | 1,914 (1,877) | **1,530** (1,416) |
| listed | 27,517 (26,764) | **23,776** (22,059) |
| read | 3,515 (3,422) | **2,919** (2,682) |
| examined again | 51,761 (51,554) | **37,010** (35,241) |
| removed | 3,396 (3,241) | **2,436** (2,362) |

The ranges of the data rows overlap. Work on names lost 14 to 28%, and no fix was timed by itself. The later fixes to `close`, truncates and mapped write-backs are not in these figures.

The same four rows at `e16078b` and `5e86e6d`, which has nearly all of those later fixes. The first pair of runs waited long for its processors, and gave most of the worst figures.

| | before | after |
|---|--:|--:|
| `1MiB`, write, MiB/s | 1,172 (1,115) | **1,048** (856) |
| `1MiB`, read | 1,693 (1,584) | 1,597 (1,306) |
| `overwrite`, write | 1,115 (695) | 970 (936) |
| `overwrite`, read | 1,328 (1,287) | 1,595 (1,186) |
| `8KiB`, write | 43.4 (42.3) | 42.6 (37.9) |
| `8KiB`, read | 107 (88.9) | 101 (95.8) |
| `names`, files made a second | 1,635 (1,023) | **1,171** (1,023) |
| listed | 22,578 (15,120) | 19,233 (14,325) |
| read | 2,910 (2,406) | **2,368** (1,861) |
| examined again | 42,092 (16,393) | 33,997 (31,096) |
| removed | 3,203 (2,719) | **2,289** (2,190) |

Large writes were slower in all three pairs, by 8 to 23%. The cause is not traced.
