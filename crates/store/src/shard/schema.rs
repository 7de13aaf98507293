//! The tables. This is disk format: a change here needs a new version of the engine's directory.

use std::ops::{Range, RangeInclusive};

use engine::{Blob, Key, Table, Tables};
use layout::{Chunk, Code};
use protocol::cluster::TombstoneCursor;
use protocol::history::{ServerList, Stamp};
use protocol::size::{Outline, Reach};
use protocol::store::{Cursor, LogEntry};
use protocol::{
    Epoch, FencingToken, FileId, Generation, Group, GroupId, Header, Seat, Seats, Truncation, Unwritten,
    Version, WriterId,
};
use serde::{Deserialize, Serialize};

use crate::shard::Result;

pub(super) const REGISTERED: Table<(), ()> = Table::new(0);
pub(super) const SHARDS: Table<ShardId, ShardFlags> = Table::new(1);
pub(super) const LEDGERS: Table<ShardId, ShardStats> = Table::new(2);
/// How far each peer's log has been read, by seat.
pub(super) const CURSORS: Table<(ShardId, u8), Cursor> = Table::new(3);
/// Every marked record and every fact that is still kept, in the order of their coming.
pub(super) const LOG: Table<LogKey, Logged> = Table::new(4);

pub(super) const OBJECTS: Table<ObjectKey, Object> = Table::new(5);
/// By the offset that they cut from. Each has a later generation than those before it.
pub(super) const CUTS: Table<(ObjectKey, u64), (Truncation, Cursor)> = Table::new(6);
pub(super) const CHUNKS: Table<ChunkKey, Summary> = Table::new(7);
pub(super) const RECORDS: Table<RecordKey, Entry> = Table::new(8);

pub(super) const UNMARKED: Table<RecordKey, Unmarked> = Table::new(9);
/// Marked records whose fragment is [wanted](Entry::is_wanted), by the queue in which they wait to be healed.
pub(super) const WANTED: Table<(ShardId, HealQueue, RecordKey), ()> = Table::new(10);
/// How many of those each shard has [volunteered](MissingReason::Volunteered) for, if any.
pub(super) const VOLUNTEERED: Table<ShardId, u64> = Table::new(87);
/// Chunks to compact, and whether each has been left alone since the compactor last looked.
pub(super) const UNTIDY: Table<ChunkKey, bool> = Table::new(11);
/// Chunks that may hold covered records, and whether nothing has queued each again since its pass began.
pub(super) const UNRECLAIMED: Table<ChunkKey, bool> = Table::new(23);
/// Objects with a cut, and the record from which to go on freeing what it covers.
pub(super) const TRIMS: Table<ObjectKey, Vec<u8>> = Table::new(12);
/// Runs of objects to free: from this one to that file.
pub(super) const PURGES: Table<ObjectKey, u64> = Table::new(13);

