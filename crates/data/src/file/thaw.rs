//! Finds the buffered writes that a frozen machine has accepted too late.
//!
//! A virtual machine can be frozen with its clocks stopped. Its sessions then run out, and a rival goes ahead, while the machine
//! still believes in its claim. A write that it accepts after the thaw lies beneath that rival, though it came later. That cannot be
//! undone, but `fsync` must say so.
//!
//! An answered renewal proves that the session stood at every earlier write, and so does the answer to its release. So the
//! check is needed only if a flush meets a higher version or a bar, and then only for the bytes that were accepted after the last such
//! renewal.
//!
//! The rival need not have landed yet. For example, a truncate commits during the freeze, and its caller is killed. The machine
//! thaws, writes and syncs, and only then does the cut arrive. So a change that is still pending counts as if it had landed.

use std::ops::Range;
use std::time::Duration;

use protocol::store::PendingChange;
use protocol::{Header, Ranges, Timestamp};
use tokio::time::sleep;

use super::File;
use crate::watches::{CONFIRMATION_GAP, SessionTerm};
use crate::{Error, Result};

/// Writes that are this close in time are remembered together. It is also how often a flush looks for a renewal.
const RESOLUTION: Duration = CONFIRMATION_GAP;

/// When the bytes of one flush were accepted.
#[derive(Clone, Default)]
pub struct AcceptTimes {
    /// Each has its lowest file offset, and the uptime at its first write.
    batches: Vec<(u64, Duration)>,
    /// The flush carries this.
    pub(super) last_stamp: Timestamp,
}

impl AcceptTimes {
    /// Takes note of a write that begins at `offset`.
    pub(super) fn note(&mut self, offset: u64, uptime: Duration, stamp: Timestamp) {
        self.last_stamp = stamp;
        match self.batches.last_mut().filter(|(_, began)| uptime < *began + RESOLUTION) {
            Some((lowest, _)) => *lowest = offset.min(*lowest),
            None => self.batches.push((offset, uptime)),
        }
    }

    /// Asks for a renewal that confirms every write, and does not wait for it.
    pub(super) fn ask_to_confirm(&self, sessions: &[SessionTerm]) {
        if let Some(&(_, began)) = self.batches.last() {
            sessions.iter().for_each(|term| term.prolong_unless_since(began + RESOLUTION));
        }
    }

    /// Waits for renewals that confirm every write. If too many sessions end first, returns the lowest offset that is left in doubt.
    pub(super) async fn first_unconfirmed(&self, sessions: &[SessionTerm], quorum: usize) -> Option<u64> {
        loop {
            let renewals = Vec::from_iter(sessions.iter().map(SessionTerm::renewed));
            let count = |began: Duration, or_may_yet: bool| {
                renewals
                    .iter()
                    .filter(|it| it.at >= began + RESOLUTION || or_may_yet && !it.is_released)
                    .count()
            };
            let first = self.batches.iter().position(|&(_, began)| count(began, false) < quorum)?;
            if count(self.batches[first].1, true) < quorum {
                return self.batches[first..].iter().map(|&(offset, _)| offset).min();
            }
            self.ask_to_confirm(sessions);
            sleep(RESOLUTION).await;
        }
    }
}

impl File {
    /// Fails unless each byte of a flush from `doubted` on is still the claim's, or is from a later write of this client, and the
    /// change that was `pending` at the flush cannot alter that.
    pub(super) async fn check_not_overtaken(
        &self,
        claim: &Header,
        flushed: Range<u64>,
        doubted: u64,
        pending: Option<PendingChange>,
    ) -> Result<()> {
        let range = doubted.max(flushed.start)..flushed.end;
        let piece = self.layout().pieces(flushed).next().expect("a flush has bytes");
        let origins = self.origins(&piece).await?;
        let may_yet_land = pending.is_some_and(|change| match change {
            PendingChange::Truncate => true,
            // A member may only have missed the record.
            PendingChange::Write(intent) => {
                intent.writer != self.writer() && origins.iter().all(|&(_, landed)| landed < intent)
            }
        });
        if may_yet_land {
            return Err(Error::ClaimOvertaken(range.start));
        }
        let mut others = Ranges::new(range.clone());
        for (span, version) in origins {
            if version.claim() == claim.version || version.writer == self.writer() {
                others.take(&span);
            }
        }
        others.take(&range).first().map_or(Ok(()), |span| Err(Error::ClaimOvertaken(span.start)))
    }
}
