//! Adds up one [`Timeline`] from the beginnings and ends of its calls.

use std::iter::zip;
use std::time::{Duration, Instant};

use protocol::Timestamp;
use protocol::timelines::{Activity, Synchronous, Timeline, Writes};

pub(super) struct Recorder {
    began: Instant,
    opened: Instant,
    written: Option<Instant>,
    /// When a call last began or ended.
    last: Instant,
    /// The calls that are under way, by activity.
    under_way: [u32; Activity::ALL.len()],
    waited: [Duration; Activity::ALL.len()],
    pub(super) writes: Writes,
    /// The bytes that the servers have found to lie over others.
    pub(super) overwritten: u64,
}

impl Recorder {
    pub(super) fn new(now: Instant) -> Self {
        let (written, under_way, waited, writes, overwritten) = Default::default();
        Self { began: now, opened: now, written, last: now, under_way, waited, writes, overwritten }
    }

    /// The calls that are under way share the time since the last event. For example, if one rank writes while three wait for its
    /// lock, a second counts as 0.25 s of writing and 0.75 s of locking.
    fn advance(&mut self, now: Instant) {
        let (calls, time) = (self.under_way.iter().sum::<u32>(), now.duration_since(self.last));
        for (waited, count) in zip(&mut self.waited, self.under_way).filter(|&(_, count)| count > 0) {
            *waited += time * count / calls;
        }
        self.last = self.last.max(now);
    }

    pub(super) fn begin(&mut self, activity: Activity, now: Instant) {
        self.advance(now);
        self.under_way[activity as usize] += 1;
    }

    pub(super) fn end(&mut self, activity: Activity, now: Instant) {
        self.advance(now);
        self.under_way[activity as usize] -= 1;
        if activity == Activity::Write {
            self.written = Some(self.last);
        }
    }

    /// An open's file is known only at its end. So it is then given as much of its time as no other call has taken.
    pub(super) fn note_open(&mut self, began: Instant, now: Instant) {
        self.advance(now);
        (self.began, self.opened) = (self.began.min(began), self.last);
        let untaken = (self.last - self.began).saturating_sub(self.waited.iter().sum());
        self.waited[Activity::Open as usize] += untaken.min(now - began);
    }

    /// The file system's clock reads `clock` at `now`.
    pub(super) fn timeline(&self, now: Instant, clock: Timestamp) -> Timeline {
        let stamp = |then: Instant| Timestamp(clock.0.saturating_sub((now - then).as_nanos() as u64));
        let mut writes = self.writes.clone();
        // A write that finds no stream cannot tell why. Only the servers' answers show that it was an overwrite.
        for reason in [Synchronous::StreamStart, Synchronous::Scattered] {
            let left = self.overwritten - writes.synchronous[Synchronous::Overwrite as usize];
            let moved = left.min(writes.synchronous[reason as usize]);
            writes.synchronous[reason as usize] -= moved;
            writes.synchronous[Synchronous::Overwrite as usize] += moved;
        }
        Timeline {
            began: stamp(self.began),
            opened: stamp(self.opened),
            written: stamp(self.written.unwrap_or(self.last)),
            closed: stamp(self.last),
            waited: self.waited,
            writes,
            ..Timeline::default()
        }
    }
}

#[test]
fn calls_that_overlap_share_the_time() {
    let start = Instant::now();
    let at = |seconds| start + Duration::from_secs(seconds);
    let mut recorder = Recorder::new(at(2));
    (0..4).for_each(|_| recorder.note_open(at(0), at(2)));
    recorder.begin(Activity::Write, at(3));
    (0..3).for_each(|_| recorder.begin(Activity::Lock, at(3)));
    recorder.end(Activity::Write, at(7));
    (0..3).for_each(|_| recorder.end(Activity::Lock, at(7)));
    let timeline = recorder.timeline(at(9), Timestamp(9_000_000_000));
    assert_eq!(timeline.waited.map(|time| time.as_secs()), [2, 3, 0, 0, 1, 0]);
    assert_eq!((timeline.began, timeline.span().as_secs()), (Timestamp(0), 7));
}
