# Leases on inodes

## The problem

`getcwd` gave the old path after another node's rename ([D12](bugs/D12-moved-working-directory.md)). Only telling that node before the rename returns can fix it. Caches of names and attributes will need the same, so the mechanism is general:
a lease is on a *subject*, and a directory's place is the first kind. The rules are [below](#the-rules).

## Which poll carries recalls

`AwaitNotices` runs only on clients that buffer, so using it would add an idle request for every mount. `RenewLease` is always under way, and already names the term and carries the locks to reclaim. It now returns early when it has a recall.

## Deadlock

To move a directory, the kernel needs the new parent's lock, and between parents also the old one's and the mount's lock for renames. A rename holds those until it is answered. So two mounts that each wait for the other's acknowledgement are stuck.

| option | verdict |
|---|---|
| Unhash the old name, which needs no lock | Not built. `getcwd` checks only the last directory, so all that are below would have to go too, and the kernel detaches the mounts on them. |
| Commit, answer `ESTALE`, and wait in the second attempt | Not built. The mount would have to fake that attempt's lookups, and a caller with no second attempt would see an error for a rename that happened. |
| Let one of the two return early | Not built: it is the bug, for a shorter time. |
| Refuse a rename whose mount owes an acknowledgement | Kept. Waits then lead only to earlier renames. The second attempt waits for a turn with no lock held. |

## What the model found

- A rename must wait only for the recalls up to its own. The first model waited for every recall on its directory, and three mounts deadlocked.
- No lease may be granted between a rename's admission and its commit, or a late grant closes a cycle. An earlier model, in which a rename blocked all of its mount's lookups, passed without this rule. Lookups in other parents are not blocked.
- If the leader changes while two mounts' renames of the *same* directory are both unanswered, the new leader cannot tell which came first, and they wait for each other (`recalls-without-ranks`). At first a 25 s limit on a recall ended that,
  and left one mount's `getcwd` old. A count of moves in each directory would order them, but every lookup and claim would have to carry it. The order of admission is enough, and travels in the rename's command.
  With no cycle left, the limit has gone too: a mount acknowledges only once it has followed.

## Left out

- `rmdir` recalls nothing. It would make `rm -r` wait for every node that a job has used, once for each directory, and POSIX does not say what `getcwd` gives in a removed directory.
  The preload library still checks the directory before each `getcwd`, which gives `ENOENT` there.
- A place's recall follows the commit, because the holder must learn the new value. A cache must be recalled before the commit. The admission already keeps new grants away from then on, so that needs only a wait between the two.

## The rules

| event | rule |
|---|---|
| A lookup or a `mkdir` | The leader grants the lease in the step that reads the tables, and never between a change's admission and its commit. The client uses the answer only if no recall, release or new leader has overtaken it. |
| A change | It is committed, the holders are recalled, and it returns once they have acknowledged or lapsed. Recalls, acknowledgements and releases travel with the client's renewals. |
| A new leader, or a new lease after a lapse | The client **claims** all that it holds, with the value that it has, and the leader recalls what differs. Until all clients have claimed or lapsed, a new leader moves no directory. Nothing else waits. |
| Two mounts rename at once | A rename holds the kernel's locks, which a recall needs. So a mount that owes an acknowledgement is refused any rename that would wait. The kernel drops its locks and repeats the call, which first waits for a **turn**. |
| The leader changes during two renames | Each has a committed **rank**, in the order of admission, and waits for no mount that shows a higher one. |
| A file gets its first or second writer, or is truncated by name | The other mounts that have it open are recalled, and open it for writing themselves, which breaks and bars `F_SETLEASE` (`fuse/src/kernel/file_leases.rs`). The call waits 2.2 s at most. |
| A client has over 65,536 leases | It holds *everything*: the leader keeps no rows for it, and sends it every recall. |
