# QF1. A node that was paused or idle wrote on in an account that had long been full

Status: fixed

Found by the promise check's run `quotas`, on seed 90311, at 9b5a378. It broke P91 in two runs of two.

## How it showed

A mount was frozen for 19 s, and other nodes filled the account meanwhile. When it woke, its writes passed for up to a second more, which was 11 to 12 s after the limit had been reached.

## Cause

A client's figure for what is left never got too old. It asked for a new one only a second after a write, or once it had written a sixteenth of the figure. So it took no fault: a file that had been open and idle for an hour also took a second of writes.

## Fix

A figure admits writes for 5 s (`client/src/session/quota/ledgers.rs`). After that a write asks first. A figure that took over 5 s to come admits none, because it may have waited out a pause in a socket.

The figure in the reply to an open is not timed. So a mount that freezes just as it opens a file can still write it for a second.

## Test

`a_writer_that_was_idle_or_cut_off_gets_no_room_that_others_have_used_meanwhile`, and the run that found it.

## Cost

Under a limit on bytes, the first write after about 5 s without one waits for a request and a measurement of its file. If the service is silent, it waits 3 s, once. Files under no limit pay nothing. Not measured.
