# Surviving a bad sector

## The problem

Any damage to the index or the log made a server or a voter erase its directory and rejoin empty. That is safe for one node. An outside review showed
that the causes are not independent: one bad sector on each of three servers lost an old, healed file, and an index behind a symbolic link
(which the directory listing skipped) made all twelve servers delete everything.

## Rebuilding the index

| option | why not, or why |
|---|---|
| Store each record's key beside its fragment, and scan | It recovers no marks, cuts, floors or trust, and nothing at all for a voter. It reads the whole disk, and finds freed fragments that were never punched. Not built. |
| Keep table changes in the log, with a rolling dump | A segment could not go until the next dump ended, so freed space would come back late, and the sweep would have to find every header between its holes. Not built. |
| A second redb | Twice the checkpoint's CPU. Not built. |
| **Append each checkpoint to a sequential file, and rewrite that from the index when it has doubled** | Chosen. The commit path and the sweep do not change, the changes are already merged and sorted, and either file repairs the other. |

The file is written before the index, so the index is only a cache. Later work may checkpoint into redb less often, or without its syncs.

## Two copies of a batch

Table changes since the last checkpoint exist only in the log, and the last batch has no successor to carry a copy. So each batch ends with
its header and changes again, from the next block boundary. On paper, padding that copy to a block would take a lone 6,000-byte fragment from two
blocks to three for as long as it lives. Instead the next batch starts right after the copy, and rewrites that block with the same first bytes.

## Torn, or synced and then damaged

A last batch whose blob fails its checksum could be either. Keeping it always is wrong: after a power cut on every server, torn fragments
would count as held. Dropping only the bad fragment is wrong too, because later changes in the batch may rest on it (a mark, and what the mark
frees). Only a second write after the sync can tell, and waiting for that would double every commit's latency. So it is written unsynced, once the log has
been idle for 2 ms, and a busy log's next header serves instead.

That left a window. If a sector with fragment bytes of the very last batch was spoilt before any marker reached the medium, the server dropped an
acknowledged batch, and on more than m servers that loses a write. **A wrong guess: that only a second sync could close it.** The two cases need not be
told apart if the batch can be repaired, so each batch now carries one block of XOR parity over its blobs.

| where the parity goes | cost |
|---|---|
| Inside the batch | Up to 4 KiB of space for each batch, for good: 3% of a batch that holds one 128 KiB fragment. |
| In two fixed slots, used in turn | A second write before every sync. |
| **Just past the batch, where the next one overwrites it** | One more block in the same write, and no space. |

The header has a checksum for each sector of the parity. So if a torn next batch has left only a sector there, that still shows that it was begun.

**What is left:** *several* bad blocks in the last batch, with no marker after it, look like a tear. So does one, if all that a tear left of the next batch
is zeros, on top of the parity. That server is then an old disk, of which the protocol allows one in a group. The figures below are from before the parity.

## Cost

`measure DIR append`, in the optimised development profile, two alternating runs of each on a machine with a load of about 50. The bytes
repeat to within 1%. The CPU does not, and these runs cannot show a change of less than about a third.

| blob, with 8 table operations | bytes written each, before | after | bytes of disk each, before | after | CPU us each, before | after |
|---|---|---|---|---|---|---|
| 128 KiB, 64 writers | 132,600 | 132,910 | 132,570 | 132,770 | 114, 110 | 119, 139 |
| 6,000 bytes, 64 writers | 6,530 | 6,855 | 6,510 | 6,695 | 62, 102 | 66, 89 |
| 6,000 bytes, 1 writer | 16,450 | 20,600 | 8,740 | 8,840 | 207, 227 | 250, 187 |

A commit still makes one write and one sync. A checkpoint makes one more of each. Five million rows took 544 MiB as an index and 126 MiB in the row log, and the index was
rebuilt in 20 s (`measure DIR rebuild`, one run). The server is down meanwhile.

## What failed

- Replay took a file that ended before the next batch's place for one that was cut short. But a tear can now take a batch's second copy with the file's
  length, and leave the first whole. Seed 35 of `a_failed_write_or_sync_is_final_and_loses_nothing_durable` found it. **A wrong guess:** that only a
  later opening could see the short file. Extending it at opening is needed too, but did not fix the seed.
- Opening ends with a checkpoint, which needs room, and the sweep that could make room started only afterwards. On a nearly full disk it now runs first.

## The rules

| what is damaged or missing | what happens |
|---|---|
| A batch's header or table changes, since the last checkpoint | The second copy, in another block, is replayed (`engine/src/wal/replay.rs`). |
| `index` or `rows`, even if it is deleted, old, another node's, or copied in parts at different moments | The two files have the same pages, and each link has its page's checksum. Reads use the other file, and the damaged one is repaired while the node runs (`engine/src/index/scrub.rs`). |
| One of those, and a sector of the other | Each inner node has a page of parity over its children. |
| `format` or `identity` | Its spare is used, and it is written again. |
| Both copies of a batch | A server keeps the rest of its log as `damaged-N.*`, serves the fragments that it had before, and is blank in every seat. A voter refuses. |
| A log segment, or both copies of anything else | The node refuses the directory, says why in its log and in `status`, and keeps trying. |
