# C6. A write-only node's buffer landed over another node's later, synced write

Status: fixed

## How it showed

With no fault. Two nodes opened a buffered file `O_WRONLY`. One wrote, and the other then overwrote those bytes and called `fsync`. Half a second later the
first node's bytes were back.

## Cause

`O_WRONLY` counted as a promise not to overlap. A buffered record gets its version when it is sent, and so lands above whatever is there.

## Fix

Only the user's word makes a hold write-only: `--disjoint` on `setstripe`, `mount` or `run`. It covers every descriptor that can write. Any other descriptor
ends the permits of other nodes, as a reader always did.

## Test

`permits::a_write_only_open_does_not_buffer_over_a_later_write_that_another_node_has_synced` in `crates/node/tests/service`, and
`write_only_nodes_buffer_one_file_only_in_a_disjoint_directory_or_on_disjoint_mounts` on real mounts. The simulator now judges a write-only
descriptor as strictly as a reader, unless it was declared disjoint.

## Cost

A shared file is written unbuffered unless the user says `--disjoint`: 31 against 1,740 MiB/s in 8 KiB calls, by the published figures. `Striping`, `Contents`,
`Intent` and the stored inode each gain a field.
