# HI2. Two nodes both succeeded in one rename

Status: fixed

Found by independent testing of recorded histories, by a model, at e16078b.

## How it showed

Two nodes claimed tasks by `rename(todo/N, taken/N)`, with no fault. Both got 0 for about one task in ten. As many swaps by `RENAME_EXCHANGE` returned 0 and did nothing.

## Cause

The kernel looks the two names up in turn. If the other node's rename falls between, both give one inode. The kernel takes them for hard links, and returns 0 without asking the mount.

Of the other outcomes that the kernel builds from lookups alone, we found none that is a success. `ENOENT`, `EEXIST`, `EISDIR` and `ENOTDIR` each go by a name as it was during the call, and change nothing.

## Fix

The mount notices a file that is found under a second name (`fuse/src/kernel/dentry/double_lookups.rs`).

| Option | Verdict |
|---|---|
| Look up the first name again | The file may have been swapped back by then. Its link count and ctime tell more, with no message. |
| `ESTALE` | The kernel retries only once, so a second race reaches the program. It is used for directories and untraced callers. |
| Another node id for the second name | The service then decides, however many races there are. No other call may get that id, so it is only for traced renames of files. |

Callers outside the mount's process namespace cannot be told apart. Their second lookup gives `ESTALE` until the mount has had the first directory's lock, which a rename holds across both lookups.
That failed programs which use two hard links to one file at once, so the mount first asks whether the earlier name is still a link to it.

The new test also showed that the loser of a directory's rename could wait 5 s and get `EIO`: the mount tried to follow the winner's move, with locks that the loser held.
It no longer follows a move at that step. Where it cannot recognize the step, as for an untraced caller or the second directory of a swap, the wait ends in `ESTALE`, and the kernel tries again.

## Test

`contended_renames.rs`, for files, directories and swaps, with each kind of caller.

## Cost

On a mount that cannot name its callers, the first lookup of a name that another node has moved within its directory can take 100 ms more, and losing a directory's rename can take 5 s. Otherwise not measured.
