# RQ10. After a rollback was accepted, the disks from before it still passed their anchors

Status: fixed

Found by independent testing of the fix of PW6, by a model, at b0f8b60.

## How it showed

Monday's copies were started and accepted, and a file was synced on Thursday. Wednesday's disks were then put back everywhere. Health was ok, and the file was gone.

## Cause

A [scar](PW6-second-old-copy-passes.md) counts only against a log that ends before it, so that the true disk can be put back. That stayed so after the copy had taken writes.

## Fix

A server that hears of `server accept` adds a scar that no log can reach, and notes it.

## Test

`the_newer_disks_are_old_once_their_older_copies_have_been_accepted`.

## Cost

Two more empty files.
