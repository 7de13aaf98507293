# NE7. `check` passed a node that could not write

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

A compute node's routes lost packets over 1,500 bytes. Writes gave `EIO`, and `check` exited with 0.

## Cause

Its probe was a few bytes long.

## Fix

It has each server echo 10 kB.

## Test

`a_client_whose_routes_lose_large_packets_fails_its_check_and_evicts_nobody`, in `node/tests/service/networks.rs`.

## Cost

20 kB for each server, in each `check`.
