# U1. Calls that queue in the kernel reach their deadlines one after another

Status: fixed

## How it showed

The promise check found it, and it breaks P18. Twelve threads created files in one directory with a deadline of 3 s, and every server was stopped. They got `EIO` after 3, 6, 12, 18 and so on up to 66 s.

## Cause

The calls wait for the kernel's lock on the directory, as in [D17](D17-unkillable-waits.md). The mount hears of each only when it has the lock, so its deadline begins then.
A creating open can even wait twice: the kernel asks for the directory's mode, and looks the name up even if that has failed.

## Fix

The mount has to know how long a caller has been in its call, and no request says so. Six such creates were watched through `/proc` on Linux 7.3, to see whether that does.

| What the mount could go by | Why it is not enough |
|---|---|
| The time that the thread has been blocked | The scheduler keeps it only with `CONFIG_SCHEDSTATS` and a machine-wide switch. This kernel had none. |
| The time at which it last ran (`se.exec_start`) | It stood still for the whole wait, which was 27 s for the last thread. But the thread must run to send its request, so the value is gone when the mount hears of it. |
| Its count of voluntary switches | It rose by exactly one from the wait for the lock to the wait for the mount. So it would for a thread that slept elsewhere, and has only now begun its call. |
| The time since that thread's last request | A queued create goes on by asking for the directory's mode, which is also how a new call begins. |
| That another call has just met its deadline | Failing the next ones at once would also fail those that have only just begun, in an outage that may be about to end. |

The count does tell if the mount has also seen the thread asleep in that very call. That was first thought to need tracing, but `/proc/TID/status` has both the state and the count, and anyone may read it.
So while some request has waited for an eighth of the deadline, the mount lists the threads in uninterruptible sleep at that interval (`fuse/src/limits/kernel_queues.rs`). A listed thread that has slept at most four more times when its request comes has the time
between its first and last listing taken off its deadline. It always gets a 64th of it, up to 1 s, in case the cluster is back.

The shorter deadline is a task-local that the client's own time-outs obey. Dropping the work from outside would have been simpler, but a call would then fail at points where no deadline ever had, and failed writes and truncates rely on those.

## Test

`calls_that_queue_in_the_kernel_…` in `cli/tests/cluster/mounted/stalls.rs`. Of 80 creates, appends and `fchmod`s at a deadline of 3 s, the last failed after 7.7 s, and none before 3 s.

## Cost

A timer and two atomic loads for each request. A thread that was in uninterruptible sleep on another file system during our stall, and comes straight to ours, gets a shorter deadline that it has not earned.
A mount that cannot see its callers in `/proc` behaves as before.
