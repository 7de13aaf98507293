# K6. Some tests excused too much, or may have gone blind

Status: fixed

## How it showed

By reading. The excuses for buffered calls were wider than the contract. No test crashed while a spill was being announced. Three scenarios in `sim/src/scenarios/regressions.rs`
restart a server on a schedule that is older than the wait of 2.2 s at a restart. And the model's last run had left out six configurations.

## Cause

A staged scenario goes on passing when a change keeps it from reaching the state that it was written for. The test of writes in doubt had been changed to avoid the spill.

## Fix

The buffered excuses are narrowed: see [the simulator's README](../../testing/sim/README.md#what-is-excused). The crash is staged again, on simulated machines, and found no fault.

The report did not name the three scenarios. These four restart a server in the middle of a handover. For three of them, the rule that the scenario pins was taken out by hand:

| scenario | without its rule |
|---|---|
| `a_header_that_a_former_only_inherited_…` | Fails. |
| `a_former_can_follow_its_lost_successor_though_another_member_has_restarted` | Fails. |
| `a_former_that_never_heard_of_its_seat_…` | Fails. |
| `a_dropped_record_does_not_keep_coming_back_…` | Not tried: it was known to pass, and [another test](../bugs.md#dropped-records-came-back-from-a-former-every-second) pins the rule. It still inherits and drops records. |

So none was changed. The model's configurations need no fix, only time. [Its README](../../testing/model/README.md#the-last-results) says which have been run.

A review then found four more that were too wide.

| excuse | now |
|---|---|
| An error for lost buffered writes, by any fitting fault since that node first wrote the file | Only writes since that node's last good sync, or since the file was last emptied, count. Another node's emptying counts unless a fault may have kept this one from reading. |
| A killed truncate, for any call on its file | Never for a read or a size. |
| Any error after an aborted connection, for a write that need not have been buffered | `ECONNABORTED`, and the disjoint write is shown to be buffered. |
| The soak restarted a buffered mount after every long freeze | Only if the mount has logged a loss. |

## Test

`a_crash_while_a_spill_is_announced_holds_up_nothing_and_hides_no_later_write`, in `sim/src/scenarios/doubts.rs`, and the tests of `sim/src/excuses.rs`.

## Cost

None to the product.
