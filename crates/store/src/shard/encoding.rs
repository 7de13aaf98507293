//! How the two rows that every record has are kept short. This is disk format.
//!
//! The index stores only the bytes in which a row differs from its neighbour. So fields whose lengths seldom vary come
//! first, which keeps them at the same places in both.

use engine::{Blob, Value};
use layout::{Chunk, Code, Stripe};
use protocol::store::Cursor;
use protocol::{Epoch, FileId, Header, RecordKind, Timestamp};
use serde::{Deserialize, Serialize};

use crate::shard::schema::{Entry, MissingReason, RecordKey};

/// An [`Entry`], less what its key says.
#[derive(Serialize, Deserialize)]
struct StoredEntry {
    salt: [u8; 4],
    rotation: u8,
    code: Code,
    kind: RecordKind,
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
        let &Header { file: _, user, version: _, epoch, time, ref stripe, ref kind } = header;
        let &Stripe { code, chunk: Chunk { start: _, unit, rotation }, ref range, salt } = stripe;
        let (salt, length) = (salt.to_le_bytes(), range.len() as u32);
        let stored = StoredEntry {
            salt,
            rotation,
            code,
            kind: kind.clone(),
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
            kind,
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
        let header = Header { file: FileId(file), user, version, epoch, time, stripe, kind };
        Some(Self { header, fragment, damaged, lack, logged })
    }
}
