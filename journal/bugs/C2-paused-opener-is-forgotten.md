# C2. Another node buffered behind the back of a paused opener

Status: fixed

## How it showed

A plain mount had a file open and was paused for longer than a lease. Another node then buffered the file. On waking, the first read old bytes, and a write
that it synced was undone by one that had returned earlier.

## Cause

A lapse released the hold, and the mark that it left forbade only the exclusive permit. Reads and writes wait for no lease (promise 6).

## Fix

The mark records whether the lapsed client may use the file without a promise: its hold was not write-only, or it had the exclusive permit, under which
readers are not announced. If so the file gets no permit at all, even for a node that says `--disjoint`. The death of one disjoint writer among several
still leaves the others their permits.

## Test

`permits::nobody_buffers_behind_the_back_of_a_node_whose_lease_lapsed_with_the_file_open`, and `the_death_of_one_disjoint_writer_does_not_stop_the_others_from_buffering`.

## Cost

Such a file is unbuffered until it is deleted, even after the node has come back. A job that restarts into the same file is slow. The table of abandoned files gains a value.
