# E6. Rot in a log's last batch passed for a torn write

Status: fixed. Most batches now do without their receipt: see [one sync](../one-sync.md).

## How it showed

At 2+2 a write reached three servers, and the power failed at once. One of them lost its disk, and on another two blocks of that write had rotted. Reads gave the bytes from before the write.

## Cause

A last batch that could not be repaired was taken for torn, and dropped in silence. Its server then denied the write, and beside the blank one and the one that had missed it, ruled it absent.

The first fix counted each batch's sectors of zeros, and took a batch for torn only if it had more. That left rot to *zeros*, which is byte for byte what a tear leaves. It also took some tears for rot:
a torn batch whose parity was garbled was kept as damaged, and 0.4% of the tears that had one block of garbage left their server blank.

O1 did not close the rest. A destroyed server is now silent, but the second loss needs no operator: the batch may rot on two servers, or one may lose its `records` folder and keep its identity.
No rule of the quorums helps. `testing/model/check without-torn-counting` shows that an ordinary power cut leaves a group stuck for good if a member that may have dropped a batch does not count beside a blank one.

## Fix

After a batch is synced, its number is written to the file `receipts`, and that is synced too. Only then is the batch durable (`engine/src/wal/receipts.rs`).

An end marker in the log could rot to zeros with its batch. A receipt cannot do so unnoticed, because it overwrites an older one in place. A tear leaves the older one, and damage leaves none.
Each receipt is in two blocks, and even and odd batches have their own pairs. If a pair is gone, the batch after the other pair's counts as synced. If all four blocks are, whatever was begun does.

A batch that may have a receipt is replayed with its damage. If both copies of its changes are gone, its server is blank, and a voter treats that as a disk that has gone back. A batch that has no receipt is
dropped if it is damaged beyond its parity. So all the guessing from sectors is gone, with both kinds of wrong guess.

A disk that gives back the *earlier contents* of blocks that it has synced is an old disk, and SEMANTICS.md says what holds for those.

## Test

`a_write_that_rots_to_zeros_in_a_power_cut_is_not_denied_beside_a_second_loss` in `testing/sim/src/scenarios/removals.rs`, and all of `vault/tests/vault/last_batch.rs`.

## Cost

Every commit, on servers and voters, takes two syncs in a row instead of one, and writes 8 KiB more. So a lone small write, or a change to a name, waits about twice as long for the disk. That is reasoned, not measured.
The disk format has a new file, and a batch's header is 36 bytes shorter. A server whose files are copied one by one while it is being written to may find `receipts` ahead of its log, and then rejoins as blank.
