# DI5. Ordinary range locks on a shared log gave `ENOLCK`

Status: fixed

Found by independent testing of the fix of KE8, by a model.

## How it showed

On mounts in containers, two nodes took turns to append under a lock on a fixed range. 39 of 40 locks were refused.

## Cause

For an untraced caller, KE8's fix doubted nearly every finite range once another node had changed the size.

## Fix

It doubts only a range that starts in the last MiB before the old end, and in the second half of the file.

## Test

`as_root_an_untraced_callers_fixed_range_of_a_shared_log_is_never_refused`.

## Cost

More ranges from `SEEK_END` can lie at an old end for such callers: see KE8.
