# A12. With three copies, one loss beside restarts stops its groups until an operator acts

Status: open, not tried

## How it showed

At 1+2 the power failed, and one server came back empty. Every call to its groups then failed at the deadline, though both other members had every byte and no write was under way (P1, P11).
Health did not return until `server remove --force` (P21). At `f579b4d` the empty directory ended the wait, which was [O1](O1-empty-directory-beside-an-old-disk.md).

## Cause

A write returns on two copies. If one of those is on a disk that is merely unmounted, and the other disk has gone back in time, the two members that answer know nothing of it. They look exactly as
they do after a power cut that has destroyed the third. So no rule of the readers can serve here and still keep O1 fixed. With two or more data fragments, somebody would know of the write.

## Fix

None yet. Only the writers can change this: a write would have to wait for all three copies, or for a new epoch that records which member it left out and that cannot itself go back in time.
The first makes every slow or dead server stop its groups' writes. The second puts the metadata service on the path of a write. Until then, 2+2 avoids it, and is the default from five failure domains.

## Test

`known_bug_a12_…` in `sim/src/removals.rs`. In `audit/runs`, `copies` meets it whenever it draws a loss beside restarts.

## Cost

None.
