# E8. With the reserve taken, one failed append made its whole file unreadable

Status: fixed

## How it showed

Something else filled a disk, and left a quarter of the reserve. An append failed, beside a restart or a server that was down. From then on `stat`, reads of old bytes and `truncate` all failed at the deadline.

## Cause

The append was on k members, and could not be ruled absent. The settler could not fill it in, because a fill may take only half of the reserve. It decided the size, so every open waited.
The file was extended only over writes that could not be decoded.

## Fix

Members report their room in each poll. A file is now also extended over a write that could be filled in but for a full member, three seconds into the epoch, with the new bytes noted as
unwritten ([L6](L6-failed-write-leaves-zeros.md)). That takes a few rows and no fragment. Only the write's own bytes wait, a truncate ends that, and `status` says that a write awaits room.

## Test

`a_file_whose_last_write_awaits_room_can_be_measured_read_shortened_and_deleted`, in `sim/src/scenarios/doubts.rs`.

## Cost

A field each in `Polled` and `SeatReport`. If the write is ruled out later, as when a member that was only cut off returns, its bytes fail to read until they are written again or cut off.
These rows share the allowance of truncates on a full disk. Once that is spent, a file with such a write can only be deleted, until there is room.
