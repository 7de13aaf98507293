# D17. Waits that `SIGKILL` does not end

Status: open, tried

## How it showed

While the servers were paused, a process that appended behind another was still there 8 s after `SIGKILL`. So is one that waits for a directory's lock.
The promise check has also seen a seek to the end take 18 s to die, behind another's on the same file. A process that exits with buffered writes is C11.

## Cause

It waits for the kernel's lock on the inode (`inode_lock` in `fuse_dio_lock` and `fuse_file_llseek`, and in the VFS for a directory), which no signal ends. The mount has not been sent its request.

## Fix

None yet. The holder of the lock can only be answered with its result or an error, and it has done nothing to deserve the error.

We gave appenders lanes, so that each waits in the mount. The second appender then died. But each lane keeps a size of its own, so the position after an append no longer counted other processes'
appends on the same node: `lseek(fd, 0, SEEK_CUR)` gave 2 at the end of a file of 7 bytes. That trades a stall for a wrong answer, so we took it out.

A second reading of the kernel's source found no other way, and one case that nothing can mend. Two processes that grow a file by `pwrite` through one open file description share an inode whatever the mount does, because
a lane is chosen at the open. `fuse_dio_lock` takes that inode's lock before any request is sent, and the second process was seen to outlive `SIGKILL` there. Only a reply to the holder frees the lock. A count would confirm bytes that are not stored,
and an error would fail a call that may yet succeed. The holder cannot be told to start again: `fuse_dev_do_write` rejects `ERESTARTSYS` and every code like it, and only calls that take a path retry after `ESTALE`.

They retry once. [S21](S21-stuck-buffer-holds-the-rename-lock.md) uses that to take one kind of wait out from under a directory's lock. It cannot do so for a change that has been sent, because the retry would look the name up and fail on the call's own effect.

We also had creating opens queue in the mount. The kernel asks for a directory's mode just before it takes that directory's lock, so the mount held that answer until the create before had been answered.
Eight processes ran in one directory, the servers were paused, and every other process was killed. That was done four times for each row, on a heavily loaded machine.

| the processes | still there after 1.5 s, of 16 | with the queue |
|---|---|---|
| All create files | 11 | 0 |
| Four create, and four look up new names | 16 | 2 |
| Six create, and two make and remove directories | 13 | 5 |

So it helps only while nothing else takes that lock, and any lookup of a name that the kernel does not know takes it. Nor is the mount told when a call that it has let through fails in the kernel, so a turn must also end by a timer.
With 100 ms for that, four processes of a user who may not even write the directory cut another's creates from 131 a second to 12. A shorter time lets the queue form in the kernel again whenever the machine is busy. We took it out.

A directory cannot have lanes, because the kernel allows it only one place in the tree. The fixes of [D7](D7-eintr-repeats-append.md) and [D9](D9-killed-mapper-drops-pages.md) add two cases.
Each ends when the calls ahead of it do, and killing the whole job ends this one at once. Otherwise it takes about two deadlines: see [U1](U1-queued-calls-outlast-the-deadline.md).

Since lanes were [removed](../far-size.md), an `fsync` also waits for that lock behind another descriptor's stuck write. The mount can answer the write early, but the writer then dies if the mount does. So it does that only while several users are active.

## Test

`cli/tests/cluster/mounted/stalls.rs` and `trouble.rs`: `known_bug_d17_…`.

## Cost

None.

## Measured again (EX16)

Independent testing of the documented limits, by a model, at e16078b, saw a process take 48 to 89 s to die behind another's create or append, at a deadline of 40 s, in 5 of 5 runs.

It proposed to fail a user's stalled requests that hold a lock, once one of that same user's sleepers has had `SIGKILL` pending for 5 s. Those calls would get `EIO` early.

We judged that by reading, and did not build it, because it fails a live process's call on account of another's death:

- A user is not a job. Cancelling one job would fail another's create in a shared directory, or its append to a shared log, in an outage that both would have outlasted.
- The list of sleepers does not say which lock each waits for, or even on which file system. A process that is stuck on NFS would fail a checkpoint here.
- The test above demands that the first appender succeeds once the servers are back, and so it should.

That is no proof that the bug must stay. Two ways would fail nobody, for a holder that the mount can trace.
A plain write could be answered early for a lone user too, now that a held writer [outlives its mount](EX9-held-writers-die-with-their-mount.md). And a call that has sent nothing yet could be refused and then restarted with `ptrace`, as a splice is.

## Both were then built, and taken out

**Early answers for a lone user.** The expected failure for `fsync` passed, and so did [S21](S21-stuck-buffer-holds-the-rename-lock.md)'s for a rename. That for an append did not, because the mount cannot answer an append before it knows where the bytes go.
But it strikes every write that takes a second, whether or not anybody waits behind it. With 64 ranks stalled, all 64 were under `ptrace`, and the mount had 99 threads in place of 25.
So in any outage no debugger could attach to a rank, `inotify` would report bytes that are not stored, and ranks could [die with their mount](WA2-writer-dies-as-it-is-seized.md). That costs more than the wait.

**Refusing and restarting.** That was built for `fchmod`: see [CO2](CO2-io-uring-waited-for-the-metadata-service.md#an-attempt-that-was-undone). It frees the lock only if the outage began before the call.
The promise check's run `names` kills processes behind changes that were sent before or during its faults, and those cannot be started again.

**Second reading, by a model.** Agreed. Each attempt was built, and made more harm than it ended or closed too little. Only the shared file description is proved to be beyond a fix.
