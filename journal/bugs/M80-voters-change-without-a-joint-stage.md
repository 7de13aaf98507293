# M80. The voters changed without a joint stage, and one old disk undid changes

Status: fixed

## How it showed

Seed 54800033 with `--buffered`, at `741766b`. Two voters' disks filled, so the leader went from eight voters to six, while three others were cut off. Four of the six committed some changes.
Two of those four then went back to old disks, and the former eight elected a leader without the changes. The servers' stamps revealed that as a restore. Staged, one old disk was enough.

## Cause

`testing/model/voters.cc` assumes that every change passes through a stage that needs majorities of both sets, and fails without one (`voters-without-joint`). But `openraft` leaves that stage out whenever
the two sets' majorities must meet. Five of eight and four of six of them do meet, but perhaps in a single voter.

## Fix

The leader writes the joint entry and the final one itself (`consensus/src/membership.rs`).

## Test

`fewer_voters_commit_nothing_until_a_majority_of_their_predecessors_knows_of_the_change`, in the tests of `consensus`. It loses an acknowledged entry without the fix.

## Cost

Such a change takes one more commit. It waits for a majority of the old voters, as every other change did.
