# The promise check

[testing/audit](../testing/audit/README.md) records what clients send and get back while nodes fail, and judges the record against [docs/PROMISES.md](../docs/PROMISES.md).
Its author wrote none of the product.

## What changed in the check

- Five new rules (P70 to P74) and five new runs: `requeued`, `mapped`, `migrate`, `posix` and `old-disks`. Each rule has doctored records in `selftest.py`.
- Stricter: a refusal of `RWF_APPEND` or `RWF_NOAPPEND` is no longer excused, because the documents now promise both.
- Three new excuses, each from the documents. A fenced descriptor gives `EIO`, and must. A mapping may fault once its mount has died.
  After more old disks than the code has parities, files from before `server accept` may give `EIO`, and health is not judged.

## The first verdicts, at `f579b4d`

These promises were broken then. [docs/AUDIT.md](../docs/AUDIT.md) has the runs from there to `60e3e56`.

| | Verdict |
|---|---|
| P4 | broken (3 of 615,465): a seek gives the size from before a truncate |
| P7 | broken (4 of 74,259): that seek, and a read from a dead buffer |
| P9 | broken (60 of 7,325): killed and failed truncates |
| P10 | broken (1 of 17,101) |
| P11 | broken (9 of 166,993) |
| P19 | broken (2 of 3,734 kills): opens that wait for a directory |
| P22 | broken (91 of 297), also with no fault |
| P33 | broken: the cluster wedges, and the job never ends |
| P34 | broken (12 of 39,059): truncates do nothing after a restore by hand |
| P40 | broken (94 of 1,939): `libaio` and `sendfile` miss bytes beyond the kept size |
| P46 | broken (369 of 6,294): files read as empty |
| P48 | broken (221 of 6,401): a failed write empties its file, and long appends are scrambled |
| P49 | broken (810 of 2,117), by all three |
| P23 | no write lost; broken as P11 |
| P29 | broken as P9 and P19; nothing of its own |
| P50 | broken: changes to names are undone, and one voter never mends |
| P51 | broken (11 of 478) |
| P52 | broken (22 of 426) |

## With one-round writes, the new index and the caches

Ten runs had the seed 116696, on a development build from just after those were merged, on a busy machine. The mounts did not trust their clocks, except in `lapses`.

| runs | result |
|---|---|
| `losses`, `overwrites`, `writes`, `ways`, `requeued`, `mapped`, `posix`, `lapses`, `restores` | Every promise held. |
| `all` | P19 broke in 1 of 600 kills: a process took 12.3 s to die in an `open`. That looks like D17, but was not traced. All else held. |

The check has not been extended to shared mappings, gathered writes, widths or cached names under a term.

After the last fixes, `ways`, `requeued`, `mapped`, `posix`, `lapses` and `late` ran on another new seed, 225048. Every promise held.
