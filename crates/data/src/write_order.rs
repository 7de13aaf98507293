//! A call that makes a file longer lands its records in order, so that the file never shows zeros in their place.
//!
//! A file reaches as far as its furthest record. If a call's second record landed before its first, a program that
//! follows the file would read a hole, and a call that failed would leave one for good. So a record waits for the one
//! before it, unless it can make no hole: the file is known to reach its start, or has a hole before the call in any case.
//!
//! Either fact holds in one generation only. So it is checked again for each version that the record is given, and a
//! truncate that the writer had not heard of makes the record wait after all. Until then the record is of an older
//! generation, and does not count toward the size.

use std::ops::Range;
use std::time::Duration;

use protocol::size::Reach;
use protocol::{Generation, Sabotage, sabotaged};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::File;

/// Asking for the size costs about as much as landing this many records one by one.
const LOOK_AHEAD_MIN: usize = 4;
/// A long call asks again after this many records, because others may have made the file longer.
const LOOK_PERIOD: usize = 32;
/// The size only saves time, so a write does not wait long for it.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);

/// Gives out the turns of one call's records, in the order of their bytes.
#[derive(Default)]
pub struct WriteOrder {
    /// Where the last record ends, and whether it has landed.
    last: Option<(u64, watch::Receiver<bool>)>,
    /// The generation in which the records since the last gap began beyond the end of the file.
    after_hole_in: Option<Generation>,
    records_until_look: usize,
}

/// One record's place in a [`WriteOrder`].
#[derive(Clone)]
pub struct Turn {
    start: u64,
    previous: Option<watch::Receiver<bool>>,
    after_hole_in: Option<Generation>,
    landed: watch::Sender<bool>,
}

impl WriteOrder {
    /// Asks for the size if that may spare many records their wait. Call it before each [`Self::next`], if at all.
    pub async fn look(&mut self, file: &File, start: u64, records_left: usize) {
        let is_open = self.after_hole_in.is_none() && start >= file.known_reach().end;
        if records_left < LOOK_AHEAD_MIN || self.records_until_look > 0 || !is_open {
            return;
        }
        self.records_until_look = LOOK_PERIOD;
        let is_measured = matches!(timeout(LOOK_TIMEOUT, file.measure()).await, Ok(Ok(_)));
        let known = file.known_reach();
        if is_measured && self.last.is_none() && start > known.end {
            self.after_hole_in = Some(known.generation);
        }
    }

    /// The turn of the record with these file offsets. It follows the last one only if it begins where that ends.
    pub fn next(&mut self, range: Range<u64>) -> Turn {
        let (landed, receiver) = watch::channel(false);
        let previous = self.last.replace((range.end, receiver));
        if previous.as_ref().is_some_and(|&(end, _)| end != range.start) {
            self.after_hole_in = None;
        }
        self.records_until_look = self.records_until_look.saturating_sub(1);
        let previous = previous.filter(|&(end, _)| end == range.start).map(|(_, landed)| landed);
        Turn { start: range.start, previous, after_hole_in: self.after_hole_in, landed }
    }
}

impl Turn {
    /// Returns once the record may be sent in this generation. If the record before it has failed, that is never,
    /// because its error ends the call.
    pub(crate) async fn wait(&self, generation: Generation, known: Reach) {
        let makes_no_hole = known.generation >= generation && known.end >= self.start
            || self.after_hole_in >= Some(generation)
            || sabotaged(Sabotage::GrowOutOfOrder);
        if let Some(mut previous) = self.previous.clone().filter(|_| !makes_no_hole)
            && previous.wait_for(|&has_landed| has_landed).await.is_err()
        {
            std::future::pending().await
        }
    }

    pub(crate) fn pass_on(&self) {
        self.landed.send_replace(true);
    }
}
