# A killed mount's lease ends at once

## The problem

When a mount's daemon was killed, the next open of its files for writing waited 17 s for its lease to run out. The [watchdog](watchdog.md) knew of the death within a millisecond.

## The design

The daemon leaves the watchdog the mount's id, the key and the voters' addresses, in their shared memory. After it has emptied the kernel's caches, the watchdog sends `ReportDeath`.
The leader has the lease lapse at its next tick, as it does for an evicted mount that says it has stopped. If no leader answers in a second, the lease runs out as before.

The models let a lease lapse at any step after its client has ceased to rely on it, and a lapse fences and refuses late messages without counting on time. So they are unchanged, and the work was to find what counts on the 15 s:

| What | Answer |
|---|---|
| The kernel's cached pages and attributes | The watchdog empties them first. |
| A guest's call, which goes on for 5 s after the mount's last answer, perhaps under a lock | If a guest has asked within 15 s, nothing is reported. |
| Takeovers, which infer from a lapse's time when its node fell silent | The leader also notes a lapse at the time when it would have come. |
| A mount that is restarted within 15 s has no gap, so its old job is not refused | That was so before. The successor may now have begun earlier, as it may after a clean unmount. |

## Options that were not built

| Option | Why not |
|---|---|
| `EndLease`, as at an unmount | Only a lapse fences the writes that are still in the network. |
| The leader takes a reset connection for a death | A firewall or a relay can reset a live mount's connection. |
| Evict the mount | The servers would refuse its guests too, so it would also help jobs under `stripeline run`. But each crash would use one of 16,384 remembered evictions, and renew every server's list. |

## Measured

Six servers on one machine, and a debug build. A mount with the file open for writing was killed, and another at once opened it with `O_TRUNC` and wrote it.

That took 1.7, 1.5 and 0.6 s, the second with a lock to take over. With no report it took 15.2 to 16.3 s.

The first build counted any `ioctl` as a guest's question, and so reported only one death of three.

## What is left

It does not help if the node dies, if the watchdog is killed with the daemon, or if guests were at work. `stripeline client list` overstates such a mount's silence by 15 s.
