# Evidence of a synced write

## The problem

[EX3](bugs/EX3-two-old-disks-undo-a-synced-write.md): at 2+2 a write is on A, B and D. A and B go back in time before the service has [their positions](old-disks.md), and D is silent. A, B and C then serve the old bytes.
Only one fragment is left, so no rule can bring the write back. The aim is an error in place of a wrong answer.

## Options

All but the last were only reasoned about.

| option | verdict |
|---|---|
| Restarted members wait for m + 2 witnesses | At 2+2 that is everybody. A, B and C have the same disks as after a power cut that destroyed D, so one loss would need an operator. |
| Other storage servers keep the positions | Four servers have no others, and 2+2 is their code. In larger clusters a restart must hear a keeper that is not old, and may hear only half of the servers. So each `fsync` would need more than half, and two more. |
| Each acknowledgement waits until its position is known elsewhere | It covers unsynced writes too, but adds a round to every write. [A30](bugs/A30-three-copies-vouched-for-wrongly.md) removed such a mechanism. |
| Every `fsync` calls the service | It puts the service on the healthy data path. |
| **`fsync` waits for k + 2 holders, and otherwise calls the service** | Chosen. The service already tolerates old disks among its voters, and every server registers there before it answers. |

## The rules

- Each acknowledgement carries its server's position. The client delivers those, because a holder may be cut off from the service, or dead by the time of the `fsync`.
- k + 2 tentative holders are not enough. Two old disks and one tentative holder outvote an offer while another member is silent. So `fsync` sends the marks, and waits until they are on disk.
- A file's size rests on its width, so a widening has the next `fsync` hear the whole first group too.
- A writer's `close` does all this too, because another node may be the one to call `fsync` ([CR2](bugs/CR2-another-nodes-fsync-leaves-no-evidence.md)).
- A guest hands its positions to its mount. Servers sign them, since an invented one would make a sound disk count as old.
- The state is kept for each client, and not for each file, so that it covers descriptors that are closed by then.

## What is left

**The service is down.** Take four servers and a metadata node, and lose that node and C. A, B and D are then the only machines that can store anything. To be safe, `fsync` would have to fail, and the brief has a checkpoint go on beside just those two losses.
Since storage servers vote, nearly every outage of the service leaves some group degraded. So `fsync` waits 5 s, once, and the client delivers the positions when the service is back. A service that is short of room skips them, as it does those of heartbeats.
To fail instead is a small change in `Servers::sync`. Keeping positions on other servers as well would narrow this in larger clusters, and was not built.

**A guest's marks** are in its own process, which a mount's `fsync` cannot reach. They leave within 1.5 s, or when it exits.
Wrapping `fsync` in the library would miss `O_DSYNC`, raw system calls and other processes. To cover those, every direct write would need a second round, or every `fsync` a call to the service.

**A descriptor that is still open on another node.** Only that node knows whether a member has missed its write. The node that syncs could ask the members, but beside other writers they always differ, so a healthy `fsync` would have to call the service.
The writer could report unasked, but that only shortens the window, and has plain writes call the service.

**One parity** has witness sets of two, so two old disks defeat it however many hold the write. It relies on the heartbeats alone.

**Disks that go back before the `fsync`** lose a write that was not synced yet, and that `fsync` does not report it.
