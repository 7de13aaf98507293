# M12. After a restore, file ids were unique only by chance

Status: partly fixed

## How it showed

With two leaders forced to draw the same number, a new file showed a forgotten one's bytes.

## Cause

Ids counted from a random place, and only those that the tables knew were skipped.

## Fix

The top four bits of an id are the era (`meta/src/namespace/ids.rs`), so no id from the last fifteen eras can come again.

Chance remains for the sixteenth, and for a restore by hand that no server's stamp reveals. Such a restore forgets at most a second's ids.

That could be closed too, and has not been tried: ids would count from where the tables end, plus a gap, and a leader would hand out none beyond the gap until most servers had stored a stamp that reveals them.

## Test

`a_restored_leader_repeats_no_file_id_even_if_it_draws_the_same_number`, in the tests of `meta`. `known_bug_m12_…` beside it shows what is left.

## Cost

A draw has 48 bits where it had 52, so an overlap after an unnoticed restore is 16 times likelier: about 1 in 280,000 for a billion later files.
