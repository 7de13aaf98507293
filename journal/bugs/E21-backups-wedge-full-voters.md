# E21. The service's own backups took the room for deletes

Status: fixed

## How it showed

Another program filled every node's disk, once. Deleting 5,000 empty files then stopped one leader after another, and after 1,652 of them the service had no majority. The voters that had stopped had no room for a snapshot.

## Cause

A backup is read from a frozen view of the leader's tables, and the index reuses no page while one is held. The servers had no room for the backup, so they never read to its end, and the view stayed for 30 s. Each
checkpoint took new pages from the ballast. Each new leader began a backup at once.

## Fix

A leader with less than 32 MiB free begins no backup, and drops the view of the one that is under way (`meta/src/backup/schedule.rs`). 20,000 files can then be deleted on disks with nothing free.

`stripeline backup` and a snapshot for a lagging voter still hold a view for as long as they are read.

At first the leader looked at its room once a second. At 0a51b52, a burst of truncates beside a backup took 4 MB of pages in that second, and stopped it. It now looks every 50 ms while a view is held.
Cutting Raft's log more often was tried first, and changed nothing.

## Test

`backups_do_not_take_the_room_for_deletes_on_voters_that_have_none_free` and `emptying_thousands_of_files_…` in `node/tests/service/full_disks.rs`.

## Cost

The backup grows old for as long as the leader's disk is that full. `status` shows its age.
