# M60. A restore that nobody noticed forgot opens and closes

Status: partly fixed

## How it showed

Three of 600 seeds with `--restores` at `6a1e49d` (50200313, 50200344 and 50200470) never freed a deleted file. In 50200833 a lock on an open file was refused. Staged the other way round, a file was freed while a node had it open.

## Cause

The servers' stamps are up to a second old. Copies that were put back by hand and lacked only that second began no era, so the clients kept their leases, and the service its old list of their open files.

## Fix

Each answer about names carries the leader's stamp, and the client shows the last one with each request. A leader of that era which lacks it begins a new one, which ends every lease. A client always has
a renewal under way, so that happens as soon as it finds the leader.

## What is left

A client that is paused or cut off shows nothing until it returns. Meanwhile another node can get a permit to buffer a file whose open was forgotten, or open a file
without recalling a permit that was forgotten.

To the service, such a copy is the same as a power cut at the moment when it was taken. So there are two ways to close this. Every open could wait until most servers
have stored a stamp, which adds a round and a sync on all of them to each. Or after every power cut, opens could wait for each client to return or lapse, and no older file be buffered again if one lapsed.

The first was built: an open waited for a testament on half of the servers, and a permit for one on most. That closed the staged case, and an open took about 4 ms longer.
But `a_client_that_dies_with_very_many_locks_does_not_eat_the_reserve` then failed, so it was taken back. The cause was not traced; each open made full servers write a testament. The second was not built.

## Test

`a_restore_that_only_a_client_can_show_does_not_let_its_open_file_be_freed` and `known_bug_m60_…`, in the tests of `node`.

## Cost

A stamp in each request and answer.
