//! The watches that this server keeps for mounts: see [`protocol::watch`]. Like read leases, they are in memory alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::read_lease::{HolderId, SERVER_TERM};
use protocol::size::Reach;
use protocol::store::{Answer, Lookup, Refusal};
use protocol::watch::{Cause, Notice, OwnWrites, RENEWAL_WAIT, Renew, Wanted, WatchId};
use protocol::{At, FileEvent, FileId, Header, Version};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use crate::leases::read_leases::LeaseHorizon;
use crate::server::Server;

/// How often sessions that have run out are looked for, while anyone asks.
const SWEEP: Duration = Duration::from_millis(100);

pub(crate) struct Watches {
    horizon: LeaseHorizon,
    sessions: BTreeMap<HolderId, Session>,
    watches: BTreeMap<(WatchId, HolderId), Watch>,
    next_sweep: Instant,
}

struct Watch {
    /// From the first byte that was looked up to the last.
    range: Option<Range<u64>>,
    /// How far the watcher knows the file to reach, if it watches the end.
    end: Option<Reach>,
    own: OwnWrites,
}

/// Dropping a sender lets its change be acknowledged.
struct Session {
    ends: Instant,
    /// Where its lookups were answered.
    epochs: BTreeSet<At>,
    unsent: Vec<(Notice, oneshot::Sender<()>)>,
    sent: Vec<oneshot::Sender<()>>,
    has_notice: Arc<Notify>,
}

/// The notices of one change. Each resolves when it no longer holds the change up.
#[derive(Default)]
pub(crate) struct Told(Vec<oneshot::Receiver<()>>);

impl Told {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Watches {
    pub(crate) fn new(horizon: LeaseHorizon) -> Self {
        Self { horizon, sessions: BTreeMap::new(), watches: BTreeMap::new(), next_sweep: Instant::now() }
    }

    /// Call it in the step that reads the records.
    pub(crate) fn extend(&mut self, wanted: Wanted, lookup: &Lookup) -> Answer<()> {
        let range = lookup.chunk + u64::from(lookup.range.start)..lookup.chunk + u64::from(lookup.range.end);
        let known = self.watch(wanted, lookup.at, lookup.file)?.range.get_or_insert(range.clone());
        *known = known.start.min(range.start)..known.end.max(range.end);
        Ok(())
    }

    /// Call it in the step that reads the file's extent.
    pub(crate) fn watch_end(&mut self, (wanted, known): (Wanted, Reach), at: At, file: FileId) -> Answer<()> {
        let end = &mut self.watch(wanted, at, file)?.end;
        *end = Some(known).max(*end);
        Ok(())
    }

    fn watch(&mut self, Wanted { session, serial, own }: Wanted, at: At, file: FileId) -> Answer<&mut Watch> {
        self.sessions.get_mut(&session).ok_or(Refusal::NotReady)?.epochs.insert(at);
        self.horizon.extend();
        let watch = self.watches.entry((WatchId { file, serial }, session));
        Ok(watch.and_modify(|watch| watch.own = own).or_insert(Watch { range: None, end: None, own }))
    }

    pub(crate) fn release(&mut self, session: HolderId) {
        if self.sessions.remove(&session).is_some() {
            self.watches.retain(|(_, other), _| *other != session);
        }
    }

    /// Call it in the step that stores the record. `written` is its version, if it comes from its writer. A compaction
    /// changes no byte.
    pub(crate) fn tell_of_record(&mut self, header: &Header, written: Option<Version>) -> Told {
        if header.compacted {
            return Told::default();
        }
        let changed = header.chunk() + u64::from(header.range().start)..header.end();
        self.tell(header.file, (changed, Cause::Write), written, |end| Reach::from(header) > end)
    }

    /// Call it in the step that stores the event. After a spill, the end must be watched in more groups.
    pub(crate) fn tell_of_event(&mut self, file: FileId, event: &FileEvent) -> Told {
        match event {
            FileEvent::Truncation(cut) => {
                self.tell(file, (cut.from..u64::MAX, Cause::Truncation), None, |end| Reach::from(cut) > end)
            }
            FileEvent::Spilled => self.tell(file, (0..0, Cause::Growth), None, |_| true),
            _ => Told::default(),
        }
    }

