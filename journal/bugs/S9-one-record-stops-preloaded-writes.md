# S9. One record stopped all later preloaded writes to a file

Status: fixed

## How it showed

A user who could write a file sent one record with the highest counter or time that servers took from a guest. The owner's preloaded writes then failed
with `EACCES`, even after that user had lost access.

## Cause

The limit was fixed, and bound honest guests too. They must go one higher.

## Fix

The limit is a year ahead of the server's clock, so there is room above any guest's record a moment later. A server's clock may still be behind another's, and a
mount's may be wild. So when servers deny a guest's write, the library makes that write through the kernel.

## Test

`no_record_of_a_guest_stops_the_writes_of_the_preload_library` and the test after it, in `crates/cli/tests/cluster`.

## Cost

A process whose clock is more than a year ahead of the servers' writes through the kernel.
