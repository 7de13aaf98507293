# A20. A restart reads more, the more that a server holds

Status: fixed. The first fix, below, left one pass. The [new index](../index.md) needs none.

## How it showed

The test of a million records on each server is too long for `./test`, and had not been run since [E3](E3-file-level-backup.md) was fixed. At `32bb042` it failed: a restarted
server read 1,010 MiB of the 2,872 that it held, where a quarter is allowed. Before, a restart with 1.65 million records read 33 MiB from the disk.

No answer is wrong, and nothing is lost. With its files in memory, that server had caught up after 2.6 s. A million records are about 128 GiB of checkpoints, so a server
with 10 TiB would read some 80 GiB, and is replaced if that outlasts the grace. That is an extrapolation: no such server was tried.

## Cause

It is the cost of E3. Opening had redb verify and repair the index, which walks the tree three times, and the cache holds only 16 MiB. A trace of a smaller server's start
showed 170 MiB read from an `index` of 57 MiB, all 36 MiB of `rows`, and under 1 MiB of everything else.

## Fix

Only the first walk checks the sums. The others find the free pages, and each commit has a list of those, which the first walk checks too. So redb's repair is now abandoned
once the sums have passed, and the index is then opened plainly (`verify` in `engine/src/index/btree.rs`). E3's tests are unchanged.
The server with a million records now reads 512 MiB of 2,856, which is within the limit.

That one pass remains, and still grows with the data. Without it, an index that a backup copied in parts gives a wrong tree, which is worse. A page does not say which commit it belongs to,
and redb does not compare it with its parent's sum when it is first used. No attempt was made to change that.

## Test

`opening_reads_hardly_more_of_a_larger_engine` in `engine/tests/engine/opening.rs`, and the million-record test as it was.

## Cost

None.
