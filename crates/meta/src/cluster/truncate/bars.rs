//! Hands out bars to the callers that want to truncate, and lifts those that nobody uses.
//!
//! The timers here decide only when a lift is proposed. The log decides whether it or a truncate takes effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use layout::GroupId;
use protocol::namespace::{BAR_REQUEST_HOLD, BAR_USE_TIMEOUT, RaiseBar, WriteBarrier};
use protocol::{FileId, Generation};
use tokio::time::{Instant, sleep, timeout};

use super::cuts::Pending;
use crate::NotLeader;
use crate::cluster::tables::CUTS;
use crate::cluster::{Command, Service};

/// [`BAR_USE_TIMEOUT`] is doubled for each bar that the caller has missed, at most this often, so that a slow client succeeds.
const DOUBLINGS_MAX: u8 = 3;
/// A bar also waits so many round trips. It can become complete just after its caller's request has been sent back, and the
/// caller must then ask again, have the lead confirmed, and send the truncate, which may need a confirmation too.
const ROUND_TRIPS_TO_USE: u32 = 4;

/// A truncate that cuts off this much for each of its file's groups is taken to free more than its rows take.
const FREED_BYTES_MIN: u64 = 64 << 10;
/// The time between truncates that free little, while one of their servers has less than this free, and less
/// than a sixteenth of its disk.
const CRAMPED_PAUSE: Duration = Duration::from_millis(40);
const CRAMPED_BYTES: u64 = 256 << 20;

/// What the members of some groups have last said of their disks.
#[derive(Default)]
struct Room {
    /// Whether some member is full, or so nearly that a burst could fill it between two heartbeats.
    is_cramped: bool,
    /// Whether a group has so many full members that it takes no write.
    stops_writes: bool,
    /// Whether so many of them are [exhausted](protocol::cluster::Heartbeat::exhausted) that a cut cannot go around them.
    is_exhausted: bool,
}

/// What this leader remembers about bars.
#[derive(Default)]
pub struct Bars {
    /// The bars that it has made complete, and when it will lift each.
    complete: BTreeSet<(FileId, Generation)>,
    expiries: BTreeSet<(Instant, FileId, Generation)>,
    /// The groups that have taken its stamp.
    pub stamped: BTreeSet<GroupId>,
    /// The files on which servers report a bar of an earlier era. They refuse a new one until that has ended.
    pub forgotten: BTreeSet<FileId>,
    queues: BTreeMap<(FileId, Errand), Weak<tokio::sync::Mutex<()>>>,
}

/// What a file's callers take turns at, so that they do not all propose it at once.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    RaiseBar,
    Witness(Generation),
}

impl Bars {
    pub fn is_complete(&self, file: FileId, bar: Generation) -> bool {
        self.complete.contains(&(file, bar))
    }

    pub fn note_complete(&mut self, file: FileId, bar: Generation, expiry: Instant) {
        self.complete.insert((file, bar));
        self.expiries.insert((expiry, file, bar));
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.expiries.first().map(|&(expiry, ..)| expiry)
    }

    /// Takes out the bars whose time is up. Most of them have been used by then.
    pub fn take_expired(&mut self, now: Instant) -> BTreeSet<(FileId, Generation)> {
        let mut expired = BTreeSet::new();
        while self.next_expiry().is_some_and(|expiry| expiry <= now)
            && let Some((_, file, bar)) = self.expiries.pop_first()
        {
            expired.extend(self.complete.take(&(file, bar)));
        }
        expired
    }

    pub fn forget_empty_queues(&mut self) {
        self.queues.retain(|_, queue| queue.strong_count() > 0);
    }

    pub fn queue(&mut self, file: FileId, errand: Errand) -> Arc<tokio::sync::Mutex<()>> {
        let queue = self.queues.get(&(file, errand)).and_then(Weak::upgrade).unwrap_or_default();
        self.queues.insert((file, errand), Arc::downgrade(&queue));
        queue
    }
}

impl Service {
    /// A complete bar for a truncate to `size`, or `None` if there is none after a short while.
    ///
    /// The caller must have confirmed during its request that this node leads. Otherwise the bar might have been used
    /// before the request began, and its truncate would be taken for done. `round_trip` is how long that took.
    pub async fn raise_bar(
        &self,
        call: &RaiseBar,
        groups: &[GroupId],
        round_trip: Duration,
    ) -> Result<Option<WriteBarrier>, NotLeader> {
        let patience =
            BAR_USE_TIMEOUT * (1 << call.missed.min(DOUBLINGS_MAX)) + round_trip * ROUND_TRIPS_TO_USE;
        let raised = async { self.await_bar(self.await_turn(call, groups, patience).await?).await };
        timeout(BAR_REQUEST_HOLD, raised).await.unwrap_or(Ok(None))
    }

