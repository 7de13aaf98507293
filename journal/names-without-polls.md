# Names without polling half of the servers

## The problem

Two fixes put the size of the cluster into every call. [M6](bugs/M6-old-majority-serves-after-recover.md) had each answer about names poll half of the servers.
[M60](bugs/M60-unnoticed-restore-forgets-opens.md) had each open send every server a list of all servers, to be synced. So a create's bytes grew with the square of the cluster.

## Which history serves

The [serving lease](serving-lease.md) already has half of the servers back the leader about once a second. The leader now takes a lease of its own from each such round, and a restored service waits one out.
A leader that may be frozen cannot count that lease, so it also polls seven servers, and a restored service leaves at most five silent.

| option | why not |
|---|---|
| The lease alone | A frozen leader wakes with it intact (`witnesses-without-poll`). Voters that are paused together are a likely reason for a `recover`. |
| The poll of a few alone | It costs 14 messages where a trusted clock needs none. |
| Let the voters be the few, at no message | Their majority has only four storage servers, so a restore would need an operator with three silent. It usually follows the loss of at least four. |
| Wait for a backed round after an election | Names would wait until half of the servers had found the new leader. So a leader with no lease polls half, once. |

Seven is the least that changes nothing on up to 14 servers, and that lets a restore do without the five storage servers whose loss ends the majority of ten voters.
A close is not confirmed at all, because its answer says nothing.

## Forgotten opens

An open of an existing file has seven servers store the stamp, by one small call each. A new leader makes up for that by hearing all but six before it gives a permit, or all but five after a restart.
Locks and burials wait for the same count, for one client lease at most. A create of a new file stores nothing: if it is forgotten, the file has no name by which another client could open it.

An open that gets a permit on an existing file still goes to most servers. Otherwise every open under a new leader, and not only every permit, would have to wait for all but six.

Revealing each client's lease once, and no open, was worked out and not built. A leader would then have to assume that a client which lapses unheard after a power cut may have any older file open.
None of those files could be buffered again, and every lock would wait for that lapse.

## Cost

- A restore takes 9 s longer. With six or more servers silent it waits for an operator, and with seven that takes `--trust-clocks`.
- If six seated servers are silent when the leader changes, locks can wait 16 s, and no file is buffered until they are back, rebuilt or removed.

## What was measured

TCP segments for one call through a mount, net of the idle rate, on 64 servers at 16+4. Each column is one run. 256 servers were not measured.

| | before | with this change¹ | and the cache of names | the same, with `--trust-clocks` |
|---|--:|--:|--:|--:|
| `mkdir` | 259 | 83 | 123 | 44 |
| `stat` of a directory | 145 | 65 | 49 | 0 |
| create and close | 557 | 115 | 189 | 87 |
| `stat` of an empty file | 281 | 46 | 56 | 0 |
| open to write, and close | 975 | 134 | 190 | 114 |
| unlink | 258 | 58 | 147 | 44 |

¹ That build also kept a closed file's size in its inode. The first two columns are from a busy machine, where the idle rate is a large part of what was counted.

With trusted clocks what was left was Raft: each commit cost four messages for each of nine followers, because an empty append followed to tell of it. [cost-of-names.md](cost-of-names.md) goes on from there.
