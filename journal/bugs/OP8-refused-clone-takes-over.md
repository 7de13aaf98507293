# OP8. Under the shipped units, a refused clone takes over when the original reboots

Status: fixed

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it shows

A copy of a server's directory is refused, and its unit starts it again every 2 s. While the original is off, the stale copy becomes that server and voter, with health ok. The original is then the one that is refused. 2 of 2 runs.
That is one old disk, and a load saw no error or wrong byte. Two such clones could lose a write, as in [EX3](EX3-two-old-disks-undo-a-synced-write.md).

## Cause

The refusal exits with 1. The units have `Restart=always`, and `RestartPreventExitStatus=2`.

## Fix

A node that is refused as a copy leaves the file `refused-copy` in its directory, and does not start while that is there. An exit status that the units do not restart would not have outlasted a reboot.

## Test

`as_root_a_refused_clone_does_not_take_over` plays [`op8.py`](../../testing/scenes/tests/op8.py). It runs no systemd, but restarts the clone by the unit's settings.

## Cost

To use a refused directory after all, an operator must delete that file.
