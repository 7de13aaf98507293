# FB4. A write between another node's unsynced stores took 3 s

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

One node had stored small numbers over earlier ones in a mapped page. Another wrote one byte between them, which took 3 s every time. Before [US1's fix](US1-memmap-flush-hangs.md) it took 0.1 s.

## Cause

The write gets its mark once the first node has evicted the page. That eviction waits for the page's write-back, whose merge kept trying until the write had a mark. A settler ended the cycle.

## Fix

A merge tries again for a quarter of a second, and for as long as its runs would take one by one. Then it writes them so.

We first left out the quarter of a second. Three nodes that stored to one page then gave up merges that would have succeeded.

## Test

`a_write_between_another_nodes_unsynced_stores_waits_for_no_settler`.

## Cost

Such a write still waits that long.
