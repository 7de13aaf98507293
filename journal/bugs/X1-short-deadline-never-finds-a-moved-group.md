# X1. With a short deadline, a client never finds a group that has moved

Status: fixed

## How it showed

`stripeline-sim --bent --from 71910019 --seeds 1`, with a deadline of 2 s. A client had been idle while two members of a 1+2 group were destroyed and replaced. Every open of that group's file then failed,
for minutes, in a healthy cluster. No answer was wrong.

## Cause

A client that knows only an old epoch finds the new one after some waits. A question about a size first gives silent servers 2 s, and in that time ignores a member that names a later epoch.
If no old member answers, any call waits 3 s before it asks the metadata service. Each call begins these waits anew. So with a `--deadline` of about 5 s or less, every call could end before the step that would have mended it.

## Fix

Those waits shrink in proportion to a deadline of under 10 s (`Servers::fit_to_deadline`), and so does the time before a stuck round asks its members for their epoch. They decide only when a question is asked, and no safety rests on them.

## Test

The two `a_short_deadline_lets_…` tests in `sim/src/scenarios/handovers.rs` destroy two or all three members while a client sleeps. Both fail without the fix.

## Cost

A client with a short deadline asks group by group, and asks the metadata service, sooner when servers are silent. At 10 s or more nothing has changed.
A proxy keeps the usual waits, though it tries for only 5 s. If it cannot find a group in that time, its client asks the groups itself.
