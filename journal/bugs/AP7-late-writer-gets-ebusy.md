# AP7. A write at an old size gave `EBUSY` with no race

Status: fixed

Found by independent testing of users' programs, by a model. e7a6d55 has it too.

## How it showed

A blind mount had an empty file open with `O_APPEND`, and another node wrote it. A program that opened it later was refused a write at offset 0.

## Cause

The mount rules old sizes out after a raise only if the node has a plain writer then.

## Fix

It also does so when a plain writer opens the file (`rule_out_sizes_before_open` in `fuse/src/kernel/size/blind.rs`). A descriptor that drops `O_APPEND` by `fcntl` can still be refused once, as in [BX2](BX2-racing-write-gets-ebusy.md).

## Test

`as_root_an_unseen_writer_overwrites_at_a_size_from_before_its_open`.

## Cost

Such an open takes the inode's lock once. Not measured.
