# M31. A seat moved, and moved back, while two servers swapped machines

Status: fixed

## How it showed

`servers_swap_addresses_under_a_client_with_an_open_file` failed in about one run of 140. No data was at risk.

## Cause

The first server to register took the other's address and failure domain. The other counted as up for 5 s after its last heartbeat, so the two seemed to share a domain, and the steward rebalanced.

## Fix

Nothing is rebalanced, and no group is made, while a member's address is unknown (`Survey::all_members_up`).

## Test

`no_seat_moves_while_two_servers_are_half_way_through_a_swap`, in the tests of `meta`.

## Cost

None.
