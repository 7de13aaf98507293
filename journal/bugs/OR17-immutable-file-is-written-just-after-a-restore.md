# OR17. Just after a restore, an open descriptor can still write an immutable file

Status: open

Found by the project's tests, at 9b5a378.

## How it shows

As in [OR7](OR7-descriptor-writes-an-immutable-file.md), but within a few seconds of the restore. That bug's scene failed in two plays of four.

## Cause

A writer is fenced when its mount first reaches the restored service. Until then its writes land, since none waits for the service.

## Fix

None has been tried. The restored service would have to fence every immutable file at the servers before it answered anything.

## Test

[`or17.py`](../../testing/scenes/tests/or17.py), played by `known_bug_or17_as_root_a_restore_that_makes_a_file_immutable_stops_its_writers_at_once`.
