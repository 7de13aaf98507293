# CN6. A short read wiped the rest of its buffer

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

A direct `read` returned 1,000, and zeroed the other 1,047,576 bytes, while the kernel's size was far.

## Cause

A batch below the kernel's size was read straight into the caller's memory, where holes are filled before the end is known.

## Fix

No size is safe to go by, because another node may truncate at any time. So batches are read into the library's memory, and copied in order up to the end that they met. A read at the position keeps up to 64 MiB back until it has won its race for the position. A longer one [goes through the kernel](WA5-long-read-changes-its-buffer.md).

## Test

`a_short_read_leaves_the_rest_of_its_buffer_whatever_size_the_kernel_keeps`, also with the C API.

## Cost

One more copy of every byte that is read directly, and up to 64 MiB more memory during a call. Not measured.
