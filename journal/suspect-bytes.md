# Bytes that a forced removal may have lost

## The problem

A write can be on just the servers that are forced out. The rest then served the bytes from before it, with no error. With `SuspectNothing`, the simulator's `read_a_lost_write` shows that.

## Which bytes

If the members that are left are a witness set, one of them knows of each acknowledged write, and a read of one that cannot be decoded already fails. So one dead server costs nothing.
Otherwise nobody knows what is missing. Any byte of any older file in that group may have been overwritten, any hole filled, and any file extended or cut. No smaller set can be justified.

## Telling new from old

| what | first idea | why it failed | chosen |
|---|---|---|---|
| A write | Its version's epoch | A write that is retried across the removal may keep its version, and would succeed and then be unreadable. | The epoch in which it was sent |
| A truncate | The epoch in which a member stored the cut | A cut from before the loss can reach the survivors after it. | All later bars get numbers above every earlier one, in any file. |
| A file | Ids above the highest so far | Ids come in blocks at random places. | The mark lists the ranges that were handed out since. |

All of these were found by reading. To ask the service about each file was rejected, since every read at the end of a new file would have done so.

The mark is in the group's descriptor. A table at the service would have spared a migration, but a restore from an earlier backup would have forgotten it, and a reader could have entered the epoch without it.

## A size that may be too small

At first `stat` gave the size that was left. `tar` and `rsync` read only that many bytes, and do not open an empty file, so they made short copies with no error.

| option | verdict |
|---|---|
| `stat` fails | The kernel sends the same `GETATTR` to check an open's permissions, and `cp` and `mv` give up on a target that they cannot `stat`. The file could not be overwritten. |
| An open for reading fails | It misses empty files, and makes rewritten bytes unreadable. |
| **`stat` counts one more byte, and a read that runs past the end fails** | Chosen. Whoever trusts the size reads that byte. `rsync` also sees that the size differs from its older copy's. |

A write at the size that is shown would leave a gap of one byte, so it fails too. `O_APPEND` writes at the end of what is left.
A proxy names no epochs, so it refuses to give a suspect size, and its client then hears of the suspicion from the groups.

At first a mount that buffered a file alone answered a read at the end from the size that it knew. Such a mount now reads a suspect file around its buffer.

## Cost

Nothing while no group has the mark. The decision uses the members that are up when the command runs, so start all that you can first: a member that returns later does not lift the mark.
