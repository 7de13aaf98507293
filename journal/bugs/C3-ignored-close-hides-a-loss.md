# C3. A close that nobody checked used up the report of a lost buffer

Status: fixed

## How it showed

A node was cut off for 15 s during `{ ...; } > f.tmp && sync f.tmp && mv f.tmp f`. Every command succeeded, and `f` was empty.

## Cause

Any failed write or `close` counted as the report, though shells and gfortran ignore them. A rename waited for the buffer and ignored how that ended.

## Fix

Only `fsync` counts as a report (`client/src/session/buffer/losses.rs`). The mount also remembers which bytes were lost. It refuses to link or rename the file, or a
directory above it, until they have been written again, even after the report (`client/src/names/publishing.rs`). Emptying or deleting the file ends all this.

As on Linux, a descriptor that is opened after an `fsync` has failed can sync and read. Otherwise a program that recovers in place, such as a database, could never
sync again. Another node, or a new mount, cannot know of the loss.

## Test

`losses::` in `crates/node/tests/service`, and `a_shell_that_ignores_a_loss_cannot_sync_read_or_rename_the_file` on a real mount.

## Cost

After a loss, writes to the file on that node fail until someone runs `sync FILE`, empties it or deletes it. While a node has such a file, each rename and unlink there
costs more requests, and renaming a directory lists all that is under it.
