# C12. A flock outlived the last close

Status: fixed

## How it showed

With no fault, `LOCK_NB` on another node failed about one time in four just after the holder's `close` had returned. HDF5 fails to open a file then. The same was true after `munmap`, and of open file description locks.

## Cause

`close` waits for FLUSH, which comes for every copy of a descriptor. A `flock` goes with RELEASE, which the kernel sends in the background.

## Fix

At each FLUSH of a descriptor that still holds locks, the mount tells the service that they are *closing* before it replies. The mark stays for as long as the lock does, because a mapping
may keep the file open, and `munmap` sends no FLUSH. The leader refuses a try that meets such a lock only after it has asked the holder, and the holder has declared its claim again (`client/src/session/flock_probe.rs`).

Before it answers, the mount must have seen every RELEASE that the kernel has queued. It opens and closes its own root directory, whose RELEASEDIR goes through the same background queue in order. It then
probes until each of its reader threads has come back for another request (`fuse/src/kernel/release_barrier.rs`).

Root's mount [reaches its root](../reaching-the-mount.md) even once it has been detached or covered. A user's own then cannot, so it waits until `poll` shows the kernel's queue empty, and then until `/proc` has shown each reader
asleep in its next `read`. No release waits outside that queue, because the mount allows 65,535 background requests ([S8](S8-own-stuck-calls-block-the-node.md)).

A first fix withdrew the mark after half a second, which missed `munmap` and slow nodes. That timer is gone. The mark could go too, but then every try against a dead node's lock would wait for its lease.

That wait once had a limit of 5 s, after which a free lock could seem taken. Beside 64 processes that wrote 4 MiB at a time, the queue was never seen empty, and a try had not returned after a minute.
Now that only a user's own displaced mount waits so, the limit is gone. `FUSE_NOTIFY_RETRIEVE` would need no path and no idle moment, but `fuser` does not pass its answer on.

## Test

In `crates/cli/tests/cluster`, `locks::a_flock_is_free_on_another_node_once_its_last_close_has_returned_and_not_before` and the two tests after it. In `meta/src/namespace/locks.rs`, the two tests of `try_closing_lock`.
`as_root_a_flock_on_a_detached_mount_is_free_…` in `mounted/stalls.rs`, and the test in `fuse/src/kernel/release_barrier.rs`.

## Cost

- Each close of a descriptor that holds locks costs a round trip, and waits for up to 2 s if the service is down.
- A try that will fail against a closing lock costs a few more round trips. If the holder's node is silent, it waits until that lease has lapsed, about 17 s. A user's own mount that has been detached answers only once it is idle.
- A mount that has a closing lock keeps one more request waiting at the leader. `AwaitDoubts` is new on the wire, and `Claim` has a list of owners.
