# D3. A preloaded write that was left by `siglongjmp` went on

Status: partly fixed. No write goes on after a jump, but a handler that is installed during a call can still leave that call

## How it showed

A timer's handler jumped out of a large `pwrite` under `stripeline run`. The program reused its buffer, and wrote and fsynced the last page.
The file ended up with tens of megabytes that no call had written, over that page too.

## Cause

The calling thread waited with its signals open, while the library's threads held the address of its buffer. The kernel runs no handler until such a call is over.

## Fix

The preload library and the C API block every signal that has a handler for the length of a call on a mount (`direct/src/signals.rs`), and unblock them
as their last step. Signals with no handler stay open, so `SIGTERM`, Ctrl-C and Ctrl-Z act at once, also while the call waits in the kernel.

The handlers are looked up as the call begins, and another thread may install one later. So for as long as the library's threads have the buffer, the caller blocks every signal. Once a second it lets through
those that have come and still have no handler. A new handler whose signal came meanwhile runs at the end of the call.

## What is left

Before and after the transfer, the call asks the mount through the kernel, and such a new handler can run there (`known_bug_d3_…` in `direct/src/signals.rs`). Nothing has the buffer then. But a jump leaves the call
half done: a `write` may have moved the position and written nothing, and a lock of the library may stay taken.
The kernel has no mask that admits a signal's default action and holds back a later handler. So to close this, `SIGTERM` and Ctrl-C would have to wait for every stalled call of the C API, until its deadline.
Making `sigaction` wait for calls would do the same to whoever installs a handler, and would miss raw system calls. Neither has been built.

For the same reason, a handler can run in the transfer if it is installed in the microseconds in which its signal is let through. That signal had come before there was a handler, and was due to end or stop the program.

## Test

`a_signal_handler_that_never_returns_runs_only_after_the_write` and the test after it, and `a_signal_with_no_handler_still_ends_a_stalled_write` for the trap.

## Cost

About 60 more system calls, none of which leaves the kernel, for each call of 32 KiB or more on a mount. A handler waits for a stalled call, as it does without the library.
If no other thread takes it, a signal with no handler acts up to a second late during a transfer, or once the mount has answered, if that is paused. `SIGKILL` and `SIGSTOP` are never blocked.
A paused mount kept a signalled program from ending or stopping before this too, so the second is the only cost that was seen.
