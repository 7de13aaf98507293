# One lease on bytes, with recall

## The problem

There were two mechanisms. [Read leases](read-ahead.md) refused a write for up to 2.2 s, and then banned read-ahead on the file for a minute. Watches told a mount to evict mapped pages.
Each descriptor had its own blocks, any write of the node's own dropped them all, and strided reads got none.

## The choice

Read-ahead now uses the watches' sessions and notices. The rules are [below](#the-rules). What differs between the two uses is when the notice is sent.

| option | verdict |
|---|---|
| Store the change first and hold its answer back, as for mappings | A third node could read the new bytes while the cache still gave the old. So could the next holder of a dead writer's lock. Read leases had ruled that out. |
| Recall first for mappings too | A member must deny new leases while it recalls, and a fault cannot do without one. |
| **Recall first for read-ahead, and tell mappings afterwards** | Kept. It is one flag in the request. |
| Keep blocks for as long as the session is renewed | Not built. A node without trusted clocks would need its sessions confirmed at each read. Blocks are used for 2 s from their fetch, as before, so a file that is read again and again costs one fetch in that time. |

A member keeps one range for each file and mount, from the first byte looked up to the last. That needs no limit, but a write between two of a node's ranks is recalled without need, which costs it a round trip.

## What the model showed

`testing/model/leases.cc` fails without each of the three new rules: the denial during a recall, the dropping of bytes that are on their way, and a whole term from each lookup.
With every member free to recall at once, one configuration had 17.6 million states. So members recall one at a time, and in the four largest configurations the reader is silent.
One-round writes are not modelled apart: they need k + 1 holders at least, and the model shows that no change gets so many.

## Reads that end at a closed file's size

While the mount holds the lease on a closed file's inode, a read is cut at that size, and one at the end asks no server. For a file of six bytes the medians of 200 went from 3.2 to 2.3 ms for the first read, and from 1.4 to 0.27 ms for the second
(development builds, six servers, an overloaded machine, one run each).

## Measured

MiB/s with every byte checked, for `60e3e56` and for these leases with the two changes of [page-cache.md](page-cache.md). The builds ran in turn, twice, with twelve servers on eight cores of an overloaded machine.
Each range has six runs with trusted clocks, and two without.

| reads | `60e3e56`, trusted clocks | now | `60e3e56`, untrusted | now |
|---|--:|--:|--:|--:|
| strided, 47,008 bytes, three mounts | 35 to 77 | 169 to 323 | 33 to 70 | 93 to 161 |
| 8 KiB, three mounts | 177 to 227 | 306 to 401 | 40 to 60 | 59 to 61 |
| 8 KiB, one reader | 76 to 105 | 186 to 226 | 19 to 21 | 29 to 31 |
| 1 MiB, one reader | 708 to 836 | 883 to 961 | 456 to 597 | 575 to 590 |

Fetching strides ahead hides latency, and saves no lookup. With 24 servers, eight mounts and a file of about 15 MiB, one run showed no gain (19.6 against 19.2), and 8 KiB reads of about 4 MiB showed little (9.9 against 11.9).
Neighbouring ranks' strides on one node are still fetched apart.

## The rules

- A member grants it in the step that reads its records. Before it stores an overlapping write, fill or cut, it **recalls** those bytes, and denies new watches on them until it has stored the change.
  A record that the reader did not see is lacked by m such members, so it cannot become complete. Marks, healing and compaction pass.
- The reader drops the bytes, fetched or on their way, and then acknowledges. For its own writes it does so unasked. A member waits for a silent reader until 2.2 s after the last lookup.
- The reader uses the bytes for 2 s from its first question, by a clock that counts suspends.
  Unless it is told to trust its clocks, each read also counts those 2 s by those of a read quorum of the group (`client/src/data/read_ahead/timekeeper.rs`).
- Watches are in memory. So a server that restarts waits 2.2 s before it registers, and a replacement takes no change for 2.2 s after its fence lifts.

**Mappings.** The kernel reads a mapped page without asking, so the mount reads pages in under a watch that is never denied (`watches.rs` in `client` and `store`, `fuse/src/kernel/pages/mappings.rs`).

- A member notes the watch in the step that reads its records. It stores an overlapping write or cut as usual, and holds the acknowledgement until the mount has evicted those pages. Among any k + 1 members is one that
  lacked the record when the page was read, so no write returns sooner. Nothing is refused, so neither side can starve the other.
- An eviction writes dirty pages back, so a write-back must not wait for evictions. Members acknowledge it at once, and a second round (`TellWatchers`) waits for the watchers, at the latest in `msync` or `close`.
- A mount evicts a writable file's pages before it truncates that file, and holds its faults until the truncate has ended.
- From a mapping's first fault, every measure of the file also watches its **end**. A record, cut or widening that may pass it waits until the mount has measured again and raised the kernel's size.
- A mount has one **session** at each such server, which it renews with a long poll that also carries the notices. The server ends it after 2.2 s, and renews it only in the epochs of its lookups. The mount
  evicts all that rests on it after 1.7 s. While it is still evicting for a notice it goes on renewing, for up to 20 s.
- A daemon that is paused or dead evicts nothing. So it keeps the earliest end of its sessions, and the inodes that rest on them, in memory that it shares with a **watchdog** process (`fuse/src/watchdog`).
  That has its own descriptor of the FUSE connection, and evicts them all 50 ms after that end. The daemon serves no page once the end has passed.
