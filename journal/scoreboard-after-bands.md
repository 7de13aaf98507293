# The scoreboard at `59f5bde`, beside that at `e499d8f`

`packed` reads rose from 210 to 1,000 MiB/s, and their CPU fell from 61 to 16 s/GiB, as [bands](small-reads.md) predicted. Most other rates fell. We cannot say how much of that is the code.

## Method

Each commit ran three times in turn with `60e3e56`, but **on a different virtual machine, and never in turn with the other.** [The results](../bench/results/scoreboard-59f5bde.jsonl) have every run. Every byte was right.
`60e3e56` was driven by the newer `bench/score.py`, through `--binary`. Only its mounts got `--trust-clocks`, because its servers lack the flag.

The second machine was slower: `60e3e56` used 17% more CPU to write `1MiB` there, and lost 9 to 20% on names. Its cores waited 17 to 31 s for the host in a run of `59f5bde`, against 4 to 19 s for `e499d8f`.

## Rates whose ratio to `60e3e56` fell by over 5%

A ratio is of medians, with the range of the three pairs in brackets. A change is bold if the ranges do not overlap. By chance alone, that would happen to about two of the 36 rates.

| row | ratio at `e499d8f` | at `59f5bde` | change | change of our rate | of `60e3e56`'s |
|---|--:|--:|--:|--:|--:|
| `overwrite`, read | 1.47 (1.39 to 1.57) | 1.05 (0.83 to 1.32) | **−28%** | −34% | −7% |
| `8KiB`, read | 2.03 (2.03 to 2.10) | 1.55 (1.52 to 1.77) | **−24%** | −13% | +14% |
| `64KiB`, read | 3.36 (2.96 to 3.40) | 2.64 (2.26 to 3.32) | −21% | −6% | +19% |
| `16MiB`, write | 1.59 (0.96 to 1.92) | 1.28 (1.13 to 1.56) | −19% | −9% | +13% |
| `64KiB`, write | 2.53 (2.44 to 2.54) | 2.09 (1.78 to 2.52) | −18% | −12% | +6% |
| `16MiB`, read | 1.17 (1.09 to 1.45) | 1.01 (0.73 to 1.22) | −13% | −18% | −6% |
| `names-alone`, read | 8.67 (8.23 to 8.67) | 7.61 (6.76 to 9.07) | −12% | −23% | −12% |
| `buffered-8KiB`, write | 3.92 (3.45 to 4.27) | 3.46 (3.32 to 4.01) | −12% | −13% | −2% |
| `alone-1MiB`, write | 1.68 (1.59 to 1.70) | 1.50 (1.28 to 1.61) | −11% | −17% | −7% |
| `overwrite`, write | 1.91 (1.16 to 2.00) | 1.70 (1.56 to 2.35) | −11% | −5% | +6% |
| `alone-8KiB`, write | 3.16 (2.89 to 3.33) | 2.83 (2.37 to 3.00) | −10% | −15% | −5% |
| `alone-8KiB`, read | 4.14 (3.71 to 4.56) | 3.81 (3.52 to 4.57) | −8% | −22% | −16% |
| `alone-1MiB`, read | 1.29 (1.26 to 1.38) | 1.19 (1.05 to 1.19) | **−8%** | −19% | −12% |
| `1MiB`, write | 1.44 (1.36 to 1.51) | 1.33 (1.17 to 1.62) | −8% | −10% | −2% |
| `buffered-strided`, read | 2.18 (1.93 to 2.27) | 2.06 (1.86 to 2.39) | −6% | −9% | −4% |
| `names-alone`, make | 4.77 (4.16 to 4.77) | 4.53 (3.82 to 5.07) | −5% | −15% | −11% |

Three goals that `e499d8f` met narrowly are now missed: `alone-8KiB` writes, and a lone rank's making and examining of files. MooseFS, the measure of the last two, was not run again.

## What is left

- Run the two commits in turn on one machine, starting with the reads of `overwrite`. They used to match those of `1MiB`, and are now slower than those in all three runs, by 5 to 26%.
- One suspect for small calls is the [allocator's lower bound](index.md#the-allocator-and-the-cache-of-pages), which cost up to 9% of their CPU. It was not isolated here.
