# A restart on virtual machines

## The problem

At [full size](where-the-time-goes-4d9ec8f6.md), nine clients in ten finished the restart at 1.64 times plain TCP's time, and at 1.08 with trusted clocks. Each call waited about 20 ms for servers to tell the time, and the slowest clients had lost one or two of their three cores.

## What the rule needs

A read must show every write that returned before the call began. A machine that wakes from a freeze cannot tell so from inside ([K2](bugs/K2-frozen-virtual-machine.md)), so **each call needs one round trip that began after it did.** Six ranks therefore move at most 6 MiB in each round trip. These ideas do not change that:

| Idea | Why not |
|---|---|
| Count the replies to read-ahead's own lookups | They must have been asked for after the call began, and they queue behind bytes. One call in eight has any. |
| Have servers push the time, or ask as the last call returns | The answer may have waited in the host during the freeze. |
| Share among a node's ranks | Ranks of one group already do. The reference job has one or two ranks on a mount, in different groups. |
| Ask fewer than five servers | The five must stop the group if they are frozen with the reader. With fewer, fewer dead servers would have to stop a writer too. |
| Larger requests from the kernel | The program asks for 1 MiB, and that is one request already. |

What is left is to make that trip cheap, and to have the bytes there when it ends.

## How it was measured

28 servers at 16+4+8, with disks in memory, had two cores. Four mounts and six ranks had one, from which a real-time process took half, in bursts of up to 4 ms. This kernel has no `netem`, so [a tunnel](restart-round-trips-tunnel.c) on the fourth core gave the clients one
first-in first-out link of 200 MiB/s, with a round trip of 3 ms. The ranks read 1.6 GiB in 1 MiB calls through fresh mounts, and checked every byte. The machine was busy with other work, each row is one run, and **one setting gave 159 and 139 MiB/s ten minutes apart.**

| | MiB/s | mounts' CPU-s/GiB | their switches a MiB | wait for the time, ms | calls that then waited for bytes |
|---|--:|--:|--:|--:|--:|
| `dc0af531` | 149 | 2.42 | 33.5 | | |
| Five servers asked, and a low-water mark | 158 | 2.26 | 27.0 | 27.9 | 10% |
| and a window of 0.5 s and an eighth of the run | 159 | 2.07 | 25.7 | 28.5 | 3% |
| or a scheduler's slice of 0.1 ms for the threads that take requests | 158 | 2.19 | 31.3 | 27.4 | 10% |
| or never more than one thread for tasks | 151 | 2.19 | 14.8 | 28.2 | 8% |
| or trusted clocks | 180 | 1.68 | 18.5 | | |

**A wrong guess:** that the answers queued behind bursts of 8 MiB, and the link idled between those. Blocks of 1, 2 and 8 MiB gave 142, 145 and 139 MiB/s, and the wait stayed at 29 to 31 ms. So requests were not paced.
The core was nine tenths full. A call passes through about a dozen wake-ups, six of them for the [read gate](../crates/fuse/src/kernel/pages/read_gate.rs), and each waits for the CPU. **A starved client gains only from work that is left out.**

## What was kept

With packets of 1,500 bytes and the tunnel on the clients' core, the senders' pacing cuts a fragment into many small arrivals. That setting separates the two changes:

| | MiB/s | mounts' CPU-s/GiB | their switches a MiB |
|---|--:|--:|--:|
| `dc0af531` | 56 | 5.14 | 149 |
| Five servers asked, and not eight | 51 | 5.25 | 146 |
| and a low-water mark | 63 | 3.36 | 39 |

- **A connection sleeps until much of a large frame is there** (`SO_RCVLOWAT`, in `transport/src/inbox.rs`). Servers do so too, for a checkpoint's fragments, which was not measured by itself. A frame that outlasts a tick is read as it comes, so a slow link does not look silent.
- **A timekeeper asks only a read quorum.** The [three spare members](known-holders.md) had shown no gain, and held a fetch up for as long as 50 ms. It now picks the members whose answers have lagged least. All servers here were alike, so that choice shows nothing in these tables.
  **That was undone,** and is kept as [a patch](quickest-clocks.patch). With it, sixteen ranks on a very slow link fetched a hot file 3.1 times, as the mean of 16 seeds, and up to 4.8 times. Without it they fetched 2.2 and up to 3.4, as before.
  We suppose that the spare members' connections have no bytes queued, so their answers come in time. Every run on separate machines in this entry, and the full-size table of `4d9ec8f6`, had the patch.

## On separate machines

64 servers and 64 clients of 3 cores read 128 GiB on 384 ranks, at `564ab3e3` with [these switches](restart-round-trips.patch). Each row is one run, in this order, and every byte was right. The times are for half, 90% and all of the clients.

| | s | wait for the time, ms | calls that then waited for bytes | the median client's mounts, cores |
|---|---|--:|--:|--:|
| Plain TCP | 14.5 / 14.9 / 15.1 | | | |
| As kept | 9.4 / 15.2 / 25.8 | 23.4 | 6.6% | 0.58 |
| A window of 0.5 s and an eighth of the run | 9.1 / 13.3 / 22.0 | 23.0 | 2.7% | 0.65 |
| The same, with one thread and short slices | 10.0 / 13.6 / 19.4 | 22.1 | 3.5% | 0.56 |
| One thread | 9.9 / 14.7 / 29.5 | 23.4 | 6.4% | 0.55 |
| No low-water mark | 8.8 / 13.2 / 27.4 | 20.9 | 6.2% | 0.62 |
| Five servers at random | 9.7 / 13.9 / 22.3 | 23.0 | 6.0% | 0.57 |
| Trusted clocks | 7.3 / 9.6 / 14.8 | | 15% | 0.64 |
| As kept, again | 9.4 / 13.7 / 24.2 | 20.9 | 6.8% | 0.59 |
| Plain TCP, again | 9.1 / 10.0 / 11.3 | | | |

**The bar of 1.2 is missed:** the 90% is 1.4 to 1.5 times the quicker run of TCP. No switch changed the time by more than the two runs of one setting differ, and that includes both changes that were kept.
The wait for the time is four fifths of a call. Six ranks at 21 ms a call cannot pass 290 MiB/s, which is what the median client reads with trusted clocks, and a client that loses a core waits longer.

The deeper window saves about 2 ms of a call's 27. It was left out, because it fetches up to an eighth of each slab in vain, and that cost was not measured on short slabs.

## What is left

- Where the 21 ms go on those machines is not known: the tunnel's queue, the servers' threads or the client's. The choice of servers makes no difference, which points to the client.
- A server on a physical machine cannot be frozen, so one answer from it would do. That would help virtual clients of physical servers. It was not built.
- A clock from the host would remove the round trip. Until then, a site whose machines are never frozen should mount with `--trust-clocks`.
