# The promise check

[testing/audit](../testing/audit/README.md) records what clients send and get back while nodes fail, and judges the record against [the promises](../testing/audit/PROMISES.md).
Its author wrote none of the product.

## What changed in the check

- Five new rules (P70 to P74) and five new runs: `requeued`, `mapped`, `migrate`, `posix` and `old-disks`. Each rule has doctored records in `selftest.py`.
- Stricter: a refusal of `RWF_APPEND` or `RWF_NOAPPEND` is no longer excused, because the documents now promise both.
- Three new excuses, each from the documents. A fenced descriptor gives `EIO`, and must. A mapping may fault once its mount has died.
  After more old disks than the code has parities, files from before `server accept` may give `EIO`, and health is not judged.

## The first verdicts, at `f579b4d`

These promises were broken then. `git show 60e3e56:docs/AUDIT.md` has the runs from there to that commit.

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

The check had not yet been extended to shared mappings, gathered writes, widths or cached names under a term.

After the last fixes, `ways`, `requeued`, `mapped`, `posix`, `lapses` and `late` ran on another new seed, 225048. Every promise held.

## With narrow records, relays and maintenance

The check gained rules for shared mappings, gathered writes, wide files, cached names and maintenance (P64 and P84 to P87), and ten runs. It still has none for quotas.
Narrow records occur in the runs at 8+2 and 16+4, but no fault is aimed at their seats. All runs were made at a load average of 100 to 500, and the last ones at over 800.

| seed | commit | runs | held | broke |
|---|---|--:|--:|---|
| 950101 | `26d8db26` to `33b50ffe` | 34 | 29 | P19 in `all` and `buffered`; P66 in `syncs`; P18 in `trusted`; P87 in `maintenance` |
| 951202 | `90ca4dbd` | 19 | 13 | P19 in `all`, `buffered`, `narrow`, `late`, `trusted` and `wide-code` |
| 951202 | `e17f0420` | 20 | 17 | P19 in `late`; P73 in `wide-code`; P17 in `full` |
| 952303 | `66461c33` | 20 | 15 | P19 in `buffered`, `late` and `writes`; P66 in `syncs`; P1 in `buffered` and `late`; P18 in `failed` |

The last set was stopped to free the machine. So these have no verdict on that seed: `all`, `trusted`, `wide-code`, both `lapses`, `maintenance`, `routes`, and the eight from `rot` to `full`.

No read gave a wrong byte, size or name, except under P66. What broke:

| | cause |
|---|---|
| P19 | A killed `open` with `O_CREAT` took 10 to 46 s to die. The check now records where: those looked at were in `lookup_open`, waiting for the directory's lock. That is D17. |
| P66 | `sync_file_range` saves nothing without `stripeline run`, as the documents say. With it, in `syncs-preload`, the promise held. |
| P73 | One append of 1,477 landed whole, but left a wrong position. Its mount was killed between the answer and the correction, which let the caller go on. |
| P17 | A write now waits for space that is being freed. Beside a job that keeps truncating, each waited 7 to 20 s for its `ENOSPC`. Appenders do so in turn, so two got `EIO` at the deadline of 20 s instead. |
| P18 in `failed` | Nine opens with `O_CREAT` failed after 24 to 26 s, at a deadline of 3 s. They may have queued for their directory. That was not traced. |
| P1 in `late` | One open in the last reading gave `EIO`. With no fault but the machine's load, the metadata service had no leader for 22 s. Why the election took so long was not traced. |
| P1 in `buffered` | The second reading was not over within the check's 250 s, and the check killed the cluster under it. Every error came after that. |
| P18 in `trusted` | A fault of the check. Two writers died with their mount, as held ones do, and it took them for unanswered. It now notes such deaths, and objects to any other. |
| P87 | A fault of the scene. A server in maintenance gave a borrowed seat back to one that had just returned, and nothing was rebuilt. The scene now lets that happen first. |

### The scripts of earlier bugs

At `ddc1b150`, 125 of 133 cases passed. At `66461c33` the run was stopped after 114, of which 108 passed, and no failure was new.

| cases | why they fail |
|---|---|
| D10, D17 | They are known. |
| Two of M4 | Anchors now expose old voters, so the service waits for `recover`. Both pass once the anchors are removed too. |
| E2, L5, O6 | They format at 1+2, which is refused. They pass at 2+2, which for L5 and O6 is a different scene. |
| O9 | With two of four servers lost after a restore, `status` advises `server remove --force`, which is refused and points to `salvage`. One such finding was corrected. That of an awaited server still did so at `66461c33`. |

