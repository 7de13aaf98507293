# A13. The slowest member of every write was sent its fragment twice

Status: fixed

## How it showed

After [A10](A10-first-write-in-doubt.md), `new_servers_take_an_even_share_…` failed. At 8+2 the servers received a tenth more bytes than they stored, and the busiest a fifth more. No answer was wrong.

## Cause

The first round ends at its quorum. The second sent the bytes again to whoever had not answered by then, which is nearly always somebody, and most often a server that is already slow.

## Fix

The first round's calls run on. Such a member is sent the record once it has answered, and the bytes again only if it has not kept them (`offer_after` in `client/src/write.rs`).

## Test

That test, unchanged. It allows no server more than a tenth over an even share.

## Cost

The client copies that member's fragment, and keeps the copy until the member answers.

A deferred fragment that the first round has sent after all is still sent again in the second. By reading, its first copy now stays in memory until that server answers, outside the budget for trailing fragments. That has not been staged.
