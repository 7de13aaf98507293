//! Bytes that a group may have lost writes to. They fail with `EIO`, and are never given as they were before.
//!
//! A group that goes on without a witness set cannot tell which writes it has missed, since nobody is left who knows of
//! them. So every byte from before that moment is suspect, and so is every hole and every file's end. That lasts until the
//! byte is rewritten, or is cut off by a later truncate, or an operator accepts the losses.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::resolve::Plan;
use crate::{Epoch, FileId, Generation, Ranges, Truncation};

/// What `status` and `fsck` tell the operator to do.
pub const ADVICE: &str = "their older bytes give EIO until they are rewritten; `stripeline fsck` lists the files, and \
                          `stripeline accept-losses` makes what is left of them readable";

/// Tells what came after a group's loss from what came before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// Writes of earlier epochs may be missing.
    pub since: Epoch,
    /// Every truncate that began since then has this generation or a later one, and no earlier truncate does.
    pub first_generation: Generation,
    /// The ids of the files that were made since then. Ids come in blocks at random places, so they have no order.
    pub new_files: Vec<Range<u64>>,
}

impl Suspicion {
    /// Whether a write or a truncate may be missing that changed the size of a file in this generation.
    pub fn covers_size(&self, file: FileId, generation: Generation) -> bool {
        generation < self.first_generation && !self.new_files.iter().any(|ids| ids.contains(&file.0))
    }

    /// The suspect parts, in order, of a plan that begins at byte `start` of the chunk at file offset `chunk`.
    pub fn spans<'a>(
        &self,
        (file, chunk, start): (FileId, u64, u32),
        plan: &Plan,
        cuts: impl Iterator<Item = &'a Truncation>,
    ) -> Vec<Range<u32>> {
        if !self.covers_size(file, Generation::default()) {
            return Vec::new();
        }
        let mut left = Ranges::new(start..plan.end);
        for cut in cuts.filter(|cut| cut.generation >= self.first_generation) {
            left.take(&cut.range_in(chunk));
        }
        // No compaction of a later epoch holds a suspect byte, because it reads what it rewrites.
        let rewritten = plan.sources.iter().filter(|source| source.header.epoch >= self.since);
        rewritten.flat_map(|source| &source.spans).for_each(|span| drop(left.take(span)));
        left.take(&(start..plan.end))
    }
}
