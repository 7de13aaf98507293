# FC4. Unmounting for a restore let a running job's rename free the file that it had kept

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

As in [OR12](OR12-name-change-meets-old-tables.md), but the node was unmounted for the restore and mounted again, while its job computed.

## Cause

The service knows that a session is older than a restore by a gap that spans two eras. A clean unmount left no gap. By reading, nor did a killed mount that was restarted within 15 s, and after a salvage the next mount looked for the gaps under the new key.

## Fix

A mount leaves its last contact behind even when it ends cleanly. If the next at that place finds a later era, it adds a gap with no length, at the era's start. No takeover or lapse can lie in that, so it refuses nobody (`client/src/session/origin.rs`).
The file of gaps is named by the cluster's id instead of its key.

A job that goes on through a mount at another path is still taken for a new one.

## Test

`as_root_a_job_that_is_unmounted_for_a_restore_frees_no_kept_file` plays [`fc4.py`](../../testing/scenes/tests/fc4.py).

## Cost

Each place that has been mounted keeps a small file in `/run` until the machine reboots.
