# C11. A process that exited with buffered writes could not be killed

Status: fixed

## How it showed

With the servers stopped, a process that was exiting outlived `kill -9` until the deadline. This is also the `exit` case of D17.

## Cause

The flush waited for the buffer, and the kernel drops every signal to a process that is already exiting, so the mount could see none.

## Fix

An exiting process stops waiting once the file's buffer has stored nothing for 5 s. That is counted for the buffer and not for the call, so a slow drain is not cut short
and many files share the wait. The writes stay in the buffer: other nodes' opens, and a sync or rename here, still wait for them or report their loss.

## Test

`buffers::a_process_exits_while_the_servers_are_frozen_and_its_writes_are_stored_later` in `crates/cli/tests/cluster`.

## Cost

While the cluster is stuck, a process that never closed or synced a file may be gone before its bytes are on disk. A caller outside the mount's process namespace
cannot be seen to exit, and still waits until the deadline: that is one of the cases of D17, which is open.
