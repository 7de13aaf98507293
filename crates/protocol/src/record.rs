//! Records, and the facts about a file that are kept beside them.

use std::ops::Range;

use layout::{GroupId, Stripe};
use serde::{Deserialize, Deserializer, Serialize};

use crate::quorum::MemberState;
use crate::rights::Receipt;
use crate::{Epoch, FencingToken, FileId, Generation, Seats, Timestamp, WriterId};

/// Orders records: each byte of a file is the byte of the highest complete record that covers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// The newest truncate that the writer had heard of.
    pub generation: Generation,
    /// The group's epoch when the version was drawn. Whatever a dead writer has left behind in one epoch is therefore
    /// below every write of the next, and members need remember its intents only until then.
    pub epoch: Epoch,
    /// Seeded by the writer's clock, which decides nothing. Zero only in a cut.
    pub counter: u64,
    /// Makes it unique.
    pub writer: WriterId,
}

impl Version {
    /// The highest of `others`, as it is named to the writer of this version.
    ///
    /// An append stays in its generation even if there is a later one. So that it can still go above the versions of its
    /// own, a later generation comes with a counter that is no lower than any of theirs.
    pub fn highest_of(self, others: impl Iterator<Item = Self> + Clone) -> Self {
        let mut highest = others.clone().max().unwrap_or_default();
        if highest.generation > self.generation {
            highest.counter = others.filter(|&it| it > self).map(|it| it.counter).fold(0, u64::max);
        }
        highest
    }

    /// One version that can stand for both in [`Self::highest_of`]: the higher, with the higher counter.
    pub fn upper_bound(self, other: Self) -> Self {
        Self { counter: self.counter.max(other.counter), ..self.max(other) }
    }
}

/// Describes the part of one write that falls in one chunk.
///
/// A record with no bytes covers nothing, but the file still reaches to its end: that is `fallocate`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The file.
    pub file: FileId,
    /// The uid whose share of the servers the record counts against. Zero for a compaction.
    pub user: u32,
    /// Its place among the records that overlap it.
    pub version: Version,
    /// The group's epoch when it was sent.
    pub epoch: Epoch,
    /// Its stamp, which gives the file's mtime unless another record has a higher one: see [`crate::file_time`].
    pub time: Timestamp,
    /// Which bytes it has, and how they are cut into fragments.
    #[serde(deserialize_with = "checked")]
    pub stripe: Stripe,
    /// What it does to the bytes in its [range](Self::range).
    pub kind: RecordKind,
}

/// What a record does to the bytes in its range. This is disk format, so new kinds go at the end.
///
/// Disk formats 9 to 12 stored a boolean here, which encodes as the first two variants do. A kind may carry fields of its own,
/// and an ordinary write still pays one byte. `journal/record-header.md` shows how each planned kind fits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordKind {
    /// It has a program's bytes.
    Write,
    /// It only repeats what lies below it, and replaces that only once every member has it. So background work never
    /// leaves a healed chunk less safe, nor in doubt.
    Compaction,
    /// It reserves vacant bytes for writes that its holder buffers: see [`crate::claim`]. Its stripe is empty.
    Claim(ClaimTerms),
    /// It has a program's bytes, which were buffered under the claim in whose band its version lies.
    Flush,
    /// It says that these bytes were never written under the claim in whose band its version lies. Its stripe is empty.
    Release {
        /// Where it ends in its chunk.
        end: u32,
    },
}

/// What a claim's header says beyond where it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimTerms {
    /// Where it ends in its chunk.
    pub end: u32,
    /// The holder's token. Only a writer that opened the file with a higher one may release the claim for it.
    pub token: FencingToken,
    /// `None` if the claim is *certain*: it has just the bytes of a call. No successor releases it.
    pub forecast: Option<Forecast>,
}

/// What a claim says of the stream that may go on to its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// The file offset at which the stream began.
    pub start: u64,
    /// When the claim was made, the program had called `write` for every byte from there up to this file offset.
    pub written_until: u64,
}

