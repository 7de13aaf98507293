# M40. An old copy of the recovered voter had the later voters set aside

Status: fixed

## How it showed

`an_old_disk_of_the_recovered_voter_serves_nothing_and_is_set_aside` failed once in 18 runs, under load. The old copy began a second era, and the storage servers set their sound
voters aside as "forgotten". The names made since the recovery were then gone from the service. The new test gives the same log on the old code. The first failure's panic was not kept.

## Cause

The lone voter that `recover` makes is a quorum by itself, and an old copy of it stopped only when its node adopted a directory with several voters. That news can be missing or late: a
server gets it with a heartbeat and stores it later still, so a power cut leaves voters on nodes whose directories do not list them. The first server to register then makes the old copy
begin an era, after which its directory outranks the true one. And since M4 and M11 it replaces every voter that it does not list.

## Fix

The voters speak for themselves. A node that is asked to enlist says whether its voter's log proves that the group has seated several voters. A group never shrinks to one, so a lone
leader that meets such a voter, and does not have it as a sound member, stops for good before it replaces any (`Whip::recruit`). It serves no names alone until it has made one such round
with most servers up. A greeting that lists several voters now stops it too, whatever the eras.

That was not enough if the old copy met none of its successors: it grew as a restore by hand does, and outranked them. So the grown group now answers nothing about names until half of the servers
have stored a testament which says that it has grown. A lone voter neither serves nor grows until two more than half have registered, and stops when one shows it such a testament.

## Test

`an_old_disk_of_the_recovered_voter_yields_to_voters_whose_nodes_never_heard_of_them`, in the cluster tests, and
`an_old_copy_of_the_recovered_voter_that_meets_none_of_its_successors_does_not_outrank_them` in those of `node`. The rule for greetings has no test of its own.

## Cost

After a `recover`, each leader's first answer about names waits for a sync on half of the servers. One more flag in the reply to `Enlist`. A leader replaces voters only once all the nodes of a round have answered or timed out, 3 s at most. The old copy may still begin an era before it
stops, and then the true service begins another, as after a restore that lost nothing.
