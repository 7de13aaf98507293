# AP6. Stores whose `msync` had failed landed under the next holder's lock

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

A program stored to a mapping under an exclusive lock. Its `msync` failed in an outage, and it unlocked. Another node took the lock and read the old bytes. After `sync FILE` on the first node it read the new ones.

## Cause

Any `fsync` repeated [unwritten stores](US7-full-cluster-ruins-sqlite.md), and an unlock neither wrote nor ended them.

## Fix

Stores that failed while the node had an exclusive lock on the file are repeated only until such a lock is given up. After that `fsync` gives `EIO`. They stay in the mapping. At first they went with the page's next write-back, which was [MP7](MP7-neighbouring-store-carries-old-ones.md).

To repeat them at the unlock would make each of SQLite's unlocks wait on a full cluster, and would settle nothing if it failed. To drop them would give SQLite `SIGBUS`.

## Test

[`ap6.py`](../../testing/scenes/tests/ap6.py), played by `as_root_unwritten_stores_are_not_repeated_under_the_next_holders_lock`.

## Cost

Any exclusive lock on the file that this node had at the failure counts, even another program's or one on other bytes.
