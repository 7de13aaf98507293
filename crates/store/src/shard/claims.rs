//! What a member keeps for [claims](protocol::claim), beyond what it keeps for any record.

use std::collections::BTreeSet;

use protocol::resolve::Releases;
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
        // A holder reads what it has claimed and not written as zeros, which these bytes must never give.
        if self.object(claim.file)?.has_unwritten {
            for fact in self.unwritten(claim.file, claim.chunk(), &range)? {
                end = end.min(range.start.max(fact.start.saturating_sub(claim.chunk()) as u32));
            }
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

    /// The claims among these records that this member does not know to be closed.
    pub(super) fn only_open(&self, sightings: Vec<Sighting>) -> Result<Vec<Sighting>> {
        let mut open = Vec::new();
        for sighting in sightings.into_iter().filter(|it| it.header.claim_terms().is_some()) {
            let (claim, mut budget) = (&sighting.header, self.tuning.scan_limit);
            let chunk = RecordKey::of(self.shard_id, claim).chunk;
            let mut scan =
                self.overlapping(chunk, &self.summary(chunk)?, claim.range(), usize::MAX, &mut budget)?;
            // A release that is not known to be complete may yet vanish.
            scan.entries.retain(|entry| entry.is_marked());
            if self.has_open_bytes(claim, &scan.entries)? {
                open.push(sighting);
            }
        }
        Ok(open)
    }

    /// Whether a claim has bytes that no cut covers, and no release or higher mark among `around`.
    pub(super) fn has_open_bytes(&self, claim: &Header, around: &[Entry]) -> Result<bool> {
        let mut left = Ranges::new(claim.range());
        for cut in self.cuts_over(claim.file, claim.chunk(), &claim.range(), claim.version.generation)? {
            if cut.version() > claim.version {
                left.take(&cut.range_in(claim.chunk()));
            }
        }
        // The stripe of a claim or a release is empty.
        for above in around.iter().filter(|entry| entry.is_marked() && entry.header.version > claim.version) {
            left.take(&above.header.stripe.range);
        }
        let releases = Releases::from_iter(around.iter().map(|entry| &entry.header));
        Ok(releases.occupied_by(claim).iter().any(|part| left.meets(part)))
    }
}
