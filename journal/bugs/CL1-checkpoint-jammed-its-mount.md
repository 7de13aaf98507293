# CL1. One user's checkpoint jammed its node's mount

Status: fixed

Found by independent testing of the clients, by a model, at e16078b.

## How it showed

While 96 ranks wrote 8 MiB calls faster than the link carried them, every other request waited 5 s. Other nodes got `ETXTBSY` for files that had been closed, and `sendfile` gave `EIO`.

## Cause

All threads that read the kernel's requests waited for the write budget. Every request then queued behind all the ranks' writes, and timers took that delay for a fact.

## Fix

The last free reader never waits. It parks its write in a local file, as all do when several users are active. The timers are unchanged, so the jam can return if the mount's `$TMPDIR` is full.

## Test

`as_root_other_calls_overtake_the_writes_of_a_checkpoint`.

## Cost

With more than about ten calls of 8 MiB under way on a node, the rest are copied through a local file. Not measured.
