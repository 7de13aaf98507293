# D17. Waits that `SIGKILL` does not end

Status: open, tried

## How it showed

While the servers were paused, a process that appended behind another was still there 8 s after `SIGKILL`. So is one that waits for a directory's lock.
A process that exits with buffered writes is C11.

## Cause

It waits for the kernel's lock on the inode (`inode_lock` in `fuse_dio_lock`, and in the VFS for a directory), which no signal ends. The mount has not been sent its request.

## Fix

None yet. The holder of the lock can only be answered with its result or an error, and it has done nothing to deserve the error.

We gave appenders lanes, so that each waits in the mount. The second appender then died. But each lane keeps a size of its own, so the position after an append no longer counted other processes'
appends on the same node: `lseek(fd, 0, SEEK_CUR)` gave 2 at the end of a file of 7 bytes. That trades a stall for a wrong answer, so we took it out.

A directory cannot have lanes, because the kernel allows it only one place in the tree. The fixes of [D7](D7-eintr-repeats-append.md) and [D9](D9-killed-mapper-drops-pages.md) add two cases.
All end by the deadline, and killing the whole job ends this one at once.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `known_bug_d17_…`.

## Cost

None.
