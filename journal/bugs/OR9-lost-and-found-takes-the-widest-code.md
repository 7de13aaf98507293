# OR9. Small files in `lost+found` can keep a code from being removed

Status: fixed

Found by independent testing of the operator's tools, by a model, at e7a6d55.

## How it showed

After a restore, `fsck` gave a small file a code that it never had, and `code remove` was refused.

## Cause

Any code fits a file of one chunk, and the widest is tried first.

## Fix

The first chunk's own code is tried first.

## Test

`as_root_a_linked_file_keeps_no_unused_code_in_use` plays [`or9.py`](../../testing/scenes/tests/or9.py).

## Cost

If such a file grows, it keeps its first chunk's code, which can be narrower than the cluster's. `migrate` changes that.
