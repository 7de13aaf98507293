# Disks that have bad sectors, hang, or fill

A review showed three faults on real processes. A sector that gave EIO was never healed or reported. A frozen file system was neither named nor
replaced. Empty files filled the voters' disks, and then `rm` gave EIO for good.

## Bad sectors

Treating EIO like a failed checksum was one line, but a failed checksum freed the whole fragment. So one bad sector on each of three servers would
destroy an 8+2 record, though no block had lost more than one copy.

- **Go on counting a damaged fragment as held.** It is as safe as rot that nobody has found yet. But an unfinished record with k holders, one of them
  damaged, could then be neither filled in nor ruled out. Reasoned only.
- **Keep the bytes beside the entry, and change nothing that the protocol sees.** Chosen. The member says what it said before, so the model stands. The
  settler now also tries to fill in a record when some of its sources count as blank, as it already did with formers.

A fetch returns zeros for a bad block. Every caller verifies already, so no message changed. With the bytes freed at once (the switch
`FreeDamaged`), 4 seeds of 4 lose the staged record. A sealed block is 4,100 bytes, so one bad 4 KiB disk block usually costs two.

## Hung disks

A probe alone misses a hang in one file, and timing requests would blame a disk for its queue. So each system call is timed where it is made, and the
probe only gives an idle disk some calls to time. The service has no new rule: it ignores the heartbeats of a hung server, apart from
remembering the reason. With a grace of 3 s, a voter under load was logged as hung and had lost its seats and its vote 2.5 s later.

The 15 s are a judgement, not a measurement. No threshold can tell a hung disk from one that takes longer than that over one call.

## Full disks

- **Refuse in the state machine, by counting bytes.** That knows nothing of a disk that something else has filled.
- **Go by heartbeats.** They come once a second and metadata nodes send none, while 32 threads setting 60 kB attributes can fill a small disk's reserve sooner.
- **Have the leader ask the voters, and spend the answer as a budget.** Chosen.

A refusal goes through the log, without its payload, because a retry of a request that had succeeded must get its first answer.

Refusing was not enough. Raft's log kept 20,000 entries whatever their size, so deleted attributes gave no room back. The index was copied smaller
only if the disk had as much free as its peak, which a disk that it had filled never has. And a snapshot could fill a new voter's disk.

The first estimate of a command's cost, four times its size, was too low. On 96 MiB disks with a floor of 8.5 MiB, a burst of attributes left 3.9 MiB
free. It is now twelve times. The first version also refused while the room was only spoken for by changes awaiting a checkpoint, and so gave
ENOSPC with 26 MiB free. Now such a change waits for the checkpoint.

Refusing whenever any voter is short would let one neighbour's file stop every create in a large cluster. So one storage server is left out while enough
others have room, and its vote moves.
