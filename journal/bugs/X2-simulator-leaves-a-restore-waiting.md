# X2. The simulator's operator left a restore waiting for a destroyed server

Status: fixed

## How it showed

`stripeline-sim --restores --from 73200771 --seeds 1` failed with "the cluster does not heal". At 2+1, a server was destroyed and replaced, and the metadata was then recovered from a backup.
Every group waited for that server, and `status` asked for `server remove --force`.

## Cause

The simulator was wrong. That wait is the stated cost of [M2](M2-stale-members-confirmed.md): beside two old disks, the silent server could be the only one to know a group's latest members.
But the simulator's operator was still forbidden to use force unless the code had one data fragment.

## Fix

With two data fragments it may now force a server out, but only one that is really destroyed, and that `status` has twice named as awaited because of a restore. Any other wait for force still fails the seed, and the checker judges every byte as before.

## Test

`a_destroyed_server_is_forced_out_after_a_restore_only_if_the_code_is_narrow` in `sim/src/scenarios/restores.rs`. It also demands that 3+2 goes on unaided.

## Cost

None. Only the simulator has changed.
