# C9. A C API write was only buffered

Status: fixed

## How it showed

`stripeline_pwrite` returned on a buffered file, the mount was killed, and the bytes were gone. The header says that they are on disk.

## Cause

A file with a permit gets no capability, so the library fell back to a plain `pwrite`.

## Fix

A write that went through the kernel ends with one `fdatasync` for its whole list of ranges. That makes the header true on other file systems too.

## Test

`capi::a_write_to_a_buffered_file_survives_the_mount_once_it_has_returned` in `crates/cli/tests/cluster`.

## Cost

Such calls wait for the disks, as on an unbuffered file.
