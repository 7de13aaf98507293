# KE5. `copy_file_range` dropped stores to other bytes of the page

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

One process stored to the start of a page, and another copied into its end. About one synced store was lost for each copy.

## Cause

After the reply, the kernel discards the target's pages with no write-back.

## Fix

If the target is open with `O_RDWR` on this node, and is mapped or would be left with a partly copied page, the mount answers `EOPNOTSUPP`. The kernel then copies by plain writes.
Holding faults instead would deadlock, because the discard waits for a page that is being read.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_copy_into_a_page_…`.

## Cost

Not measured. Such copies go in writes of 64 KiB, and their source gets `O_DIRECT`, as for any splice.
