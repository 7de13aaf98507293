# L40. A file that was opened during a lapse escaped the fence

Status: fixed

## How it showed

By reading, and then staged. A client sent an open and was frozen. The open arrived while its lease was lapsing. Another node then wrote that file, the client woke, and its
write replaced the other's bytes. It happened both under a lock file and with a permit to buffer.

## Cause

The leader chose the files to fence when the lapse began, and the lease could still get holds and permits until its end was committed.

## Fix

A lapse begins with a commit that revokes the lease. The files are chosen after it, so every open is either among them or refused.

## Test

`a_file_that_is_opened_while_the_lease_lapses_gets_no_late_write`, in `node/tests/service/lapses.rs`.

## Cost

One more commit for each lapse. A new leader no longer takes back a client whose lapse its predecessor had begun.
