//! Keeps a busy log's commits apart, if its writers would hardly notice.
//!
//! A fast disk commits a few writes at a time, however many are under way, and each commit costs more than a write. Where
//! writers spend most of their time in the network, they say so ([`crate::Engine::note_latency`]), and commits then begin no
//! closer together than a part of that time. Where they spend it waiting for this disk, a commit takes longer than that anyway.

use std::time::Duration;

use tokio::time::Instant;

/// Commits begin this part of the writers' latency apart. That adds an eighth to the latency on average.
const LATENCY_SHARE: u32 = 4;
/// No writer's latency counts as more than this.
pub(crate) const LATENCY_MAX: Duration = Duration::from_millis(80);
/// The log is busy after this many commits that were due too early. A late one cancels several, so the few records of a lone
/// writer's large call never wait.
const BUSY_AFTER: u32 = 16;
const CANCELLED_BY_LATE: u32 = 5;
/// A timer fires up to this much late.
const TIMER_TICK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Spacing {
    next_start: Option<Instant>,
    early_commits: u32,
    /// Whether writes were waiting when the last commit ended. If the next is late, the disk was slow and the log not idle.
    pub is_backlogged: bool,
}

impl Spacing {
    /// `latency` is the mean of those that the batch's writers have named.
    pub(crate) fn note_start(&mut self, now: Instant, latency: Option<Duration>) {
        self.next_start = latency.map(|latency| now + latency / LATENCY_SHARE);
    }

    /// Whether [`Self::admit`] might make a commit wait.
    pub(crate) fn is_early(&self, now: Instant) -> bool {
        self.next_start.is_some_and(|start| now + TIMER_TICK < start)
    }

    /// For a commit that is due now: until when it must wait, if at all.
    pub(crate) fn admit(&mut self, now: Instant) -> Option<Instant> {
        if !self.is_early(now) {
            let cancelled = if self.is_backlogged { 0 } else { CANCELLED_BY_LATE };
            self.early_commits = self.early_commits.saturating_sub(cancelled);
            return None;
        }
        self.early_commits = (self.early_commits + 1).min(4 * BUSY_AFTER);
        self.next_start.filter(|_| self.early_commits > BUSY_AFTER).map(|start| start - TIMER_TICK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 commits wait, if they fall due so many ms after the one before began.
    fn waits(latency_ms: u64, gaps_ms: &[u64], is_backlogged: bool) -> usize {
        let (mut spacing, mut now) = (Spacing { is_backlogged, ..Spacing::default() }, Instant::now());
        let waits = |gap: &&u64| {
            now += Duration::from_millis(**gap);
            let wait = spacing.admit(now);
            now = wait.unwrap_or(now);
            spacing.note_start(now, Some(Duration::from_millis(latency_ms)));
            wait.is_some()
        };
        gaps_ms.iter().cycle().take(100).filter(waits).count()
    }

    #[test]
    fn only_a_steady_stream_from_writers_who_wait_for_something_else_is_spaced() {
        assert!(waits(40, &[2], false) > 80);
        assert_eq!(waits(6, &[2], true), 0);
        assert_eq!(waits(40, &[2, 2, 2, 2, 30], false), 0);
        assert!(waits(40, &[2, 2, 2, 2, 30], true) > 60, "an occasional slow commit is no lull");
    }
}
