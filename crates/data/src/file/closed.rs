//! Reads for a cache of *closed* files: those that have no writer, and whose size the metadata service knows.
//!
//! Every write since a closed file's last truncate has returned. But a write that failed *before* that truncate may still land,
//! on bytes that the truncate kept. For example, a node dies in a write at offset 0, the file is cut to 1 MiB and closed, and a
//! settler then completes the write. So a byte is *final*, until the next writer, only if it comes from a record of the current
//! generation, or is a hole that no earlier generation can fill.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use layout::Piece;
use link::peer::READER;
use protocol::size::Reach;
use protocol::{Generation, Version, overlap};

use super::File;
use crate::Result;
use crate::read::{self, Coverage, ReadOptions};

/// The record that supplies each stretch of some range, in the order of the file. The gaps are holes.
///
/// Records never change, so a range with the same origins has the same bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origins(Vec<(Range<u64>, Version)>);

impl Origins {
    /// Those of a part of the range.
    pub fn within(&self, range: &Range<u64>) -> Self {
        let rest = &self.0[self.0.partition_point(|(span, _)| span.end <= range.start)..];
        rest.iter().map_while(|(span, version)| Some((overlap(span, range)?, *version))).collect()
    }

    /// How many stretches it has.
    pub fn stretches(&self) -> usize {
        self.0.len()
    }

    /// How many bytes are not in holes.
    pub fn covered(&self) -> u64 {
        self.0.iter().map(|(span, _)| span.end - span.start).sum()
    }

    /// The memory that it takes.
    pub fn footprint(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Those of consecutive ranges together.
    pub fn concat(parts: impl IntoIterator<Item = Self>) -> Self {
        parts.into_iter().flat_map(|part| part.0).collect()
    }
}

/// The stretches must come in order. It joins adjacent ones of one record, so that the result does not depend on how they were cut.
impl FromIterator<(Range<u64>, Version)> for Origins {
    fn from_iter<T: IntoIterator<Item = (Range<u64>, Version)>>(stretches: T) -> Self {
        let mut joined: Vec<(Range<u64>, Version)> = Vec::new();
        for (span, version) in stretches {
            match joined.last_mut() {
                Some(last) if last.0.end == span.start && last.1 == version => last.0.end = span.end,
                _ => joined.push((span, version)),
            }
        }
        Self(joined)
    }
}

impl File {
    /// Reads a range of one chunk of a file that was closed at `size`. `None` unless all of its bytes are final.
    pub async fn read_final(&self, range: Range<u64>, size: Reach) -> Result<Option<(Bytes, Origins)>> {
        let piece = self.layout().pieces(range.clone()).next().filter(|piece| piece.in_file() == range);
        let (bytes, coverage) = self.trace(&piece.expect("the range lies in one chunk"), false).await?;
        Ok(final_origins(coverage, size).map(|origins| (bytes.into(), origins)))
    }

    /// The origins that [`Self::read_final`] would give for any range. The servers send only headers.
    pub async fn final_origins(&self, range: Range<u64>, size: Reach) -> Result<Option<Origins>> {
        let pieces = Vec::from_iter(self.layout().pieces(range));
        let traced = try_join_all(pieces.iter().map(|piece| self.trace(piece, true))).await?;
        let origins = traced.into_iter().map(|(_, coverage)| final_origins(coverage, size));
        Ok(origins.collect::<Option<Vec<_>>>().map(Origins::concat))
    }

    async fn trace(&self, piece: &Piece, skips_bytes: bool) -> Result<(Vec<u8>, Coverage)> {
        let last_kinds = &self.shared.habits.last_read;
        let options = ReadOptions {
            watch: self.watch.as_ref().map(|watch| watch.for_read(self)),
            expects: *last_kinds.lock(),
            expects_small_records: self.has_small_records(),
            lists_origins: true,
            // Nobody may have asked for these bytes yet, so they must not end another node's stream.
            stops_at_claims: true,
            skips_bytes,
            ..ReadOptions::default()
        };
        let mut bytes = vec![0; if skips_bytes { 0 } else { piece.range.len() }];
        let reading = read::read(self.servers(), self.id(), piece, options, &mut bytes);
        let coverage = READER.scope(self.user, reading).await?;
        *last_kinds.lock() = coverage.kinds;
        self.check_layout().await.map(|()| (bytes, coverage))
    }
}

fn final_origins(coverage: Coverage, size: Reach) -> Option<Origins> {
    let Coverage { mut sources, each_hole, cuts, claimed, unwritten, suspect, generation, .. } = coverage;
    let last_cut = cuts.iter().find(|cut| cut.generation == size.generation).map(|cut| cut.from);
    let is_hole_final = |hole: &Range<u64>| {
        size.generation == Generation::default() || last_cut.is_some_and(|from| from <= hole.start)
    };
    let is_final = each_hole.iter().all(is_hole_final)
        && sources.iter().all(|(_, header)| header.version.generation == size.generation);
    let is_readable = claimed.is_empty() && unwritten.is_none() && suspect.is_none();
    sources.sort_unstable_by_key(|(span, _)| span.start);
    (is_readable && generation <= size.generation && is_final)
        .then(|| sources.into_iter().map(|(span, header)| (span, header.version)).collect())
}
