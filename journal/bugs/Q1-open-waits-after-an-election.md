# Q1. After an election, opens for writing can wait 5 s for a server that is long gone

Status: fixed

## How it showed

In bent seed 64400016 at `00c8e18`, at 2+2 with a deadline of 2 s. One of four servers was destroyed and replaced, and the lead changed hands. Health was ok, but a create that began 3 s into the new tenure failed:
"the leader did not reply in time". No answer was wrong. With a longer deadline the call only waits.

## Cause

It came with the last part of the fix for [M60](M60-unnoticed-restore-forgets-opens.md), in `18e71bc`. For the first 5 s of a tenure, an open for writing waits until the leader has heard from enough servers to give it a permit
(`await_first_reports`). After a restart that takes one server more than most, of those that had seats at the time: all of three or four, or five of six. If too many of them are lost, no leader becomes sure,
so the note of the restart is never cleared. Each later leader then waits the whole 5 s in vain, even when the lost server's seats have been rebuilt.

## Fix

The wait only saves a permit, and safety does not rest on it. It now ends once every server that still has a seat has reported. A seated server may be dead too, so it also ends half a second after the last server
that found the leader, if enough have for opens to go on at all.

## Test

`a_new_leader_holds_up_no_open_for_a_lost_server` in `sim/src/scenarios/removals.rs`, with no loss, with one that has healed, and with a lost server that still has its seats.

## Cost

A file that is opened just after an election begins unbuffered, if a server that the leader needs reports over half a second after the others.
