# CN14. A resumed write failed because someone held a lock

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

A job that had been suspended in a write for over ten minutes stood still until the deadline, and got `EIO`.

## Cause

Its capability had expired, and the lock stopped a new one. The call took the mount's refusal as a sign of life, and went on with the old capability.

## Fix

A refusal of a pass ends the call through the kernel. A write that has claimed the file position goes on until its capability has expired, and only then does that: see NE9.

## Test

`a_write_whose_capability_expires_beside_a_lock_ends_through_the_kernel`.

## Cost

A call of over a second starts again through the kernel if a lock is taken or the file is mapped meanwhile. Not measured.
