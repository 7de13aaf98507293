//! Compaction: rewriting what lies below a floor as one record at the floor, all in one epoch.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use layout::{Piece, Stripe};
use protocol::quorum::floor_stops_compactions;
use protocol::resolve::marked_by_all;
use protocol::store::{Found, Lookup};
use protocol::{FileId, Group, Header, Seats, Version};

use crate::Servers;
use crate::read::{ReadOptions, Reading};
use crate::round::Stop;
use crate::write;

impl Servers {
    /// Makes one attempt to compact a piece of a file, and tells whether it succeeded.
    ///
    /// `floor` must be unique, and of the generation of a cut that the caller has seen. The service
    /// begins a generation only when all earlier cuts are complete, so no cut bytes can come back.
    pub async fn compact(&self, file: FileId, piece: &Piece, floor: Version) -> bool {
        let attempt = tokio::time::timeout(self.options().deadline, self.rewrite(file, piece, floor));
        matches!(attempt.await, Ok(Ok(())))
    }

    /// One page of headers from each member, in the order of the seats.
    async fn look_up_on_all(
        &self,
        group: &Group,
        file: FileId,
        piece: &Piece,
        floor: Option<Version>,
    ) -> Result<Vec<Found>, Stop> {
        let (chunk, range) = (piece.chunk.start, piece.range.clone());
        let lookup = Lookup { at: group.at(), file, chunk, range, columns: Seats::default(), floor };
        let asked = group.code.seats().map(|seat| self.ask(group, seat, lookup.clone(), Bytes::new()));
        let answers = try_join_all(asked).await.map_err(|_| Stop::Again)?;
        Ok(answers.into_iter().map(|(found, _)| found).collect())
    }

    /// Whether a member has an undecided compaction there, which this compactor may have missed. It is only a hint.
    async fn is_being_compacted(&self, group: &Group, file: FileId, piece: &Piece) -> Result<bool, Stop> {
        let answers = self.look_up_on_all(group, file, piece, None).await?;
        Ok(answers
            .iter()
            .flat_map(|found| found.records.iter())
            .any(|it| it.header.is_compaction() && !it.marked))
    }

    /// Sets the floor on every member, and checks that all that lies below it is `marked`. A compaction needs every mark on
    /// every member, so that whatever is later found unmarked under its record was not complete.
    pub(crate) async fn lay_floor(
        &self,
        group: &Group,
        file: FileId,
        piece: &Piece,
        floor: Version,
        marked: fn(Range<u32>, &[Found]) -> Option<u32>,
    ) -> Result<(), Stop> {
        let mut range = piece.range.clone();
        while !range.is_empty() {
            let rest = Piece { range: range.clone(), ..*piece };
            let answers = self.look_up_on_all(group, file, &rest, Some(floor)).await?;
            range.start = marked(range.clone(), &answers).ok_or(Stop::Again)?;
        }
        Ok(())
    }

    async fn rewrite(&self, file: FileId, piece: &Piece, floor: Version) -> Result<(), Stop> {
        let roster = self.roster(piece.group)?;
        if floor_stops_compactions(roster.group.code)
            && self.is_being_compacted(&roster.group, file, piece).await?
        {
            return Err(Stop::Again);
        }
        self.lay_floor(&roster.group, file, piece, floor, marked_by_all).await?;
        let mut bytes = vec![0; piece.range.len()];
        let reading = Reading {
            servers: self,
            roster: &roster,
            file,
            piece,
            floor: Some(floor),
            options: ReadOptions::default(),
            patience: u32::MAX,
        };
        let coverage = reading.read(&mut bytes).await?;
        if coverage.oldest_generation != Some(floor.generation) {
            // The cut that began the floor's generation has not reached the members that answered.
            return Err(Stop::Again);
        }
        let Some(range) = coverage.live else { return Ok(()) };
        let mut unreadable = coverage.unwritten.iter().chain(&coverage.suspect);
        if unreadable.any(|span| span.start < piece.chunk.start + u64::from(range.end)) {
            // The new record would turn those bytes into zeros, or pass them off as rewritten.
            return Err(Stop::Again);
        }
        let live = &bytes[(range.start - piece.range.start) as usize..][..range.len()];
        let stripe =
            Stripe { code: roster.group.code, chunk: piece.chunk, range, salt: self.host().random() as u32 };
        let fragments = stripe.encode(live);
        drop(bytes);
        let header = Header {
            file,
            user: protocol::users::ROOT,
            version: floor,
            epoch: roster.group.epoch,
            time: coverage.written,
            stripe,
            kind: protocol::RecordKind::Compaction,
        };
        write::send_compaction(self, &roster, &header, &fragments).await
    }
}
