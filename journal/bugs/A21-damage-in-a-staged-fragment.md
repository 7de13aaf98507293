# A21. A bad sector in a staged fragment was forgotten, and health said ok

Status: fixed

## How it showed

The tests of bad sectors failed now and then, when a slow member had only staged the fragment that they spoiled. A reader met the bad sector, and nothing was healed.
The tests were changed to wait for that member, and the review of that change found the system at fault too.

No answer was wrong. But the record had one fragment fewer than `status` said, until the next read or the scrubber, which takes three days for each TiB.

## Cause

A read reported damage only in a fragment that belonged to a record's entry. When the record or its mark came, the entry took the staged fragment as a sound one.

## Fix

The staged row remembers the damage. The entry takes the fragment as before, and loses it in the same step, exactly as if a read had met the damage at that moment. So it is counted and healed.
It is not freed, because its other blocks may be needed to decode.

## Test

`damage_that_is_found_in_a_staged_fragment_…` in `store/src/shard/tests.rs`, for each way in which a record can come.
`a_bad_sector_that_a_reader_met_…` in `sim/src/scenarios/disks.rs` stages it in a cluster. Without the fix, the fragment is still damaged five seconds after its member has come back.

## Cost

The staged row has one more byte, which changes the disk format.
