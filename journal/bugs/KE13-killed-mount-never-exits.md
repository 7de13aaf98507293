# KE13. A killed mount never exited

Status: open, if the watchdog is killed too and the program is not. The case that was seen is fixed.

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

An hour after a mount, its watchdog and a mapper had been killed, the mount's threads still waited for a page in `fuse_notify`, and the mapper for that mount. `ps` hung for everyone.

## Cause

No signal ends a store's wait for a page. Its thread kept all of the daemon's descriptors open, so the kernel never failed the read that held the page. A watchdog that lived would not have seen the death either, since its pipe stayed open too.

## Fix

Every notification that can wait uses a descriptor of its own, on a thread that has no other (`Notices` in `fuse/src/kernel/notices.rs`). The daemon's death then fails the requests that it had taken, and reaches the watchdog.

## What is left

A program that lives asks for the page again, and can lock it before the store wakes. That request waits in the queue until the last descriptor is closed, which is the store's own. With the watchdog dead, nobody can answer it.
The program can now be killed, which frees the mount, and so does `umount -f`.

A notification needs a descriptor, and a store must name a page below the new size, which a small file has only one of. The kernel's time-out for requests would abort the connection, but also at any long wait for a lock.

We tried a store that begins at a negative offset, and so names a page that no program can lock, and ends at the new size. Linux 7.3 refuses it with `EINVAL`. A store of no bytes takes no page, but moves no size.

## Test

`cli/tests/cluster/mounted/watchdog.rs`: `as_root_a_mount_that_waits_for_a_page_exits_…`. `known_bug_ke13_…` shows what is left.

## Cost

Not measured. Each eviction and each raise starts one more thread.

**Second reading, by a model.** Agreed. The attempt was real, and what is left needs two deaths and gives no wrong answer.
