# Many opens at once, and idle servers

With 128 servers and 870 mounts on 32 cores, opens took 5.5 s against a bar of 2 s, and an idle server used 1.7% of a core against 1%.
Other work kept the machine at a load of 60 to 450 during everything below, so trust the counts and CPU-seconds more than the times.

## Why an open still measures

The plan was to skip the size when a file is opened only to write. But the kernel picks the offset of a `pwritev2` with `RWF_APPEND`
from the size that it was given, and does not pass the flag on: with a size of 0 that call would overwrite the start of the file. And MPI-IO
opens to read and write, where mappings and `libaio` need the size too. So we made measuring cheap instead.

## Every node asked every server

A measure of a wide file was a connection and a message to each server, and an open made two to four of them. For 100 ranks on 128
servers, a job with O_CREAT and a stat cost 8.8 and 12.5 CPU-seconds, of which its writes account for about 4.

- **A covering set of servers** was not built. Each group needs three answers of ten, so at least 39 of 128 servers, and more if one may be
  slow. That saves about half, and a group with a write under way needs nearly all its members anyway.
- **The metadata leader** could measure for everyone, but a listing of wide files would then load the one node that all depend on.
- **Proxies** were kept. Two members of the file's first group measure for all callers, and a caller gets only a measure that began after it asked.
  A mount sends 12 messages instead of 138, and had 41 descriptors after the job instead of 143. The same job cost 4.4 and 5.3 CPU-seconds.
  Two are asked at once so that a frozen one costs nothing, and no timer is needed that a busy cluster would set off.

A proxy puts more messages in a row, and on the rig's capped links each may be dropped. With 64 servers and 512 ranks the last open
came after 4.0 s with proxies and 2.2 s without (7.8 s and 3.3 s with O_CREAT; side by side, once). So they serve only files in more than 64
groups. Wider clusters with saturated, lossy links were not measured, and will pay that price. Reads and writes never use a proxy, because
it may have to ask the metadata service where the groups are.

A measure also waited for every write under way to be found complete or absent, in every group. Now it waits only for those that reach further
than the size that is already certain. That gain was not measured by itself.

The full case: 128 servers, 870 mounts, slabs of 4 MiB. The old figures are from `36ec771` on a quiet machine. The second column is `43b6b8a`, and the third adds
that a measure leaves the first group at the first word of a spill. We wrote less than `bench/run` does, so the scrubber had less to read.

| | before | at a load of 120 to 190 | at a load of 360 to 450 |
|---|---|---|---|
| all open, with O_CREAT and no connections yet | 5.5 s | 1.1 s | 2.9 s |
| with O_TRUNC | 1.8 s | 0.7 s | 1.5 s |
| to read | 1.6 s | 0.4, 1.5, 1.3 s | 0.7, 1.6 s |
| with O_CREAT and a stat | 4.5 s | **2.9 s** | **2.9, 3.2, 3.0 s** |
| an idle server, of a core | 1.7% | 0.2 to 0.7% | median 0.4%, greatest 0.6% |

**The stat was not seen under 2 s here,** and on a quiet machine it later took 1.6 to 2.15 s. We suspect the disk that all 128 servers share, for a member answers only once all that it has done is on disk.
Only its word on unmarked records should need that, but it is a change to a rule, and was not tried. One more cluster failed to start, at a load of 570. Its log was lost.

## A measure waited behind the mount's own writes

With 512 ranks on 32 mounts and 16 servers at 100 Mbit/s, each socket holds up to a megabyte that takes seconds to leave. Overtaking in our own
queue cannot help with that, so a question about a size now takes a second connection whenever the first is busy. A trace showed two more waits. Once a
file had many writers, the kernel made a rank repeat its lookup up to 14 times, at 60 to 100 ms each; those are now answered from memory. And the rank that
was to make a file count as having many writers stood last at the directory's lock, so it now counts from when it is sent round.

Before is `c7619b6`, and after is that with these changes and no proxies. They were run in turn, or side by side.

| 512 ranks | last open, before | after | checkpoint, before | after |
|---|---|---|---|---|
| 16 servers, slabs of 2 MiB | 6.8, 6.8, 10.4 s | 1.0, 1.2, 1.6 s | 10.3, 11.0, 11.8 s | **14.0, 14.6, 14.1 s** |
| the same with O_CREAT, on connections already made | 7.0, 7.1, 7.1 s | 4.8, 4.4, 3.9 s | 7.4, 7.3, 7.5 s | **10.9, 12.1, 13.9 s** |
| 16 servers, slabs of 4 MiB | 14.9 s | 1.7 s | 17.9 s | 17.8 s |
| 64 servers, slabs of 8 MiB | 8.7, 7.3, 8.4 s | 3.7, 1.5, 7.4 s | 10.9, 10.9, 11.1 s | **13.1**, 10.4, **16.1 s** |
| 64 ranks instead, on 16 mounts and 20 servers at 200 Mbit/s; slabs of 64 MiB | 1.0, 0.8, 3.8 s | 1.0, 0.6, 0.6 s | 12.5, 11.6, 12.3 s | 12.5, 11.8, 11.8 s |

**Wrong guess:** that slow opens were why 16 servers reach only 73% of their ceiling. The links were 97 to 100% full for 13 s either way, and then came a tail of
3 s. In very short checkpoints the slow opens even helped, by letting ranks in a few at a time. The old code with O_TRUNC, where all start together, took
17.7 s for slabs of 2 MiB, and the new code 15.6 s. With 16 writes in flight from each mount, single connections resent a third of their bytes, and fell a
megabyte behind. We kept the quick opens, since in a long checkpoint all ranks write at once in any case. To undo them, have `Peer::link_for` always give the first link. The lesson is for flow
control: when ranks came in one by one, the same links gave about 90% of their ceiling. A window on each connection has since won that back ([flow-control.md](flow-control.md)).

