# D90. A few calls go by the far size

Status: open

## How it showed

The same commands were run on a mount from before the [far size](../far-size.md), and on one with it. The file had 200 bytes, and was open and written on the same node.

| call | before | with the far size |
|---|---|---|
| `FIONREAD` at offsets 0 and 10 | 200, 190 | 0, -10 |
| `stat --cached=always` | 200 | about 7 × 10^18 |
| `(echo a; ulimit -f 100000; make) > log` | works | `SIGXFSZ` |
| `ulimit -f 100000; (echo a; make) > log 2> log` | works | `SIGXFSZ` |
| `ulimit -f 100000; (echo a; make) > log 2>&1` | works | works |

## Cause

The kernel answers the first two from its own size. `make` sets `O_APPEND` on its output with `fcntl`, and the kernel then checks its own size against the limit before it sends the write. The mount gets no request in any of these.

## Fix

None yet. Neither of these was built:

- Keep the size near while the file has a reader on this node. That would fix `FIONREAD`, but writers that grow the file would then take turns beside any reader.
- Keep it near for writes to descriptors 1 and 2. That would cover `make`, but `dd` and `cat` would again need a look at `/proc` for each write.

## Test

`cli/tests/cluster/mounted/appends.rs`: `known_bug_d90_…`.
