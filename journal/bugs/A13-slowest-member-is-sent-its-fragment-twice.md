# A13. The slowest member of every write was sent its fragment twice

Status: fixed

## How it showed

After [A10](A10-first-write-in-doubt.md), `new_servers_take_an_even_share_…` failed. At 8+2 the servers received a tenth more bytes than they stored, and the busiest a fifth more. No answer was wrong.

## Cause

The first round ends at its quorum. The second sent the bytes again to whoever had not answered by then, which is nearly always somebody, and most often a server that is already slow.

## Fix

The first round's calls run on. Such a member is sent the record once it has answered, and the bytes again only if it has not kept them (`offer_after` in `client/src/data/write.rs`).

At first that left out a deferred fragment that the first round had sent after all, as a hedge or in its turn. It was sent again, and its first copy stayed in memory outside the budget for trailing fragments. It is now treated like any other call that is under way, so the second round waits for it and counts it.

## Test

That test, unchanged. It allows no server more than a tenth over an even share. For a deferred fragment, `a_deferred_fragment_that_has_gone_to_be_staged_is_not_sent_again` in the simulator. Without the fix a server receives three fragments of two writes.

## Cost

The client copies that member's fragment, and keeps the copy until the member answers.
