# The harness and the benchmark

## Ports that stay free

Tests kill a node and start it again at the same address, while other tests run beside them. Binding port 0 and closing
it leaves a gap in which another test, or any outgoing connection, can take the port, and the gap opens again at every
kill. Passing the listening socket to the child would close it, but then a dead server would still accept connections,
which no real crash does. So each cluster draws a loopback address of its own from 127/8, and uses ports below the
kernel's range for outgoing connections.

## Cleaning up after a killed parent

`PR_SET_PDEATHSIG` fires when the *thread* that spawned the child ends, which is wrong for tests that restart nodes from
worker threads, and it would leave mounts and data behind. Instead a scratch cluster has a janitor: a shell that reads a
pipe, and when that closes runs `local down` and removes the directory. So the directory is the only record of which
processes run, and `local down`, the janitor and `Drop` share one path.

## Meeting through the file system

Processes on many machines share one file with a slot each. A file for each process and round would put thousands of
creates and unlinks on the metadata service, whose load we want to measure. A run is named by a number that the leader
draws, not by a job id, since not every launcher has one.

The time from first open to last close needs two machines' clocks. We take it from wall clocks, but hold it between two
bounds that need none to agree: the longest time of any one process, and the leader's time from before it let the others
go until it had heard from all. Reporting the upper bound alone would add the pauses of the polling.

The first meeting was made for 64 processes. Each polled the leader's slot every 2 to 250 ms, and the leader read their slots one
at a time, behind all that polling. Now the pauses grow with the number of processes, and the leader reads 64 slots in a call.
870 processes on 10 mounts and 12 servers of one busy machine, with slabs of only 64 KiB, so that meeting is most of the work:

| | the whole job | servers' CPU |
|---|---|---|
| before | 20.3 s, 22.7 s | 60 s, 59 s |
| after | 7.4 s, 5.9 s | 20 s, 22 s |

The price is that processes start further apart, by 0.25 ms for each process of the job or more, and that counts against us.

## 400 machines

999 could not be had, so the large run had 400 ([earlier-measurements.md](earlier-measurements.md)). We expected trouble from connections
and from the leader, and had none: a server had about 500 descriptors, and the metadata node led at the end of every job. What showed was
what had shown on 128 machines: about 3% of the disks were a hundred times slower than the rest.

Our script killed its server one checkpoint early, in the run that was meant to be healthy. So the healthy row for 128 servers
was taken last, on a fresh file system, and the row with a server dead throughout was not planned. It has the one slow open.

## The data

A random stream from a generator would be hard to check at any offset, and would cost a small client a good part of its
cores. Each 4 KiB page is one random page XORed with a word drawn for that page, so no eight bytes repeat, and any byte
out of place shows. Making and checking the bytes are inside the timed phases.

## A wrong guess: the allocator

Every write allocates and frees about 1.25 MiB, so we expected glibc to keep handing that memory back to the kernel and
faulting it in again. With 12 servers and 2 mounts, writing and reading 2 GiB through the library and 2 GiB through the
mounts, twice each way, on a machine too busy for wall times to mean anything:

| | servers' page faults | servers' CPU | mounts' page faults | mounts' CPU |
|---|---|---|---|---|
| glibc's defaults | 187k, 188k | 24.5 s, 24.5 s | 53k, 50k | 7.2 s, 7.6 s |
| trim at 64 MiB, mmap from 32 MiB | 179k, 177k | 24.7 s, 24.1 s | 50k, 49k | 7.2 s, 7.2 s |

No gain, so the daemons keep the system's allocator as it comes.

## The time of the tests on two cores

`./test` took 73 minutes on two cores, and 17 of them were builds. We timed each call of the compiler, and tried two cuts:

| | seconds of CPU to build | to run 60 seeds |
|---|--:|--:|
| The tests' build, which includes a simulator | 1,030 | 24 |
| A second build of the simulator, by `cargo xtask sim` | 434 | 18 |
| The tests' build, with no `opt-level = 2` for dependencies | 828 | 27 |

**Kept:** the 300 seeds run on the simulator that the tests have built. That step fell from 383 s to 75 s. The second build was the
only one with the sabotage switches, so the lints now turn those on.

**Not kept:** the setting for dependencies also optimises every procedural macro, which is most of what it costs. But without it
the simulator ran 12% slower, and the tests run for far longer than they build. Naming a dozen macro crates one by one would gain
about 2% of the whole.

The rest is real clusters, one at a time. Many take about a minute, which fits the 45 s for which healing gives way to a load
that has just begun. A shorter setting for tests would test something that we do not ship, so they stay as they are.
