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

## Frames that the sender damaged

**The problem.** Twice in about 30 minutes of fault runs, with 20 servers on links of 48 Mbit/s, a server dropped a
mount's connection: "a frame was damaged or forged on the way". Nothing there corrupts packets, and no call failed.

**The cause** was in `Outbox::give_up_buffer`. When a socket fills, the outbox keeps a copy of what is unsent, if that is
under a quarter of its buffer. The same test resets its offsets once all is sent. But a copy of one to three bytes has
a quarter of zero, and `0 < 0` is false. So the old offsets were applied to the next write, which lost as many bytes
from its start. The next tag then failed, so no wrong byte was accepted. The comparison is now `<=`.

**Wrong guesses.** A first reading of that file found nothing, so we suspected its callers, the AES library's
out-of-place seal, and the kernel's TCP under loss. The fault needs neither that seal nor a capped link, so plain TCP
over those links was not tested.

**Measured** with a throwaway test, one run each: 32 connections on one thread, over loopback with an MTU of 9,000 and
`SO_SNDBUF` of 16 KiB. Frames had random lengths up to 256 KiB, and every byte was compared.

| bulk | frames | connections dropped with `<` | with `<=` |
|---|---|---|---|
| encrypted | 500,000 | 23 | 0 |
| authenticated | 500,000 | 17 | 0 |

**Why no test saw it.** The socket must fill within three bytes of a write's end, and callers survive a lost connection.
`frames_arrive_whole_at_whichever_byte_the_socket_fills` now tries every size of socket up to 2 KiB. Without the fix it
fails at 33 bytes, with the same message.
