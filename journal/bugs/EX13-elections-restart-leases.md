# EX13. A dead mount kept its lock while leaders changed

Status: fixed

Found by independent testing of the excused limits, by a model, at e16078b.

## How it showed

The leader restarted every 12 s, and a dead mount's lock was still held after two minutes.

## Cause

Each leader gave every lease its full time again.

## Fix

The leader commits each silence that is longer than a live client's, and takes it back before it tells that client of a renewal. A successor goes on from there, but leaves at least 5 s to find it ([reachability.md](../reachability.md)). A tenure must last 3 s to add anything.

## Test

`a_dead_clients_lock_passes_on_while_leaders_keep_changing_…`, `a_lease_that_is_heard_again_has_its_full_time_under_the_next_leader`, in `node/tests/service/networks.rs`.

## Cost

Up to eleven small commits for leases that fall silent together, and one when a silent lease returns.
