# Trying the default settings from outside

Read-ahead, the leader's group commit, shared truncates, strided reads under `stripeline run` and the servers' queues all changed with no switch.
So they were tried for 40 minutes by a model that had read the manual and not the source. It used a release build, real daemons and three mounts, on four cores of a machine that was otherwise overloaded.
**It found no lost write, stale answer or hang.**

| Load | Check | Faults | Amount |
|---|---|---|---|
| Sequential, strided and backward reads of 8 bytes to 16 MiB, by the mount, `run` and the C API. Another node overwrites, truncates and leaves holes just ahead. 2+2, 4+2, 8+3 and 16+4, with and without `--trust-clocks`. | Each byte and length is that of the last finished change, or of one under way. | Mounts paused for up to 12 s, or cut off from some or all servers. Up to five servers paused at once. Servers killed, slowed or garbled. | 5 runs of 45 to 90 s |
| One process reads files of 300 or 400 MiB in calls of up to 40 MiB, changes the next bytes through any mount, and reads on. 8+3 and 16+4. | Exact bytes | Much the same | 2 runs, 21 GiB read, 860 writes |
| Two users write heavily, beside the first load | The same | The whole network held to 20 to 200 Mbit/s for up to 15 s; a wiped server | 2 runs. The longest call took 23 s. |
| 300 threads create, link, rename, exchange, `chmod` and unlink, with a trash and a quota on files | Each result fits a model. Each `O_EXCL` has one winner. The quota and the trash count exactly, also after a restart and a `recover` from a backup. | The leader killed, paused, stopped, or cut off with some voters and a mount | 2 runs, 24,000 changes |
| One mount changes attributes and links, while new threads on others look | No old value | The same | 2 runs, 9,700 looks |
| Ten processes of one node truncate a file at once, while they and four on other nodes write, measure and read it | Each size and byte fits some order of the calls | The leader or a mount paused, the leader killed, truncating processes killed | 5 runs, 1,100 rounds |

Each run ended with a kill of every process, a restart and an `fsck` that found nothing lost. When the writers were made to skip changes, the checks of reads and of truncates both objected. The checks of names were not tried that way.

The [promise check](promise-check.md) ran with seed 9101. No promise about bytes, sizes or names broke.

| Run | Result |
|---|---|
| `quotas`, `late` | All held. |
| `all`, `preload`, `names` | P19: five killed processes took 10 to 21 s to die, behind the kernel's locks on directories. That is [D17](bugs/D17-unkillable-waits.md). |
| `all`, `failed` | P18: two opens succeeded after 48 and 49 s with a limit of 45, and one after 11.2 s with a limit of 11. Each met several faults, as in [WA3](bugs/WA3-open-through-several-outages.md). They were not traced. |

## What this does not show

- The load on names came to a few hundred changes a second. Nobody measured how many of them the leader committed together.
- `format` refuses 1+2, so that code was not tried. No machine was frozen with its clocks, and compactions were provoked but not counted.
- In both runs with a wiped server, health was not yet ok after 72 s of further faults. It was after the last restart.

The same model then read [the changed tests](changed-tests.md).
