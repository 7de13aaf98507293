# A31. A server that returns after its copy has run counts as caught up

Status: fixed

## How it showed

A member was cut off, and a copy of its directory was started elsewhere. The copy and a second member acknowledged a write, and both stopped. The original then reached the service and registered again. With the third member
it served a read, though neither knew of the write (P8). This was staged in the simulator at 1+2.

## Cause

A process that registers again keeps its seats as they are. It gave one up only if a peer happened to tell it first of an epoch in which the seat was the copy's.

## Fix

The service numbers each server's registrations. A process that finds a gap in those numbers, within one era, catches up in every seat like one with an old disk. So does a member that hears of its new registration
from a peer, after epochs that it never saw.

## Test

`an_original_catches_up_if_it_returns_after_its_copy_has_run` in `sim/src/scenarios/removals.rs`. It does not stage the peer that is quicker than the service.

## Cost

A running server that registers again may catch up without need: if it was displaced or removed meanwhile, or an answer to its registration was lost.
