# C5. A woken mount read from its dead buffer

Status: fixed

## How it showed

A mount was paused with a write in its buffer, and another node overwrote those bytes and synced. On waking, the first read its own old bytes. The other half
of this report, a buffer that was sent over newer bytes, is C6 and C1.

## Cause

Reads and sizes laid the buffer over the servers' answer even when the lease was not known to stand.

## Fix

They wait until the buffer has been stored or lost, unless the lease under which it was filled stands.

## Test

`lapses::a_woken_node_answers_nothing_from_its_dead_buffer` in `crates/node/tests/service`.

## Cost

A read or `stat` of a file with buffered writes waits for the metadata service, once that has been silent for 15 s.
