# L3. A killed or failed write replaced a later, fsynced one

Status: fixed

## How it showed

A job was killed, or its write failed, during a short network stall. The next job wrote and fsynced the same range, which then read as the dead job's bytes.

## Cause

A record that arrived late won if its version was higher, and the later writer could not know of it. The version was higher because (a) the mount went on
for a process that had been reaped, (b) the dead job knew of a later truncate, (c) its clock was ahead, or (d) its buffer was sent after its death.

## Fix

**A record never lands above another unless its version was on a quorum while its caller still lived.** [one-round.md](../one-round.md#the-rules) has the
protocol. A first attempt is stored only in a vacant range, and otherwise counts as an *intent*, which later writers go above. The client looks at
its caller through a pidfd before each round. An append's own task looks too. No clock decides anything.

The model (S8) showed that this alone is not enough, and that three more rules are needed:

- **Versions rise with epochs.** Otherwise a settler can fill a dead record in over a later write, once a restart has erased the intent or a seat has changed hands.
- **Only a member that has caught up** stores a first attempt.
- **If k < m there is no such attempt**, because the m - 1 members that miss the later write could decode it.

For (d), an exclusive buffer was already safe, since the next open waits for it. Under `--disjoint` the next job need wait for nothing. So a killed process now waits
for that buffer as an exiting one does. If it stalls for 5 s, what is left is stored only where it overwrites nothing, and is otherwise reported as lost.

A review found two holes, both closed:

- An append keeps its generation, so it ignored a highest version from a later one, and with it a dead write's intent. Beside a truncate that made the file longer, the dead
  record then replaced the append. A later generation is now named with the highest counter around, which the append goes above. [L42](L42-later-generation-hides-a-counter.md) closed three gaps in that.
  In the model, that is `dead-append-*`, `without-named-counter` and `without-kept-counter`.
- A dead first attempt could take the place of a later writer's intent, and then find the range vacant if it was sent again. Its own intent now occupies the range too.
  The model has that too (`without-merged-intent`).

The first attempt has since gone, and its two rules with it: every write begins with an intent. [A10](A10-first-write-in-doubt.md) says why, and how a dead process's buffer is stored now.

Two things are impossible. A job that nobody has seen die cannot be told from a live one. And a dead write may appear late where nobody has written
since: to prevent that, every read would have to fence it. [SEMANTICS.md](../../docs/SEMANTICS.md#calls-that-fail) says both.
Neither breaks a promise. The first job's call has not returned and its process has not been reaped, so it is concurrent with its successor's (P5), and P9 does not apply. The second undoes no later write.

## Test

`dead_writers::` in `testing/sim` (five codes) and in `crates/node/tests/service`. The sabotages `SkipIntent`, `ForgetIntents` and `WriteForDeadCaller` are caught.
On real mounts, `the_disjoint_buffer_of_a_dead_process_…` kills a process or lets it exit, and fails if either wait is taken out.
In the model, `dead-writer-*` pass, and each weaker rule fails S8. An exhaustive run with a replacement and three epochs at 2+2 did not finish;
random walks cover that.

Scenarios that cut a writer off before an overwrite no longer sent its record. They now strike between its rounds (`after_intent` in `sim/src/traps.rs`).

## Cost

- A write takes a round more, or two if another's version is higher, and one more lookup in the chunk's summary.
- A version has 8 more bytes in the index. The wire and disk formats change.
- Under `--disjoint`, a killed process can take 5 s to go while the cluster is stalled, and its unsynced overwrites are then lost.
