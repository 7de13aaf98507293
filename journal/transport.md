# The transport

**The problem.** One storage server takes 128 KiB fragments at GiB/s and 6 KB fragments at 100,000 a second, from
870 connections, inside 256 MiB, and some of its callers are frozen. These choices were made at the desk; only the
result was measured.

**One task for each end of a connection.** Handlers run as futures inside it. A round starts every request that has
been read, collects every reply that is ready, writes once and reads once, so batches form by themselves under load
and nothing waits on a timer.

**Signs of life, not pings.** The first plan had the caller ping a silent server. But a ping queues behind the
caller's own data, for seconds on a slow link, and a server that is applying back-pressure is not reading at all.
So the server speaks unasked, every two seconds, while it is busy with a connection and has nothing else to say.
Silence is counted in timer ticks, so a process that was itself stopped does not blame its peers when it wakes.

**Budgets.** A request is charged before its body is allocated. Charging bytes as they arrive would hold less for a
frozen peer, but can deadlock with every frame half read. So a frozen peer is dropped instead: after 10 s, or 5 s
if others wait for the budget. Each connection also has 32 KiB outside the budget, so small requests always pass.
A reply's size is known only to its handler, which therefore reserves room before it reads the disk. Not polling the
handlers of a caller that does not read would have been simpler, but they may hold what others need.

**Measured**, on one connection over loopback, release build, on a shared machine, one run:

| request | in flight | calls a second | MiB/s |
|---|---|---|---|
| 128 KiB | 32 | 20,264 | 2,535 |
| 6,000 bytes | 128 | 232,429 | 1,330 |
| no bulk | 128 | 464,479 | |
| no bulk | 1 | 40,712 | |

**Known limits.** New connections are tried every second during a partition. But one that is already open, and
survives a partition of under 10 s, resumes only when TCP's own back-off next resends, which can be some seconds
later. Callers that all freeze in the middle of large requests are dropped 64 MiB at a time, 5 s apart.
