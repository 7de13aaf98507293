# M5. A restore that no stamp revealed gave a truncate's number out again

Status: fixed

## How it showed

Copies of all voters were put back after a power cut that came just after a truncate. The next truncate returned 0, and cut nothing.

## Cause

Stamps travelled only in heartbeat replies, up to a second behind the cuts. So no new era began, and the servers took the new cut for a repeat.

The tests of the fix found a second cause. A new leader recorded its predecessor's history as one command longer than it was, so the loss
of exactly one command never showed.

## Fix

Bars, cuts and lifts carry the leader's stamp, which the server stores in the same step. A server refuses them from any leader but the one
that it reports to, and that leader has checked the server's stamp. A member also refuses a bar whose number has been used.
The count is corrected. If a server reports a bar that the service has never raised, its number is skipped and the bar is ended.

## Test

`node/tests/service/restored_truncates.rs`, where `status_says_that_a_forgotten_bar_waits_for_a_server` shows the second cause, and
`truncates-without-stamps` in the model.

## Cost

After an election, truncates wait until the file's servers have sent the new leader a heartbeat, which it answers at once.