## What an idle server did

Not the thousand connections: one with nothing to wait for has no timer. Figures are means over 32 of 128 servers, 2 or 3 s at a time.

| | before | after |
|---|---|---|
| while the scrubber rests | 0.4 to 0.6%, 80 to 120 wake-ups a second | 0.2 to 0.3%, 11 to 22 |
| while it reads | 1.1 to 1.5%, 310 to 360 | 0.4 to 0.7%, 30 to 90 |

- **Long polls.** A server follows about 70 others and is followed by as many. Each of those connections had a timer of its own, and each sign of life woke
  its receiver. Ticks now fall on the clock's whole seconds. As many signs are sent, and silence is noticed after as many ticks. In the simulator
  a server wakes 17 times a second instead of 56, which a test pins.
- **The scrubber** woke several times for each fragment. It now reads 2 MiB at once and saves its place an eighth as often, at the same rate. Reads through
  `io_uring` came at the same time, and share the credit. A variant that read a batch on one thread into one buffer cost the same (0.6 to 0.7%), and needed more code.
  No test pins this gain. Small fragments cost more for each byte, and were not measured.

The metadata node still uses 7% with 870 mounts. It has no bar, and its timers are what notices a frozen leader, so we left them.

## Where a crowd's opens spent their time

On a quiet machine, opens with O_CREAT still took 0.9 to 3.6 s, and with a stat up to 2.15 s. We timed every request, dial, commit and sync in all
1,000 processes, and read the slowest mount's story.

**Wrong guess:** lost SYNs or ARP, for the times looked like steps of a second. No packet was dropped from a backlog, no address failed to resolve,
and the slowest of 29,000 connects took 0.56 s. The slow run is always the first on a fresh virtual machine. It spends 76 s in the kernel where later ones
spend 29, probably on memory that the host has yet to supply. That only magnifies the real fault: an open is five round trips in a row, and once the first ranks
write, each trip that is left competes with their data. So the aim was to get everyone through together.

| what | it cost | now |
|---|---|---|
| Each mount fetched all groups in its first open | 0.3 to 0.6 s of the leader's one thread | A mount learns them when it starts |
| A member gave a size only once all its writes were on disk | up to 0.6 s for each of three measures | It leaves out what it has not acknowledged |
| The leader had one thread | a stat's opens took 0.8 to 1.3 s | With four, 0.4 to 1.1 s. A lone create or stat is no slower |
| Those who shared a survey or a muster heard of it one by one, through a lock | not measured by itself | All hear at once |

To leave out a write is to answer as if it were still on the wire, so no rule of the records changes. A fragment for a header that the member knew already
cannot be left out, and is still waited for. **Tried and dropped:** sharing Raft's read-index when a muster falls short. Opens took 0.6 to 1.1 s with it and
0.4 to 0.9 s without, apart from one first run of 2.3 s. A `stat` of an open file still measures twice, in its lookup and after it.

A review looked for a size that a power cut could take back, and found none. A mark, cut, spill or tombstone is true before it is on this disk.
Every count of holders that leads to a mark, the member's own vote included, waits for the disk, and so does every lookup. `sim/src/scenarios/sizes.rs` cuts the power
under slow disks, and sees a size fall at its first seed if nothing is left out. The model does not cover this. `mtime` does count a write that is left out,
so it can go back if that write is lost, as it always could when a failed write had reached only a few members.

Run in turn on a quiet machine. The very first run was of the new code; first runs of the old had taken 3.0 to 3.6 s.

| | before | after |
|---|---|---|
| all open, with O_CREAT and no connections yet | 1.78, 0.83, 1.11 s | 1.51 (the first), 0.61, 0.55 s |
| with O_CREAT and a stat | 1.22, 1.75, 1.61 s | 1.04, 0.77, 0.83 s |
| with O_TRUNC | 0.38, 0.42, 0.47 s | 0.42, 0.35, 0.26 s |
| to read | 0.24, 0.35, 0.39 s | **0.55**, 0.28, **0.57** s |
| the median idle server, of a core | 0.87, 0.87, 0.93% | 0.73, 0.67, 0.67% |
| the busiest | 1.13, 1.00, 1.13% | 0.93, **2.6**, 0.87% |
| the idle metadata node | 7.9, 7.8, 9.5% | 10.5, 10.4, 9.3% |

In the run with 2.6% the lead had moved during the large write, as the leader's counters showed. We suppose that the shared disk stumbled, and that a storage
server led for part of the idle time. Neither was confirmed.

**The scrubber, not the voters,** made the busiest server: all 128 went from 0.25% to 0.69% while it read. It read 8 MiB/s and then rested as long. Now it
reads 4 MiB/s throughout, and comes round as often. A third of the rest is sending, probably the signs of life on long polls. Fewer would leave less room for a pause, so they stay.

## A size chased a writer while a server was dead

With one member dead, a record that only the slowest member lacks is neither complete nor absent. A measure waited, asked again, and found the writer's next
record in the same state. After six tries it had the group fenced. Only the records of the first look can have been complete when it began, so it now
waits for no others (`size::outline`). It can still wait for one slow write.

On 70 servers at 100 Mbit/s, with 128 ranks writing and a server killed or stopped, the slowest of 100 or more late opens took 1.24, 1.47 and 0.75 s before
(the last with a voter stopped), and 0.42, 0.44 and 0.33 s after (no voter chosen). The longest survey fell from 2.1 s to 0.4. An open can wait for two surveys, which
would explain the 4.5 s seen on 400 machines, but that was not run again.
