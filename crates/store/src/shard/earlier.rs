//! The shards that a server has from the earlier times that it had a seat.
//!
//! A server that gets its seat back begins a new shard, and learns everything from its peers as any replacement does.
//! An earlier shard is only a source of fragments, which are the same in every epoch. In the step that marks a record in
//! the new shard, its fragment moves over in the index alone. Its bytes stay where they are, and it is never queued for healing.

use bytes::Bytes;
use cue::Cue;
use engine::{Blob, Tables};
use protocol::{Epoch, Header, Seat};

use super::schema::SHARDS;
use super::{Entry, Result, Shard, ShardId, close, entry};

pub(crate) fn earlier_shards(tables: &Tables, present: ShardId) -> Result<Vec<ShardId>> {
    let first = ShardId { group: present.group, since: Epoch::default(), seat: Seat(0) };
    tables.range(SHARDS, first..present).map(|row| Ok(row?.0)).collect()
}

/// Queues the earlier shards to be freed.
pub(crate) fn close_earlier(tables: &mut Tables, present: ShardId) -> Result<()> {
    earlier_shards(tables, present)?.into_iter().for_each(|earlier| close(tables, earlier));
    Ok(())
}

/// A fragment that the present shard has yet to take over, and the shard that has it.
pub(crate) fn earlier_fragment(
    tables: &Tables,
    present: ShardId,
    header: &Header,
) -> Result<Option<(ShardId, Blob)>> {
    Ok(find(tables, present, header)?.and_then(|(shard_id, kept)| Some((shard_id, kept.blob()?))))
}

fn find(tables: &Tables, present: ShardId, header: &Header) -> Result<Option<(ShardId, Entry)>> {
    for shard_id in earlier_shards(tables, present)?.into_iter().rev() {
        if let Some(kept) = entry(tables, shard_id, header)?.filter(|it| it.blob().is_some()) {
            return Ok(Some((shard_id, kept)));
        }
    }
    Ok(None)
}

impl Shard<'_, '_> {
    /// Gives a record that is being marked its fragment from an earlier shard, if it has none. The caller must store the result.
    /// A damaged fragment moves too, because its sound blocks may be needed to decode it.
    pub(super) fn take_from_earlier(&mut self, entry: Entry) -> Result<Entry> {
        if entry.blob().is_some() {
            return Ok(entry);
        }
        let Some((shard_id, kept)) = find(self.tables, self.shard_id, &entry.header)? else {
            return Ok(entry);
        };
        let taken = Entry { fragment: kept.fragment, damaged: kept.damaged, ..entry };
        // Dropping a row frees its blob, so the old row is dropped as one whose blob is empty.
        let empty = Some(self.tables.append_blob(Bytes::new())?);
        let emptied = Entry { fragment: kept.fragment.and(empty), damaged: kept.damaged.and(empty), ..kept };
        Shard::new(self.tables, shard_id, self.epoch, self.tuning).replace(Some(&emptied), None)?;
        tracing::debug!(rare = Cue::KeptAFragment.text(), header = ?taken.header);
        Ok(taken)
    }
}
