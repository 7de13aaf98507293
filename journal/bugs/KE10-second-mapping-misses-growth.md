# KE10. A second mapping of a growing file got `SIGBUS`

Status: fixed

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

A program mapped a growing file, closed it, and mapped it again. In 5 mappings of 48 the kernel's size stayed one write behind.

## Cause

The task that follows the end kept the open file alive, so the last `RELEASE` did not count as the last. The next first fault found the file followed already, and did not measure it.

## Fix

A `RELEASE` is the last if the kernel has no other open file of that node, whatever tasks still use one. Exemptions and append turns end by the same test.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_file_that_is_mapped_again_…`.

## Cost

None.
