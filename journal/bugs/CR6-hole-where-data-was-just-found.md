# CR6. `SEEK_HOLE` can give the offset that `SEEK_DATA` has just given

Status: fixed

## Who found it

Independent testing of the data path, by a model, at e16078b, saw it four times under faults. It was then staged in the simulator.

## How it showed

A member had missed a truncate. One seek heard it and found data, and the next did not and found a hole at the same offset. A copier may take such an empty extent for the end of the file.

## Cause

A map is the union of what one read quorum lists, and two quorums can differ about bytes that read as zeros.

## Fix

If `SEEK_DATA` has found data in a provisional map, the next `SEEK_HOLE` from that offset takes its block for data. Only the latest such offset of each file is remembered.

## Cost

None.

## Test

`no_hole_is_found_where_a_member_…` in `sim/src/scenarios/holes.rs`.
It fails with the fix undone.
