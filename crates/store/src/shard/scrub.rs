//! The scrubber's place in its pass over all the shards, which survives a restart.

use std::ops::Bound;

use engine::{Key, Tables};

use super::schema::{RECORDS, RecordKey, SCRUBBED};
use super::{Entry, Result};

/// The next records of the pass.
pub(crate) fn next_to_scrub(tables: &Tables, limit: usize) -> Result<Vec<(RecordKey, Entry)>> {
    let last = tables.get(SCRUBBED, &())?.and_then(|bytes| RecordKey::decode(&mut &bytes[..]));
    tables
        .range(RECORDS, (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
        .take(limit)
        .collect()
}

/// `None` ends the pass.
pub(crate) fn note_scrubbed(tables: &mut Tables, last: Option<RecordKey>) -> Result<()> {
    match last {
        Some(key) => tables.put(SCRUBBED, &(), &key.to_bytes()),
        None if tables.get(SCRUBBED, &())?.is_some() => tables.delete(SCRUBBED, &()),
        None => {}
    }
    Ok(())
}
