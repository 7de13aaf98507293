# A2. Copies, polls and `io_uring` fail or wait if the file's last byte cannot be read

Status: fixed

## How it showed

By reading the code, beside [A1](A1-seek-needs-the-last-byte.md). If a file ends in a write that is in doubt, or that was dropped, a short `copy_file_range` of its saved bytes gives `EIO`, and
`poll` reports an error. A call through `io_uring` waits until the byte can be read, and asks the servers for it without a pause if it is unwritten. No answer is wrong.

## Cause

The mount raised the kernel's size by storing the file's last byte in the page cache, and so had to read that byte.

## Fix

`fuse_notify_store` raises the size before it copies the bytes. So the mount now sends a store whose one byte is at an address that is not mapped (`grow` in `fuse/src/kernel/notices.rs`). It fails with `EFAULT`, and leaves
the size raised and the page cache as it was. No byte of the file is needed, so A1's timer is gone too. A cached last page that is padded with zeros is evicted first, where it used to be filled in.
A poll for `io_uring` that fails now pauses before it tries again.

This rests on the order of two steps in the kernel. A mount tries it on an empty hidden file when it starts (`try_raising`). If the size does not rise, it logs an error, and the calls that need a raise give `EIO`.

## Test

`saved_bytes_can_be_copied_and_polled_in_a_file_whose_last_byte_is_in_doubt`, which gives `EIO` without the fix. A last byte that is unwritten has no test of its own.

## Cost

None. A seek, poll or copy reads one byte less. A guest's `Question::Grown` has lost its byte.
