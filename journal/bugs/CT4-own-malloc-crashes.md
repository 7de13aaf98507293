# CT4. A program with its own `malloc` crashed under `stripeline run`

Status: fixed

Found by independent testing of the clients and connectors, by a model, at e7a6d55.

## How it showed

A program with one thread replaced `malloc` with one that takes no lock. Writes of 4 MiB ended in `SIGSEGV` or `SIGABRT` in 6 of 15 runs.

## Cause

The library's threads all called that `malloc` at once.

## Fix

Such a process keeps to the kernel: see [CT3](CT3-trace-lands-in-a-data-file.md), which also has the cost.

## Test

`a_function_that_a_program_replaces_runs_only_on_its_own_threads`.
