# AP4. Following many logs used up a user's processes

Status: fixed

Found by independent testing of users' programs, by a model, at 0a51b52.

## How it showed

A user with `ulimit -u 256` followed 300 logs on a mount of their own, while another node wrote them. The mount took 253 threads, and then panicked.

## Cause

[KE12's fix](KE12-reader-sets-off-close-write.md) keeps a thread for each such file, with no regard to that limit. A late request then needed a thread from tokio, which panics if it has none and can start none.

## Fix

Those threads may take an eighth of the mount's `ulimit -u`, and 1,024 at most. A late request does without its thread if there is none.

## Test

[`ap4.py`](../../testing/scenes/tests/ap4.py), played by `as_root_following_many_logs_leaves_a_user_processes_to_spare`.

## Cost

Under a low limit, fewer files are free of KE12.
