//! The scrubber's place in its pass over all the shards, which survives a restart.

use std::ops::Bound;

use engine::{Key, Tables};

use super::schema::{RECORDS, RecordKey, SCRUBBED};
use super::{Entry, Result};

/// The place that was last [noted](note_scrubbed).
pub(crate) fn last_scrubbed(tables: &Tables) -> Result<Option<RecordKey>> {
    Ok(tables.get(SCRUBBED, &())?.and_then(|bytes| RecordKey::decode(&mut &bytes[..])))
}

/// The records that follow `last` in a pass.
pub(crate) fn next_to_scrub(
    tables: &Tables,
    last: Option<RecordKey>,
    limit: usize,
) -> Result<Vec<(RecordKey, Entry)>> {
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
