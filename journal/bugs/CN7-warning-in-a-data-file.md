# CN7. The library's warning was written over a data file

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

A program had closed its standard error, and a data file had got descriptor 2. After a stall, the file began with `stripeline: the storage servers do not answer`.

## Cause

The library wrote to descriptor 2, whatever that was.

## Fix

It tells the mount, which logs the reason. Checking that descriptor 2 is still the same file would race with `dup2`, and a write to a closed pipe would kill the program. The library's `getcwd` also opened descriptors in the program's table, and now walks by paths.

## Test

`no_warning_is_written_to_a_programs_descriptor`, also with the C API.

## Cost

A user no longer sees the warning. `getcwd` at depth d passes through d²/2 directories; not measured.
