# X11. An abandoned offer waits for two silent members

Status: fixed

## How it showed

`stripeline-sim --from 510917605 --seeds 1 --code 8+3` at `156cb2c7`. Two members were frozen for 30 s. Seven took an offer, two did not, and its caller gave up. Opens of the file waited until the two woke. No answer was wrong.

## Cause

Seven fragments cannot be decoded. To drop an offer took m lackers, because the rule treated every lacker as if its disk might be old. The model had only asked for progress with one member silent.

## Fix

An offer is complete in one of two ways, and each can be ruled out by itself.

| complete on | ruled out by |
|---|---|
| k + 2 holders of any kind | m - 1 lackers that have caught up. One of them would be a holder, or would have inherited the header. |
| k + 1 firm holders | A witness set of members that never held it firmly |

So once the first is ruled out, all tentative holders count toward the second (`Evidence::is_outvoted`). With two members silent, an offer that cannot be decoded has m - 1 lackers, whatever m is.
Codes with two parities have no use for the rule, and are unchanged.

## Test

`an_offer_that_cannot_be_decoded_is_dropped_while_two_members_are_silent`, in `sim/src/scenarios/offers.rs`. In the model, `offer-two-silent-4+3` passes, and `without-two-waverers` is stuck.
`without-sure-lackers` lets restarted lackers count, and drops a write that was read. `two-waverers-*` turn the rule on at m = 2, where old disks and moves can be searched exhaustively: 36 million states in all.

The first claim of progress was too wide, and the model refuted it: two members may fall silent *during a fill*, after others have become firm holders.

## What no rule of the settler can decide

At 16+4, let three members be silent, fifteen hold an offer, and two lack it. A write that returned on eighteen, three of which then fell silent, looks the same. Its bytes wait until one is back.
Writers stage instead of offering once they know that m - 1 members are silent, so this takes a caller that dies in the first moments of such a fault. Lackers that restarted and inherited the header also still wait.
