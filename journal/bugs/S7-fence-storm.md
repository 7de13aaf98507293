# S7. Killed lock holders made new epochs without limit

Status: fixed

## How it showed

One user's processes kept being killed in a write under a lock. Groups went through a thousand epochs in 15 s, and another user's writes took up to 20 s.

## Cause

Each such write needs a fence, which gives its groups two new epochs, at once. Each epoch restarts everyone's writes to the group.

## Fix

The leader paces the epochs that fences begin: six at once for a group that has been quiet, and then one every 2 s, shared by all who wait (`FencePacer` in
`meta/src/cluster/epochs.rs`). No fence is skipped. Each still waits for epochs that begin after it was asked for.

## Test

`writers_that_keep_being_killed_under_locks_bring_few_new_epochs_and_their_locks_still_pass_on`.

## Cost

After three fences in quick succession, the lock of a writer that was killed passes on up to 4 s later.