The scripts for unsafe defaults, stale mappings, skewed clocks and slips passed at `26d8db26` or `ddc1b150`. The first had to be corrected in three places: it died of the `SIGIO` and the `ETXTBSY` that two fixes give,
and its program ended within the 2 s for which an open waits.

### The simulator

3,554 new seeds from 95,000,000 ran, where 10,000 were planned: 690 with restores, 216 bent, 480 buffered, 400 with requeues, and 568 more at 6+2, 8+3 or 16+4.

| commit | seeds | failed |
|---|--:|---|
| `26d8db26` | 1,910 | 95001795: a write waited 2.2 s for a dead reader's lease, at a deadline of 2 s. `592e298a` gives it longer. |
| `90ca4dbd`, `b75c4572` | 516 | none |
| `e17f0420` | 852 | 95003202, with requeues at 6+2: the client panicked when a narrow write met full disks. `56c86b40` fixes it. |
| `66461c33` | 276 | none |

## With quotas, the trash and holes

The check gained seven rules (P89 to P95) and six runs. It limits only directories, and never fills the disks beside a trash. The load average was 50 to 420.

| seed | commit | runs | held | broke |
|---|---|--:|--:|---|
| 1101001 | `3679f97d` | 12 | 11 | P91 in `quotas` |
| 1102002 | `9a7707ad` | 41 | 39 | P66 in `syncs`; P18 in `evicted-preload` |
| 1103003 | `60c016e6` | 41 | 39 | P66 in `syncs`; P1, P4 and P8 in `old-disks` |
| 1104004 | `ff37943d` | 4 | 4 | none of `all`, `holes`, `quotas` and `access` |

One change of code came later, `05bd6830`. P19 did not break, but D17 is still open.

| | cause |
|---|---|
| P66 | As before. |
| P91 | 82 bytes were accepted 17.9 s after the limit was reached, in a run with a power cut. What a dead mount wrote last counts only after a minute, as a separate trial showed. The manual bounds bytes, and the rule bounded time. It now lets those bytes pass, and no others. That change had a second reader. |
| P18 | A fault of the check, which counted the time for which it had itself paused the mount. The correction had a second reader. That eviction took 77 s, because the leader was killed every 9 to 15 s. |
| `old-disks` | Five of seven disks went back, and were accepted. Then 44 sizes, of six files from before or around that, were each one byte beyond a write's end. That is the [extra byte of a suspect file](suspect-bytes.md), which the runbook describes. No read was wrong. The judge has no excuse for it, and was left so. |

Limits on files were met exactly. Limits of 16 MiB were overshot by 0.1 to 1.2 MB, by three mounts that wrote slowly.

### The scripts of earlier bugs

At both `9a7707ad` and `60c016e6`, 125 of 133 cases passed. D10 and D17 are known. The two of M4, and E2, L5 and O6, fail as before, and passed at both commits with the same corrections.

O9 is now inconclusive: it waits for six servers to be listed, and the restored service, which awaits two lost ones, lists four. Since when that is so was not traced.
A copy that waits for four passes: `status` advises `salvage`, and no removal.

## With the judge following the manual on suspect sizes and `sync_file_range`

Both changes had a second reader, who went by their description.

- **The extra byte.** The client now reads the last byte of any size that is one beyond a segment's end. The judge accepts that size only after old disks, in a file from before their acceptance,
  after a length that the file has had, and if the read gave `EIO` or raced with a change. An old length without the byte is still wrong. `old-disks` then held on seed 1103003, with 225 such reads.
- **P66.** Without `stripeline run`, `sync_file_range` no longer counts as a sync. Half of those calls are followed by `fsync`, which must save the write.

| seed | commit | runs | held | broke |
|---|---|--:|--:|---|
| 1201001 | `9038d8bb` | 40 | 37 | P19 in `all` and `buffered`; P47 in `evicted` |
| 1202002 | `9038d8bb` | 40 | 39 | P19 in `narrow` |
| 1203003 | `9038d8bb` | 41 | 41 | none |

`old-disks` was stopped to free the machine, and was run again only on the last seed. The load average reached about 300. No read gave a wrong byte, size or name.

| | cause |
|---|---|
| P19 | Five killed processes took over 10 s to die. The three looked at took 12 to 31 s, in `lookup_open`. That is D17. |
| P47 | `client evict` had not returned when the check ended it, after 100 s. The leader was killed or cut off about five times meanwhile, and each change restarts the wait, as the manual says. |

