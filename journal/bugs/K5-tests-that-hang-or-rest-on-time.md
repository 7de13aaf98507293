# K5. Two tests depended on the machine's speed, and a test that hung was never ended

Status: fixed

## How it showed

`a_user_with_many_connections…` failed when it was short of CPU. `a_late_servers_tombstone…` slept for 5 s, which a busy machine could outlast. A test that hung would have held CI until its own limit, and left no name.

## Cause

The first test sent each request only after an earlier one was answered, so a slow client let the server's queues run dry, and there was no contest left to measure. The second had no way to see that a server had a tombstone.
`xtask run-tests` waited for each test without a limit.

## Fix

The first test sends all its requests at once, and keeps its bound. The second asks each of its three servers to look the file up, until it answers that the file is deleted. A server gives that answer only once the
tombstone is on its disk, so this is stricter than the sleep. `xtask` kills a test after 20 minutes, and names it.

## Test

The two tests themselves, in `cli/tests/cluster`, and `xtask/tests/run_tests.rs` for the limit.

## Cost

None.
