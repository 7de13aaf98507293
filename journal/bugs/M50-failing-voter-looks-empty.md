# M50. A voter whose disk failed for a while looked empty, and was given up

Status: fixed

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

That left a voter that is silent, or on a bare mount point, which holds the same bytes as a wiped disk. So `give-up` now always needs `--force`. The running voters wait only when they cannot show
that they have every change, so there is no case in which the command is both needed and known to be safe. Without `--force` it changes nothing, and says what to check and what may be lost.
`status` gives the command with the same warning. Asking the storage servers for their stamps was not built, because it would miss the changes since the last stamp.

A loss that any server's stamp reveals is treated as a restore already: the next leader begins an era, which ends every lease. Stamps reveal each open before it is answered, and other changes within about a second.
To begin an era at every `give-up` would cover that second too. It was not built, because it would bring nothing back, and would take every job's locks in the usual case, in which nothing is lost.

## Test

`a_voter_whose_copy_still_exists_is_not_given_up_without_force`, `a_voter_that_is_silent_or_on_a_bare_mount_point_is_not_given_up_without_force` and
`a_voter_that_answers_after_it_was_given_up_is_waited_for_again`, in the tests of `node`.

## Cost

One more field in a node's report. Giving up a voter always needs `--force`, so the flag no longer tells a voter with damaged files from one with none. `status` and the refusal still do.