    /// Whether the members of a file's groups have room for the rows that a truncate would leave.
    ///
    /// One that does not shorten the file is refused wherever writes are. Each leaves rows even in groups that hold
    /// none of the file, so shortening many small files takes more room than it frees. Beside a full server those go one
    /// by one, each on the servers' fresh word, and they are refused once m members have only the room for deletes.
    pub async fn admit_truncate(&self, call: &RaiseBar, groups: &[GroupId]) -> Result<bool, NotLeader> {
        let frees_more = call.shortens_by.is_some_and(|bytes| bytes >= FREED_BYTES_MIN * groups.len() as u64);
        let mut room = self.room_in(groups)?;
        if frees_more {
            return Ok(true);
        }
        let is_futile = |room: &Room| call.shortens_by.is_none() && room.stops_writes;
        if room.is_cramped && !is_futile(&room) {
            let _turn = self.cramped_truncates.lock().await;
            if !self.room_in(groups)?.is_exhausted {
                sleep(CRAMPED_PAUSE).await;
                self.call_the_roll().await?;
            }
            room = self.room_in(groups)?;
        }
        Ok(!is_futile(&room) && !room.is_exhausted)
    }

    fn room_in(&self, groups: &[GroupId]) -> Result<Room, NotLeader> {
        let (survey, mut room) = (self.survey()?, Room::default());
        for group in groups.iter().filter_map(|&id| survey.roster.group(id)) {
            let reports =
                || group.members.iter().filter_map(|member| Some(&survey.live(member.server)?.report));
            let full = reports().filter(|report| report.space.free == 0).count();
            room.is_cramped |= reports().any(|it| it.space.free < CRAMPED_BYTES.min(it.space.total / 16));
            room.stops_writes |= full >= group.code.losses();
            room.is_exhausted |=
                reports().filter(|it| it.space.free == 0 && it.exhausted).count() >= group.code.losses();
        }
        Ok(room)
    }

    /// Joins the file's bar if that is for this length, or else raises the next.
    async fn await_turn(
        &self,
        call: &RaiseBar,
        groups: &[GroupId],
        patience: Duration,
    ) -> Result<Option<WriteBarrier>, NotLeader> {
        let (file, size) = (call.id, call.size);
        let bar_to_join = |pending: &Pending| pending.bar(file).filter(|_| pending.size == size);
        // The callers in the queue wait for this very bar to end, so the one that raised it must not wait behind them.
        if let Some(bar) = self.pending(file)?.as_ref().and_then(bar_to_join) {
            return Ok(Some(bar));
        }
        let queue = self.bars.lock().queue(file, Errand::RaiseBar);
        let _turn = queue.lock().await;
        let mut has_proposed = false;
        loop {
            let attempt = self.deliveries.next_attempt(file);
            match self.pending(file)? {
                Some(pending) if bar_to_join(&pending).is_some() => return Ok(pending.bar(file)),
                Some(_) => attempt.await,
                // The file has been buried, which the next request will find.
                None if has_proposed => return Ok(None),
                None => {
                    let _permit = self.raising.acquire(call.caller.uid).await;
                    let raise = Command::RaiseBar { file, groups: groups.to_vec(), size, patience };
                    let deliveries = self.deliveries.clone();
                    self.leader.propose_then(None, raise, move |_| deliveries.add(file)).await?;
                    has_proposed = true;
                }
            }
        }
    }

    /// Gives the bar back once it is complete, unless it is lifted first.
    async fn await_bar(&self, bar: Option<WriteBarrier>) -> Result<Option<WriteBarrier>, NotLeader> {
        let Some(bar) = bar else { return Ok(None) };
        while let attempt = self.deliveries.next_attempt(bar.file)
            && !self.bars.lock().is_complete(bar.file, bar.generation)
        {
            if self.pending(bar.file)?.and_then(|pending| pending.bar(bar.file)) != Some(bar) {
                return Ok(None);
            }
            attempt.await;
        }
        Ok(Some(bar))
    }

    pub(in crate::cluster) fn pending(&self, file: FileId) -> Result<Option<Pending>, NotLeader> {
        self.leader.peek(|tables| tables.get(CUTS, &file.0))
    }
}
