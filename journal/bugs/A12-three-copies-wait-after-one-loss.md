# A12. With three copies, one loss beside restarts stops its groups until an operator acts

Status: open, not tried

## How it showed

At 1+2 the power failed, and one server came back empty. Every call to its groups then failed at the deadline, though both other members had every byte and no write was under way (P1, P11).
Health did not return until `server remove --force` (P21). At `f579b4d` the empty directory ended the wait, which was [O1](O1-empty-directory-beside-an-old-disk.md).

## Cause

A write returns on two copies. If one of those is on a disk that is merely unmounted, and the other disk has gone back in time, the two members that answer know nothing of it. They look exactly as
they do after a power cut that has destroyed the third. So no rule of the readers can serve here and still keep O1 fixed. With two or more data fragments, somebody would know of the write.

## Fix

None yet, but it is not impossible. The two cases differ only on the silent disk and on the one that went back. So before a write returns without its third copy, some other machine must know of it.

| who else knows | verdict |
|---|---|
| The third member: the write waits for it. | One slow or dead server stops its groups' writes (P17, P54). |
| The metadata service, by an epoch that names the member that was left out. | Writes depend on the service (P30). |
| The writer. | It dies in the same power cut. |
| A fourth storage server, which every cluster has. It has a seat that keeps headers only, and a write needs three of the four. | This breaks no promise. Any three that answer include two that knew of the write, and only one has gone back. |

The last has the quorums of 2+2, which the model checks. It is not built or modelled: a seat that holds no bytes would be new to placement, healing and removal, and four servers would have no spare for it.
2+2 gives the same safety today, in less room, and is the default from five failure domains.

## Test

`known_bug_a12_…` in `sim/src/removals.rs`. In `audit/runs`, `copies` meets it whenever it draws a loss beside restarts.

## Cost

None.
