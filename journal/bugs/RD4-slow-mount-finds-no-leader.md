# RD4. On a slow network, no mount found a new leader

Status: fixed

Found by independent testing of the core, by a model, at 0a51b52.

## How it showed

With 1.1 s each way, the voters elected a new leader, but `mkdir` gave `EIO` at its deadline. A new mount never started.

## Cause

The search gave each node 4 s to connect and answer, and then began again on a new connection.

## Fix

A node that has been silent once is also asked over a second connection, with 12 s. The short tries go on beside it, so a mended cut is noticed as soon as before.

## Test

[`rd4.py`](../../testing/scenes/tests/rd4.py), played by `as_root_a_mount_finds_a_new_leader_over_a_slow_network`.

## Cost

One more connection to each silent node, during a search.
