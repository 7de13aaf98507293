# WA3. An open that meets several faults in a row outlasts two deadlines

Status: open

Found by [the promise check](../promise-check.md#after-the-fixes-to-mappings-restores-and-elections), at 9b5a378, in the run `buffered`.

## How it shows

At a deadline of 20 s, six opens on one mount took 45 to 66 s, and all succeeded. They began just after a power cut, so they had to outwait the leases of mounts that had died with permits to buffer.
Their own mount was then held up for 25 s. The opens for reading returned as that ended, after 40 s. Of those for writing, two returned after a stall of two servers, 4 s later, and four after a further cut-off of 19 s.

The run's logs were not kept, so which step those waited in is not known. The scene takes 52 s through two outages and one lease, and 17 s without the outages.

## Cause

An open is several steps: a lookup of each name, the commit, the wait for a recall, and for a writer its own exchanges. Each has a limit of its own. The check allows the whole call two deadlines and 5 s.

## Why it stays

Every step ended within its limit, and the call advanced between the faults. One limit for the whole call would turn these successes into `EIO`, and would fail any long path on a slow network.
Nor is the mount told where a call begins: each lookup and the open are separate requests. So that was not built.

## Test

`known_bug_wa3_…` plays [`wa3.py`](../../testing/scenes/tests/wa3.py).

**Second reading, by a model.** Agreed. The manual already lets a call that keeps advancing take longer, so the check's limit is stricter than the promise.
