# E20. Opens were refused on voters that had 150 MiB free

Status: fixed

## How it showed

With the shipped reserve of 256 MiB and 150 MiB free on each voter, a client that had 64 files open tried 512 more opens at once. About 460 of them waited five seconds, and then failed with `ENOSPC`.

## Cause

The fix for E4 stopped holds at five eighths of the reserve. That share was found at a reserve of 512 KiB, where it is little more than the ballast. As shipped it is 160 MiB, and other rows may take the disk down to it.

## Fix

Holds stop at twice the largest ballast, which is 32 MiB, or at the old share if that is less (`engine/src/space/headroom.rs`). With 40 MiB free, 4,096 opens in bursts of 512 all succeed.
Below 32 MiB, E4's limit on opens still applies.

## Test

`a_client_opens_many_files_on_voters_that_have_half_of_the_shipped_reserve` in `node/tests/service/full_disks.rs`.

## Cost

On a full server that votes, holds can now take the room that is kept for finishing writes which were begun. By estimate that takes over 100,000 open files.
