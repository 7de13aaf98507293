//! The buffered writes to one file that this client could not store, and which calls must fail because of them.
//!
//! Programs ignore many errors: a shell that of closing a redirection, and gfortran that of `close`. So being told of a
//! loss does not use it up.
//!
//! | call | fails |
//! |---|---|
//! | A write, sync, close or unlock through a descriptor that was open at the loss | for good |
//! | The same through a later one | if it was opened before a sync had reported the loss |
//! | Any sync, unlock, rename or link | until this client has written the lost bytes again or cut them off |
//! | Any read of those bytes | until then, or until another client is known to have written them since |
//!
//! A truncate to nothing, by any client, ends all but the first, and so does deleting the file.
//!
//! Another client's write is known to be later if its version is of an epoch that began after the last lost write,
//! by the word of the service. It mends nothing but reads, because it may have been an append.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use protocol::namespace::LeaseId;
use protocol::{At, Epoch, Generation, GroupId, Version, WriterId};

use crate::{Error, Result};

/// When a write was accepted: the host's uptime, and the lease that the client had.
pub(in crate::session) type Moment = (Duration, LeaseId);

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
    /// Those of them that no other client is known to have written since.
    unreadable: Vec<Range<u64>>,
    /// How often some of those have become readable.
    clearings: u64,
    /// The file's latest truncate when the last of them was written.
    generation: Generation,
    /// When that was.
    accepted_at: Option<Moment>,
    /// An epoch that each group had not gone beyond by then. It is empty until the service has said.
    epochs: BTreeMap<GroupId, Epoch>,
    /// This client's writers. A record of theirs may be an older write that landed late, or an append.
    own: BTreeSet<WriterId>,
}

/// The losses as they were when a descriptor was opened, like a sample of Linux's `errseq_t`.
#[derive(Clone, Copy)]
pub(in crate::session) struct Sample {
    count: u64,
    was_unreported: bool,
}

impl Losses {
    /// With no `error` they were an ended run's. The file lacks them like any others, but other runs' descriptors go on.
    pub fn add(
        &mut self,
        error: Option<Error>,
        ranges: impl Iterator<Item = Range<u64>> + Clone,
        generation: Generation,
        accepted_at: Option<Moment>,
    ) {
        if error.is_some() {
            (self.count, self.latest, self.is_unreported) = (self.count + 1, error, true);
        }
        self.ranges.extend(ranges.clone());
        self.unreadable.extend(ranges);
        self.generation = self.generation.max(generation);
        if accepted_at > self.accepted_at {
            (self.accepted_at, self.epochs) = (accepted_at, BTreeMap::new());
        }
    }

    /// For a stream's loss. Later descriptors need no word of it, because the servers know which bytes it took.
    pub fn fail_open_descriptors(&mut self, error: Error) {
        (self.count, self.latest) = (self.count + 1, Some(error));
    }

    /// When the last lost write was accepted, unless the service has been asked since.
    pub fn undated(&self) -> Option<Moment> {
        self.accepted_at.filter(|_| self.epochs.is_empty())
    }

    /// The service has said where the groups are, some time after the last lost write was accepted.
    pub fn note_epochs(&mut self, epochs: Vec<At>) {
        self.epochs.extend(epochs.into_iter().map(|at| (at.group, at.epoch)));
    }

    pub fn note_own_writer(&mut self, writer: WriterId) {
        self.own.extend(self.has_spoilt_file().then_some(writer));
    }

    /// The servers have these bytes from the write with this version.
    pub fn note_origin(&mut self, range: &Range<u64>, group: GroupId, version: Version) {
        let is_later = self.epochs.get(&group).is_some_and(|&then| version.epoch > then);
        if is_later && !self.own.contains(&version.writer) {
            self.clear(range);
        }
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

    /// If this rises during a read, that may have fetched what lay beneath a lost write.
    pub fn clearings(&self) -> u64 {
        self.clearings
    }

    /// Whether only ended runs have lost writes, if anybody has.
    pub fn spare_writers(&self) -> bool {
        self.count == 0
    }

    /// Whether every lost byte has been written again here, or cut off.
    pub fn is_mended(&self) -> bool {
        self.ranges.is_empty()
    }

    /// From the first byte of `range` about which nobody may be told, to the last. `None` if there is none.
    pub fn unreadable_in(&self, range: &Range<u64>) -> Option<Range<u64>> {
        let parts = self.unreadable.iter().map(|lost| lost.start.max(range.start)..lost.end.min(range.end));
        parts
            .filter(|part| !part.is_empty())
            .reduce(|all, part| all.start.min(part.start)..all.end.max(part.end))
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
        cut_out(&mut self.ranges, range);
        self.clear(range);
    }

    fn clear(&mut self, range: &Range<u64>) {
        self.clearings += u64::from(self.unreadable_in(range).is_some());
        cut_out(&mut self.unreadable, range);
    }

    pub fn truncate(&mut self, size: u64) {
        if size == 0 {
            (self.erased, self.is_unreported) = (self.count, false);
        }
        self.forget(&(size..u64::MAX));
    }
}

fn cut_out(ranges: &mut Vec<Range<u64>>, range: &Range<u64>) {
    let around =
        |lost: &Range<u64>| [lost.start..lost.end.min(range.start), lost.start.max(range.end)..lost.end];
    *ranges = ranges.iter().flat_map(around).filter(|rest| !rest.is_empty()).collect();
}
