# Ending a capability with its descriptor

## The problem

A capability lasted ten minutes, whatever became of its descriptor. So a user who had once been allowed to write a file could go on after closing it and losing that permission.
The fix was to cost nothing for the opens and closes that never issue one.

## Options

None but the last was built.

| option | verdict |
|---|---|
| A shorter life | It is counted by two machines' clocks, which may differ by minutes. |
| The mount tells the file's servers | A server that restarts or takes over a seat has not heard. And each close would cost a message to every server. |
| A fact in the file's groups, like a cut | Durable and inherited, but a checkpoint of 1,024 nodes would leave a row for each node in every shard. |
| A list of ended capabilities, through the service | One user's loop of opens and closes would fill every server's memory. |
| **One row for each mount, through the service** | Chosen. The row says "all my grants up to n have ended, but for these", and rides on the heartbeats. |

## Cost

Closes of descriptors that have issued a capability share one commit for each 100 ms. The capability works until the server's next heartbeat is answered, which is about a second. It could not end sooner than
the kernel reports the close in any case. A server that has just started refuses guests until its first heartbeat is answered.

## A mount that reports nothing

At first the capabilities of a mount that was killed or cut off lasted their ten minutes. A grant now names the mount's lease, and the lapse commits one last row that covers them all. A restore ends the leases of earlier eras without any row.
A mount that is only cut off goes on issuing capabilities under the dead lease. Servers deny those, and do not call them expired, so that the guest goes through the kernel and does not wait for a better one.
Refusing to issue any after 15 s of silence would have been simpler, but would slow every job down during an outage of the service. The mount stops after ten minutes, which bounds how long the row must be kept.
