# O50. Old disks beside a forced seat give old bytes

Status: open. The write is lost in any case, since every disk that had it is. The bug is that its bytes give no error.

## How it showed

It was found by reading, and then staged at 3+3 with no spare. One server dies and is forced out while its peers cannot vouch for it. A later write misses one member, and the other four then go back to before it.
All four are recognised as old. They catch up from the member that missed the write, with no `server accept` and no suspicion, and a read gives the bytes from before it.

## Cause

While a descriptor names a forced removal, `Tally::lets_catch_up` lets members catch up from all that is left. The removal decided whether to make the group suspect by the disks that were lost then, and nothing decides again.

## What is left

A write has k + 1 holders, so that rule is safe while at most k seats are blank or vacant. Beyond that it is needed only for the forced seats themselves: those that are vacant, or whose successor has not restarted since it was seated.
Any other case could wait for `server accept`, if a removal that makes a group suspect also accepted the disks that are old at that moment.

That has not been tried. It adds a wait for an operator, and the reconciler asks the same function whether a replacement could catch up.

## Test

`known_bug_o50_…` in `sim/src/scenarios/old_disks.rs`.
