# C10. A preloaded process went on writing after its mount had died

Status: fixed

## How it showed

A program held a lock file, and made one large write to another file over a slow link. Its mount was killed, and the lock passed on. The write went on for
a minute, overwrote the next holder's fsynced bytes, and returned success.

## Cause

A call's capability lasts ten minutes, and a failure to renew it was ignored.

## Fix

A call is tethered to its mount (`bypass/src/mount_liveness.rs`). The calling thread asks the mount once a second. If that is gone the call fails with `ENOTCONN`, once its tasks have
let go of the buffer. And the tasks are polled only within 5 s, a third of a lease, of a question that was answered, by the clock that counts suspends. So a process
that was stopped, or whose mount is, makes no new attempt. What it had already sent is stopped by the fence of C13, which also gives a lock's holder no capability.

## Test

`a_write_fails_when_its_mount_dies` and `a_write_makes_no_new_attempt_while_its_mount_is_silent`.

## Cost

A preloaded call waits while its mount is paused, as a call through the kernel does. A call of over 5 s whose descriptor another thread closes fails with `EBADF`.
