# Permissions at the service, and what one user can cost others

## The problem

A review ran four attacks as a plain user. Through an old descriptor she undid root's `chown`. From another node she replaced a
quarter of another user's new files in a sticky directory. Renames at the bottom of a very deep tree cut others' large writes from
286 a second to 3. And a seek that named an epoll descriptor froze her node's mount.

The first two have one cause. Only the kernel checked permission, and it does not refresh attributes before `fchmod`, nor can it hold
a name still between its lookup and its rename.

## Who judges

Refreshing attributes in the mount before each change would only have narrowed the race. So the credentials travel in the command, and
the state machine calls the rules in `protocol/src/namespace/permission.rs`. The kernel still checks first, and still alone checks
the search of a directory during a lookup. Checking that at the service too was considered and left: a refused lookup makes the kernel
unhook the name for everybody, and every lookup would need the caller's groups.

Capabilities are not honoured. `/proc/TID/status` shows a full set for anyone inside a user namespace, so believing it would make
every user root.

The kernel used to clear set-id bits by sending a whole mode. The service would refuse that from a writer who is not the owner, and
from the owner it could undo a `chmod` made in between. With `FUSE_HANDLE_KILLPRIV` the kernel sends no mode. Version 2 of that flag was
not tried, because it lets the kernel skip the probe by which the mount tells a truncate from the rollback of a failed write.

## A bit that is added while the file is open

A write asks the service nothing, so its mount must know of the bit beforehand.

| option | verdict |
|---|---|
| The `chmod` recalls every mount that has the file open | Built first. The bit survived the writes of a node that was cut off, and those under a capability that had been issued earlier. |
| The same before the commit, and then a new fencing token | Not built. A mount that opens the file between the two needs a committed mark, and a `chmod` that dies between them leaves every writer asking. |
| **Refuse it beside another node's writer, and fence the rest** | Kept. It deleted the recall and the mount's table of such files. |

The `chmod`'s own node may be a writer, because `tar`, `cp -p` and `install` set the mode through the descriptor that they wrote. Such a call costs three more commits and a message to each of the file's servers. No other `chmod` costs more than it did.

## Depth

The first fix bounded only the walk: no directory could be made or moved below level 256. That bounds every command, but moving
a tall tree under a new chain, again and again, still gave any depth, and `fsck` keeps a whole path for each file. So each directory now
records a height. An exact one would need an index of children by height, and a `mkdir` and `rmdir` at the bottom of a chain would rewrite every
ancestor each time. The height is an upper bound instead, which falls only when a directory loses its last subdirectory.

## Shares

The leader serves 32 requests of each user at once. In the test, 32 clients keep 1,024 requests of one user in flight, and another user
creates files. The median create waited for 33 of the flood's requests. With the limit at the clients alone, it waited for 919.
[Fair queues](fair-queues.md) have since replaced the fixed limit.

A storage server had one thread for fragments and for its voter. Applying commands on a blocking thread would have left a leader's
questions there, so the whole metadata service got a runtime of its own.

## Looks at callers

None of them could be deleted without weakening a test of promise 3 or of one question per path. So each runs on a pool in which a user
can hold 256 threads, and a request waits for it for 250 ms or 5 s. A queue for those threads was rejected: a request that waits in it
may hold a directory's or a page's lock in the kernel, which other users need.

This has a price. The kernel asks for attributes at each level of a path, and each of those requests now changes threads twice. In debug builds on a
busy machine, 3,000 `stat` calls of a file five levels down cost the mount 6.9 s of processor time, against 3.4 s before. The later build
also encrypts, so that is an upper bound. Reads and writes make no such look.

Before the fix, neither attacker in `hostile_callers.rs` got all her calls back in two minutes. pjdfstest passed 8,798 of 8,798 afterwards.
