# Load by job

## The problem

`top` named users and machines, because the servers know those. Three jobs of one user on one node were one row.

## Options

Only the last of each table was built.

| where to count | verdict |
|---|---|
| On the servers, with the job in each request | Every fragment pays for it. Buffered, gathered and read-ahead records belong to several processes. |
| In the mount, with a report every second | 1,024 more requests a second at the leader, in the middle of a checkpoint. |
| **In the mount, with the report inside the lease's renewal** | No new message. The figures are 3 to 6 s old. |

| when to read `/proc/PID/environ` | verdict |
|---|---|
| In each open | It can wait for a page fault, so it needs another thread, and every small file would pay. |
| When the report is made | A `cp` has ended by then. |
| **At the opener's first read or write, with nobody waiting** | One look for each process and report. |

The mount does not see a guest's bytes. A guest could name its call's length when it asks for a capability, but one call of 1 GiB would then show as a spike
and half a minute of silence, and a short read would count in full. So it reports what has landed: each second during a call, and after a call if 100 ms or 32 MiB have gone by.

## Status without a key

A status costs two roll calls of all servers. A limit for each user would still let a job of 1,024 nodes ask 1,024 times at once, and a cache would let `check` pass just after a failure.
So the mount and the leader each ask at most twice a second, and callers share an answer that was asked for after they came.