/// Runs of deleted files: from the first to the last.
pub(super) const TOMBSTONES: Table<u64, u64> = Table::new(14);
/// By file: see [`protocol::file_notes`].
pub(super) const FILE_NOTES: Table<u64, protocol::file_notes::FileNote> = Table::new(125);
pub(super) const TOMBSTONE_CURSOR: Table<(), Tombstones> = Table::new(15);
/// The last record that the scrubber has read in this pass.
pub(super) const SCRUBBED: Table<(), Vec<u8>> = Table::new(16);
/// Objects with a marked record of a later generation than any of their cuts.
pub(super) const UNCUT: Table<ObjectKey, ()> = Table::new(17);
/// The latest descriptor of each group that the server is in or has left.
pub(super) const GROUPS: Table<u32, Group> = Table::new(40);
/// The last stamp that the metadata service gave it.
pub(super) const STAMP: Table<(), Stamp> = Table::new(41);
/// The last server list that the metadata service gave it.
pub(super) const SERVER_LIST: Table<(), ServerList> = Table::new(42);
/// The bar that stands on an object, by era, and its place in the log.
pub(super) const BARS: Table<(ObjectKey, u32), (Generation, Cursor)> = Table::new(50);
/// Likewise the latest lift, until a later bar or a cut takes its place. It keeps a late message from raising the bar again.
pub(super) const LIFTS: Table<(ObjectKey, u32), (Generation, Cursor)> = Table::new(51);
/// The fencing token of each object that has one, and its place in the log.
pub(super) const TOKENS: Table<ObjectKey, (FencingToken, Cursor)> = Table::new(70);
/// By where they end, and then where they start and their generation.
pub(super) const UNWRITTEN: Table<UnwrittenKey, (Unwritten, Cursor)> = Table::new(60);
/// Fragments that have come ahead of their records.
pub(super) const STAGED: Table<RecordKey, Staged> = Table::new(63);
/// The claims and releases among `RECORDS`, by how far they reach, and then by version.
pub(super) const CLAIMS: Table<ClaimKey, Header> = Table::new(64);
pub(super) type ClaimKey = (ObjectKey, (u64, u64), (u32, u64), (u64, u64));
/// See [`crate::position`].
pub(super) const POSITION: Table<(), protocol::position::Position> = Table::new(43);
pub(super) type UnwrittenKey = (ObjectKey, (u64, u64, u64));

/// One spell in one seat. A server that comes back to a group begins a new shard: see [`super::earlier`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ShardId {
    pub(crate) group: GroupId,
    pub(crate) since: Epoch,
    pub(crate) seat: Seat,
}

impl Key for ShardId {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.group.0, self.since.0, self.seat.0).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let (group, since, seat) = Key::decode(input)?;
        Some(Self { group: GroupId(group), since: Epoch(since), seat: Seat(seat) })
    }
}

/// Missing fragments wait in queues that take turns, so that no user's backlog can starve another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HealQueue {
    pub(crate) user: u32,
    /// Whether a guest wrote the records after this member took its seat. They have a queue of their own, or a user
    /// could delay a drain by keeping her older records behind them.
    pub(crate) is_withheld: bool,
}

impl HealQueue {
    pub(crate) fn of(shard_id: ShardId, header: &Header) -> Self {
        Self { user: header.user, is_withheld: header.epoch >= shard_id.since && header.is_by_guest() }
    }
}

impl Key for HealQueue {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.user, self.is_withheld).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Key::decode(input).map(|(user, is_withheld)| Self { user, is_withheld })
    }
}

/// A file in a shard.
pub(super) type ObjectKey = (ShardId, u64);
/// A chunk of it, by file offset.
pub(crate) type ChunkKey = (ObjectKey, u64);
pub(super) type LogKey = (ShardId, u32, u64);

pub(super) fn log_key(shard_id: ShardId, cursor: Cursor) -> LogKey {
    (shard_id, cursor.epoch.0, cursor.count)
}

/// Within a chunk, records are sorted by size class and then by start. Those of one class that overlap a
/// range therefore lie together, however many others the chunk has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordKey {
    pub(super) chunk: ChunkKey,
    pub(super) class: u8,
    pub(super) start: u32,
    pub(super) version: Version,
}

/// A record of class c is at most 8^c bytes long.
const CLASS_BITS: u32 = 3;
pub(super) const CLASSES: u8 = u32::BITS.div_ceil(CLASS_BITS) as u8;
/// Compactions have the last class to themselves, so that a scan can find them all without reading other records.
/// No record is long enough to fall in it otherwise.
pub(super) const COMPACTIONS: u8 = CLASSES - 1;
const _: () = assert!(layout::MAX_CHUNK <= 1 << ((COMPACTIONS as u32 - 1) * CLASS_BITS));

impl RecordKey {
    pub(super) fn class_of(header: &Header) -> u8 {
        let class = (header.range().len() as u32).next_power_of_two().ilog2().div_ceil(CLASS_BITS) as u8;
        if header.is_compaction() { COMPACTIONS } else { class }
    }

