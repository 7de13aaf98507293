//! The buffered writes to one file that this client could not store, and which calls must fail because of them.
//!
//! Programs ignore many errors: a shell that of closing a redirection, and gfortran that of `close`. So being told of a
//! loss does not use it up.
//!
//! | call | fails |
//! |---|---|
//! | A write, sync, close or unlock through a descriptor that was open at the loss | for good |
//! | The same through a later one | if it was opened before a sync had reported the loss |
//! | Any sync, unlock, rename or link, and any read of the lost bytes | until this client has written them again or cut them off |
//!
//! A truncate to nothing, by any client, ends all but the first, and so does deleting the file.

use std::ops::Range;

use protocol::Generation;

use crate::{Error, Result};

#[derive(Clone, Default)]
pub(in crate::session) struct Losses {
    count: u64,
    latest: Option<Error>,
    /// Whether no sync has failed since the latest.
    is_unreported: bool,
    /// How many there had been when the file was last emptied.
    erased: u64,
    /// The bytes that have not been written again.
    ranges: Vec<Range<u64>>,
    /// The file's latest truncate when the last of them was written.
    generation: Generation,
}

/// The losses as they were when a descriptor was opened, like a sample of Linux's `errseq_t`.
#[derive(Clone, Copy)]
pub(in crate::session) struct Sample {
    count: u64,
    was_unreported: bool,
}

impl Losses {
    pub fn add(
        &mut self,
        error: Error,
        ranges: impl IntoIterator<Item = Range<u64>>,
        generation: Generation,
    ) {
        (self.count, self.latest, self.is_unreported) = (self.count + 1, Some(error), true);
        self.ranges.extend(ranges);
        self.generation = self.generation.max(generation);
    }

    pub fn sample(&self) -> Sample {
        Sample { count: self.count, was_unreported: self.is_unreported }
    }

    /// Whether the file lacks bytes that were written to it.
    pub fn has_spoilt_file(&self) -> bool {
        self.is_unreported || !self.ranges.is_empty()
    }

    /// Whether a descriptor may write and close.
    pub fn check(&self, opened: Sample) -> Result<()> {
        let fails = self.count > opened.count || opened.was_unreported && self.erased < opened.count;
        self.latest.clone().filter(|_| fails).map_or(Ok(()), Err)
    }

    /// The same for a sync, whose error a program is trusted to notice.
    pub fn report(&mut self, opened: Sample) -> Result<()> {
        self.check(opened).inspect_err(|_| self.is_unreported = false)
    }

    /// Whether anyone may be told what the file holds in `range`.
    pub fn allows_read(&self, range: &Range<u64>) -> bool {
        !self.ranges.iter().any(|lost| lost.start < range.end && range.start < lost.end)
    }

    /// An unbuffered write has replaced these bytes. Before the report, it may have been older than the lost writes.
    pub fn replace(&mut self, range: &Range<u64>) {
        if !self.is_unreported {
            self.forget(range);
        }
    }

    /// The servers say that the file was last emptied by the truncate that began this generation.
    pub fn note_emptied_in(&mut self, generation: Generation) {
        if generation > self.generation {
            self.truncate(0);
        }
    }

    fn forget(&mut self, range: &Range<u64>) {
        let around =
            |lost: &Range<u64>| [lost.start..lost.end.min(range.start), lost.start.max(range.end)..lost.end];
        self.ranges = self.ranges.iter().flat_map(around).filter(|rest| !rest.is_empty()).collect();
    }

    pub fn truncate(&mut self, size: u64) {
        if size == 0 {
            (self.erased, self.is_unreported) = (self.count, false);
        }
        self.forget(&(size..u64::MAX));
    }
}
