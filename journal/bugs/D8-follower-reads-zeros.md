# D8. A follower read zeros from a file that was written in order

Status: fixed

## How it showed

`tail -f` on another node read zeros, when some of the writer's packets were lost, or with no fault under the preload library.

## Cause

A call's records went out together, and a file reaches as far as its furthest record. If the call then failed, the hole stayed.

## Fix

A record waits for the one before it in its call, unless it can make no hole: the file is known to reach its start, or the call began beyond the end
(`client/src/data/write_order.rs`). That is judged again if the record hears of a truncate. A call of four records or more asks for the size first, so a rank's slab in a
shared file still goes out in parallel. It asks again every 32 records while it waits, so the first rank's does too, once another has made the file longer. The mount, the preload library and the C API all share this.

A file's only opener sends its buffered runs in the same order. Under `--disjoint` it does not: the user has promised that nobody reads before a sync, and
such a file is not written in order.

## Test

`growth::` in `testing/sim`, and the sabotage `GrowOutOfOrder`. The checker's `check_growth` judges every unbuffered seed.

## Cost

- A call that crosses a chunk beyond the known end of the file takes two round trips. That is one in four unaligned calls of 1 MiB.
- A preloaded call that extends a file from its very end has one batch of 2 MiB in flight, where it had up to 64 MiB. That hits a file for each process, and the last rank of a shared
  file after its first call. `fallocate` or `ftruncate` beforehand avoids it.
- A single buffered stream that extends a file has one record of 1 MiB in flight.

None of these has been timed.
