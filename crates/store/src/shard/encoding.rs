//! How the two rows that every record has are kept short. This is disk format.
//!
//! The index stores only the bytes in which a row differs from its neighbour. So fields whose lengths seldom vary come
//! first, which keeps them at the same places in both.

use engine::{Blob, Value};
use layout::{Chunk, Code, Stripe};
use protocol::store::{Cursor, LogEntry};
use protocol::{Epoch, FileId, Generation, Header, Timestamp, Version, WriterId};
use serde::{Deserialize, Serialize};

use super::schema::{Entry, MissingReason, RecordKey, ShardId};

/// An [`Entry`], less what its key says.
#[derive(Serialize, Deserialize)]
struct StoredEntry {
    salt: [u8; 4],
    rotation: u8,
    code: Code,
    compacted: bool,
    time: Timestamp,
    lack: MissingReason,
    unit: u32,
    user: u32,
    epoch: Epoch,
    logged: Option<Cursor>,
    damaged: Option<Blob>,
    fragment: Option<Blob>,
    length: u32,
}

impl Value<RecordKey> for Entry {
    fn encode(&self, out: Vec<u8>) -> Vec<u8> {
        let &Self { ref header, fragment, damaged, lack, logged } = self;
        let &Header { file: _, user, version: _, epoch, time, ref stripe, compacted } = header;
        let &Stripe { code, chunk: Chunk { start: _, unit, rotation }, ref range, salt } = stripe;
        let (salt, length) = (salt.to_le_bytes(), range.len() as u32);
        let stored = StoredEntry {
            salt,
            rotation,
            code,
            compacted,
            time,
            lack,
            unit,
            user,
            epoch,
            logged,
            damaged,
            fragment,
            length,
        };
        Value::<RecordKey>::encode(&stored, out)
    }

    fn decode(key: &RecordKey, bytes: &[u8]) -> Option<Self> {
        let &RecordKey { chunk: ((_, file), chunk), start, version, .. } = key;
        let StoredEntry {
            salt,
            rotation,
            code,
            compacted,
            time,
            lack,
            unit,
            user,
            epoch,
            logged,
            damaged,
            fragment,
            length,
        } = Value::decode(key, bytes)?;
        let (chunk, range) = (Chunk { start: chunk, unit, rotation }, start..start.checked_add(length)?);
        let stripe = Stripe { code, chunk, range, salt: u32::from_le_bytes(salt) };
        stripe.check().ok()?;
        let header = Header { file: FileId(file), user, version, epoch, time, stripe, compacted };
        Some(Self { header, fragment, damaged, lack, logged })
    }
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
