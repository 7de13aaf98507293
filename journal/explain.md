# Explaining a past checkpoint

## The problem

One starved node made a checkpoint 10 to 14 times slower while health stayed ok. `top` showed the servers' 0.7 ms a write, while calls took up to 1.2 s, and ten seconds after the job no tool knew of it.
The histograms of stages are for a whole process, so they cannot say which job, file or node.

## Options

Only the last of each table was built.

| how the times reach the leader | verdict |
|---|---|
| In `CloseAndReport` | That is a Raft command, so every voter would store them, or the leader would have to cut them out. A spare hold also delays it. |
| A request of their own after each close | 1,024 more requests at the leader's busiest moment, and one for each burst of small files. |
| **In the lease's renewal, beside `top`'s figures** | No new message and no commit. They are up to 3 s late, so the command waits that long, and an unmount can lose the last. |

| how they outlive a leader | verdict |
|---|---|
| In Raft | A week of 1,024 nodes is 500,000 rows of no value to the file system. |
| In a file on the leader | The next leader is another machine. |
| **Each mount keeps its last 512, and sends them to a new leader** | No disk format. A restart of everything loses them. |

| how to tell a starved mount | verdict |
|---|---|
| The calls' times | A stopped mount does not see a call begin. In the staged run, the starved node's writes took 1.5 s of 4.4. |
| `/proc/pressure/cpu`, or `schedstat` | Neither counts a stop signal or stolen time, and the first is often off. |
| **How late a 20 ms timer wakes** | One rule for all of those. It runs only while files are written, and for 2 s more. |

| how to tell a disk from a link | verdict |
|---|---|
| The servers' own history in `status` | Twenty minutes, and nothing of one client's link. |
| **Two numbers in each acknowledgement: the server's time, and its disk's** | At most 10 bytes more in a reply that exists anyway. The rest of the round trip is the way. |

Times are summed for each mount and server, not for each file, because a fragment's reply does not know its descriptor. A timeline takes the difference between two copies of those sums. An open shares the last copy, so a small file does no work for each server.

A node's ranks overlap, so the sum of their calls' times can be 16 times the checkpoint's. Calls that are under way therefore share each instant, and a node's parts add up to its span.

The rules that name a cause run in the command. The leader only joins and thins timelines.

## Wrong guesses

- **We counted a fragment's time when it was answered.** A disk with syncs of a second then answered nothing before the close, and was not named at all. The time now counts as it passes.
- **We charged a slow server only with the time in writes and syncs.** Beside a link of 40 Mbit/s the last node spent 1.4 s of 2.3 in its open, and `slow open` came first. Opens ask the servers too.
- **We ignored the time after a node's last write,** so that a barrier before the close would blame nobody. A program that kept its file open for 2 s was then told that its open of 50 ms was the cause. That time now counts for the last node.
- **We ranked causes by the last node's time alone.** On 1,024 mounts the last was 9.8 s behind the median, and starved for 12.9 s against 4.6. But it had spent 29 s on its bytes, as all had, so `network` came first. A cause that covers half of a straggler's lag now comes before that.
- **We called every write that no stream took "not sequential".** In that run a third of the bytes were, though each rank wrote 16 MiB in order. Those now have a reason of their own.

## What it costs

All from builds with little optimisation, on three shared cores. The shares are of the mount's CPU, by `perf`, and include every look at the clock, also those that were there before. No run was timed against a build without it.

| | |
|---|---|
| 2,000 files of 3 kB | 0.6% in this code, and 0.8% in the clock |
| 60,000 writes of 8 KiB | 0.5%, and 1.0% |
| The leader files the reports of 1,024 mounts | 4.5 ms in all, and 6.5 at worst in 100 checkpoints |
| A search of one user's 100 such checkpoints | 4 ms |
| A search of everything, with the memory full | 96 ms. So searches run on another thread, one at a time, and reports do not wait for them. |

## Staged causes

Four mounts and eight servers on one machine wrote 128 MiB, in 0.47 s when healthy. Each row is one run, before the changes above.

| fault | s | named first |
|---|--:|---|
| One mount is stopped for 95% of the time | 4.5 | `starved_client` |
| It has a low priority, on a core with three busy loops | 1.8 | `starved_client` |
| One server's syncs take 150 ms | 1.2 | `slow_disk` |
| One server's link has 40 Mbit/s | 2.3 | `slow_open`, and then `slow_link` |
| Calls of 480 bytes, 37 MiB in all | 1.5 | `tiny_calls` |
| Each rank holds `flock` while it writes | 0.53 | `lock` |
| The leader is stopped for 2 s | 2.2 | `slow_open` |
| The file is overwritten; it has `O_SYNC` | 0.59; 0.62 | `synchronous`, with the right reason |
| The ranks sleep between calls | 1.8 | `program` |

On 256 mounts and 64 servers, eight servers with slow links were not named. Writes went around them, and the checkpoint took 1.03 times the healthy one's time. The median server's fragments took 185 ms there, so a slow one needs 740 ms to stand out, and flow control aims to keep every queue under 250.
A server that is sent few bytes for its time would be a better sign. That is not built.

## The status page

It has no password, and no user may read another's reports. So it has no user, job, file or call sizes. It does have host names, which the table of busiest clients already gives as addresses, since an administrator needs those.
Someone who can read the scheduler's queue can therefore match a row to a job.

## Limits

- A mount names up to 64 of a user's files in 3 s, of which 16 may be under 1 MiB. The rest are summed as `many files`.
- The leader keeps 32,768 nodes' reports for each user, and 131,072 in all. Beyond that it drops small files, then all but 32 nodes of old checkpoints, and then the oldest. The sums and the three times stay exact.
- Those are in its memory. A new leader gets each mount's last 512 again, so only a restart of the mounts too loses them.
