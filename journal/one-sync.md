# One sync for each commit

## The problem

Since [E6](bugs/E6-rot-in-the-last-batch.md), every commit on a server or a voter took two syncs in a row: the batch, and then a receipt. Without the receipt, a synced batch that had rotted to zeros looked like a torn one, and was dropped in silence.

## The rule

A tear leaves some sectors as they were before. Damage does not. So every sector that a later batch will overwrite ends in an 8-byte *stamp*, which names the engine, the position and the batch that wrote it.
A last batch that is beyond repair is dropped only if one of these holds:

- It still shows the stamp of an earlier batch.
- Its file ends within it.
- It needed a receipt, and has none. It needs one if it lengthens its file, unless the file system stores data before length. That is taken to hold for direct writes on XFS, and on ext4 with `data=ordered` ([PW4](bugs/PW4-async-commits-blank-every-server.md)).

Each receipt says how far the log is exempt, so recovery goes by what the writer knew, and not by the file system that it now finds.

A batch's second block always begins with a copy of its header. With no header, recovery knows only that the first two blocks are the batch's. A power cut may garble one block, and then the other either has the header or shows a stamp.

## Options

| option | outcome |
|---|---|
| Receipts written later, or in the batch's own sync | `testing/model/tears.cc` fails both: the first drops an acknowledged batch, and the second takes a plain power cut for rot on every server. The first is now the sabotage `TrustLazyReceipts`. |
| A pattern that depends only on the position, and checksums of the parity's sectors in the header, as in the model | Not built. Recovery would need the header of the batch before, which a checkpoint may have swept. And the padding of a torn batch can land in its predecessor's parity, where it would pass for proof that the predecessor was torn. A stamp with the batch's number has neither fault. |
| Always append, with the file's length as the only proof | Simplest, but each sync then commits the file system's journal, and other file systems gain nothing. |
| Recycled segments | Their old contents are users' bytes or punched holes, which prove nothing. They would have to be written twice, like any other. |
| Blobs from the second block on | Wastes a block in each small batch. The gap is now left only by a batch that outgrows its first block. |

## What it costs

- A header has 64 more bytes, which are those of the parity that its stamps displace. A batch that outgrows its first block leaves up to a block unused.
- Three edges have moved, each toward calling something damage. None gives a wrong answer.
  - A power cut that garbles several blocks of a batch, and leaves none unwritten, counts as rot.
  - If the last batch's second copy and the block after it both rot, a later small batch could have been there. The server then rejoins as blank.
  - If a file system stores a length before its data though we took it not to, a tear counts as rot.
- A file system that loses a synced length within 50 ms of the last commit, before the idle receipt, counts as an old disk.

## What checks it

`engine/tests/engine/last_batch.rs` tries every case of the model on the real layout, and tears by sectors on simulated disks of both kinds. Half of the simulator's machines store data before length.

A second reader ran six servers and a metadata node on one loop device, and shut its file system down under load without flushing the journal (`FS_IOC_SHUTDOWN`), 15 times each on XFS and on ext4's three data modes.
All 1,345 writes that had returned read back right, and no node called itself damaged or old. But no log reported a torn batch, because such a cut loses only what the journal had not committed. So this checks the order of data
and length, and not the stamps.

On loop devices with XFS and with journaled ext4, a server synced its log 229 and 308 times for 300 writes of mixed sizes, and its receipts never. On each, six servers were then stopped under load four times, and started from a copy of the device.
Every write that had returned was read back. None of those copies had a torn batch, and no real power cut has been tried.