/// No header is decoded whose geometry could make arithmetic overflow, in a request, a reply or a table.
fn checked<'de, D: Deserializer<'de>>(source: D) -> Result<Stripe, D::Error> {
    let stripe = Stripe::deserialize(source)?;
    stripe.check().map(|()| stripe).map_err(serde::de::Error::custom)
}

impl Header {
    /// Whether it is a [`RecordKind::Compaction`].
    pub fn is_compaction(&self) -> bool {
        self.kind == RecordKind::Compaction
    }

    /// The bytes that it covers, counted from the start of its chunk.
    pub fn range(&self) -> Range<u32> {
        let Range { start, end } = self.stripe.range;
        match self.kind {
            RecordKind::Write | RecordKind::Compaction | RecordKind::Flush => start..end,
            // Only the stripe is checked when a header is decoded.
            RecordKind::Claim(ClaimTerms { end, .. }) | RecordKind::Release { end } => {
                start..end.min(layout::MAX_CHUNK).max(start)
            }
        }
    }

    /// The file offset of its chunk.
    pub fn chunk(&self) -> u64 {
        self.stripe.chunk.start
    }

    /// The file offset at which it ends.
    pub fn end(&self) -> u64 {
        self.chunk() + u64::from(self.range().end)
    }
}

/// A truncate: it covers everything of earlier generations, from one offset on.
///
/// The service commits a cut before it sends it, so a cut counts as complete wherever it is seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// The generation that it begins.
    pub generation: Generation,
    /// The first offset that it covers.
    pub from: u64,
    /// The file's new length.
    pub size: u64,
}

impl Truncation {
    /// Below every record of its own generation, and above all earlier ones.
    pub fn version(&self) -> Version {
        Version { generation: self.generation, ..Version::default() }
    }

    /// The bytes that it covers in the chunk that starts at file offset `chunk`.
    pub fn range_in(&self, chunk: u64) -> Range<u32> {
        u32::try_from(self.from.saturating_sub(chunk)).unwrap_or(u32::MAX)..u32::MAX
    }
}

/// Bytes that a file has only because a write to them was in doubt when its size was asked for.
///
/// That write may have returned, so the size had to cover it, and a size never shrinks without a truncate. If the write
/// is then ruled out, these bytes are no hole: reading them fails until they are written or cut off.
///
/// The same goes for the bytes of a lost [claim](crate::claim), once an append has gone after them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unwritten {
    /// That of the write. Only the cuts of later generations cover these bytes.
    pub generation: Generation,
    /// The file offset of the first byte.
    pub start: u64,
    /// The file offset at which the write ends, in the same chunk.
    pub end: u64,
}

impl Unwritten {
    /// Its bytes in the chunk that starts at file offset `chunk`, less those that `cuts` cover.
    pub fn range_in<'a>(&self, chunk: u64, cuts: impl Iterator<Item = &'a Truncation>) -> Range<u32> {
        let later = cuts.filter(|cut| cut.generation > self.generation);
        let end = later.map(|cut| cut.from).fold(self.end, u64::min).max(self.start);
        let in_chunk = |offset: u64| u32::try_from(offset.saturating_sub(chunk)).unwrap_or(u32::MAX);
        in_chunk(self.start)..in_chunk(end)
    }
}

