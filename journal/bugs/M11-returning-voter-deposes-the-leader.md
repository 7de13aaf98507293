# M11. A voter that was taken in again deposed the leader

Status: fixed

## How it showed

Simulator seed 25040515: an election, after the leader had enlisted a former voter, outlasted the deadline of a truncate.

## Cause

The node handed back its dismissed voter, whose old vote outranked the leader's.

## Fix

A voter that has left the members never returns. The leader confirms that it still leads, and has the node make a new one (`Whip::enlist`).

## Test

`a_former_voter_that_is_seated_again_does_not_depose_the_leader_with_its_old_vote`, in the tests of `node`. It gets the higher vote from a restore, because a hung disk gives one only by chance.

## Cost

A former voter that is seated again within 30 s is sent a snapshot, where it could have used its log.
