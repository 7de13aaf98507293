//! Claims: the records that let a writer buffer a stream without any other node seeing stale bytes.
//!
//! A *claim* is a record with no bytes that reserves a vacant range of one chunk for its *holder*. The holder's writes there
//! return from memory. Later it stores them as *flushes*, and gives back what it never wrote with a *release*. The bytes of a
//! claim that no release, higher record or cut covers are *open*.
//!
//! | Who meets open bytes | What happens |
//! |---|---|
//! | A read | It sends a [`crate::store::Recall`] and looks again. If the holder is gone, the claim is *lost*, and the read fails. |
//! | A `stat`, if they lie past the end | It [asks the holder](crate::store::AskHolder) how far it has written, and when. If the claim is lost, the size covers all of it. |
//! | An append, if they lie past the end | It recalls them, and waits for a silent holder as long as a lease lasts. It then marks them as [unwritten](crate::Unwritten), and goes after them. |
//! | A write | It is staged, and goes above the claim. Its first round waits until the holder accepts no more writes there. |
//! | A truncate or a fence | It waits in the same way. |
//! | A compaction | It gives up. |
//!
//! Flushes and releases take their versions from the claim's [band](Version::claim), which lies below every later write. So a
//! flush cannot land over a later change, however late it arrives, and may pass bars and floors.
//!
//! A release hides only its own claim, and is true as soon as anyone has sent it. Neither a claim nor a release lets a member
//! free another record, and neither adds to the size or the mtime. `journal/write-behind.md` has the reasons.

use layout::{Code, MAX_CHUNK, Seat};

use crate::quorum::{Verdict, weigh};
use crate::resolve::Releases;
use crate::size::{Extent, Reach};
use crate::{ClaimTerms, Header, RecordKind, Version, WriterId};

/// The most chunks that one stream claims beyond the one that it is writing.
pub const CHUNKS_AHEAD_MAX: usize = 16;

/// A random number that all the claims of one stream have in their versions, and so all its flushes too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId(pub u64);

impl StreamId {
    /// The writer in the version of one of its claims, but for the place in the band.
    pub fn writer(self, random: u64) -> WriterId {
        WriterId(u128::from(self.0) << u64::BITS | u128::from(random))
    }
}

impl Version {
    /// The stream of a claim, a flush or a release.
    pub fn stream(self) -> StreamId {
        StreamId((self.writer.0 >> u64::BITS) as u64)
    }

    /// The version of the claim in whose band this one lies. A claim's writer is random but for its low 32 bits, which are
    /// zero. Its flushes and releases differ from it only in those.
    pub fn claim(self) -> Self {
        self.in_band(0)
    }

    /// The version with this number in the same band.
    pub fn in_band(self, number: u32) -> Self {
        Self { writer: WriterId(self.writer.0 >> u32::BITS << u32::BITS | u128::from(number)), ..self }
    }
}

impl Header {
    /// The file offsets of its range.
    pub fn in_file(&self) -> std::ops::Range<u64> {
        self.chunk() + u64::from(self.range().start)..self.end()
    }

    /// Its terms, if it is a claim.
    pub fn claim_terms(&self) -> Option<ClaimTerms> {
        if let RecordKind::Claim(terms) = self.kind { Some(terms) } else { None }
    }

    /// Whether it is a release.
    pub fn is_release(&self) -> bool {
        matches!(self.kind, RecordKind::Release { .. })
    }

    /// Whether it is a claim or a release, and so has a range but supplies no bytes.
    pub fn is_claim_or_release(&self) -> bool {
        self.claim_terms().is_some() || self.is_release()
    }

    /// Whether it is a flush or a release. Its claim has fixed its place in the order of changes already.
    pub fn is_under_claim(&self) -> bool {
        self.kind == RecordKind::Flush || self.is_release()
    }

    /// Whether its stripe and its version suit its kind.
    pub fn suits_its_kind(&self) -> bool {
        let (stripe, is_first_in_band) = (&self.stripe.range, self.version == self.version.claim());
        let is_bare_until = |end: u32| stripe.is_empty() && stripe.start < end && end <= MAX_CHUNK;
        match self.kind {
            RecordKind::Write | RecordKind::Compaction => true,
            RecordKind::Claim(terms) => is_bare_until(terms.end) && is_first_in_band,
            RecordKind::Flush => !stripe.is_empty() && !is_first_in_band,
            RecordKind::Release { end } => is_bare_until(end) && !is_first_in_band,
        }
    }
}

/// The claims in these answers that may be complete, each with how far its unreleased bytes reach.
pub fn unreleased_claims(code: Code, answers: &[(Seat, &Extent)]) -> Vec<(Header, Reach)> {
    let sightings = || answers.iter().flat_map(|(seat, extent)| extent.claims.iter().map(|it| (*seat, it)));
    let releases = Releases::from_iter(sightings().map(|(_, sighting)| &sighting.header));
    let heard = || Vec::from_iter(answers.iter().map(|(seat, extent)| (*seat, extent.standing)));
    let claims = weigh(sightings()).into_values().filter(|(header, evidence)| {
        header.stripe.fits(code) && evidence.verdict(header, &heard()) != Verdict::Absent
    });
    let with_reach = |claim: &Header| {
        let end = claim.chunk() + u64::from(releases.occupied_by(claim).last()?.end);
        Some((claim.clone(), Reach { generation: claim.version.generation, end }))
    };
    claims.filter_map(|(claim, _)| with_reach(claim)).collect()
}
