# CI3. A create that outlasted its lease gave `ENOENT`

Status: fixed

Found by the simulator, on seed 452, at 168e5816.

## How it showed

A node was cut off during a create, and its lease lapsed. The call then said that there was no such file or directory, though the directory was there.

## Cause

By reading: the create had been committed, but its hold ended with the lease. The client opened the file again by its id, and another node had deleted it meanwhile.

## Fix

That gives `EIO`, as does any call that may have taken effect.

## Test

The seed, which fails without the fix and passes with it. No scene stages it.

## Cost

None.