    pub(crate) fn of(shard_id: ShardId, header: &Header) -> Self {
        let class = Self::class_of(header);
        let chunk = ((shard_id, header.file.0), header.chunk());
        Self { chunk, class, start: header.range().start, version: header.version }
    }

    pub(crate) fn shard_id(&self) -> ShardId {
        self.chunk.0.0
    }

    /// No record of the chunk, or of a later one, is below this.
    pub(crate) fn first(chunk: ChunkKey) -> Self {
        Self { chunk, class: 0, start: 0, version: Version::default() }
    }

    /// The records of a chunk.
    pub(super) fn of_chunk(chunk @ (object, offset): ChunkKey) -> Range<Self> {
        Self::first(chunk)..Self::first((object, offset.saturating_add(1)))
    }

    /// The records of a run of files.
    pub(super) fn of_files(shard_id: ShardId, files: RangeInclusive<u64>) -> Range<Self> {
        Self::first(((shard_id, *files.start()), 0))..Self::first(((shard_id, *files.end()), u64::MAX))
    }

    /// The records of one class that could overlap `range`, in a chunk that has none longer than `longest`.
    pub(super) fn near(chunk: ChunkKey, class: u8, longest: u32, range: &Range<u32>) -> Range<Self> {
        let longest = longest.clamp(1, 1 << (u32::from(class) * CLASS_BITS));
        let at = |start| Self { class, start, ..Self::first(chunk) };
        at(range.start.saturating_sub(longest - 1))..at(range.end)
    }

    /// The key as a value, for a worker to resume from.
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        bytes
    }
}

impl Key for RecordKey {
    fn encode(&self, out: &mut Vec<u8>) {
        let Version { generation, epoch, counter, writer } = self.version;
        let writer = ((writer.0 >> 64) as u64, writer.0 as u64);
        (self.chunk, self.class, self.start, (generation.0, epoch.0), counter, writer).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let (chunk, class, start, (generation, epoch), counter, writer) = Key::decode(input)?;
        let (high, low): (u64, u64) = writer;
        let writer = WriterId(u128::from(high) << 64 | u128::from(low));
        let version = Version { generation: Generation(generation), epoch: Epoch(epoch), counter, writer };
        Some(Self { chunk, class, start, version })
    }
}

/// What of a member's standing must survive a restart.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ShardFlags {
    pub(crate) blank: bool,
    pub(crate) fenced: bool,
    /// It is a replacement, and is not known to have lost anything of its own since.
    pub(crate) heir: bool,
}

/// How far the service's tombstones have been read.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Tombstones {
    /// It has acted on none beyond this.
    pub(crate) read: TombstoneCursor,
    /// It has all up to this. A tombstone that grows moves to the end, so only reaching the end shows that.
    pub(crate) complete: TombstoneCursor,
}

/// A shard's running totals.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ShardStats {
    pub(crate) head: Cursor,
    pub(crate) wanted: u64,
    pub(crate) wanted_bytes: u64,
    /// How many of the wanted records are [withheld](HealQueue::is_withheld).
    pub(crate) withheld: u64,
    /// How many entries have a damaged fragment.
    pub(crate) damaged: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Logged {
    /// Peers that need not be told, for as long as the epoch in which it was logged lasts.
    pub(crate) holders: Seats,
    pub(crate) news: News,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Object {
    pub(super) outline: Outline,
    pub(super) width_logged: Option<Cursor>,
    /// The latest [`protocol::FileEvent::Settled`], and its place in the log.
    pub(super) settled: Option<(Epoch, Cursor)>,
    /// The latest settled epoch of which this member has been found with no unmarked record. It is never passed on.
    pub(super) cleared: Option<Epoch>,
    /// Whether it has a row in [`BARS`]. This spares each write a search of that table.
    pub(super) is_barred: bool,
    /// Whether it has ever had a row in [`UNWRITTEN`]. This spares each read a search of that table.
    pub(super) has_unwritten: bool,
}

impl Object {
    /// The places of its facts in the log.
    pub(super) fn log_entries(self) -> impl Iterator<Item = Cursor> {
        self.width_logged.into_iter().chain(self.settled.map(|(_, logged)| logged))
    }
}

/// What is needed to count an unmarked record, or to tell how far it reaches, without reading its entry.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Unmarked {
    pub(super) user: u32,
    /// Where it ends in its chunk.
    pub(super) end: u32,
}

