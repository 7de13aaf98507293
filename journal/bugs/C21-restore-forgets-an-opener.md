# C21. After a restore, a node could buffer behind the back of a forgotten opener

Status: fixed

## How it showed

By reasoning from C2, and then in the simulator. A node opened a file after the backup was taken. After the restore another node got an exclusive permit, so the first
would have missed its writes until it could reach the service and take its hold again.

## Cause

The restored tables had no hold for that open, and no lapse to mark the file as abandoned.

## Fix

A file records the era in which it was made, and gets no permit in a later one.

## Test

`nobody_buffers_a_file_whose_opener_a_restore_may_have_forgotten` in `sim/src/scenarios/restores.rs`.

## Cost

Files that are older than a restore are written unbuffered. The stored inode gains a field.
