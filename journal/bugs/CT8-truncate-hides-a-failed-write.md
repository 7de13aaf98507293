# CT8. A truncate hid a failed write from `fsync`

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A quota was full for a moment, and stdio dropped a buffer. Its shorter last buffer took that place. `fflush`, `ftruncate` at the position, `fsync` and `fclose` all succeeded, and the file had 687 of 1,200 lines.

## Cause

A repeat was judged only once the whole failed range had been written again. The truncate removed the rest of the range, and the unfinished comparison was forgotten. Any truncate also cleared the verdict on an append.

## Fix

A comparison that has begun and not ended counts as a mismatch, however the rest of the range went away. A truncate clears it only if it removes the new bytes. After an append, only a truncate to 0 is known to.
Since [DI7](DI7-equal-buffer-passes-for-a-retry.md), every repeat counts as a mismatch.

## Test

`a_truncate_hides_no_other_bytes_that_it_leaves_in_the_place_of_a_failed_write`.

## Cost

A program that repeats only a part of a failed `write`, and cuts off the rest, has one more `fsync` fail.