impl Unmarked {
    pub(super) fn reach(&self, key: &RecordKey) -> Reach {
        Reach { generation: key.version.generation, end: key.chunk.1.saturating_add(self.end.into()) }
    }
}

/// A fragment that is kept aside, and the record that it is of.
#[derive(Serialize, Deserialize)]
pub(super) struct Staged {
    pub(super) header: Header,
    pub(super) fragment: Blob,
    /// A read has met a bad block in it. Its other blocks are still served, and it is healed once its record has come.
    pub(super) is_damaged: bool,
}

/// A chunk at a glance.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    /// Bit c is set if it may have records of class c.
    pub(super) classes: u16,
    /// No record of the chunk is longer than this. Where all have one length, a scan reads none that ends before its range.
    pub(super) longest: u32,
    /// No record of the chunk has a byte outside this range.
    pub(super) bounds: Range<u32>,
    /// False while each record has lain outside the `bounds` of those before it, as when a chunk is written in sequence.
    pub(super) may_overlap: bool,
    pub(super) records: u64,
    /// How many of them are marked, and the sum of those records' lengths.
    pub(super) marked: u64,
    pub(super) marked_length: u64,
    /// No record of the chunk is above this, or has a higher counter.
    pub(super) highest: Version,
    pub(super) floor: Option<(Version, Cursor)>,
    /// Known once it has a marked record.
    pub(super) tally: Option<Cost>,
}

/// What a chunk's marked records take up.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cost {
    pub(super) code: Code,
    pub(super) chunk: Chunk,
    /// From their first byte to their last that was not cut.
    pub(super) hull: Range<u32>,
    /// Their bytes on all the members' disks.
    pub(super) bytes: u64,
    pub(super) highest_counter: u64,
    /// Who wrote the last of them. Compacting the chunk takes that user's turn.
    pub(super) user: u32,
}

/// A record, as far as this member has it.
#[derive(Clone)]
pub(crate) struct Entry {
    pub(crate) header: Header,
    pub(crate) fragment: Option<Blob>,
    /// What `fragment` was until a bad block was found in it. It does not make the member a holder. It is kept until
    /// a sound copy replaces it, because peers may be damaged too, and then its other blocks are needed to decode.
    pub(crate) damaged: Option<Blob>,
    /// Means nothing once it is a holder.
    pub(crate) lack: MissingReason,
    /// Its place in the log, which it gets when it is marked.
    pub(crate) logged: Option<Cursor>,
}

/// Why a member is no holder of a record that it knows.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MissingReason {
    /// It heard of the record from a peer.
    Inherited,
    /// Likewise, but it was blank then, so its seat may have acknowledged the record.
    InheritedBlank,
    /// A block of its fragment failed its checksum, or could not be read.
    Rotted,
    /// It has a former's fragment. That serves as a source, but does not count toward k + 1 unless the settler
    /// says so, for the seat may have helped to rule the record out.
    Entrusted,
    /// It has its fragment, but see the [`Holding`](protocol::Holding) of the same name.
    Tentative,
    TentativeOnceBlank,
    EntrustedTentative,
    /// The record is marked, and other seats have all the fragments that it needs: see [`protocol::placing`].
    Excused,
    /// It was excused, and now wants the fragment in place of a holder that is absent.
    Volunteered,
}

impl Entry {
    pub(crate) fn is_marked(&self) -> bool {
        self.logged.is_some()
    }

