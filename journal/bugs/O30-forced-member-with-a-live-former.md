# O30. A member that was forced out was never replaced if a former of its seat lived

Status: fixed

## How it showed

At 2+2, a seat passed from a silent server to one that had just stopped. That one was forced out, and so were two more members. All the servers then came back with their disks,
but the group stayed unavailable for good, and `status` advised adding servers though there were spares. The simulator found it in `servers_that_are_forced_out_at_any_moment_…`.

## Cause

After a forced removal, a member catches up once it has heard all that is left, and a vacant seat counts as blank. This seat was not vacant, since its former lived, and nobody spoke for it, since its member was forced out.
Only a successor could, and the steward seated none until the group could catch up without one.

## Fix

When the steward asks whether a group could take in a replacement, it counts the successors of such seats (`can_replace` in `meta/src/cluster/reconciler.rs`). The model lets a seat change hands at any time.

With two such seats and only k - 2 other members up, the group still waited, because a successor counted only its own seat toward its fence. Now a successor whose formers have left the earlier epochs says so
to its peers, and each of them counts that seat too. It is the same fact that the successor relied on for itself. The model has the rule (`unfenced`).

## Test

`a_forced_out_member_is_replaced_though_a_former_of_its_seat_lives` in `sim/src/scenarios/removals.rs`, and the test after it.

## Cost

One more flag in a page of news.
