# D7. An append that gave `EINTR` had happened

Status: fixed

## How it showed

On a mount in its own process namespace, a slow append was interrupted by a caught signal. The program repeated it, and the line was there twice.

## Cause

The mount cannot see which signal such a caller has. It gave up any slow request at any signal, though the request might still take effect.

## Fix

For such callers, only reads, lookups, and requests for the attributes of a file that is not open are given up (`Door::answer_question`). `EINTR` then means that nothing happened.
Attributes of an open file are left out because the kernel asks for them at the end of a creating `open`.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `as_root_a_caught_signal_does_not_interrupt_an_append_…`. It fails without the fix.

## Cost

In any other request, such a caller cannot be killed until the cluster answers or the deadline passes: see [D17](D17-unkillable-waits.md).
