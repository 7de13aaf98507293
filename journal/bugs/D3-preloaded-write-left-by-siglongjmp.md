# D3. A preloaded write that was left by `siglongjmp` went on

Status: partly fixed

## How it showed

A timer's handler jumped out of a large `pwrite` under `stripeline run`. The program reused its buffer, and wrote and fsynced the last page.
The file ended up with tens of megabytes that no call had written, over that page too.

## Cause

The calling thread waited with its signals open, while the library's threads held the address of its buffer. The kernel runs no handler until such a call is over.

## Fix

The preload library and the C API block every signal that has a handler for the length of a call on a mount (`direct/src/signals.rs`), and unblock them
as their last step. Signals with no handler stay open, so `SIGTERM`, Ctrl-C and Ctrl-Z act at once, also while the call waits in the kernel.
The handlers are looked up as the call begins, so one that another thread installs during the call is not held back.
If that one jumps out of the call, the bug is back (`known_bug_d3_…` in `direct/src/signals.rs`). Blocking every signal would close that, but `SIGTERM` and Ctrl-C would then wait for a stalled call.
The preload library could instead make `sigaction` wait for the calls that are under way. That has not been tried.

## Test

`a_signal_handler_that_never_returns_runs_only_after_the_write`, and `a_signal_with_no_handler_still_ends_a_stalled_write` for the trap.

## Cost

About 60 more system calls, none of which leaves the kernel, for each call of 32 KiB or more on a mount. A handler waits for a stalled call, as it does without the library.