    /// Whether it waits to be healed.
    pub(crate) fn is_wanted(&self) -> bool {
        self.is_marked() && self.fragment.is_none() && self.lack != MissingReason::Excused
    }

    /// The bytes that it has on disk, sound or damaged.
    pub(crate) fn blob(&self) -> Option<Blob> {
        self.fragment.or(self.damaged)
    }

    /// The same entry with a sound fragment, in place of any damaged one.
    pub(super) fn with_fragment(&self, fragment: Blob) -> Self {
        Self { fragment: Some(fragment), damaged: None, ..self.clone() }
    }

    /// Whether the member counts as a holder.
    pub(crate) fn is_held(&self) -> bool {
        self.fragment.is_some() && !self.is_entrusted()
    }

    /// Whether it holds an offer that has been neither confirmed nor marked.
    pub(crate) fn is_tentative(&self) -> bool {
        !self.is_marked() && matches!(self.lack, MissingReason::Tentative | MissingReason::TentativeOnceBlank)
    }

    /// Whether its seat may have acknowledged the record, and the fragment is not here.
    pub(crate) fn may_be_with_former(&self) -> bool {
        !self.is_marked() && self.fragment.is_none() && self.lack == MissingReason::InheritedBlank
    }

    /// Whether it is unmarked here, and a former may have had it.
    pub(crate) fn may_be_marked_by_former(&self) -> bool {
        self.may_be_with_former() || self.is_entrusted()
    }

    /// Whether it has a former's fragment, and no mark.
    pub(crate) fn is_entrusted(&self) -> bool {
        !self.is_marked() && matches!(self.lack, MissingReason::Entrusted | MissingReason::EntrustedTentative)
    }

    /// Whether what the member says of this record changes once it no longer waits for its formers.
    pub(crate) fn hangs_on_the_wait(&self) -> bool {
        self.may_be_with_former() || self.header.is_compaction() && self.is_entrusted()
    }
}

pub(super) fn object_key(shard_id: ShardId, file: FileId) -> ObjectKey {
    (shard_id, file.0)
}

/// A record in any shard, a former's too.
pub(crate) fn entry(tables: &Tables, shard_id: ShardId, header: &Header) -> Result<Option<Entry>> {
    Ok(tables.get(RECORDS, &RecordKey::of(shard_id, header))?.filter(|entry| entry.header == *header))
}

/// An entry of the header log.
#[derive(Serialize, Deserialize)]
pub(crate) enum News {
    /// The header is in the record's own row, which lives for as long as this one.
    Mark(MarkedRecord),
    Other(LogEntry),
}

/// A record's key without its writer, which hardly ever tells two records apart.
#[derive(Serialize, Deserialize)]
pub(crate) struct MarkedRecord {
    start: [u8; 4],
    counter: u64,
    class: u8,
    epoch: Epoch,
    generation: Generation,
    file: FileId,
    chunk: u64,
}

impl From<LogEntry> for News {
    fn from(entry: LogEntry) -> Self {
        let LogEntry::Marked(header) = entry else { return Self::Other(entry) };
        let Version { generation, epoch, counter, writer: _ } = header.version;
        let (start, class) = (header.range().start.to_le_bytes(), RecordKey::class_of(&header));
        Self::Mark(MarkedRecord {
            start,
            counter,
            class,
            epoch,
            generation,
            file: header.file,
            chunk: header.chunk(),
        })
    }
}

impl MarkedRecord {
    pub(super) fn keys(&self, shard_id: ShardId) -> std::ops::RangeInclusive<RecordKey> {
        let &Self { start, counter, class, epoch, generation, file, chunk } = self;
        let (chunk, start) = (((shard_id, file.0), chunk), u32::from_le_bytes(start));
        let key = |writer| RecordKey {
            chunk,
            class,
            start,
            version: Version { generation, epoch, counter, writer },
        };
        key(WriterId(0))..=key(WriterId(u128::MAX))
    }
}
