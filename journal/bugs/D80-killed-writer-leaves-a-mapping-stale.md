# D80. A mapping stayed stale after a killed writer's write

Status: fixed

## How it showed

A program under `stripeline run` was killed in the middle of a `pwrite`. The write took effect, and `pread` gave the new bytes. A mapping on another mount gave the old ones for good.

## Cause

A member told watchers of a record after its wait for the disk. A handler is dropped when its connection closes, so with the writer dead that step never came. Fills and cuts had the same shape.

## Fix

Whatever a change owes to anyone but its caller is queued in the step that makes the change. Only the wait for the watcher comes after the disk.
A watcher that reads again at once loses nothing: a member that has the record shows it, and one that lacks it notes the watch, and tells when the record comes.

The same could happen on the writer's own mount, which members did not tell because it evicts when its write ends. A write that is given up may still wait for a server's disk,
and be stored after the page has been read in again. So a watch now names the highest counter that its writer has given up, and is told of records up to that. This was found by reading, and only a unit test covers it.

Every other handler of the store was read. What follows their awaits is an answer, a counter, or a settler's work that its askers ask for again.

The metadata service cannot act in the step, because a command is applied later and on every voter. There a duty now travels with its proposal (`meta/src/duties.rs`):

| after | duty | a dropped handler used to cost |
|---|---|---|
| the end of a lease | pass its locks on | a tick |
| a close, or an exchange of permits | wake those who wait for a recall | 250 ms |
| a lapsed client's new holds | recall the permits that conflict | no recall until that client asked again |
| a bar | send it | a wait for the next round of deliveries |
| a change to groups | answer the heartbeats that are held | the rest of their hold |
| a truncate | send the cut | nothing: it had a task of its own, which is now spawned only if the handler is dropped |

Letting every handler run to its end was rejected. Long polls, lock waits and queued requests of dead callers would then pile up, outside the port's budgets.

## Test

`a_watched_page_is_evicted_by_a_write_whose_writer_dies_…` in `sim/src/scenarios/watches.rs`, which catches the sabotage `TellWatchersAfterDisk`.
