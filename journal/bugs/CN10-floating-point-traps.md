# CN10. A program's floating-point traps fired in the library's threads

Status: fixed

Found by independent testing of the connectors, by a model, at e16078b.

## How it showed

With `-ffpe-trap=underflow`, `SIGFPE` in a checkpoint that came 12 minutes after the last.

## Cause

The threads inherited the program's traps, and a server's gauge decays by `exp`.

## Fix

The first thread restores the default environment before it starts the others. The client's code runs only on those: see [deputy](../deputies.md).

## Test

`a_program_may_trap_every_floating_point_exception`, also with the C API.

## Cost

None.
