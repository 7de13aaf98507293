# `flock` on a directory

## The problem

FUSE is never told of it, so two nodes were both granted one lock ([D11](bugs/D11-directory-lock-is-local.md)). A BPF LSM program could refuse the call, but many kernels do not allow one, and a user's mount never may.

## The rule

A program needs an open directory to lock it, and the mount does see opens. So the mount takes the kernel's lock first, and lifts it only while it has the cluster's lock. None of the options below was built, but for those that are kept.

| question | options | kept |
|---|---|---|
| What is the cluster's lock? | A lease on the inode; a lock on a byte of a nameless file | The lock. It already survives elections, queues fairly, and fences a holder that lapses, which is what protects the data. |
| How is a locker noticed? | A waiter in `/proc/locks`; the flags of the open | Both. A try leaves no trace, so without the flags `flock -n DIR` could never succeed. `opendir(3)` passes `O_DIRECTORY` and `O_NONBLOCK`, and `flock(1)` neither. |
| Shared locks on several nodes? | A shared guard | No. To make a shared guard exclusive again, Linux first drops it, and leaves it dropped if the call then fails. A program could get an exclusive lock in that gap. |
| Who holds the guards? | A thread for each directory; one thread | One. A user's open directories must not use up the mount's threads. |
| How does that thread reach a directory? | A file handle; a path | A handle, or a path where the mount may open none. Either way the mount answers that thread from memory, so no message is added. |

## Cost

- An `opendir` hands over to that thread and back, and the thread makes two requests of the mount, or two more for each level of a path.
- An open with neither flag, as for `fsync` of a directory, also tries for the lock: one round trip, and a commit at most every 10 s. The mount holds it until the directory is closed, for 2 s at most if nobody locks.
- While any directory stays open, the mount reads `/proc/locks` five times a second.
