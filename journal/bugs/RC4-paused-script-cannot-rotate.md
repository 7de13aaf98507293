# RC4. After a pause, a live job's `mv new latest` gave `EIO` from then on

Status: fixed

## Who found it

Independent testing of the core, by a model, at 9cbee78. The report was lost, so the case was staged again from one line.

## How it showed

Outside Slurm, a script's node was paused for 25 s while a rank elsewhere wrote `new`. The script's first `mv new latest` succeeded, and each later one gave `EIO`.

## Cause

Each `mv` is a new process, so the rank does not count as its sibling, and might be a standby. A sleeper may move such a taker's file, but may replace it only after opening it for writing.
The first `mv` thus made `latest` a file that the script could not replace. A rank on the script's own node did not lift that either, because an open that needed no leave was not noted.

## Fix

Once any session that slept through a takeover has been let rename the inode, or open it for writing, that takeover is *joined* (`meta/src/namespace/takeovers.rs`). A successor's takeover still refuses both.

Counting the script's session as a sibling of the ranks was not built. It would help only ranks that start within 4 s of the script, and would let that script overwrite a standby that did.

## What is left

Outside Slurm, a script still cannot delete or replace a file that a rank made during its lapse, if nobody from a lapsed node has written or renamed that. It includes the files below a directory that it has renamed. That is [RQ1](RQ1-live-job-is-taken-for-an-old-one.md).

## Test

The two `a_paused_script_…` in `crates/node/tests/service/takeovers.rs`, and [`rc4.py`](../../testing/scenes/tests/rc4.py) on real processes.

## Cost

An old job that has moved a standby's checkpoint aside can delete it afterwards ([EX17](EX17-old-job-looks-like-a-rank.md)). It could already take that checkpoint's name.
