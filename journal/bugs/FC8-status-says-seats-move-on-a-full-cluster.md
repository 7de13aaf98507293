# FC8. On a full cluster, `status` said for ever that seats were being moved out of one rack

Status: fixed

Found by independent testing of the operator's tools, by a model, at 7b02332.

## How it showed

Three of eight servers that were 85% full were restarted with one `--domain`. No seat moved, and `status` said that they were being moved, though that rack's loss would have lost data.

## Cause

Since [CI1](CI1-seat-moves-to-a-full-server.md), a move is left out if its taker has no room. The finding said the same whether or not any move was planned.

## Fix

It now says that room is lacking, or that a server is down, if that is why nothing moves. The move itself stays left out, because it could not end. Health stays `ok`, as it does with too few domains.

The scene later failed once in another way. A move had begun, and stood with 2 MiB to go on a server that was 93% full, so `status` again said that seats were being moved.
By reading, a rebuild may not fill the last twentieth of a disk, and the seat goes back to a full former only if the taker has no room at all. The finding now names the lack of room whenever a taker is nearly full.
**Such a move still waits, and the cluster is degraded, until room is made.** That case has no test of its own. The scene met it in one play of seven at `74c10026`.

## Test

`as_root_status_says_that_a_full_cluster_cannot_move_seats_out_of_one_rack` plays [`fc8.py`](../../testing/scenes/tests/fc8.py).

## Cost

None.
