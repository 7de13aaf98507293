# D3. A preloaded write that was left by `siglongjmp` went on

Status: fixed

## How it showed

A timer's handler jumped out of a large `pwrite` under `stripeline run`. The program reused its buffer, and wrote and fsynced the last page.
The file ended up with tens of megabytes that no call had written, over that page too.

## Cause

The calling thread waited with its signals open, while the library's threads held the address of its buffer. The kernel runs no handler until such a call is over.

## Fix

A read or write that goes straight to the servers blocks every signal before it first asks the mount, and unblocks them as its last step (`bypass/src/signals.rs`).

The first form blocked only the signals that had a handler, and the rest only during the transfer. Another thread could install a handler later, and its jump left a `write` with the position moved and nothing written,
or with a lock of the library taken. It also let `SIGTERM` through once a second, and a handler could be installed in that instant. The kernel has no mask that admits a signal's default action and holds back a later handler,
so now none is let through. A call ends early instead:

- Once a second, a transfer looks for a signal that has come, has no handler, and ends a program. It then fails with `EINTR`, gives its range of the position back, and unblocks the signal, which ends the program.
- The mount does the same for the two questions that wait for the cluster: for buffered writes, and to announce that a file has grown (`fuse/src/dispatch/interrupts.rs`). If the program itself keeps that signal blocked, the call goes on through the kernel.

The C API's other functions, and its calls that go through the kernel, are plain system calls, which a jump cannot leave half done. They block only the signals that have a handler, so `SIGTERM` ends them at once.

## Test

`a_signal_handler_that_never_returns_runs_only_after_the_write` and the two tests after it, and the unit test in `bypass/src/signals.rs`. The two named `a_signal_with_no_handler_…` guard against a call that cannot be ended.

## Cost

Two more system calls for each preloaded call of 32 KiB or more on a mount, and about 60 for each call of the C API. A handler waits for a stalled call, as it does without the library.

If no other thread takes it, a signal that ends the program acts about a second late, or up to 5 s in a process's first call. It waits for a mount that is paused, as it did before. It waits until the deadline if the cluster is stalled and either
the mount cannot see the caller, or the call had to be finished through the kernel. Ctrl-Z waits for the end of the call. `SIGKILL` and `SIGSTOP` are never blocked.

A program sees the `EINTR` only if it gives that signal a handler after it has come. As with any failure, the write may have taken effect in part.
