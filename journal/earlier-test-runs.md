# Test runs up to disk format 9

What the long test runs found in earlier designs. [promise-check.md](promise-check.md) goes on from there.
The tables of every run, and the review of each test that was changed after it failed, are in the history:
`git show 60e3e56:docs/AUDIT.md`, and likewise `docs/TESTING.md` and `docs/CONFORMANCE.md`.

## The simulator

Each row is 100,000 fresh seeds or a few more, on one commit: about 25 million calls and 1,340 simulated hours.

| commit | first seed | failed | how |
|---|--:|--:|---|
| `db9c2d9` | 1,000,000 | 53 | 43 wrong answers, after a disk went back while a seat [changed hands](handovers.md); 8 never recovered; 2 were beyond the checker |
| `b0181fe` | 5,000,000 | 3 | two never recovered, and in one a call failed with no fault |
| `381dcd7` | 8,000,000 | 3 | two never recovered, and in one a frozen client was told that it had a lock which it had lost |
| `e164faa` | 9,000,000 | 1 | a client stayed in an old epoch |
| `15c9c99` | 10,000,000 | 1 | a leader met rot and left without a word, and the election outlasted a deadline of 2 s |
| `81128e7` | 14,000,000 | 1 | one old disk lost a committed change of metadata |
| `ee866d9` | 15,000,000 | 0 | |
| `30ff075` | 16,000,000 | 0 | |
| `46d5279` | 17,000,000 | 0 | |
| `c5f6033` | 22,000,000 | 5 | two wrong reads of a buffered file, both fixed; an old disk beside two servers that hung for two minutes lost a write, since fixed; two more |
| `cc87a32` | 25,000,000 | 2 | an election outlasted a deadline of 2 s, which is not fixed; and the simulator itself mistook a write-only descriptor for a reader's |

Most runs of that size found a new fault. [bugs.md](bugs.md) has the causes.

## The audit tests

| | Finding | Now |
|---|---|---|
| 1 | A seek to the end that raced another node's truncate gave a size from several writes ago. | Mended |
| 2 | A seek that raced a growing file gave a size that it never had, at the end of a page. | Mended |
| 3 | While a thread was in `ftruncate` or `fallocate`, `stat` on that node missed other nodes' writes, however old. | Mended, but for a few cases. |
| 4 | A replaced leader could call a truncate complete that it had never heard of. Found by reading, and never seen. | Guarded against, with no test |
| 5 | A killed client's truncate took effect up to a second later, so two mounts disagreed about what it had left. Found by `a_job_killed`, in 2 runs of 43. | Mended: it is sent when it is committed. A killed call can still take effect late, as SEMANTICS.md says, if a fault holds it up. |
| 6 | A seek to the end gave the size from before a truncate that had returned, when a `stat` on its node had seen the file grow. SEMANTICS.md had allowed for it. | Mended, and no longer allowed |
| 7 | A lock passed on while its killed holder's truncate was waiting to be committed. That then cut what the next holder had written. | Mended: see [late calls](late-calls.md) |
| 8 | An old disk of the voter that `recover` made was a quorum by itself. It showed old names, acknowledged a `mkdir`, and later led the real voters. | Fixed: see [going back in time](going-back-in-time.md) |
| 9 | A second `recover` from one backup could be stopped by the first, or refused for the sake of a superseded voter. | Fixed |
| 10 | A lost server returned with a tombstone, which freed a file that had been rewritten and synced since the restore. | Fixed: that server is kept out. |
| 11 | A truncate after a restore was merged with one queued in the backup, and would have cut off later writes. Found by reading. | Fixed |
| 12 | A write met full disks, and one of those servers restarted. `stat`, `open` and `truncate` of the file then gave EIO, because the settler had no room to finish the write. | Fixed: it may use half of the reserve |
| 13 | With `--buffered`, a checkpoint hung for two minutes on a healthy cluster. A script then hung twice in 226 rounds, in a second open for writing on one mount. | Fixed by `0e66e0f`, as far as we can tell: the script has since run 3,537 rounds. The storm did not record which call hung. |

