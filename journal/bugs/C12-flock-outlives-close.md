# C12. A flock outlived the last close

Status: partly fixed

## How it showed

With no fault, `LOCK_NB` on another node failed about one time in four just after the holder's `close` had returned. HDF5 fails to open a file then.

## Cause

`close` waits for FLUSH, which comes for every copy of a descriptor. A `flock` goes with RELEASE, which the kernel sends in the background.

## Fix

At each FLUSH of a descriptor that holds a `flock`, the mount tells the service that the lock is *closing* before it replies. The service holds back a try that meets such a
lock until the lock goes, or the mount withdraws the mark. The mount does so after half a second of its own running time, or that long after an exiting caller is gone.

The kernel never says that a close was not the last. So if it took longer than that to deliver RELEASE, the try would still be refused. So would one just after
`munmap` has dropped the last reference, which sends no FLUSH. Neither can give the lock to two holders. Both stay open. Closing them would take a question to the
holder's mount for every try that is refused, which then would wait for as long as that node is silent. That was not tried.

## Test

`locks::a_flock_is_free_on_another_node_once_its_last_close_has_returned_and_not_before` in `crates/cli/tests/cluster`, and
`a_try_waits_for_the_outcome_of_a_close_that_came_before_it` in `meta/src/namespace/locks.rs`. What remains is `known_bug_c12_a_flock_outlives_the_unmapping_of_its_file`.

## Cost

Each such close costs a round trip, and waits for up to 2 s if the service is down. A `LOCK_NB` that will fail may wait for half a second, or for the holder's lease if its node
has died just then. `Claim` gains a field.
