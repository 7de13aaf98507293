# K3. A revived record may stay undecided for ever

Status: partly fixed

## How it showed

In the model only: `lock-move-1+2` failed S4, and was run without it. A lock holder's late write reaches only a former. The former's successor restarts, reads its book, and copies the fragment.
The settler gives the record to one member just before the group learns that the epoch is settled. With every member up, the record is then neither filled in nor dropped.

## Cause

A record of a settled epoch is dropped if all n members vouch that they have no mark on it. A member that is entrusted with a record never counts as lacking it, and so was taken not to vouch either.

## Fix

Such a member now vouches once it has read its formers' books, or they are lost, because it then has any mark that its seat can still have. It counts as blank, since a former may have lost its disk.
It reads those books even if it has caught up. `lock-move-1+2` now passes every property.

## What is left

- Two entrusted members are two blank ones, so the record still stays undecided. Likewise if the former was let go, to serve as a spare, before the record was dropped. To count them in full, a member
  would have to keep on disk that its formers had lost nothing. That was not modelled.
- A second old disk can make a revived record complete before it has been dropped again. That is two unhealed losses in one group, which no promise covers.
- The wait of 61 s in an early audit (`docs/AUDIT.md`) left no logs, and was not looked into.

## Test

`model/check lock-move without-entrusted-vouching`. In `store/src/chores/decide.rs`: `a_revived_record_is_dropped_once_the_member_that_is_entrusted_with_it_has_read_its_former`, and `known_bug_k3_…` for what is left.
Both judge given votes. The sequence has not been staged on simulated machines.

## Cost

A field in `Polled`.
