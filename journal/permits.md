# Who may buffer writes

## The problem

"Visible after fsync" is not safe for parallel programs. ROMIO reads the gaps between its pieces and writes them back, and HDF5
and PnetCDF write fill values from one node and data from another, with no sync between. So a mount buffers a file only while it is
the only node that has it open, or while every open is write-only. This note is about how that rule is enforced.
The second case has since been [removed](#what-claims-have-replaced).

## One request for every change

A permit can shrink (a second writer arrives), end (a reader arrives, here or elsewhere) or come back (the reader leaves). Each could
have had its own message. Instead the client always stops buffering, drains, and commits one `Exchange`, which says how it uses the file now
and returns whatever it may have. The client buffers nothing while the request is out, so a permit that has left the tables has no
buffer behind it. There is no committed "being recalled" state: a permit is recalled exactly while the file's holds conflict with it, which
a new leader can see for itself. That left no rule beyond those of locks (a fence at a lapse, and no attempt to write without a
standing lease), so there is no new model. The simulator has a sabotage switch for each rule.

The cost is that a node writes unbuffered for one round trip when an exclusive permit becomes write-only.

## Options that were only reasoned about

- **Granting only at the open.** Closes are sent up to 100 ms late. A rank that creates the file read-write and closes it would then
  leave the whole job unbuffered. So clients that were denied list the file in their long poll, and get an offer.
- **Letting a write-only truncate pass the other writers' buffers.** `> file` would then bring old bytes back. A round of flushes
  before the truncate would fix that, but an exclusive holder also caches the size. So the service refuses a truncate while another client has
  a permit, and the truncating client takes a reader's hold until its cut is complete. Truncates that arrive together share one recall.
- **Saying `--disjoint` with the open,** in a spare flag. The kernel strips unknown flags, and the others mean something. The preload library
  sends an ioctl after the open instead. Each such open therefore recalls the permits for a moment.
- **Counting every write-only open as write-only.** An unbuffered node would then have to tell the service when it opens the file again to
  read. So a node that does not buffer the file counts as a reader. It pays nothing, and keeps every promise.

## Numbers

On simulated machines, 256 clients open one file twice each, write-only, while a read-write close is on its way
(`node/tests/service/permits.rs`). Opens, exchanges, waits and polls came to 1,537 requests, and all buffered after 41 ms. With `O_TRUNC` on every open
it was 3,072 requests and 217 ms.

## What went wrong

- A wait for a recall first had the mount's deadline. A seed with a deadline of 2 s failed an open on a healthy node, because a dead one
  still had its lease. The wait now outlasts a lease.
- An offer that crossed a grant made the client believe that it had yet to ask, while it held the permit. Its next open for writing then waited
  for an answer that nobody was getting. The simulator found that in 6 of 600 buffered seeds.
- A seed that allows one fault at a time, and 20 s for a call, had an open of 24 s. A client had died, and 4 s later so did the leader, whose
  successor gave the dead lease its full time again. Those are two faults at once, so in buffered seeds a client's death now lasts until its lease has run out.
- The first fault tests held the buffered descriptor in the test's process, and hung. Every child inherits the descriptor and closes it
  at `exec`, and a close waits for the buffer. So the command that was to mend the network waited for the network. The tests now write from a
  process of their own. A real program that starts another pays the same flush.

## An opener that the service has given up on

A client that is cut off from the service keeps reading and writing, as promise 6 requires, but loses its holds with its lease. Another node then got
an exclusive permit, trusted its own idea of the size, and could append over bytes that the first had synced. At first that was only documented.

| option | why not, or why |
|---|---|
| Stop I/O on a buffered file while the lease is in doubt | Every long outage of the service would stall checkpoints. And a plain mount cannot know that another will buffer. |
| Never buffer that file again | After a node's crash, a job that rewrites the same checkpoint file would lose all its speed. |
| Count the lapsed openers, and clear the count when they return | A dead node never returns, so it needs the next rule anyway. |
| **Never grant an exclusive permit on that file again** | Write-only permits rest on no cached size or bytes, so checkpoints stay fast. Files opened for reading and writing too are unbuffered until they are made anew. |

## The rules

| event | what happens |
|---|---|
| An open conflicts with permits | It is committed at once, and its client waits while the leader **recalls** them (`recalls.rs`). None is granted meanwhile. |
| A permit is recalled, or a reader opens the file on a write-only node | The client drains its buffer, and then commits an **exchange** for whatever it may have now (`client/src/session/permits.rs`). |
| A truncate meets another client's permit | It is refused. Its client opens the file as a reader, which recalls the permits, and tries again. |
| The obstacle closes | The leader offers a permit to the clients that were denied one, in the long poll that also carries recalls. |
| A holder's lease lapses | The file is fenced, as for a lock. The client sends no buffered record unless its lease is known to stand. |
| Buffered writes are lost | Their client refuses those bytes. It has the service end the groups' epochs, and so can read another writer's later records (`client/src/session/buffer/losses.rs`). |
| Any opener's lease lapses | It may still be using the file, which is marked **abandoned** for good. That forbids an exclusive permit, and all permits unless the opener was disjoint beside others. |

## What claims have replaced

`--disjoint` and its write-only permits are gone from the client, the mount, the preload library and the checker. Nodes that share a file [write it behind](write-behind.md), with no promise from the user.

| Question | Answer |
|---|---|
| What gets slower? | Short records that several nodes interleave or scatter. `--disjoint` sent those in the background, and they now wait one by one, because [packs](rewrites.md#packs-were-not-built) were not built. Overwrites of a shared file wait too. |
| What happens to old flags? | `mount`, `run` and `setstripe` accept `--disjoint`, hide it from their help, and take it to mean the default. |
| And to old directories and files? | They store `buffered` and `disjoint` together. As merely buffered they would be synchronous whenever they are shared, which is all that they were made for. So `disjoint` now cancels `buffered`. |
| Why does the service still know write-only holds? | Voters apply the log of an earlier format at different times, and must reach the same tables. The new meaning begins at the row which says that a client writes behind, and no earlier format has that row. A client that is still granted a write-only permit, in a cluster of synchronous mounts, holds it and buffers nothing. |

**Exclusive permits stay.** A claim covers only vacant bytes, at offsets that the writer knows. So it cannot serve an append or an overwrite of synced bytes. To buffer the latter would break the promise that a synced byte stays readable.
One run each, on the set-up of [rewrites.md](rewrites.md#what-it-gains):

| Program | Written behind: seconds; servers' writes | `--buffered` |
|---|--:|--:|
| 3,000 lines appended to a log | 18.4; 15,000 | 0.36; 5 |
| `ncatted` moves 15 MiB in place | 11.5; 9,692 | 6.8; 310 |

A buffered file that is shared is not written behind either. That should be safe to allow, but the simulator never mixes the two, so it was left. [Gathering](gathering.md) stays too, since only packs could replace it.
