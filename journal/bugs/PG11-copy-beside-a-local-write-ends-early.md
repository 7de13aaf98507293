# PG11. A copy ended early beside a write on its own node

Status: fixed, for every caller that can be held

Found by reading, when the documents were [checked against the code](../blind-checks.md).

## How it showed

Another node had added a byte. On root's mount, one thread copied it with `copy_file_range` while another wrote the next. Of 800 such copies, 36 returned 0 and 606 were [refused](D50-copy-refused-midway.md).

## Cause

The kernel cuts a copy off at its size, and only then asks the read gate. If the write raised the size in between, the gate found nothing amiss. It knew of every rise but those of the node's own writes, and the far size.
To refuse copies for those too would have failed `cp` of any file that is open for writing on the same node.

## Fix

A copy that starts at or beyond the least size that the kernel has had since the first open is made to start again, once, unless its thread is known to have begun it after the rise (`fuse/src/kernel/size/rises.rs`). All 800 then gave their byte.

A caller that has a debugger is let through as before, so the race remains under `strace`.

## Test

`as_root_a_copy_finds_no_early_end_if_a_write_on_its_own_mount_…` in `cli/tests/cluster/mounted/gate.rs`.

## Cost

Not measured. Such a copy takes a thread, a stop and a second pass through the gate. A copy of a file that has not grown since its open takes none.
