# S5. A guest's lookups took a server's memory without bound

Status: fixed

## How it showed

One connection sent 14,000 small lookups of a chunk with 2,000 records, and read the answers slowly. The server grew from 22 MiB to 1 GiB in 7 s.

## Cause

Each lookup built its list of records first, and then waited with it for a turn and for room. Only file data was reserved. Measures had the same shape.

## Fix

The lists of one user's lookups and measures are charged to a budget of 16 MiB until they are encoded (`Share::list`). A list's length is known only once it is built,
so while one waits for room no other is begun. A user's guests and mounts have a budget each.

That was not enough. A fragment of five bytes was charged as five bytes, and kept the 4 KiB in which it was read, so such lookups still took 600 MiB. Short reads are now copied out, and each part
of an answer is charged for its bookkeeping. Unwritten ranges count among the lists too. And a chunk gives back the room of its forgotten intents, which could be 64 times what was counted.

## Test

`lookups_that_wait_for_room_take_a_bounded_part_of_a_servers_memory`, on a seat whose fragments are not empty, the test after it, and `a_chunk_that_was_crowded_keeps_no_room_that_is_not_counted`.

## Cost

A lock and a semaphore for each lookup, and a copy of each read below 16 KiB.
