# Clones: a design, not built

## The problem

Keeping a checkpoint means `cp`, which moves 2.25 bytes for each byte through one node. At the 206 MiB/s that one mount copied, 512 GiB takes 42 minutes. Records are immutable, so a copy could share them.
Nothing here is built or measured. A mistake in it frees bytes that another file still needs, so it stays out until the freeing has been modelled.

## What ties a record to one file

A server keys records by file id. The writer's checksums, capabilities, truncate generations, claims, watches and tombstones all go by that id too. An inode's number is the same id.

## Options

| option | verdict |
|---|---|
| Each server copies the file's index rows, and counts references to blobs | The work grows with the file: 512 GiB is over 32,000 chunks on 20 seats each. A server that is down heals the two files apart, and the sharing is lost. |
| The servers copy the fragments | No client traffic and no new rule for freeing, but it takes the room, and minutes. It is the fallback if the next option cannot be made safe. |
| **Freeze the file's records as a *base*, and stack each side's new writes above it** | One command in the metadata service, at any size. Servers need not know of sharing. |

## The design

An inode gets a *data id*, which is its own id until it is cloned, and a list of bases. Each base has a data id, a layout, and the length of it that is still visible.

1. **Clone.** The source must have no writer, no claim and a closed size. Otherwise the clone is refused, and names the node. The service fences the old data id as it does for a lapsed writer, so that no late write lands. One commit then makes that id a base with two users, and gives both inodes new, empty data ids.
2. **Read.** A byte comes from the top layer that has a complete record there. Only a witness set's "absent" lets a read go down a layer. A lost claim or a doubt gives `EIO`, and never the base's older bytes.
3. **Write.** It goes to the top layer, where the range is vacant. So it can be written behind, but that breaks the rule that no write over a synced byte is buffered. Ranges that a base covers must therefore be refused a claim.
4. **Truncate.** It cuts the top layer as now, and lowers each base's visible length in the same commit. At zero the inode stops using that base.
5. **Free.** A base gets its tombstone when its last user has gone. Bytes that every user has overwritten stay until then.
6. **Depth.** A clone of a file whose top layer is empty adds no layer. Beyond four, the clone is refused until `migrate` has flattened the file.

`copy_file_range` of a whole closed file into an empty one would do the same. FUSE never sees `FICLONE`. A tree is cloned file by file, so it is not one instant.

| it meets | decision |
|---|---|
| Quotas | Each clone is charged in full. Otherwise a delete by one user could put another over a limit. |
| The trash | An inode there is still a user. Eviction for room must count only the bytes that it would free. |
| `migrate` | It copies, so its result shares nothing. A base keeps its code from being removed. |
| Compaction, healing, scrubbing | A base is an ordinary closed file to them. Compaction must not fill a top layer's holes with zeros. |
| `fsck` | It recounts users from the inodes. A base with none goes to `lost+found`. |
| A metadata restore | See below. |

## What stands in the way

- **A restore from before the clone.** The source's inode names the old data id again. Its later writes are under an id that the tables do not know, so it would silently read as it was at the clone, and then be written in place beneath the clone. A [restore](restored-tables.md) today loses names, and not a file's newer bytes. So the servers must keep a note on each base and each top layer, from which `fsck` can rebuild the stack, and a frozen id must refuse writes for good.
- **Readers that have the file open** hold the old layout, and ask the service nothing. After the clone they would miss every new write. The freeze has to reach them through the servers, as a new generation does.
- **A hole is no longer zeros.** Sizes, `SEEK_HOLE`, compaction, merges of mapped pages, released claims, the read cache and `stripeline run` each assume that it is.
- **The file id is used as the data id** throughout the client, the servers and the capabilities. Separating the two changes the stored inode and most messages.

The order of work would be: a model of the freeze, the count and the restore; data ids with no sharing; layered reads; and only then the command.
