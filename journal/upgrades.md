# Upgrades

## The problem

Each release refused the directories of the one before. A site cannot copy a petabyte out and back to take a fix, and the next changes to the engine replace
its index and log outright. Nothing here was timed: no option was chosen for speed.

## Where the migration runs

Inside `Engine::open`, with a step that the owner passes in `Options`. The first idea was a pass in `Daemon::start`, before anything else. But a store that fails is opened again
later, a voter is opened only when it is wanted, an operator can put an old folder back under a running node, and `recover` opens engines with no daemon at all.
One place covers all of those. The daemon only rehearses both folders first, so that a refusal leaves a directory that the old build still runs on. That costs a second opening, once.

The cursor is a row, and is written in the same atomic change as its page. A file beside the engine could be ahead of the rows or behind them, and a row that is converted twice is garbage.
The row stays when the migration is over, because a `format` file of version 9 can come back from a backup of the directory.

## How commands are converted

The encoding is positional, and the commands in Raft's log contain some 50 types that are also messages, so they change often.

| option | why not, or why |
|---|---|
| Apply the whole log with the old build first, and keep no entries | A killed voter has entries that it does not know to be committed. They can be neither applied nor dropped. |
| A frozen copy of the types, and a hand-written conversion for each | Every new field needs code. |
| A frozen schema as data, with a transcoder | Needs a schema language and its interpreter. `golden/disk-9.txt` will not do, because it has several types of one name. |
| **A frozen copy of the types, converted by field name through `serde_json::Value`** | The frozen types are the schema, and serde is the interpreter. A new field with a default, a new variant or a new order costs nothing. |

The frozen `RaiseFloor` was wrong at first: its nested position was flattened, which decodes alike and has other names. Only clusters at 1+2 have that command, so a run at 8+2 passed.
The directories of the real old build caught it, and the rehearsal refused them untouched, as it should.

Replies that are kept for retries stay in the old wire format. Only the process that asked can ask again, and it cannot connect any more.

## Voters that migrate at different points of the log

Digests cover only the salts of leaderships, so they agree. The tables are the danger: one voter applied an entry under the old rules, another applies it under the new, and nothing would
ever notice a difference.

- *Freeze the old state machine.* It is some 3,000 lines.
- *Replace every voter whose point differs from the leader's.* After a kill that is most of them, one at a time, on a cluster that may have a server down.
- *Have the leader's state sent to all.* openraft ignores a snapshot that is not ahead of what is committed.
- **Keep the effect of old commands.** A new rule hangs on a new field, whose default is the old rule. A test replays real old logs from their first entry, and compares the tables.

The last is chosen. Its weakness is that the test knows only the commands and cases that are in those logs. A reading of every change to `apply` since format 9 found one that
is not gated: an old `Register` from a new address no longer raises that server's floor. The row only rises, and the next position that is committed levels it on every voter.

The fix of [OR4](bugs/OR4-second-restore-frees-a-rewritten-file.md) slipped through in the same way: it changed what an old `TakeOver` or `Remind` does when it begins an era. It now hangs on a new command.
Voters still compare no hash of their tables. That would only report a difference, after an upgrade that has no way back.

## `migrate`

A file's id is its key on the storage servers, and tombstones free by id. So the copy needs a new id, and the inode number changes. To keep it would take a second kind of tombstone, for an id in some groups only.

To compare size and mtime before the swap is not enough: a whole open, write and close fits between that look and the commit. So any open cancels the copy, in the open's own commit. Readers cancel it too,
because the service does not hear of a node's second open of a file.

The first version lost writes, and every simulated test passed. Sixteen programs that appended through two real mounts, while `migrate` moved their files back and forth, lost 4 of 779 appends. The copy is made
in limbo, so that it can be opened, and it stayed there after the swap. A second swap within those seconds could then not bury it, and an open that had already looked it up wrote to a file with no name. With that fixed, the same load lost none of 1,034.

A second reading found two more ways to lose a file, and `sim/src/scenarios/recodes.rs` stages both. A backup from during the copy has the copy with no name. A service that was restored from it after the swap
buried the copy, and learnt of the original's tombstone, so the file was gone and `fsck` reported no problem. A new era now forgets such copies without a tombstone, so `fsck` links them.
And a copy that had lost bytes in a forced removal was swapped in, though its original had more parity and was whole. Force and `server accept` now cancel every copy.

The mount does the copying, because a command that takes a path needs no key, and a nameless file cannot be opened through the kernel. One long call would show no progress, and could not be ended where the
mount cannot see its caller. So the command polls, and a job that is not polled is dropped.

## `code remove`

To delete the groups' rows would break restores: a server that reports an unknown group begins a new era, and stamps count groups. To free the shards on the leader's word would destroy files that a restored service does not know of.
So the rows and the empty shards stay, and the groups only leave every list.

## With the new index

The [new index](index.md) and [one sync](one-sync.md) changed the files themselves. So rows are no longer rewritten where they lie, behind a cursor. `engine/src/upgrade/format9` reads the old tables and the old log, and the migration writes a new index beside them and renames it.
A crash starts it again, which is simpler than a cursor, and leaves the directory to the old build until the very end. On a server, the new files take about a sixth of the room of the old ones.
The old index is read five times in all, so this one start of a full server is slow. That was not timed.

## With narrow records, returning servers and incremental backups

Real clusters of 4, 12 and 32 servers were made by `60e3e56`, and then started with `90ca4dbd`. One run of each case.

| case | result at all three sizes |
|---|---|
| The old cluster stops cleanly, or is killed during a write. After the upgrade it restarts, and loses a server. | Every name, attribute and byte is there. |
| 300 writes of 1 to 70,000 bytes into migrated files, and `fsck` | The bytes are right, and nothing is lost. |
| Then every voter is wiped, and `recover` uses a backup that `60e3e56` wrote | Those writes stand, and a newer file is whole in `lost+found`. |
| Then 300 more such writes, a restart, and the loss of 1, 2 and 4 servers | The bytes are right. |
