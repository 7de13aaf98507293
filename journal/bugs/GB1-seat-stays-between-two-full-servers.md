# GB1. A seat stayed between two full servers

Status: fixed

Found by `a_drain_that_has_run_out_of_room_can_be_cancelled`, when other changes gave its seeds other dice. At `651906b3` it fails on seed 9.

## How it showed

A drain moved a third server's seat too, to keep the load even. Both that server and the taker then filled up. The drain was cancelled, but that seat kept its former, and the cluster stayed degraded until room was made. No data was at risk.

## Cause

Since [MP8](MP8-small-server-gets-too-much.md), a seat that its taker cannot hold goes back, but only to a former with more room and a twentieth of its disk free.

## Fix

A former needs no room for the fragments that it has kept: they move over in its index. So if the taker is full, the seat goes back to a full former too (`returns::overflows`).
It cannot pass to and fro, because that needs a former that has not itself had to give a seat back in the last hour.

## Cost

If the file was written during the move, the former lacks those fragments, and the seat again waits for room. A new leader has forgotten who overflowed, and may move it once more.
