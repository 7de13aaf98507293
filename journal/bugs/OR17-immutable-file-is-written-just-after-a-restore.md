# OR17. Just after a restore, an open descriptor can still write an immutable file

Status: fixed

Found by the project's tests, at 9b5a378.

## How it shows

As in [OR7](OR7-descriptor-writes-an-immutable-file.md), but within a few seconds of the restore. That bug's scene failed in two plays of four.

## Cause

A writer is fenced when its mount first reaches the restored service. Until then its writes land, since none waits for the service.

## Fix

A restore lifts every group's epoch into a new era, so the storage servers show it to a writer at its first attempt. The write now waits until its mount has a lease of that era, which it gets only once each of its writers has been resumed or fenced (`Session::outlast_token`). A process under `stripeline run` gets no capability to write until then.
That also covers a restore that brings back a set-id bit.

The other way was to have the restored service fence every immutable file at the servers before it answered anything. That needs a scan of all inodes, or a new table, and would hold up every name while any of those groups was down.

## Test

`as_root_a_restore_that_makes_a_file_immutable_stops_its_writers_at_once` plays [`or17.py`](../../testing/scenes/tests/or17.py).

## Cost

A mount's first writes after a restore wait for its new lease. They already waited for one answer of the service, about their file's layout. Not measured.
