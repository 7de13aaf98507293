# The journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time, and [the manual](../docs/README.md) says what is true now.
Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, and then these twenty entries.

| Topic | Entry | The question that it answers |
|---|---|---|
| The design | [The choice of design](design.md) | Why does every write carry its own parity? |
| | [Where the time goes](where-the-time-goes.md) | How far is a full-size checkpoint from the hardware's limit, and why? |
| | [Write-behind by default](write-behind-by-default.md) | Which of its conditions still do not hold, and why is it on? |
| Writes | [A write takes one round](one-round.md) | How are writes ordered without clocks or locks? |
| | [Claims](claims.md) | How can a write return from memory while every node can read it? |
| | [Spare seats](spare-seats.md) | How does a write go around slow servers? |
| | [Flow control](flow-control.md) | How much is each server sent? |
| | [Lanes](lanes.md) | How does one server use several cores? |
| | [The storage engine](storage-engine.md) | How do fragments reach the disk? |
| Reads | [One lease on bytes](byte-leases.md) | How does read-ahead stay coherent? |
| | [The read cache](read-cache.md) | When may a node keep a file's bytes? |
| Names | [The metadata service](metadata-service.md) | How are names replicated? |
| | [Leases, opens and locks](leases-and-locks.md) | What does a silent client lose? |
| | [Fencing a requeued job](requeued-jobs.md) | What stops an old job from overwriting its successor? |
| | [The FUSE mount](fuse.md) | What does the kernel get wrong about a shared file? |
| Failures | [Placement](placement.md) | Which servers form a group, and who replaces one? |
| | [Healing](healing.md) | How does a rebuild stay out of a checkpoint's way? |
| | [Lost servers](lost-servers.md) | Why does no time-out declare data lost? |
| | [Old disks](old-disks.md) | How is a disk that has gone back in time noticed? |
| Testing | [The simulator](simulator.md) | How is a whole cluster replayed from a seed? |
| | [The promise check](promise-check.md) | How is each promise checked on real processes? |

[`bugs/`](bugs) has an entry for each bug, and [changed-tests.md](changed-tests.md) explains every change to a fault test. A `.patch` file holds an experiment that was not merged.
