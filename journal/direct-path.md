# The direct path in a server

## The problem

A fragment cost its server five times what a bare probe needs. The profile is flat: no function has 5%, and 60% is user code that runs cold, because a server wakes for one or two
messages after other processes have had its core. A write of 1 MiB caused 208 context switches in the servers, and a write passed five gates in nested futures.

## Method

24 servers at 16+4 and 16 mounts of one rank, with two rounds and two syncs for a write, without link-time optimisation, on a machine at a load of 100 to 200.
Rates meant nothing there, so variants ran side by side in one cluster, on a third of the servers each. Each figure is one run, in the servers' CPU-s/GiB.

| | 1 MiB write | switches a MiB | strided write | 1 MiB read | strided read |
|---|--:|--:|--:|--:|--:|
| One gate, and no future for a write | 14.2 | 232 | 185 | 5.35 | 56 |
| Also joined disk reads, a shared buffer for sealing, a current-thread runtime, and later end markers | 14.2 | 241 | 188 | 5.20 | 61 |
| **Also commits in place** | **11.8** | 153 | **153** | 4.79 | 61 |

The build before the gate could not share that cluster. By itself, on 8 cores and under `perf`, it took 17.8, 247, 5.7 and 72. So the gate's own gain is not well measured.

## What was kept

- **Responders and sinks** (`transport`). A service answers from any step, and a caller takes replies in a callback. A write still allocates its message and one closure.
- **One gate** (`store/src/qos/gate.rs`). A write that lacks nothing passes in the call that received it. One that must wait still does so in the queues of `shares.rs` and `pace.rs`: they were not merged into one weighted queue.
- **`getrusage` only for suspects.** A user's steps are timed by the thread's clock only for 10 s after one seemed long beside another user. That first step earns no rest.
- **Commits in place** (`host/src/runner.rs`), while they average under 1 MiB and 25 ms, nobody reads, and only one user writes. [The earlier trial](server-cpu.md) left this out because a hung disk would stop the heartbeat.
  A second worker of a multi-threaded runtime would wake for every message, and `block_in_place` is itself a hand-over. So the thread leaves a current-thread runtime for the commit, and a standby enters it after 50 to 100 ms.
- **Joined disk reads, and remembered coders.** Neither showed above the noise. Other writers' fragments usually lie between those of one chunk.
- **Polls of the header logs end together,** so that their answers share packets. **`TCP_INFO`** is read once a second on a quiet connection. Neither was measured by itself.
- **Before Linux 5.15** a connection now gets its window too, and afterwards the largest fixed buffer that `net.core.wmem_max` allows. That was not run on such a kernel.

## What failed

- **Pausing before commits of large writes too:** 12.1 against 11.7.
- **Leaving a poll of an idle log open for five minutes.** The next question is the only thing that an idle server sends to a peer, so a peer that could be heard but not reached stayed "up".
  One question for each pair of servers would do, in place of one for each shared group. It was not built, and idle traffic still grows with the pairs.

## Rebuilds in runs

One peer decodes many fragments at a time, with one message to each source. With 22 servers at 16+4 and a file of 3 GiB, a rebuild took
72 CPU-s/GiB and 5.3 s, against 95 and 7.2 s (one run each). [healing.md](healing.md) goes on from there.

Each byte that is rebuilt moves 16, and their ciphers, checksums, copies and decoding already take about 20.
