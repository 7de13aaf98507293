# NE10. A step of the leader's clock ended a maintenance

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

The metadata node's clock stepped an hour ahead, and a rack in maintenance was rebuilt.

## Cause

The leader believed its wall clock until the next comparison with the servers, up to 5 s later.

## Fix

After a step, the leader goes by its uptime until it has read the servers' clocks again (`LeaderClock`). That covers quota graces, the trash and revocations too.

## Test

`a_step_of_the_leaders_clock_does_not_end_a_maintenance`, in `node/tests/service/networks.rs`.

## Cost

A step of all clocks reaches the leader up to 5 s late.
