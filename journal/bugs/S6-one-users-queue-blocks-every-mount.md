# S6. One user's queue at the servers blocked every mount

Status: fixed

## How it showed

A user's guest kept a long queue of lookups, while the same user wrote through five mounts. A bystander's writes failed at their deadline, with no fault.

## Cause

A user's requests from guests and from mounts waited in one line. Those from mounts waited there in memory that all users share, so they filled it.

## Fix

Guests wait in lines of their own, for a turn and for the disk, so a mount's request has at most one guest's ahead of it (`store/src/qos/shares.rs`). Slow requests can still make
turns rare. So while another user is active, only 2 MiB of one user's requests from mounts may wait for more than 0.5 s. The rest are refused, and wait in their mounts.

## Test

`requests_from_mounts_do_not_wait_for_a_guests_backlog_and_few_wait_at_all`.

## Cost

A user whose turns come that slowly sends some requests twice, and `status` names the user. One who writes both ways may have 8 MiB in the disk's queue, not 4. A new limit is on the wire.