The fault tests and the soak had found six others, all mended. Two made data unreadable when two servers failed during a compaction, and one of
those was a hole in the design. A committed truncate gave EIO, an open that raced renames gave ESTALE, a healthy cluster called itself degraded,
and a reserve file took small clusters to 1.38 times the disk that they need.

## Rules broken on purpose in real daemons

| Broken on purpose | Test | Outcome |
|---|---|---|
| No second round | `applications_killed` | the checker: zeros in place of data |
| A truncate's generation is ignored | `a_frozen_client` | the checker: zeros in place of data |
| A restarted voter votes at once | `a_voter_with_an_old_disk` | the checker: a rename was undone |
| A retried request is carried out again | `creates_renames_and_truncates` | a call gave ENOENT |
| Acknowledged before the disk | `every_write_that_returned` | the rebuild never ended |
| Acknowledged at k | `a_client_that_dies` | writes went on that should have waited |
| The same | `synced_writes_survive_their_deferred_fragments`, all three | reads gave EIO at their deadline, and the runs were then stopped |
| Rot is kept | `the_scrubber_mends` | it was never found |
| Fragments are never freed | `checkpoints_rotated_by_rename` | 26 times the disk |
| Any record counts as complete | `a_job_killed` | hung, and was stopped after 200 s |
| An old disk is trusted | `a_server_that_returns_with_an_old_disk` | **not caught**: a read hears three members, so one that forgets is outvoted unless a second fault meets it |
| A retried request is carried out again | `the_default_code`, `a_leader_that_is_cut_off` | token: ENOENT; symlink: EEXIST |
| A truncate's generation is ignored | `three_servers`, `outages` | accordion: a size of 0, before any fault |
| No second round | `growth_and_a_drain` | the same |
| The kernel caches attributes for a second | `a_leader_that_is_cut_off` | slabs: a mapping ended early, before any fault |
| Complete at k | `writes_around_slow_servers` | calls failed at their deadline |
| Zeros after a torn batch make it corrupt | `small_writes_survive_power_cuts` | four servers erased themselves, and calls failed at their deadline |
| Only the first page of holds is taken again | `files_held_through_a_lapsed_lease` | file 4096 could not be read |
| One member's word gives a small file's size | `three_slow_servers` | leaflets: 700 bytes, not 4,096 |
| A preloaded read ignores a race for its position | `three_servers` | relay: 9 blocks in, 25 out |
| A lock is granted ahead of a truncate | `three_slow_servers`, a storm | **not caught** by heirs, for a truncate reaches the servers too soon. The service's own tests hold it back. |

## Real power loss

`stripeline soak record` was run once with real power loss, which drops whatever was not synced. Five machines were storage servers at 2+2,
one of them the metadata node too, and a sixth ran 12 recorded clients on three mounts for 125 s. Three machines lost
power in turn and one was cut off. Then all five were cut off and lost power together, and one never came back. No call
failed, no promise was broken in 44,521 calls (2.8 GiB written), and `fsck` found nothing lost. That was the code of just before commit `81bfbfc`.

## Outside test suites

Each ran as root, with every node a process on one busy machine.

| suite | commit | outcome |
|---|---|---|
| pjdfstest (`85a8aea`), 7 servers | shortly before `d6bf68a7` | 8,798 of 8,798 pass, counting those that the suite skips on Linux |
| fsx 0.3.2: 1,000,000 operations, 100,000 more under `stripeline run`, 20,000 with mappings | `32bb042` | No wrong byte or size |
| fsx: 70,000 operations, some buffered, preloaded or mapped | shortly before `d6bf68a7` | The same |
| IOR easy and hard, mdtest: 16 ranks, 4 mounts, 12 servers | `4cfeb87` | No data errors |
