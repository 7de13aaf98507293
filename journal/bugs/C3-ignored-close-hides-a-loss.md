# C3. A close that nobody checked used up the report of a lost buffer

Status: fixed

## How it showed

A node was cut off for 15 s during `{ ...; } > f.tmp && sync f.tmp && mv f.tmp f`. Every command succeeded, and `f` was empty.

## Cause

Any failed write or `close` counted as the report, though shells and gfortran ignore them. A rename waited for the buffer and ignored how that ended.

## Fix

Only `fsync` counts as a report (`client/src/session/buffer/losses.rs`). The report only lets later descriptors write. The mount remembers which bytes were lost,
and until it has overwritten them or cut them off it refuses to read them, to sync or unlock the file, and to link or rename it or a directory above it
(`client/src/names/publishing.rs`). Deleting the file ends all this, and so does emptying it on any node, which the mount learns from the servers' cuts.
Another node, or a new mount, cannot know of the loss.

The first fix had four holes, each now with a test:

- After one failed `fsync`, a new descriptor could sync, unlock and read as if nothing had been lost.
- An append that happened to land on the lost offsets counted as writing them again.
- Any later truncate, even one that made the file longer, allowed the rename.
- A directory was renamed without waiting for the buffers of files that were still open in it.

## Test

`losses::` in `crates/node/tests/service`, and `a_shell_that_ignores_a_loss_cannot_sync_read_or_rename_the_file` on a real mount.

## Cost

After a loss, writes to the file on that node fail until someone runs `sync FILE`, empties it or deletes it. While a node has such a file, each rename and unlink there
costs more requests, and renaming a directory lists all that is under it.

- The mount cannot always tell that another node has overwritten the lost bytes in place: see [A11](A11-saved-bytes-refused-after-a-loss.md).
- A program that recovers in place must rewrite all the lost bytes before a sync succeeds. Meanwhile the file is unbuffered there, each read costs another lookup, and `syncfs` fails.
- Renaming a directory waits for the buffers of the files below it, open or not: see S20.
- A permit that is granted after the open costs one more request.
