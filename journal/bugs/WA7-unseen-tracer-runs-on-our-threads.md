# WA7. A tracer that the library does not detect runs on its threads

Status: open

Found by reading. It is what is left of [CT3](CT3-trace-lands-in-a-data-file.md) and [WA6](WA6-wrapped-memcpy-runs-on-our-threads.md).

## How it shows

Under `stripeline run` or the C API, a program's own `clock_gettime` is called on the library's threads. So is code that a tool has patched into libc.
If it writes to a descriptor that it knows by number, the bytes can land in a data file, as in CT3.

## Cause

Those threads have their own table of descriptors. The library looks for replacements of 35 functions in the symbol tables, and a patch shows in none.

## What was tried

WA6 lengthened the list. It could have every function that the library imports, but programs replace some for harmless reasons, as `bash` does `getenv` and a fake clock does `clock_gettime`, and would lose the direct path.
No list finds a patch, which can also be made after the threads have started.

## Test

`known_bug_wa7_…` in `cli/tests/cluster/mounted/applications/surroundings.rs`.

**Second reading, by a model.** Agreed that no list finds a patch. Not agreed for replaced functions: the full list would close that case, and costs only the direct path. The bug can spoil a file, and that was not tried.
