# N3. A set-uid bit survived another node's write

Status: fixed

## How it showed

A user had a file open for writing. Another node set its set-uid bit, and the user's next write left the bit standing.

## Cause

A write asks the service nothing, so a mount cleared only the bits that it had seen.

## Fix

Such a `chmod` recalls the [lease](../inode-leases.md) on the file's mode from every node that has it open, and returns once they have fetched the new mode. Refusing the `chmod` was the other option, but it would fail builds that work on a local file system.
An open now goes by the mode that the service judged it by, and older attributes cannot make the mount forget a bit.

A process that already has a capability writes past its mount, and a node that is cut off hears of the bit only when it returns. SECURITY.md says so.

## Test

`permissions.rs`: `as_root_a_write_clears_a_set_uid_bit_…`.

## Cost

One more request for such a `chmod`, which waits for a lapse if a dead node had the file open.
