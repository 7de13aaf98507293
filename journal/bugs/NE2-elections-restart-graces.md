# NE2. While leaders kept changing, a dead server was never rebuilt

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

The metadata node's link failed for 4 s in every 45, and a dead server was always about to be replaced.

## Cause

Each leader began every grace afresh.

## Fix

The leader commits how long each seated server has been silent, and its successor goes on from there ([reachability.md](../reachability.md)).

## Test

`a_dead_server_is_replaced_while_leaders_keep_changing`, in `node/tests/service/networks.rs`.

## Cost

One small commit every 6 s, while a grace runs.
