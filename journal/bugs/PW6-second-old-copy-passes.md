# PW6. A second old copy was served as current

Status: fixed

Found by independent testing of power cuts and disks, by a model, at e16078b.

## How it showed

Monday's snapshots were put back and started, and then Tuesday's. Wednesday's synced file read as on Tuesday, with health ok.

## Cause

Monday's copy moved the anchor back. The only record of the loss was then inside that copy.

## Fix

An anchor that moves back leaves a scar at its old position, and the engine notes the scar in its own directory. A directory that is behind a scar, and has no note of it, is old. A salvage after rot does the same.

## Test

`a_second_old_copy_is_noticed_though_it_is_newer_than_the_first`.

## Cost

Two empty files each time a directory goes back.
