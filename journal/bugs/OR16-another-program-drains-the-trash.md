# OR16. A program that took every freed block drained the trash

Status: fixed

Found by reading the fix of [SC1](SC1-full-voter-empties-the-trash.md).

## How it showed

Another program kept the servers' disks full, as a growing log does. The trash went a little at a time, though nobody wrote to the file system.

## Cause

Each eviction in the background gave room, and so looked useful.

## Fix

After an eviction, the next for that disk waits until the server itself has refilled half of the room, or a call needs it.

A call that finds no room still evicts. On a full disk, a program that has stopped growing looks just like one that has not, and to refuse would fail a checkpoint for the sake of deleted files.

## Test

`a_program_that_takes_every_freed_block_does_not_drain_the_trash_while_no_call_needs_room`, in the tests of `node`.

## Cost

After another program has grown on a disk, the next write that fills it can wait a few seconds for its eviction.
