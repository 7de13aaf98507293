# FA1. A killed process lived on for one commit for each writable descriptor

Status: fixed

Found by independent testing of the core, by a model, at 7b02332.

## How it showed

A server was down, the leader was 100 ms away, and a program kept writing. Another had 300 files open for writing, and had written none. It took 62 s to die.

## Cause

Since [CR2's fix](CR2-another-nodes-fsync-leaves-no-evidence.md), each writable `close` left evidence of all the node's writes. The neighbour made new ones between any two closes.

## Fix

A `close` does that only if no sync has followed the node's last change to that file. One commit then covers all of a process's files.

## Test

[`fa1.py`](../../testing/scenes/tests/fa1.py), played by `as_root_a_killed_process_waits_for_no_commit_for_files_that_it_has_not_written`.

## Cost

None. A file that the neighbour is writing too still costs a commit.
