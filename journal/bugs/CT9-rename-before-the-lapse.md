# CT9. A rename publishes a dead node's buffered file before its lease lapses

Status: fixed

## Who found it

Independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

`mv new checkpoint` on another node put zeros over the good checkpoint. 7 of 7 runs.

## Cause

Doubt begins at the lapse, and a rename recalled no permit.

## Fix

A rename that replaces or exchanges a file first recalls other nodes' permits, as a truncate does. It can wait for a dead node's lease.

## Test

[`ct9.py`](../../testing/scenes/tests/ct9.py).
