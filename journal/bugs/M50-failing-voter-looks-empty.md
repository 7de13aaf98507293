# M50. A voter whose disk fails for a while looks empty, and is given up

Status: open, not reached

## How it showed

`cargo xtask sim --from 46000471 --seeds 1`, one of 1,200 new seeds at `6792737`. An unlink and a create that had been acknowledged were undone.

## Cause

By its trace: two of four voters were put back to disks from before those changes, and a third had missed them. The service rightly waited for the fourth, whose disk gave errors for 85 s.
A node whose voter cannot open its folder is reported just like one that has lost it: it "answers without its copy of the metadata" (`VoterState::Empty`). So the
simulator's operator ran `server give-up`, and the other three went on without the changes. When the fourth came back, its files were set aside as `damaged-1.*`.

The runbook says that `give-up` can lose changes beside two old disks. But nothing tells the operator that this copy still exists.

## Fix

Not tried. A node's report should say that its voter has files which it cannot open, and why. `status` should show that, and `give-up` should refuse such a voter unless it is forced.

## Test

`known_bug_m50_…` in `sim/tests/seeds.rs` replays the seed.

## Cost

None yet.
