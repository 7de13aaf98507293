# WA7. A tracer that the library does not detect runs on its threads

Status: open, for a patch in libc's code. It is fixed for replaced functions.

Found by reading. It is what is left of [CT3](CT3-trace-lands-in-a-data-file.md) and [WA6](WA6-wrapped-memcpy-runs-on-our-threads.md).

## How it shows

Under `stripeline run` or the C API, a program's own `clock_gettime` was called on the library's threads. So, still, is code that a tool has patched into libc.
If it writes to a descriptor that it knows by number, the bytes can land in a data file, as in CT3.

## Cause

Those threads have their own table of descriptors. The library looked for replacements of 35 functions in the symbol tables, and a patch shows in none.

## Fix

The list of 35 is gone. The library reads its own dynamic symbols, about 190, and takes the direct path away if an object that the loader prefers to libc defines any of them (`bypass/src/interposers.rs`). A new import is covered with no edit.

Four kinds of match had to be left out, or ordinary programs would have lost the direct path:

| match | why it is harmless |
|---|---|
| Variables, such as `stderr` | Every executable that uses one has its own copy. |
| Imports that are not libc's, such as `pow` and `_Unwind_Resume` | They always come from another library, and Intel's compilers bring their own `pow`. |
| The vDSO's `clock_gettime` | The loader binds nothing to it. |
| `libpthread` and `librt` before glibc 2.34 | They are parts of the C library. That is from memory for `librt`: no old glibc was run. |

`bash` replaces `getenv`, so its own large writes now go through the kernel. Its children's do not.

## What is left

A patch shows in no symbol table. Comparing libc's code with its file would find one that was made before the first large call. But Open MPI and UCX patch `munmap` in every rank, so the main job would lose the direct path. It was not built.
Before glibc 2.34, a replacement of a function that only `libpthread` has, such as `pthread_create`, is not noticed either.

## Test

In `cli/tests/cluster/mounted/applications/surroundings.rs`: `a_function_that_a_program_replaces_…`, `a_program_that_has_its_own_mathematical_functions_…`, and `known_bug_wa7_…`, which now patches `clock_gettime`.
