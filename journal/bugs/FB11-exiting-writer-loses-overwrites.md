# FB11. A `--disjoint` writer that exited during a stall lost its overwrites

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

A program overwrote parts of a `--disjoint` file, and exited with 0 without closing it. Another node's mapping held its writes up for over 5 s, and they were given up.

## Cause

[C11's fix](C11-exiting-writer-cannot-be-killed.md) lets an exiting process go after 5 s without progress. Its writes may then overwrite nothing, in case a successor has started. It treated a normal exit like a kill.

## Fix

A process that exits by itself waits for the writes that it has buffered beside other nodes, as a `close` does.

## Test

None any more. Its scene went with [`--disjoint`](../permits.md#what-claims-have-replaced).

## Cost

On a stalled cluster such a process cannot be killed until the deadline, because the kernel drops its signals. That takes `--disjoint`.
