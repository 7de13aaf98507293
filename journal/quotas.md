# Enforcing a limit on bytes that the metadata service never sees

## Problem

A job that passes its quota must get `EDQUOT` soon, and lose nothing that was acknowledged. But writes ask the service nothing, and must
go on while it is down. A client cannot tell an overwrite from growth, because any node may have written the range.

## Options

Only the last was built. The others were rejected on paper.

| option | verdict |
|---|---|
| The storage servers refuse | They know no owners or directories, and would refuse buffered writes that have been acknowledged. |
| The service hands out reserved shares | No overshoot, but a node without a share must wait for the service, and a dead node's share gives others a false `EDQUOT` until its lease lapses. |
| The service measures, and tells clients once an account is full | Even one `dd` overshoots by seconds of writing, which is many times a small quota. |
| **Each client counts against the whole headroom, and asks before it refuses** | Chosen. |

## Rules

The client's half is in `client/src/session/quota/`, and the service's in `meta/src/namespace/quota/`.

| rule | why |
|---|---|
| An open's reply names the file's limited accounts and their headroom. A renewal names a revision, which rises with a new limit, a chown or a move. | A mount with no file under a quota sends nothing, and pays one atomic load for each write. |
| A client keeps one ledger for each account, and a figure only lowers what that allows. | The figure lacks the client's latest writes. Otherwise each small file would start afresh. |
| A writing client has its files measured every second, and at once after a sixteenth of the headroom. | Other nodes' figures then fall. Requests share one round for each account. |
| When the ledger runs out, the write waits for an exact figure. Only its bytes that land in holes count against that. | No overwrite is refused. |
| A call that does not fit is repeated for 2 s, if one of the account's files was just deleted while held. | Closes are sent 100 ms late, so `dd; rm; dd` would fail. |
| After 3 s of silence, writes go by the last figure and wait no more. | The service is not on the data path. |
| A call that would bypass the kernel names its length, and gets no capability for more than a sixteenth of the headroom. A full account's capabilities are revoked. | The kernel cuts a call into pieces, which can be refused one by one. |

## What failed

- **Measuring open files from one member's chunk summaries.** Those count only marked records, and marks come late. So an exact figure
  lacked most recent writes: one client wrote 40 pieces under a limit of 20. A read quorum's extents gave exactly 20.
- **A capability for any call that fits.** Four nodes each wrote 450 MiB in one call under a limit of 500, and stored 1,520. With the rule of a sixteenth they stored 537, twice.
- **Revoking alone.** A process takes a revoked capability for an expired one, and retries until its deadline. Now the mount
  answers its next question with `EDQUOT`, and the call goes on through the kernel.

## Measured

Six servers and four mounts on one busy machine, a debug build, and a directory limited to 100 MiB. These are the MiB stored when every `dd` had failed.

| writers | three runs |
|---|--:|
| One, 1 MiB calls | 100, 100, 100 |
| One, buffered, 64 KiB calls | 100, 100, 100 |
| One under `stripeline run` | 100, 100, 100 |
| Four mounts | 117, 110, 114 |
| Four under `stripeline run`, before the rule of a sixteenth | 108, 102, 107 |
| Four, buffered | 222, 216, 210 |

The last row is four buffers of 28 MiB, which no other node can see. Not buffering near a limit would fix it, but would slow every small write under a small quota.

Far from its limit a quota cost nothing that this machine could resolve. Over eight runs each, in turn, the medians were 82 against 87 MiB/s
and 113 against 118 new files a second, while single runs differed by a factor of ten.

`stripeline-sim --quotas` fills a quota from three nodes during each storm. It demands that no write is refused early, that every synced byte
is read back, that the counters end exact, and that the whole quota can be used again after a delete. A staged scene also bounds the overshoot while a server and the leader die.

## Under write-behind

[Independent testing](testing-kept-streams.md#what-was-found), by a model, saw one stream get `EDQUOT` after 3.3 MiB of 20, and another store 23.9. A listing took the bytes of open claims for data, as a copier needs. That can explain both.

- The service charged a file for its claims. A mount ends its streams before it asks for an exact figure, but a release is complete at a quorum, and the union of the lists has any member's claim. Other nodes' forecasts were charged too.
- A write into claimed bytes was taken for an overwrite, and so was free.

Both were staged on simulated machines. On real processes, 13 tries of the old build showed neither, so the link to those two sightings is by reasoning.

A listing for a quota now leaves claims out. Before a write is refused, other nodes' claims on its bytes are recalled, so an overwrite of buffered bytes is still free.
A file at rest is still charged for its claims, because its ceiling must cover lost ones. So just after its close, a file with gaps can be overcharged until a slow member has heard of the releases.

That alone made several writers worse, because claims had warned other nodes ahead of time. So nothing is written behind in the last 256 MiB of a quota, and a smaller quota has only synchronous writes.
These are the MiB that four mounts stored under a limit of 100, on a busy machine. The first row is a release build, and the others are debug builds.

| | Calls of 1 MiB | Calls of 64 KiB |
|---|---|---|
| Claims are charged | 133, 112, 112 | 110, 105 |
| They are not | 187, 203, 183 | 130, 159 |
| And the last 256 MiB are written through | 113, 111, 115 | 101, 101 |