/// Something about a file in a group that is true for good once anyone says it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileEvent {
    /// It was truncated.
    Truncation(Truncation),
    /// Only in logs of disk format 9, for a [`FileEvent::Widened`] over all its groups.
    Spilled,
    /// A compaction began: writes below this version must go round again.
    Floor {
        /// The file offset of the chunk.
        chunk: u64,
        /// The version at which the compaction writes.
        version: Version,
    },
    /// A lock is about to pass on, and the file's writes from this epoch and earlier ones have been decided: each is
    /// marked or was never complete. No settler may fill one in, even if an old disk brings its fragment back.
    Settled(Epoch),
    /// A truncate may be about to begin this generation. A member takes none of the file's writes until it has that
    /// cut, or a [`FileEvent::Lift`]. A bar never ends with time, because the cut may be committed and on its way.
    WriteBarrier(Generation),
    /// No truncate will ever begin this generation, so its bar is over. So are the earlier bars of its era.
    ///
    /// It brings the last cut before it. A member may have that cut's bar and not the cut, and would otherwise
    /// acknowledge a write without naming the cut that covers it.
    Lift(Generation, Option<Truncation>),
    /// The file is about to be extended over a write in doubt.
    Unwritten(Unwritten),
    /// Its lapsed writers are fenced: a member refuses every write that carries a lower token.
    Fenced(FencingToken),
    /// It may have records in these chunks, beyond this, its first group. A truncate goes only to their groups.
    ///
    /// A barred member refuses this from a writer, and its [`crate::store::Noted`] names the newest cut. Its answer to a bar
    /// names the width. So either the bar reaches the writer's groups, or the writer knows the cut before it writes there.
    /// The same goes for a fencing token. `testing/model/truncates.cc` checks this.
    Widened(layout::Width),
}

impl FileEvent {
    /// Changes nothing, because no bar has the generation that a new file begins with.
    pub const NOTHING: Self = Self::Lift(Generation(0), None);
}

/// The most marks in one message.
pub const MAX_MARKS: usize = 8192;

/// Says that a record is complete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The record's group.
    pub group: GroupId,
    /// The record.
    pub header: Header,
    /// Members that acknowledged it in its own epoch, and so need not be told of it.
    pub holders: Seats,
    /// Those of them that have only taken its offer.
    pub tentative: Seats,
    /// Theirs, combined, if the writer is a guest.
    pub receipts: Receipt,
}

/// How a member knows of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// It has its fragment.
    Fragment,
    /// It has only the header, and may once have had more. For this record it has the standing given here.
    Inherited(MemberState),
    /// It has its fragment from an [offer](crate::store::WriteMode::Offer), and nobody has confirmed that.
    Tentative,
    /// Likewise, but its disk has gone back in time since, and so may have lost the confirmation.
    TentativeOnceBlank,
    /// It has a former's fragment, which the seat never held firmly. It is a source, but no holder.
    EntrustedTentative,
    /// It has the mark and wants no fragment, because enough other seats have theirs. Only a code with spare seats has this.
    Excused,
}

impl Holding {
    /// Whether the member is a holder, firm or tentative.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Fragment | Self::Tentative | Self::TentativeOnceBlank)
    }

    /// Whether the seat has the fragment, and has counted toward no quorum of k + 1.
    pub fn was_never_firm(self) -> bool {
        matches!(self, Self::Tentative | Self::EntrustedTentative)
    }
}

/// One member's word on one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The record.
    pub header: Header,
    /// What the member has of it.
    pub holding: Holding,
    /// Whether the member knows that it is complete.
    pub marked: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::header;
    use crate::wire;

    #[test]
    fn a_header_that_format_12_stored_decodes_as_the_same_kind() {
        for (compacted, kind) in [(false, RecordKind::Write), (true, RecordKind::Compaction)] {
            let new = Header { kind, ..header(0, 1, 0..10) };
            let old = (new.file, new.user, new.version, new.epoch, new.time, &new.stripe, compacted);
            assert_eq!(wire::decode::<Header>(&wire::encode(&old)).unwrap(), new);
        }
    }

    #[test]
    fn a_header_whose_geometry_is_impossible_does_not_decode() {
        let flaws: [fn(&mut Stripe); 4] = [
            |stripe| stripe.range.end = u32::MAX,
            |stripe| stripe.range.start = 11,
            |stripe| stripe.chunk.unit = 0,
            |stripe| stripe.chunk.rotation = 200,
        ];
        for flaw in flaws {
            let mut header = header(0, 1, 0..10);
            assert!(wire::decode::<Header>(&wire::encode(&header)).is_ok());
            flaw(&mut header.stripe);
            assert!(wire::decode::<Header>(&wire::encode(&header)).is_err());
        }
    }
}
