# Strided reads

## Under `stripeline run`

A guest has no leases, so it cannot read ahead, and each call also asks the mount for a capability. The library left only long sequential runs to the mount, and only while the file had at most eight descriptors there.
So strided reads, and sequential ones by many ranks, were far slower than without it.

| Option | Verdict |
|---|---|
| Read-ahead in the guest | It would need watches, and a thread that answers recalls while the program is stopped. |
| Leave every read under 1 MiB to the mount | Fastest here: scattered reads of 64 KiB took 1.15 s through the mount and 1.73 s around it. But one mount then serves all of a node's ranks even where it cannot read ahead, and that was measured only on three cores. |
| **Leave runs to the mount: sequential or evenly spaced, from the fifth call** | Kept (`bypass/src/read_runs.rs`). |
