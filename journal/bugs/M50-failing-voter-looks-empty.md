# M50. A voter whose disk failed for a while looked empty, and was given up

Status: partly fixed. A voter on a bare mount point can still be given up without `--force`, and changes to names lost with it.

## How it showed

`cargo xtask sim --from 46000471 --seeds 1`, one of 1,200 new seeds at `6792737`. An unlink and a create that had been acknowledged were undone.

## Cause

Two of four voters were put back to disks from before those changes, and a third had missed them. The service rightly waited for the fourth, whose disk gave errors for 85 s.
A node whose voter could not open its folder was reported just like one that had lost it. So the simulator's operator ran `server give-up`, and the other three went on without the changes.

## Fix

A node counts its `voter` folder as empty only once it has listed it and found it so. Otherwise its report names the leftovers (`Replica::leftovers`): a folder that fails, is damaged, is another
node's or is still being opened, or files that were set aside. `status` shows them, and `give-up` refuses without `--force`. A folder that cannot be used counts on any node that answers, since
a node can change its address and a disk can be mounted under the wrong node. `recover` names such a voter among those that may have later changes.

A voter that answers after it was given up is waited for again. Before, the others could pass over its better log for the rest of that minute.

The simulator's operator follows the runbook.

## What is left

A bare mount point cannot be told from a wiped disk, for they hold the same bytes. There `give-up` is the operator's word, as it is for a voter that does not answer, and `status` asks for the mount to be checked first.
If two of the running voters have old disks, the changes that only the unmounted one has are undone, and mounting it again does not bring them back (P46, P57).

A fix is left to try. The storage servers keep the stamps of the service's history, so `give-up` could ask them first, and refuse without `--force` if any has one that the running voters do not know.
That would miss the changes since the last stamp that a server with a current disk has stored. Only demanding `--force` every time would cover those.

## Test

`a_voter_whose_copy_still_exists_is_not_given_up_without_force` and `a_voter_that_answers_after_it_was_given_up_is_waited_for_again`, in the tests of `node`.
`known_bug_m50_…` there shows what is left.

## Cost

One more field in a node's report. Giving up a voter needs `--force` while any node has a `voter` folder that is beyond repair.
