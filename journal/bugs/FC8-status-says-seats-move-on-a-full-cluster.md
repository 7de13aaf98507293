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
The scene met that in one play of seven at `74c10026`. By reading, three things each kept the seat from going back to its former:

- The former was in the crowded rack, and no change may crowd a domain. A move may now be undone all the same, which leaves the group as if the move had been left out.
- The leader took a server for full only if it had no room at all. But a fragment may not fit in what is left, or may make the engine's ballast grow by a step. The member now reports that it could not heal.
- A former that had given back a seat of any group within the hour got none back. Now only the same group counts.

## Test

`as_root_status_says_that_a_full_cluster_cannot_move_seats_out_of_one_rack` plays [`fc8.py`](../../testing/scenes/tests/fc8.py), which also fails if health does not return.
The tests `a_move_out_of_a_crowded_rack_is_undone_…` in `crates/node/tests/service/drains.rs` stage the stall on every seed.

## Cost

None.
