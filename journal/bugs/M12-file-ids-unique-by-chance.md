# M12. After a restore, file ids were unique only by chance

Status: fixed

## How it showed

With two leaders forced to draw the same number, a new file showed a forgotten one's bytes.

## Cause

Ids counted from a random place, and only those that the tables knew were skipped.

## Fix

The top four bits of an id are the era (`meta/src/namespace/ids.rs`), so no id from the last fifteen eras can come again.

Chance remains for the sixteenth, and for a restore by hand that no server's stamp reveals. No rule can tell that restore from a restart, so none can do better than a draw. It forgets at most a second's ids.

## Test

`a_restored_leader_repeats_no_file_id_even_if_it_draws_the_same_number`, in the tests of `meta`.

## Cost

A draw has 48 bits where it had 52, so an overlap after an unnoticed restore is 16 times likelier: about 1 in 280,000 for a billion later files.
