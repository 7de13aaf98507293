# The simulator

**The problem.** 100,000 seeds of the real code, each a whole cluster's life, in well under an hour.

**Our own machines, not turmoil.** Turmoil steps its clock by a fixed tick, and a run here is about 50 simulated seconds
that are mostly idle. On one paused tokio runtime, time jumps. This was decided at the desk. A seed costs about 0.3 s of
one core, and the profile is flat: tokio and its timers 19%, redb 12%, allocation 11%, the simulated machines 5%.

**Stopping in the middle of a disk job.** Blocking jobs run inline, so a power loss between tasks would never fall
between a write and its sync. A machine can therefore be told to stop at its nth next change to the disk.

**The first faults were too polite.** They came at random times and the system passed, but so did most sabotage. Then a
third of the faults were made to wait for an acknowledgement, and a third for a rare path, and clients were given wrong
clocks from the start.

| broken on purpose | caught before | caught after |
|---|---|---|
| acknowledge before the disk | 2 of 150 | 19 of 400 |
| ignore a compaction's floor | 0 of 150 | 4 of 400 |

Rot had the same trouble: random bits mostly hit dead parts of the log, and what they did hit was soon overwritten. Only
12 of 2,000 seeds ever met a rotten fragment. Now it also strikes once more when the writing has stopped.

Trusting an old disk was hardly ever caught, for it needs a member that missed a write, one that forgot it, and the third out of reach.
One fault now stages just that. It is still the hardest to catch: 2 seeds in 300, for a server and for a voter alike.

**Five times the test was wrong.**
- Both copies of a node's identity rotted. The daemon rightly refuses to start and says to empty its directory, so the
  simulated administrator now does.
- Cancelling a drain is refused while the server is down. The administrator now tries again.
- A crash that was set for a node's nth next disk change could go off in the calm. It now lapses with its episode.
- Two servers were wiped while there were only four voters, as the metadata node's disk had lately failed. That needs five.
- A read in the calm missed a deadline of 2 s. It needed dozens of lookups, as the seed had chosen pages of two records,
  and a tenth of all messages still took up to 300 ms. The deadline stays, and those delays now end with the storm.

**A wrong guess.** I expected stale reads from the record protocol. The model had already found those. Nearly all that
the simulator found were standstills, in what the model leaves out: formers, spares, tombstones and voters.

**Regression tests do not pin seeds.** Any change to the code changes what a seed does, so a pinned seed soon tests
nothing. Each test stages its bug's conditions instead.

## Narrower excuses, shipped timers, and sabotage in `./test`

A review took the check for open files out of `bury_if_dead`, and 1,000 seeds passed: any `ESTALE` was excused if the plan had an unlink.
Faults are now noted with the client that they reach and their time. 14 of the first 40 seeds catch that switch, and 1,500 passed with nothing broken.
We had expected the narrow excuses to need tuning, and they needed none. One wide one is left: with a deadline of 2 s and a network or disks
that sometimes take 300 ms, a call may time out with no fault.

Drawn seeds had also waited 3 s to settle, 50 ms to compact, 5 s between scrubs and 600 s for a call. With the shipped 15 s, 5 s, 30 s and 300 s, and three
seeds in ten on every default, a seed costs about 0.85 s of one core in a debug build on a busy machine. Two paths that 300 seeds had
reached three times each became rarer still.

Running 300 seeds for each switch would take over an hour of one core. Stopping at the first catch took 190 s for 21 switches, the last at its 34th seed.
No seed is pinned, because any change to the code changes them all. For the same reason the demand for rare paths runs more seeds until it is met.

## Staged scenarios can go blind

Read leases made a restarted server wait 2.2 s. Two staged scenarios expected it back within 2 s, so they stopped reaching the state that they were
written for, and went on passing. Only the sabotage showed it: `WaitForNoFormer` and `FillUnderCompaction` were caught by none of 100 seeds. With that
wait added to the scenarios, 31 and 4 of 48 seeds catch them.

