# M4. A voter with a forgotten history was taken back, and never mended

Status: fixed

## How it showed

After a restore by hand, a `voter/` that had been left as it was kept the undone changes. Seated again, it served them when it led. As a member it refused the leader for ever,
or won an election and was refused by everyone.

## Cause

A restore by hand forks the log, and both branches can use the same term, leader and index. `Enlist` also handed back whatever voter a node had.

## Fix

Each tenure begins with a random number, and each voter keeps a digest of those that it has applied (`consensus/src/ancestry.rs`). A vote or acknowledgement counts only if the asker's log leads
to the sender's digest. So the branch that has the quorum goes on, whatever the terms, and the other can neither win nor wipe it. A leader that has confirmed its lead has such a member's
files set aside and a new voter made. It does the same for any voter with a past that is no longer a member.

Raising the term with the era was not needed, and would miss a restore that begins no era.

## Test

`a_voter_that_missed_a_restore_is_made_anew_whatever_its_term` and `a_former_voter_that_is_seated_again_keeps_nothing_that_a_restore_undid`, in the tests of `node`.

## Cost

16 bytes and a few lookups for each append, and two rows for each election. The log entry that begins a tenure has changed, and there is a new table. Nothing waits for an operator.
