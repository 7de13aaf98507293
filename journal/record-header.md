# The record's header in disk format 13

## The problem

Four planned changes each want something of a record: claims, holders among spare seats, packs of many extents, and larger units. A header is in every request, every index row and every header log.
A server of 24 TB has 385 million of them, so a migration that rewrites rows would take hours, and each further change would need another.

## What was chosen

The encoding is positional, and an enum's variant is one byte that is followed by its fields. A boolean is the same byte as variant 0 or 1. So `compacted: bool` became `kind: RecordKind`, with `Write` and `Compaction` first.
Every row and log entry of formats 9 to 12 decodes as it is, an ordinary write pays no byte more, and a later kind is appended with whatever fields it needs.

| Need | How it fits | Changes to old rows |
|---|---|---|
| A claim, and its release | Kinds of their own, with an empty stripe. `Header::range()` is what the index and the resolver use, and `stripe.range` only what the fragments hold, so the two can differ. | None |
| Spare seats | In the `Code`, which every stripe, group and layout already has. k and m are under 32, so the six high bits of their two bytes were free. Each seat has a fixed column, so a record needs no map of its own. | None |
| A seat that knows a record and has no fragment | That is the member's state, and not the record's: `Holding` and `MissingReason` can take more variants. | None |
| Larger units | `Chunk::unit` is stored with each record already. Readers and compaction must stop assuming the layout's. | None |
| Packs (not built) | A kind for the record that carries the bytes, with its list of extents, and one for each derived row, which names its carrier and an offset in it. Each row keeps one range. Clones can use the same reference. | None |

## Options

These were rejected by reasoning, and not built.

- **A reservation in an ordinary write's header,** for the bytes after it. It saves a stream one narrow record for each chunk: 9 messages beside the 80 fragments of a 16 MiB chunk at 16+4. But the next chunk's claim and a large call's own claim
  have no write to ride on, so the bare form is needed anyway. With both, a row would have two ranges with different rules for covering and freeing.
- **A map from seats to columns in each header.** A record would then be an ordinary 16+4 on any 20 seats, and a reader would never decode. But the map is fixed when the first fragment is sent, so a writer could not hedge to a free seat,
  and healing onto one would have to change an immutable header.
- **New fields, with a migration.** It rewrites every row to store nothing.
- **Declaring the kinds for packs now.** They would be dead code that every match must refuse, and appending them later costs nothing.

`a_header_that_format_12_stored_decodes_as_the_same_kind` and the golden disks of formats 9 to 12 check the decoding.
