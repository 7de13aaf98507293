# FC13. New files were put in a group that had lost every member

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

The four members of one 2+2 group of twelve were lost and forced out, and losses were accepted. Every new file of 64 MiB then gave `EIO`, for good. `status` prescribed the forced removal that had been done. Two of three salvages ended so.

## Cause

The group has no witness, so it gets no successors. A new layout listed every group of its code.

## Fix

The reconciler notes the groups whose seats are all vacant, and new layouts leave those out. It takes a group off that list if one of its servers returns. The list is written by a new command, so older logs make the same layouts as before.
`status` says what has happened, and what to do.

We did not seat the group afresh, because its older files would read zeros once losses are accepted. Nor did we dissolve it, because a removed server could then never bring its fragments back.

## Test

`new_files_are_kept_out_of_a_group_that_has_lost_every_member`, in `node/tests/service/checks.rs`.

## Cost

The group stays listed, so health stays unavailable, and the cluster neither rebalances nor drains, as the runbook says. If a code has no other group, its new files still fail.
At first `fsck` left that group out of its guesses too, which was [FG1](FG1-no-layout-fits-beside-a-lost-group.md).
