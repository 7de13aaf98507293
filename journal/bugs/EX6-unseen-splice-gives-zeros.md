# EX6. A splice gives zeros that nobody wrote

Status: open

## Who found it

Independent testing of the documented limits, by a model, at e16078b.

## How it shows

One node appends. On a mount in a container, a process follows with `sendfile` while others call `fstat`. It gets zeros within seconds, with or without the read gate. 6 of 6 runs, five of them at the first call.
[K1](K1-rare-stale-sizes-and-attributes.md) and [D13](D13-kernel-answers-from-its-caches.md) had taken this for rare, and for impossible to fix.

## Cause

The mount serves the last page padded with zeros, and any `stat` may then raise the kernel's size over the padding while a splice still holds that page.

## Proposed fix

Raise the size only once no splice holds the padded page. `POSIX_FADV_DONTNEED` leaves a page alone while it is held, and `cachestat` shows whether it went. A mapping or an unread pipe also holds it, so the wait needs a limit that fails the call.
None of this is needed on a kernel whose FUSE splices bypass the page cache, which the mount could probe for.

Those two calls were tried on a local disk. The fix itself was not reached.

## Test

`known_bug_ex6_…` plays [`ex6.py`](../../testing/scenes/tests/ex6.py).
