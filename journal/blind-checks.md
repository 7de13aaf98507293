# Checks that could not fail

At `e16078b` every check passed beside many bugs. A review listed what each one missed. This is the state of that list.

| check | state |
|---|---|
| The judge's deadline | Done: two deadlines and 5 s for every call but a wait for a lock. It found [CK2](bugs/CK2-wait-for-a-mount-outlasts-two-deadlines.md). It does not yet allow the 30 s that a wait for a lapse may take at a deadline under 15 s. |
| P11 and P17 at short deadlines | Done: they are judged in every run. |
| Blind mounts, shipped defaults, unsynced blocks | Written, as the runs `blind`, `shipped` and `power`, with no verdict on record. No run tears a batch. |
| Users' quotas, confined mounts, a full trash, lasting cuts | `quotas-users`, `confined`, `full-trash` and `network` each passed once at `e7a6d557`. `slow` failed, by EX12, and `names` by CK2 and D17. `quotas-groups` has no verdict. |
| Excuses | Done: each needs a cause for its file and time. 300 seeds pass. |
| Unfinished runs | Done: they fail. |
| Delays and cuts that end with the storm | Done: `--lasting`, and the runs `network` and `slow`. They found [CK1](bugs/CK1-half-cut-leader-blocks-elections.md) and [CK3](bugs/CK3-truncates-starve-on-a-slow-network.md). One version of `--lasting` drew its fault and never struck. Once it did, 10 seeds of 48 failed. |
| The model | S4 and S5 are back. The whole has not been rerun, and ten `without-*` pass. Two of those fail again in `two-marks-*`. No wider bounds were tried for the other eight. |
| Fairness | Turns are counted on a simulated clock. There is no sabotage for it. |
| Relays | Done: the node's tests and the staged scenes run with them too, unless a relay would get around their cut. |
| The six stale cases, two of them at 1+2 | Replaced by scenes, which passed once each at `e7a6d557`. None has been seen to fail on an old build. |
| Seed 513002214 | Staged in `scenarios/anchors.rs`. The simulated operator was wrong, and its correction has had its [second reading](changed-tests.md). |
| The engine's tests | `ab3a1205` has had its second reading. Only the case that its author named is weaker. The deleted test of claims went with the claims. |
| `RaiseFloors` in `coherence` and `failover`; `ex3.py`, `ct10.py` | Done: see [the changed tests](changed-tests.md). |
| Retried scenes | Done: a fixed bug's scene is repeated only if it says that its set-up missed. A set-up that waits 120 s in vain for health says that too. |
| K1's rounds | Done: its splices have 1,000 rounds, and EX6 has a test for blind mounts. |
| D5's prefix | An append beside another mount's truncate or write must be whole. One test still expects a short count, for an untraced caller beside a local page fault, as the manual says. |
| Deadlines with untrusted clocks | Done: the test in `faults/mounted/outage.rs` runs with and without trust. |
| Twins for one-round writes | Since EX14 only a write into a vacant range is offered. `same_size.rs` has one such twin, and `scenarios/offers.rs` the rest. |
| E4's truncate | The exhausted servers' refusal is in `full_disks.rs`. The deleted scene was not restored. |
| The trickle's third seed, three servers with no operator, sabotages on real processes | Not reached |

## Where the documents disagreed

A reader who listed the promises at `e16078b` found 14 contradictions. In three, the product now keeps the stronger statement. In the others the documents now agree on what it does.

| # | the two statements | now |
|--:|---|---|
| 1 | I/O never needs the metadata service; some writes wait for it | Q3 is fixed. Locked and buffered writes still need their lease, or they could land after a successor's. The README and promise 6 name them. CO2 is open. |
| 2 | Only buffering relaxes the promises; three flags do too | SEMANTICS lists all four choices. |
| 3 | A stale `copy_file_range` fails on root's mount; it can return 0 | It still can, if a local write raises the size in that instant. SEMANTICS says so. That is a wrong answer, and has no test. |
| 4 | A file written in order shows no zeros; `run` can leave a gap | Kept: a call's records now land in order there too. |
| 5 | Appends split only over 32 MiB; untraced ones split or come short | They still do. SEMANTICS says so. |
| 6 | Deadlines bound every call, and signals end only lock waits; `io_uring` and blind mounts differ | They still do. SEMANTICS says so. |
| 7 | Shortening works on full servers; it can fail | E4 is open, and both pages link to it. |
| 8 | Degraded means that everything works; lost ranges give `EIO` | MONITORING and the RUNBOOK name that exception. |
| 9 | Starting is enough after a power cut and a loss; not always | Kept: L4 is fixed. |
| 10 | Two old voters lose nothing; two of four need `recover` | Both hold. Each commit is on three of four, and `recover` refuses if a better copy answers. SEMANTICS says that it needs the other two. |
| 11 | Fencing takes 15 s, or 18 s and more; a reopen lets both jobs write | Kept: EX13 is fixed, and a reopen is refused. The manual says 20 s for a successor's wait, and 15 s for the lease. EX17 is what is left. |
| 12 | `access` sees `chattr +i`; not always | No mount can see it for an untraced caller. TRASH says so. |
| 13 | Trashed space returns only at expiry; earlier when room is short | Only SEMANTICS was wrong. The product keeps TRASH's promise, and both say it. |
| 14 | It keeps its speed beside slow servers; up to 4.9 times slower | That is speed, and stays a miss. The README no longer claims it. |

## Slow reads with no quorum

One report, from before `8ec5ccb3`, had small reads under `stripeline run` take 14 s while the metadata service had no quorum. Its script was not kept.
Nine readers were tried for 35 s in each case below, seven of them under `run`, with calls from 100 bytes to 1 MiB. The build was `9cbee781`.

| case | the longest read |
|---|---|
| Voters split in halves, all servers up: files at rest, overwritten by another node, or growing (also at `e7a6d557`) | under 0.5 s |
| Half of the voters paused, with two storage servers at 2+2 or three at 8+2, beside an overwriter | the whole outage for most files, with and without `run` |

So a lost quorum alone did not do it. Most voters are storage servers, so the usual way to lose a quorum also takes m or more members from some groups, and that may be what was seen. It is a guess.