The check still has nothing for user and group quotas, a trash on full disks, or confined mounts.

### The scripts of earlier bugs

125 of 133 cases passed, eight of them only in a second run, because the first lacked the shared libraries. The same eight fail as before. Of their corrected copies, only O9's was run again, and passed.

O9 lists four servers because a new server may register only once more than half of the known ones have stored its name (`introduce`, since `1d47987b`). With two of four lost, the two new ones wait for a salvage.
That is the rule which keeps a partitioned side from serving. `status` advises the salvage, but does not mention the waiting servers.

### Narrow records

In one trial, 17 servers at 8+2 lost nine, among them two of the core that held a write of 20,000 bytes over a wide record. After `salvage`, every byte was right. No test repeats that.

### A mount that never starts

A script set `LD_PRELOAD` to a library that was not installed. The mount then waited for its watchdog to exit (`fuse/src/watchdog/mod.rs`), served nothing, and ignored `SIGTERM`.
It took the loader's warning for the watchdog's last words. It now reads on until the watchdog is ready or gone.

## With evictions that outlast their leaders

P47 was traced to the lease, which each new leader began again. [That is fixed](evicting-mounts.md#leaders-that-keep-dying). The fix came from the check's side, so it had a second reader.

Everything here ran at `2bbb6baa` unless another commit is named, all at once on 12 cores, at a load average of up to 700.
Time ran out after 75 of 123 runs. Each of the 41 ended on at least one seed. `buffered` on 1312002 was stopped before its verdict.

| seed | runs | held | broke |
|---|--:|--:|---|
| 1311001 | 19 | 17 | P19 in `all` and `buffered` |
| 1312002 | 31 | 30 | P19 in `all` |
| 1313003 | 25 | 20 | P19 in `all`, `buffered`, `narrow`, `preload` and `late` |

No read gave a wrong byte, size or name, and `evicted` held on all three seeds. Nineteen killed processes took over 10 s to die. The eight looked at took up to 44 s, in `lookup_open`. That is D17.
The longest is a little beyond the two deadlines that the known issues give.

| other check | result |
|---|---|
| The scripts of earlier bugs | 125 of 133 cases passed. The same eight fail as before. D10 and D17 are known, and the corrected copies of the other six passed. |
| Fourteen scripts for unsafe defaults, mappings, clocks, slips, binds, appends, addresses and administration | All passed, also at `156cb2c7`. That for defaults needs its three corrections. |
| pjdfstest (`85a8aea`), 7 servers | 8,798 of 8,798, also at `156cb2c7` |
| fsx 0.3.2: 10,000 operations each, plain, mapped, buffered and preloaded | Three passed in 1,013 to 1,172 s. The buffered one was ended at a limit of 1,200 s. To tell a hang from load its seed was repeated, and passed in 154 s. All four passed at `156cb2c7`. |
| `soak run --for 30m`, seed 27437 | No promise was broken in the 80,081 calls of the first 28 minutes. It was killed after 32, before it had judged the rest, so it has **no final verdict.** |
| Upgrades from `60e3e56` and `23290600`, with 4 and 12 servers, stopped or killed | Every file was there in all eight. |
| The nine long tests, at `71d2526e`, four of them with the fix for evictions | Eight passed. That of a million records [exceeded its memory](index.md#the-allocator-and-the-cache-of-pages), and passed with the fix. The two for many open files took 64 minutes in a debug build. |
| The README's demo and installation from a clean clone, at `71d2526e` | Both worked. |
| The runbook, at `156cb2c7`: maintenance, a drain, new and old disks, `recover`, `salvage` and forced removals | Two steps were missing: `maintenance end --all`, and `accept-losses` after deleting the lost files. A read of a lost file was still waiting after 150 s, at a deadline of 300, and was not followed further. |

### New seeds

They ran in batches of 200, in turn plain, bent, buffered, with restores, with requeues and at 8+3. Those after `7c692985` also had batches with the trash and with quotas.

| commit | seeds | failed |
|---|--:|---|
| `7c692985` | 20,200 | Four, all fixed: 510903725 and 510917605 at 8+3, 510918310 with `--bent`, and 510919980 |
| `156cb2c7` | 4,400 | none |
| `474313c5` | 1,200 | 512000919 with `--restores`: [M81](bugs/M81-two-leaders-outlast-a-short-deadline.md), fixed |
| `da4aef86` to `59f5bde6` | 2,200 | none |
| `2bbb6baa` | 2,400 | 513002214 with `--bent`, which still fails |

In that seed one of four voters is destroyed, and everything then loses power, so the service waits for `server give-up --force`. The simulated operator withholds `--force`, because another node has an old copy, which it takes for one that can be mended.
With a trial change that lets it force, the seed passes. The operator was left as it is, since that change needs a second reader.

The whole model passed at `7c692985`. Since its rules for outvoting and for compactions at one parity changed, only the short set, the new configurations and the first 32 have been run.

## After the fixes to mappings, restores and elections

This was `9b5a378`, on seed 90311, with seven clusters at a time on 32 cores that were also building. The load was 50 to 160. The set was stopped for want of time, after 19 runs had ended.

Fourteen passed: `narrow`, `holes`, `holes-buffered`, `quotas-users`, `quotas-groups`, `confined`, `access`, `evicted`, `evicted-preload`, `losses`, `overwrites`, `late`, `failed-patient` and `writes`.
Five failed. None read wrong bytes. Three were repeated on an idle machine: `failed` passed, but `quotas` and `names` broke the same promises again, so load is not their cause.

| run | what broke |
|---|---|
| `quotas` | P91: 13 writes passed for up to 12.1 s after the limit was reached, against 10. Their mount had just been frozen for 19 s. Since traced and fixed: [QF1](bugs/QF1-old-figure-of-a-quota-admits-writes.md). |
| `failed` | At a deadline of 3 s, one write gave `EIO` with no cause that the judge accepts, and so did a listing after the faults had ended. |
| `names` | P19: six killed processes took up to 13.4 s to die, the first shown in the kernel's lock for renames. That looks like [D17](bugs/D17-unkillable-waits.md). |
| `all` | P20: one client died in an append just as its mount was killed. |
| `buffered` | P18: six calls outlasted their limit. One was an `open` of 66 s, across a power cut of every node. |

They were traced later, from their records:

| run | cause |
|---|---|
| `all` | The mount was correcting the appender's position: [WA1](bugs/WA1-appender-dies-with-its-mount.md), which is fixed, or [WA2](bugs/WA2-writer-dies-as-it-is-seized.md). |
| `names` | [D17](bugs/D17-unkillable-waits.md). All six slept in the kernel's locks for a rename, an unlink or a create. In the first two cases, live calls on that mount waited for the same 14 s, through a mount's death, a hold of their own mount and two deaths of the leader. The run fails for as long as D17 is open, on any seed that chains such faults. |
| `buffered` | Opens met three or four faults in a row, and succeeded: [WA3](bugs/WA3-open-through-several-outages.md). |
| `failed`, the listing | An election took over 3 s: [WA4](bugs/WA4-election-outlasts-a-short-deadline.md). |
| `failed`, the write | Probably the check's own doing. While only mount 1 was to be held, mount 0 logged that it had no route to a server, and its writes waited 3.5 s until it had a relay. The check knew a node's packets by their source port, which Linux gives to several connections: 5 ports of 398 were shared in an idle cluster. It now goes by both ends of a connection. In a trial, one lost route held no write for over 0.06 s, and two held them for 5.5 s. The log shows only one. |

## The other long checks, at `7b02332`

They ran beside other work, at loads of 100 to 250.

| check | result |
|---|---|
| The scripts of earlier bugs | 256 of 271 cases passed. Six stage scenes that the product has ruled out, and have replacements in `testing/scenes`. KE7's expects an open that is now refused, and D10 is no fault. Three are D17, and one is RE7. The two of EX4 and one of D90 pass since their later fixes. |
| pjdfstest (`85a8aea`), 7 servers | 8,798 of 8,798 |
| fsx 0.3.2: 10,000 operations each, plain, mapped, buffered and preloaded | All four passed. |
| [`main_job`](../testing/scenes/tests/main_job.py): 512 ranks on 64 mounts and 64 servers, 4 GiB, with a node cut off, its job requeued and a server destroyed | All 384 readers got the right bytes. The old run's eight ranks and its script failed. |

## At `5e86e6d`

A model that wrote none of the code ran the check on seed 8317, eight clusters at a time, at a load of over 100. It was stopped for want of time after 24 of 54 runs, of which 20 passed, among them `quotas`, `all`, `buffered` and `failed`.
`failed-patient`, `names` and `narrow` broke P19 alone: four killed processes took 13 to 26 s to die, behind the kernel's locks on a directory or on renames. That is D17.
`blind` showed D70, and a killed open that lived on for 18 s, because a mount that cannot see its caller abandons no change. No byte, size or name was wrong.
