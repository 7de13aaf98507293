# NE3. `maintenance start` accepted a stop that ended all I/O

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

One host had seven of thirteen servers. Its maintenance was accepted, and then no lease could be renewed.

## Cause

The check counted groups and voters, but not the half of all servers that serving leases need.

## Fix

It counts that half too. Losing such a domain unplanned still stops the cluster, as the loss of most servers always does.

## Test

`a_planned_stop_must_leave_half_of_the_servers`.

## Cost

Such a domain cannot be stopped at once while jobs run.
