# O40. `status` announced a replacement that could not come

Status: fixed

## How it showed

With too many members of a group down, or no spare failure domain, `status` said of each silent server that "it will be replaced within N s". An operator might wait, where a server had to be started.

## Cause

The sentence went by the grace alone.

## Fix

It counts down only if each of the server's groups could take in a replacement now, and has a spare domain (`is_replaceable` in `meta/src/cluster/reconciler.rs`). Otherwise it says what a replacement needs.
Room is judged once the grace is over, as before.

## Test

`a_replacement_is_announced_only_if_it_will_come`, in the tests of `meta`.

## Cost

None.