## Clocks that stop

Every machine ran on one runtime, and so on one clock. A frozen machine's timers expired while it slept, so it noticed its pause as no real one can. That hid old bytes from three frozen servers at 8+2.

A runtime for each machine was rejected, because Tokio does not say when a runtime's next timer is due, so each would have to be stepped by the millisecond. Instead the workspace imports Tokio through `crates/runtime`,
whose `time` module leaves out the sleep of the machine that is being polled. Raft's timers go through it too.

The first version failed 5 of the 35 tests in `lapses.rs` and `losses.rs`. Those call a client from the scenario's own task, which mixed readings of two clocks. Such a client now boots with `boot_for_scenario`, and only its `Host`'s clocks stop.
Daemons, and the storms' clients, stop wholly.

## Seeds with write-behind, spare seats and the read cache

The aim was 100,000 new seeds. **This table has 11,000.** A seed costs 2.7 s of one core in the `sim` profile, and 4.6 s on a busy machine, so 100,000 take 75 core-hours at least.
The profile is still flat (Tokio 14%, allocation 11%, TLS 9%), and we found nothing cheap to remove.

| Seeds | Code | Judge | Failed |
|---|---|---|--:|
| 1,000,000 to 1,001,999 | `33d643ab` | The earlier one | 4 |
| 1,002,000 to 1,004,999 | `33d643ab` | [Narrowed](changed-tests.md#the-simulators-judge-of-streams) | 2 |
| 1,005,000 to 1,006,749 | `bec5fb66` | The same | 1 |
| 1,006,750 to 1,007,999 | `ef9b5879` | Narrowed again | 2 |
| 1,008,000 to 1,009,999 | `f34f6aed` | The same | 1 |
| 1,010,000 to 1,010,999 | `0b0f3bb1` | The same | 1 |
| 1,000 more with `--write-behind` | The second to the fourth of those | | 2 |

None lost a byte or read a wrong one. One size was too large.

| Cause | Seeds | State |
|---|---|---|
| The judge took a later descriptor's sync for the fenced writer's. | 1000504, 1001051, 1001499 | A false alarm, corrected |
| After a blackout, a live holder was taken for dead. | 1000406 (the size), 1003159 | [Fixed](claims-in-use.md#a-live-holder-stays-in-sight) |
| After a blackout, a read passed over an undecided flush, and gave `EIO`. | 1008792 | Fixed in `cc88151c` |
| An open took just over 20 s after a holder's death. | 3000237 and 3002046 with `--write-behind`. 1005496 looks alike, and was not replayed. | [SI1](bugs/SI1-open-waits-again-for-a-dead-holder.md) |
| A truncate took over 20 s while the metadata leader's link was slow. | 1003728, 1007014 | The first is [CK4](bugs/CK4-truncate-misses-its-bar.md). The second missed no bar, and ran beside other truncates of its file. It is not fixed. |
| A node woke from a freeze in its own truncate, and a write there failed as fenced. | 1007622 | Not fixed. The truncate seems to have fenced its own node's writer, and the judge demands another client. |

A run from 1,010,000 on `0b0f3bb1` then failed in seed 1010061, where a rerun did not end a dead stream. It had opened the file half a second after another node's last write, and nobody was fenced.
That looks like the [limit](claims.md#what-is-given-up) of a rerun that opens beside a live writer. It is not fixed.

### The model, at the same time

| Part | Run | Result |
|---|---|---|
| `model.cc` | 172 of 384 configurations, among them all with spare seats | Five that must fail passed, and were [corrected](changed-tests.md#model-configurations-that-no-longer-failed). `without-clearing-caught-up` had not failed after six minutes of CPU, and may be a sixth. |
| `claims/` | All, with `rerun`, `ends`, `publish` and `room` at `0dae9f74` | As expected |
| The other small models | All but `long-truncate-without-eras-apart` | As expected |
