# A20. A restart reads more, the more that a server holds

Status: open

## How it showed

The test of a million records on each server is too long for `./test`, and had not been run since [E3](E3-file-level-backup.md) was fixed. At `32bb042` it failed: a restarted
server read 1,010 MiB of the 2,872 that it held, where a quarter is allowed. Before, a restart with 1.65 million records read 33 MiB from the disk.

No answer is wrong, and nothing is lost. With its files in memory, that server had caught up after 2.6 s. A million records are about 128 GiB of checkpoints, so a server
with 10 TiB would read some 80 GiB, and is replaced if that outlasts the grace. That is an extrapolation: no such server was tried.

## Cause

It is the cost of E3. Opening has redb verify the index, which walks the tree three times, and the cache holds only 16 MiB. A trace of a smaller server's start
showed 170 MiB read from an `index` of 57 MiB, all 36 MiB of `rows`, and under 1 MiB of everything else.

## Fix

None has been built. Without the check, an index that a backup copied in parts gives a wrong tree, which is worse. A page does not say which commit it belongs to, so
it cannot be checked when it is first used, and redb's writable open has no way to check the sums without also counting the pages. One pass would still grow with the data.

## Test

`known_bug_a20_…` in `cli/tests/faults/mounted/endurance.rs`, with the same scene and limit as before. It is marked `#[ignore]`, because it takes minutes and needs a release build.

## Cost

None.
