# Known holders, and what else a restart waited for

## The problem

At [full size](where-the-time-goes-8aa250e0.md) a restart took 47 s for half of the clients and 61 s for nine in ten, and the last two had not finished at 130 s. Each block of read-ahead took 51 ms to look up and 57 ms more to assemble.
The lookup already brings the bytes. The second stage was long because, with [spare seats](spare-seats.md), the reader had guessed the holders wrongly, and needed a second round trip.

Counting showed three more things. Six ranks shared 64 MiB, so each had one block of 4 MiB on its way. Each missing column was decoded by itself, into new memory, and then sealed.
And on a virtual machine **every call asks five or six servers for the time**, which is more requests than the bytes take.

## How it was measured

32 servers at 16+4+8, the mounts and the ranks all shared **four cores** of a busy machine, each host in a network namespace, with disks in memory and no link-time optimisation. 16 ranks wrote 2.25 GiB behind, and fresh mounts
read it back with `bench/ckpt.c`, which checks every byte. The first GiB has chunks of 4 MiB. One build's CPU varies by a third here, so trust the counts. Each figure is one run.

## Learning the holders

| Option | Verdict |
|---|---|
| Guess, and fetch what is missing | The fewest requests, 3.5 for each MiB. But it takes two round trips, and it cannot choose among holders that it does not know. |
| A header lookup at every seat, a chunk ahead | Built first. Assembly fell from 8.5 ms to 1.8. **But requests rose to 7.5 a MiB,** and the servers' CPU from 2.00 and 1.53 s/GiB to 2.64 and 1.77. We had guessed 3%. |
| **One request to each server for up to 16 chunks** | Kept: 3.9 requests a MiB. In turn with guessing, the mount took 1.13 and 1.17 CPU-s/GiB against 1.27 and 1.28, and the servers 2.35 and 2.31 against 2.25 and 2.46. Both received 1.04 bytes for each. |
| Store a mark's list of holders with each row | A read quorum would then know them all. Not built: it changes every row, and healing would make the list wrong. |
| Let the early lookup hold the lease, and fetch fragments by name | Not built. A lease lasts 2 s, and a slow reader takes longer over one chunk. |

What is learnt only chooses whom to ask. The lookup that fetches the bytes names each known record with the columns that this member should send, and its answers are resolved as any are. So no rule of the protocol changed.
A member that was late with its headers is passed over for those chunks. A file whose last 16 reads found every record on its first seats asks for no headers.

With links capped at 100 Mbit/s, 24 ranks on two mounts, and the first of the two designs:

| MiB/s (bytes received for each, with TCP's share) | even | four servers at a tenth | ratio |
|---|--:|--:|--:|
| The sum of the links | 381 | 338 | 1.13 |
| Guessing | 316 (1.07) | 269 (1.07) | 1.17 |
| Known holders | 326 (1.07) | 291 (1.06) | 1.12 |

## The time

On 32 and 32 separate virtual machines, with holders known, half, 90% and all of the clients took 21.1, 24.1 and 44.0 s. The starting commit took 19.8, 24.8 and 53.9, and plain TCP 16.6, 20.5 and 23.7.
With `--trust-clocks` they took 14.4, 27.2 and 32.5. **So the second round trip had not been the limit. The question about the time was:** it took 24 ms, and a rank asks it for each MiB.

No answer is right after a freeze without a round trip that began after the call did ([K2](bugs/K2-frozen-virtual-machine.md)). So a rank on such a machine reads at most one call for each round trip, whatever is read ahead.
But that trip waited for the slowest of a fixed set, and a quarter of those servers lose cores to their hosts.

Any set of that size proves the same. So a call of 256 KiB or more asks up to three more members, and counts the first that have answered both before the fetch and now. If a quarter of the servers are slow, five of five meet one
three times in four, and five of eight one time in nine. It costs three more small requests for each call. A server now answers without its state lock. On separate machines that showed no gain, and it was [removed](restart-round-trips.md).

To choose the members with the shortest reads, and not at random, gained nothing beside slow links: 285 MiB/s against 291.

## Each byte

| Option | The mount's CPU-s/GiB, six ranks, trusted clocks | Verdict |
|---|---|---|
| The starting commit | 1.32 | |
| Check, decode and copy a codeword at a time | Decoding fell from 4.5% of the samples to 1.2%. The checksum and the copy together cost the same, because whichever comes first waits for cold memory. | Kept |
| Read-ahead's memory follows the node's, so blocks reach 8 MiB | 1.14 and 1.05, against 1.31 with 64 MiB | Kept |
| Blocks of 16 MiB | 1.55 | No |
| Answer FUSE from the received fragments, with no copy | Cutting the reply into pieces of 4 KiB, as that needs, alone cost 1.28 and 1.14 against 1.14 and 1.05. The copy and its new pages cost about 0.07. | No |
| Larger units for large records | Not measured. A checksum follows every 4 KiB whatever the unit, so the pieces stay. A whole record takes one disk request at each server already. And a short read of an absent column would fetch k units. | No |
| No checksum at the mount | Not built. It is the only check from writer to reader, and the copy would wait for the same memory. | No |

## What is left

- **Requests, and not bytes, are the servers' cost.** No function of theirs has 6% of a profile. They still check blocks under the state lock, which is 2.5% of their CPU.
- **Short slabs.** A run's first two calls guess, and a block is at most what its reader consumes in 0.6 s, so that it is used within its lease. With 16,384 ranks at about 1 MiB/s each, blocks stay at 1 MiB.
  A mount could fetch for its ranks in turn, in long blocks whose leases start when they are sent.
- **Many ranks on one mount.** With 64 slabs of 36 MiB, the mount took 1.51 CPU-s/GiB and made 7.9 requests a MiB, against 2.59 and 29 with 64 MiB of read-ahead and the first design. It received 1.115 bytes for each, because
  each rank reads ahead past its slab. The aim is 1.1.
- A lone reader on a virtual machine is bound by the round trip above. It was not measured, and nor were files of 1 MiB records with no spare seats, or the probe.
- Reads that are not read ahead, and files of small records, still guess.
- With trusted clocks, the 90% above is 1.9 times the median. That was not traced.
