# DI3. A write behind a claim gave `EIO` on a healthy cluster

Status: fixed

Found by independent testing of the fixes of CN1 to CN14, by a model, at 59846af.

## How it showed

Under `stripeline run`, a write at a shared position failed if anyone took a lock on the node, or if the job was suspended beyond the deadline. After the claimant was killed, every later one did.

## Cause

The fix of CN5 failed a waiting write whenever the claimed one needed the kernel, took too long, or had died.

## Fix

The wait has no deadline of its own, and a claimed write outlasts a new lock. If the claimant needs the kernel or has died, the mount holds the waiting caller outside the kernel's locks, and then restarts its call. After a death it first moves the position back to the end of what was written.

## Test

`a_write_that_waits_behind_one_that_falls_back_succeeds_after_it`, `a_write_that_waits_behind_a_stalled_one_outlasts_a_new_lock_on_the_node` and `no_write_at_a_shared_position_follows_the_gap_that_a_killed_writer_has_left`.

## Cost

While a job is suspended with a write waiting behind its claim, the node's other writes to that file can wait too. A caller that cannot be held, as under a debugger, still gets `EIO`.
