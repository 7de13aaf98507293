# A2. Copies, polls and `io_uring` fail or wait if the file's last byte cannot be read

Status: open, not reached

## How it showed

By reading the code, beside [A1](A1-seek-needs-the-last-byte.md). If a file ends in a write that is in doubt, or that was dropped, a short `copy_file_range` of its saved bytes gives `EIO`, and
`poll` reports an error. A call through `io_uring` waits until the byte can be read, and asks the servers for it without a pause if it is unwritten. No answer is wrong.

## Cause

`catch_up_size` raises the kernel's size by storing the file's last byte. A1's `stat` needs the caller's descriptor, which `io_uring` does not show.

## Fix

None yet. For a dropped write it would be enough to store the last byte that can be read, because the size need only cover the writes that have returned.

## Test

`known_bug_a2_saved_bytes_can_be_copied_from_a_file_whose_last_byte_is_in_doubt`.

## Cost

None.
