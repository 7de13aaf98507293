# E6. Rot in a log's last batch passed for a torn write

Status: partly fixed

## How it showed

At 2+2 a write reached three servers, and the power failed at once. One of them lost its disk, and on another two blocks of that write had rotted. Reads gave the bytes from before the write.

## Cause

A last batch that could not be repaired was always taken for torn, and dropped in silence. Its server then denied the write, and beside the blank one and the one that had missed it, ruled it absent.

## Fix

A tear leaves some sector as it was, and beyond the end of the log that is zeros. So a batch's header now counts its sectors of zeros (`vault/src/replay.rs`). If no more are found, the batch was
written in full and has rotted since. It is then replayed with its damage, or, if both copies of its changes are gone, set aside as a loss, and the server is blank. Garbage where both headers were
is a loss too. The record protocol already allows for both outcomes, so reads wait or fail. A batch that is dropped as torn is logged. A voter treats the loss as a disk that has gone back.

At first that count took some tears for rot. The same power cut may garble a block, which SEMANTICS.md allows on every server at once. Garbage over padding then made up for the zeros of the tear,
and the old parity that a tear leaves passed for garbage. In a survey of torn batches with one block of garbage, 1.5% went blank. So sectors are now judged one by one wherever their old or new contents are known: padding, the
changes, the parity, and the parity of the batch before. No tear alone is taken for rot, nor one whose last written block is garbled.

## What is left

Two or more blocks that rot to *zeros*, in a last batch that has not been checkpointed, when its end marker is missing too. The disks are then byte for byte as after an ordinary power cut that tore a write which nobody had acknowledged, and
destroyed one server: k - 1 holders, one blank member, one torn log. So no rule of the quorums can tell the two apart. One was tried in the model: a member that may have dropped a batch does not
count beside a blank one. `model/check without-torn-counting` shows that an ordinary power cut then leaves the group stuck for good (S4).

Only a second sync before each acknowledgement, of the end marker, could tell them apart, and only if the zeros spare the marker. So it would narrow the case and not close it, at twice the syncs for every write. It was not built.

Rot is also taken for a tear if the batch looks torn by chance: its one reused block has a sector of zeros and the rest of its fragments have none, or repeats a sector of the parity before it.

The other way round, a tear that takes the second header, with garbage on the first, cannot be told from rot in both. That server goes blank, which risks no wrong answer: 0.4% of the survey's cases.
A file system that shows stale blocks after a crash, in place of zeros, would make every tear look like rot. ext4 and XFS do not, as they are mounted by default.

## Test

`vault/tests/vault/last_batch.rs`: `a_last_batch_that_has_rotted_is_kept_or_reported_lost_whichever_blocks_are_struck`, `no_tear_is_taken_for_rot`,
`no_tear_is_taken_for_a_loss_though_the_last_block_that_was_written_is_spoilt_too`, `garbage_where_zeros_were_written_hides_no_tear`, and `known_bug_e6_…` for what is left.

## Cost

A header has four more bytes, and a commit looks at one byte of each sector. A server with two blocks of garbage at the very end of its log now rejoins as blank. If a second member of a group is lost then, writes that
were under way cannot be read until they are overwritten.
