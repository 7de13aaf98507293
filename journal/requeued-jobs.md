# Fencing a requeued job's old self

## The problem

A mount was stopped for 22 s with a checkpoint open. After 19 s another mount opened the file with `O_TRUNC`, wrote it and synced it. The first then woke and wrote through its old descriptor, and the file
had the old job's bytes. A scheduler's requeue sets up exactly this, and SEMANTICS.md excused it: no server can tell that job from one that is meant to go on.

The servers cannot, but the metadata service can. It knows that the lease has lapsed, and that somebody else has taken the file over. Three things had to stay true: an ordinary open or write
gets no new message, an outage of the service stops no write, and a rank that is only paused carries on.

## Options

| option | verdict |
|---|---|
| Fail every descriptor at a lapse, as Lustre and CephFS evict a node | Kills a job for one long pause. Not built. |
| Use the truncate's generation as the fence, since cuts are already durable and inherited | A generation begins with a size, and an open that does not truncate has none to give. Not built. |
| New epochs, as for a lost lock | They stop only a writer that asks about its lease in each new epoch, which every write would then have to do in an outage. Not built. |
| A counter for each file. A refused client asks the service whether its open stands | A live rank that was idle at the fence must ask, perhaps an hour later and in an outage. A restore would also reuse numbers. Not built. |
| A fact for each lapsed lease | No live writer is ever refused. But a dead job of 1,024 nodes leaves 1,024 rows in each shard. Not built. |
| **A token that is a position in the service's history** | Chosen. Each renewal names the present position, so a live client already knows that it has outlasted the token. |

## What the model found

`testing/model/fencing.cc` has one old write, one successor, restarts with old disks, and a restore. Its largest configuration has 573,847 states.

- Storing the token on a quorum is not enough where three quorums need not meet. At 1+2 the old write is staged on b, the token reaches b and c, the successor stages on a and c, and the old write is then staged on a.
  Neither writer has heard of the other, so their clocks decide. A member therefore also stores the token of any write that it stages. Without that rule the model fails at 1+2 and passes at 2+2.
- The model's first failures were its own. It judged a quorum by its members' standing at the end, and not when they answered.

## Details that took a second try

- **A writer began as two rows of its own.** With 2,500 files open, a simulated voter's row log was 1.56 MB, against 1.30 MB with none. A writer is now a hold with one more row: 1.43 MB.
- **The sabotage that delivers no token was not caught at first.** The successor's own write raised the members' token. The scene now has the old job write first.
- **A job that has just been killed still looks live**, because closes are gathered for 100 ms. So an open that only other nodes' writers keep from fencing waits half a second first. That happens only on a file with a lapsed writer.
- **A restore forgets both writers and tokens.** So every older file counts as having a lapsed writer, once the old leases have run out. And a writer that is resumed after a restore is fenced by any token from the forgotten stretch.
  A live one can be fenced in error by that, if its own job's truncate made a token in the last seconds before the disaster.
- **Such a writer learns of its fence only when it writes.** A new descriptor joined it meanwhile, and was fenced with it (seed 111002665 with `--restores`, at 23290600). An open now asks the servers first, if the writer that it would join has been through a restore.

## Cost

A write carries two more bytes, and a member looks up one more row, in a table that is usually empty. An open for writing adds a row to its commit. Neither was timed.

There is one new message outside a lapse. If a node has a file open only to read, its first open for writing commits once, and so does that writer's last close if the reader stays.

## What is left

The old job can open the file again, or rename it. And a successor that opens within the lease looks exactly like one more rank: the service gets the same requests at the same times from a job
whose paused rank must carry on. So any rule that fences in one case fences in the other.
