//! A mount's latest [timelines](protocol::timelines), and how many of them the leader has.
//!
//! The leader keeps timelines only in memory. So they stay here after they have been sent, and a new leader is sent them again.

use std::collections::VecDeque;

use protocol::namespace::Term;
use protocol::timelines::{MAX_TIMELINES_REPORTED, Reported};

/// A week of checkpoints that are 20 minutes apart, in about 400 KiB.
const KEPT_MAX: usize = 512;

#[derive(Default)]
pub struct TimelineLog {
    /// The oldest first.
    kept: VecDeque<Reported>,
    serials: u64,
    /// The last serial that the leader of this term has.
    delivered: (Term, u64),
}

impl TimelineLog {
    /// Numbers and keeps a timeline. To make room it drops a minor one that has been sent, or else the oldest.
    pub fn push(&mut self, reported: Reported) {
        if self.kept.len() == KEPT_MAX {
            let is_spare = |it: &Reported| {
                it.serial <= self.delivered.1 && (it.file.is_none() || it.timeline.is_minor())
            };
            self.kept.remove(self.kept.iter().position(is_spare).unwrap_or(0));
        }
        self.serials += 1;
        self.kept.push_back(Reported { serial: self.serials, ..reported });
    }

    /// The next ones for the leader of this term.
    pub fn undelivered(&self, term: Term) -> Vec<Reported> {
        let after = if self.delivered.0 == term { self.delivered.1 } else { 0 };
        let first = self.kept.partition_point(|it| it.serial <= after);
        self.kept.range(first..).take(MAX_TIMELINES_REPORTED).cloned().collect()
    }

    pub fn note_delivered(&mut self, term: Term, serial: u64) {
        self.delivered = (term, serial);
    }
}

#[test]
fn a_new_leader_is_sent_the_checkpoints_again_however_many_small_files_came_since() {
    use protocol::timelines::Timeline;
    let (mut log, job) = (TimelineLog::default(), protocol::mounts::Job { id: Vec::new(), uid: 7 });
    let small = Reported { serial: 0, job, file: Some(protocol::FileId(2)), timeline: Timeline::default() };
    let mut large = small.clone();
    large.timeline.writes.by_size[4].bytes = 1 << 30;
    log.push(large.clone());
    for _ in 0..3 * KEPT_MAX {
        log.push(small.clone());
        log.note_delivered(Term(1), log.undelivered(Term(1)).last().unwrap().serial);
    }
    assert_eq!((log.kept.len(), log.undelivered(Term(1)).len()), (KEPT_MAX, 0));
    let again = log.undelivered(Term(2));
    assert_eq!((again.len(), &again[0].timeline), (MAX_TIMELINES_REPORTED, &large.timeline));
}
