# M81. Two changes of leader beside a dead node outlast a short deadline

Status: fixed

## How it showed

Seed 512000919 with `--restores`, at `474313c5`, with a deadline of 2 s. An open failed after 7.9 s, with every server up. No restore was involved, and no answer was wrong.

## Cause

A dead node holds an open for writing up twice: 3.7 s for its cache after an election, and 2.2 s to be told of the writer. So a change gets at least 7.9 s, whatever the deadline.

That allowed for one leader. A storage server that wins an election hands the lead to a metadata node a few seconds later, and that one begins both waits anew. Each election also restarts the dead node's lease.

## Fix

A change gets that least time once more, if the client has heard of a new leader meanwhile. With the service down, it fails as soon as before. The default deadline of five minutes is not affected.

In the seed, the first leader had committed the open, so the second could have skipped the wait for caches. That would not help a change that was not yet committed, which the scene has.
A third leader within one call can still outlast a deadline of under about 20 s.

## Test

`an_open_outlasts_a_dead_node_under_two_leaders_however_short_its_deadline` in `sim/src/scenarios/leaders.rs`. It failed after 7.9 s without the fix.
