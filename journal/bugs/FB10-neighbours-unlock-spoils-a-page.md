# FB10. A neighbour's unlock made a repeated `msync` fail

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

A rank's `msync` failed in an outage, and it kept its record lock. Another rank on that node locked and unlocked another record. The first rank's repeat gave `EIO`.

## Cause

[AP6's fix](AP6-unwritten-stores-outlive-their-lock.md) counted every unlock of the file on that node.

## Fix

Only an unlock by an owner that had an exclusive lock when the write-back began counts.

## Test

[`fb10.py`](../../testing/scenes/tests/fb10.py), played by `as_root_a_neighbours_later_unlock_fails_no_repeated_msync`.

## Cost

None. A neighbour's lock that was held at the failure still counts, because the mount cannot tell who made a store. The manual now says that every `O_RDWR` descriptor on the node must then be closed.