    fn tell(
        &mut self,
        file: FileId,
        (changed, cause): (Range<u64>, Cause),
        written: Option<Version>,
        may_pass: impl Fn(Reach) -> bool,
    ) -> Told {
        let key = |bound| (WatchId { file, serial: bound }, HolderId(bound));
        let mut told = Vec::new();
        for (&(id, session), watch) in self.watches.range(key(0)..=key(u64::MAX)) {
            let is_own = written.is_some_and(|version| watch.own.include(version));
            let Some(session) = self.sessions.get_mut(&session).filter(|_| !is_own) else { continue };
            let bytes =
                watch.range.as_ref().map(|it| (changed.start.max(it.start)..changed.end.min(it.end), cause));
            let growth = watch.end.is_some_and(&may_pass).then_some((0..0, Cause::Growth));
            for (range, cause) in bytes.filter(|(range, _)| !range.is_empty()).into_iter().chain(growth) {
                let (sender, receiver) = oneshot::channel();
                session.unsent.push((Notice { watch: id, range, cause }, sender));
                session.has_notice.notify_one();
                told.push(receiver);
            }
        }
        Told(told)
    }

    /// Returns what rings for the session's next notice, and the epochs that must still stand.
    fn renew(&mut self, renew: Renew) -> Answer<(Arc<Notify>, Vec<At>)> {
        let Renew { session: id, is_first, has_dropped, ended } = renew;
        self.sweep();
        let ends = Instant::now() + SERVER_TERM;
        if is_first {
            let (epochs, unsent, sent, has_notice) = Default::default();
            self.sessions.entry(id).or_insert(Session { ends, epochs, unsent, sent, has_notice });
        }
        let session = self.sessions.get_mut(&id).ok_or(Refusal::NoLease)?;
        session.ends = ends;
        if has_dropped {
            session.sent.clear();
        }
        if !session.epochs.is_empty() {
            self.horizon.extend();
        }
        ended.into_iter().for_each(|watch| _ = self.watches.remove(&(watch, id)));
        Ok((session.has_notice.clone(), session.epochs.iter().copied().collect()))
    }

    fn take_notices(&mut self, session: HolderId) -> Answer<Vec<Notice>> {
        let session = self.sessions.get_mut(&session).ok_or(Refusal::NoLease)?;
        let (notices, senders): (_, Vec<_>) = session.unsent.drain(..).unzip();
        session.sent.extend(senders);
        Ok(notices)
    }

    fn sweep(&mut self) {
        let (now, before) = (Instant::now(), self.sessions.len());
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            self.sessions.retain(|_, session| now < session.ends);
        }
        if self.sessions.len() < before {
            self.watches.retain(|(_, session), _| self.sessions.contains_key(session));
        }
    }
}

impl Server {
    pub(crate) async fn renew(&self, renew: Renew) -> Answer<Vec<Notice>> {
        let Renew { session, is_first, has_dropped, .. } = renew;
        let (has_notice, epochs) = self.watches.lock().renew(renew)?;
        epochs.iter().try_for_each(|&at| self.seats.lock().member_at(at).map(drop))?;
        if is_first || !has_dropped {
            return Ok(Vec::new());
        }
        let _ = timeout(RENEWAL_WAIT, has_notice.notified()).await;
        self.watches.lock().take_notices(session)
    }

    /// Returns once each watcher has dropped the bytes, or has had a term in which to do so.
    pub(crate) async fn await_watchers(&self, Told(notices): Told) {
        if notices.is_empty() {
            return;
        }
        let mut dropped = pin!(join_all(notices));
        while timeout(SWEEP, &mut dropped).await.is_err() {
            self.watches.lock().sweep();
        }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Epoch, GroupId, Seats, WriterId};

    use super::*;

    #[test]
    fn a_watcher_is_told_of_its_own_write_only_if_it_had_given_that_up() {
        let (mut watches, session, file) =
            (Watches::new(LeaseHorizon::after_start()), HolderId(1), FileId(7));
        watches.renew(Renew { session, is_first: true, has_dropped: true, ended: Vec::new() }).unwrap();
        let (at, columns) = (At { group: GroupId(0), epoch: Epoch::FIRST }, Seats::default());
        let lookup = Lookup { at, file, chunk: 0, range: 0..10, columns, floor: None, lease: None };
        let own = OwnWrites { writer: WriterId(1), abandoned: 5 };
        watches.extend(Wanted { session, serial: 1, own }, &lookup).unwrap();
        let mut notices = |writer, counter| {
            let version = Version { writer: WriterId(writer), counter, ..Version::default() };
            watches.tell(file, (0..1, Cause::Write), Some(version), |_| false).0.len()
        };
        assert_eq!([notices(1, 5), notices(1, 6), notices(2, 6)], [1, 0, 1]);
    }
}
