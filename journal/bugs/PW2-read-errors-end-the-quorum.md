# PW2. Seconds of read errors on half of the voters ended the quorum for good

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

Two of four voters could not read for 8 s. Both set their sound files aside, and their successors could never be seated.

## Cause

The leader asked any silent voter to enlist, with no quorum left, and a node took that as leave to give up a damaged voter, at any later time.

## Fix

Only `EnlistAnew` gives that leave, for 3 s. The leader sends it after it has confirmed its lead, and only if the other voters are a majority.

## Test

`passing_read_errors_on_half_of_the_voters_cost_no_voter`.

## Cost

One more round among the voters for each recruitment.
