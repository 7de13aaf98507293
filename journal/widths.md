# A file's width

## The problem

A bar and a cut went to every group of a file's layout, though a small file's bytes are in one. Every member logged each, and woke 19 peers to replay it.
So a file-per-process checkpoint that overwrote its old files stalled the cluster: on 32 servers, 1,024 files had not finished after 200 s.

## Options

| question | options | choice |
|---|---|---|
| Who knows the width | The metadata service; the first group | The first group. A write may ask the service nothing. |
| How it grows | One bit, as in format 9; each chunk; doubling | Doubling. One bit sends a file of 5 MiB to every group. A rank that starts far into a checkpoint announces once, as it did before. |
| How a new group gets the cut | The writer announces it to every new group; nobody does; each write carries it | Each write, as with a fencing token. Announcing costs a message to each server, and waits for groups that the writer never uses. With no cut, a member never compacts the file, and reports a missing cut for good. |
| Replays | Name all peers as holders; tell the members afterwards who has the fact; wake few | Wake three, and drop a known fact after one lookup. False holders are unsafe: a peer's cursor passes the entry, and its old disk then never gets the fact. The other peers still read each cut when their long poll ends. |
| A lock's fence | New epochs only within the width; new epochs everywhere, and settlement within the width | The second. A frozen lock holder learns of its lapse from a new epoch of whichever group it reads. The epochs are shared by all files, and the settlement is not. |

A layout is now stored as runs of group ids. A file takes 202 bytes of a backup on 64 servers and 205 on 256, with its cached size, where it took 236 and 549.
Deletes needed no change: every server pulls the tombstones, but frees only in the shards that have the file.

## Results

Each rank opens its 64 KiB file with `O_TRUNC`, on 32 servers at 16+4 and 8 mounts, which shared 8 cores of a busy machine. One run each. "After" has debug assertions, and also the other changes of that day, which is why new files are cheaper.
The changes to widths and to replays were not measured apart.

| | files | new files | same names again | servers' CPU for each file | another checkpoint: alone, beside it |
|---|--:|--:|--:|---|---|
| before | 128 | 0.66 s | 7.4 s | 33 → 485 ms | 0.14 s, 5.5 s |
| after | 128 | 0.37 s | 0.48 s | 19 → 34 ms | the overwrite ended first |
| after | 4,096 | 10.6 s | 20.1 s | 9 → 15 ms | 0.15 s, 5.7 s |

So another job of the same user on the same mounts is still slowed far more than twice. Its longest call was an open.

## Wrong guesses

- We took the newest cut to be all that a new group needs, because every cut that it has missed covers it whole. But an append stays in its generation. If the file is emptied and then lengthened before the append widens it,
  the newest cut lies beyond the append, whose bytes then showed in the hole. Such an append now asks the first group. This was found by reading: the model has no lengths.
- Format 9 let a truncate, or a record that fell in the first group, take a file's size beyond its width. So a bar goes by the greater of the two.

## What is not checked

The model has widths only at 1+2, and beside a restore only in random walks. It does not have a widening beside a fencing token, which `sim/src/scenarios/widths.rs` stages.

## The rules

- A client announces a width before it first writes that far (`client/src/data/width.rs`). A barred member refuses that. Any other names the file's newest cut and token, and the client's writes carry both to the new groups.
- A member's answer to a bar or a token names the width. If that is greater than the leader knew, it delivers to those groups too.
- A truncate widens the file over its new length. So a cut that a group has missed covers all of that group's chunks. An append from before such a cut asks the first group whether it was cut off.
- The first truncate after a restore or a suspicion goes to every group, because the width may have been lost.
