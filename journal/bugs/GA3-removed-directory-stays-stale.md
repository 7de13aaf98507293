# GA3. A removed directory gave `ESTALE` for good

Status: fixed

Found by a model that tried other systems' users' complaints, at 651906b3.

## How it showed

Two nodes ran `rm -rf` on one old checkpoint, and in 8 of 180 pairs one failed with "Stale file handle". With no race, every call through a descriptor of a removed directory gave that, even on the node that had removed it. ext4 gives `ENOENT`.

## Cause

The kernel asks for a directory's attributes before each step from it. The mount answered `ESTALE` for an inode that had gone, to have the path walked again. A walk that starts at a descriptor meets the same inode again.

## Options

| option | verdict |
|---|---|
| Always answer `ENOENT` | Not built. `rm` climbs back up a deep tree through `..` and checks the result with `fstat`, and both would fail. |
| Have the service keep a removed directory while any node has it open | Not built. Every `opendir` would need a commit. |
| Never answer `ESTALE` | Not built. A walk by name that races with the swap of a directory would give `ENOENT`, where the second walk now finds the new one. |
| After one `ESTALE`, answer with the last attributes and no links | The first fix. [D71](D71-repeated-call-sees-an-old-directory.md)'s test caught it: a `stat` by way of an `O_PATH` descriptor showed a mode from before another node's `chmod`. |
| The same for a directory that a program has opened, and `ENOENT` for others | Kept. |

## Fix

`fuse/src/kernel/dentry/removed.rs`. A directory that is open on this node gives no `ESTALE` at all. Any other gives it once, and the kernel's own second try gets the final answer.
The mounted top directory still goes stale, so that a health check notices.

## Test

`cli/tests/cluster/mounted/removed_directories.rs`.

## Cost

A failed request about a directory asks the service once more, to tell a removal from a move. Changing a removed directory's attributes still gives `ESTALE`.
An opened one shows the attributes that this node last saw, which can lack a change that another node made just before the removal. The service no longer has them.
