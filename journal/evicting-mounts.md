# Evicting a mount

## The problem

An operator could not stop a node that misbehaves, or free the locks of one whose mount still renews its lease. A lapse is no eviction: on purpose, it stops
no plain write ([why](requeued-jobs.md)), and the mount takes a new lease at once. And the mount that most needs evicting has been silent for 15 s, and so has no lease to name.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Lapse the lease, and give each of its files a new fencing token | Stops writes but not reads. A live job on the same file would have to confirm its lease, and its guests would go through the kernel meanwhile. |
| A list in heartbeats' replies, as for [capabilities](revoking-capabilities.md) | A server that cannot reach the leader goes on serving under its peers' lease, and never hears. The command could not know when to return. |
| A table on every server's disk | An old or empty disk forgets it. |
| **The evicted ids are part of the [serving lease's](serving-lease.md) peer list** | No server has a lease without a list, peers pass a later list on in place of vouching, and the leader already knows when earlier lists have lapsed. |

The list is sent only when it changes. A mount's request to a server carries about ten more bytes, and costs a look in a set that is usually empty. That was not timed.

## Details

- **The lease is left to run out.** A mount that is cut off and trusts its clocks answers from its buffer for 15 s, so passing its files on sooner would let it read stale bytes. Only its own word that it has stopped shortens that.
- **A write is checked again once the server has its lease.** A server that has just started has no list. A write would pass the first check, wait for the lease, and then be stored.
- **A lapse notes the files that the mount was writing,** because its holds end there, and a later eviction must fence those files.
- **The errno is `ESHUTDOWN`,** which nothing else here gives. `EIO` has many causes, and after `ESTALE` the kernel tries again.

The tests are in `crates/node/tests/service/evictions.rs`. At least one fails without each of these: the servers' refusal, the leader's refusal, the wait for earlier lists,
the wait for the lease, and the fence. The second check of a write rests on argument alone.

With six servers on one busy machine, the command took 1.5 s for a mount that answered, and 16.7 s for one that had just been stopped.

## Leaders that keep dying

The [promise check](promise-check.md) saw one eviction take 77 s, and ended another after 100 s, while the leader died every 9 to 15 s.
A new leader gives every lease its full time, so no leader lived long enough to end the paused mount's. In simulation, with a leader killed every 7.5 s, the eviction had not ended after 90 s.

| option | verdict |
|---|---|
| Commit the time of the eviction | Compares two leaders' wall clocks, and a fast one would pass locks on early. |
| Commit every lease's silence | A renewal would have to undo that, with a commit before its reply. |
| **Commit each second for which an evicted mount has been refused** | Nothing can undo that. It costs at most 16 commits an eviction. |

A mount that is dead but not evicted still keeps its locks until some leader lasts for 17 s. Evicting it is now the way out.
