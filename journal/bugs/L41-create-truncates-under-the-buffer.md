# L41. A create that emptied a file left a hole under a buffered append

Status: fixed

## How it showed

By reading, and then staged. One descriptor appended to a buffered file while the same client opened it by name with `O_CREAT | O_TRUNC`. The file then began with zeros.

## Cause

A create that met an existing file had a truncate of its own. That drained the buffer but did not keep new writes out of it, so an append went by the old size. Nor did it look at the client's locks.
[D6](D6-append-beside-a-truncate.md) had mended only the truncates that go by id.

## Fix

A create empties no file. The service names the one that exists, and the client empties it as any other open does.

## Test

`a_buffered_append_leaves_no_hole_beside_this_clients_create_that_truncates`, in `node/tests/service/buffered_truncates.rs`.

## Cost

None: the first request was refused before too. `Create` has lost a field, on the wire and in the voters' logs. As in the kernel, a file that is renamed between the two steps is still the one that is emptied.
