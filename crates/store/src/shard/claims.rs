//! What a member keeps for [claims](protocol::claim), beyond what it keeps for any record.

use std::collections::BTreeSet;

use protocol::claim::Releases;
use protocol::size::Reach;
use protocol::{FileId, Header, Ranges, Sighting, Version, overlap};

use super::schema::{CLAIMS, RecordKey, STAGED, object_key};
use super::{Entry, Result, Shard};

impl Shard<'_, '_> {
    /// Where the vacant bytes at the start of a wanted claim end, going by records and staged fragments.
    pub(crate) fn vacant_until(&self, claim: &Header) -> Result<u32> {
        let (range, chunk) = (claim.range(), RecordKey::of(self.shard_id, claim).chunk);
        let mut end = self.first_occupied(claim, |_| false)?.unwrap_or(range.end);
        for (nth, row) in self.tables.range(STAGED, RecordKey::of_chunk(chunk)).enumerate() {
            if nth == self.tuning.scan_limit {
                return Ok(range.start);
            }
            end = overlap(&row?.1.header.range(), &range).map_or(end, |shared| end.min(shared.start));
        }
        Ok(end)
    }

    /// Keeps [`CLAIMS`] in step with a claim or a release that has come or gone.
    pub(super) fn index_claim(&mut self, header: &Header, exists: bool) -> Result<()> {
        let Version { generation, epoch, counter, writer } = header.version;
        let (object, writer) = (object_key(self.shard_id, header.file), writer.0);
        let key = (
            object,
            (generation.0, header.end()),
            (epoch.0, counter),
            ((writer >> 64) as u64, writer as u64),
        );
        if !exists {
            self.tables.delete(CLAIMS, &key);
            return Ok(());
        }
        self.tables.put(CLAIMS, &key, header);
        // A claim that was staged and then given up would otherwise keep its bytes occupied until a new epoch.
        let claim = RecordKey { version: header.version.claim(), ..RecordKey::of(self.shard_id, header) };
        let abandoned = self.tables.get(STAGED, &claim)?.filter(|_| header.is_release());
        match abandoned.filter(|staged| staged.header.range() == header.range()) {
            Some(staged) => self.free_staged(&staged.header),
            None => Ok(()),
        }
    }

    /// At most `limit` of a file's claims and releases that reach further than `reach`.
    pub(super) fn claims_beyond(
        &self,
        file: FileId,
        reach: Reach,
        left_out: &BTreeSet<RecordKey>,
        limit: usize,
    ) -> Result<Vec<Sighting>> {
        let object = object_key(self.shard_id, file);
        let first = (object, (reach.generation.0, reach.end.saturating_add(1)), (0, 0), (0, 0));
        let mut claims = Vec::new();
        for row in self.tables.range(CLAIMS, first..=(object, (u64::MAX, u64::MAX), (0, 0), (0, 0))) {
            let (_, header) = row?;
            if claims.len() == limit {
                break;
            }
            if !left_out.contains(&RecordKey::of(self.shard_id, &header)) {
                claims.extend(self.entry(&header)?.map(|entry| self.sighting(&entry)));
            }
        }
        Ok(claims)
    }
}

/// Whether the records among `entries` that have bytes cover all of a claim that has not been released.
pub(super) fn is_flushed(claim: &Header, entries: &[Entry], releases: &Releases) -> bool {
    let mut bare = Ranges::new(claim.range());
    entries.iter().for_each(|entry| drop(bare.take(&entry.header.stripe.range)));
    !releases.occupied_by(claim).iter().any(|part| bare.meets(part))
}
