//! The watches that this server keeps for mounts: see [`protocol::watch`]. Like read leases, they are in memory alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::read_lease::{HolderId, SERVER_TERM};
use protocol::store::{Answer, Lookup, Refusal};
use protocol::watch::{Notice, OwnWrites, RENEWAL_WAIT, Renew, WatchId};
use protocol::{At, FileId, Header, Truncation, Version};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use crate::leases::read_leases::LeaseHorizon;
use crate::server::Server;

/// How often sessions that have run out are looked for, while anyone asks.
const SWEEP: Duration = Duration::from_millis(100);

/// The watch that a lookup asks for.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub session: HolderId,
    pub serial: u64,
    pub own: OwnWrites,
}

pub(crate) struct Watches {
    horizon: LeaseHorizon,
    sessions: BTreeMap<HolderId, Session>,
    watches: BTreeMap<(WatchId, HolderId), Watch>,
    next_sweep: Instant,
}

struct Watch {
    /// From the first byte that was looked up to the last.
    range: Range<u64>,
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

impl Watches {
    pub(crate) fn new(horizon: LeaseHorizon) -> Self {
        Self { horizon, sessions: BTreeMap::new(), watches: BTreeMap::new(), next_sweep: Instant::now() }
    }

    /// Call it in the step that reads the records.
    pub(crate) fn extend(&mut self, wanted: Wanted, lookup: &Lookup) -> Answer<()> {
        let Wanted { session, serial, own } = wanted;
        self.sessions.get_mut(&session).ok_or(Refusal::NotReady)?.epochs.insert(lookup.at);
        self.horizon.extend();
        let range = lookup.chunk + u64::from(lookup.range.start)..lookup.chunk + u64::from(lookup.range.end);
        let key = (WatchId { file: lookup.file, serial }, session);
        let known = self.watches.get(&key).map_or(&range, |watch| &watch.range);
        let range = known.start.min(range.start)..known.end.max(range.end);
        self.watches.insert(key, Watch { range, own });
        Ok(())
    }

    pub(crate) fn release(&mut self, session: HolderId) {
        if self.sessions.remove(&session).is_some() {
            self.watches.retain(|(_, other), _| *other != session);
        }
    }

    /// Call it in the step that stores the record. `written` is its version, if it comes from its writer. A compaction
    /// changes no byte.
    pub(crate) fn tell_of_record(&mut self, header: &Header, written: Option<Version>) -> Told {
        let start = header.chunk() + u64::from(header.range().start);
        let end = if header.compacted { start } else { header.end() };
        self.tell(header.file, start..end, written, false)
    }

    /// Call it in the step that stores the cut.
    pub(crate) fn tell_of_cut(&mut self, file: FileId, cut: &Truncation) -> Told {
        self.tell(file, cut.from..u64::MAX, None, true)
    }

    fn tell(&mut self, file: FileId, changed: Range<u64>, written: Option<Version>, is_cut: bool) -> Told {
        let key = |bound| (WatchId { file, serial: bound }, HolderId(bound));
        let mut told = Vec::new();
        for (&(id, session), watch) in self.watches.range(key(0)..=key(u64::MAX)) {
            let range = changed.start.max(watch.range.start)..changed.end.min(watch.range.end);
            if !range.is_empty()
                && !written.is_some_and(|version| watch.own.include(version))
                && let Some(session) = self.sessions.get_mut(&session)
            {
                let (sender, receiver) = oneshot::channel();
                session.unsent.push((Notice { watch: id, range, is_cut }, sender));
                session.has_notice.notify_one();
                told.push(receiver);
            }
        }
        Told(told)
    }

    /// Returns what rings for the session's next notice, and the epochs that must still stand.
    fn renew(&mut self, Renew { session: id, is_first, ended }: Renew) -> Answer<(Arc<Notify>, Vec<At>)> {
        self.sweep();
        let ends = Instant::now() + SERVER_TERM;
        if is_first {
            let (epochs, unsent, sent, has_notice) = Default::default();
            self.sessions.entry(id).or_insert(Session { ends, epochs, unsent, sent, has_notice });
        }
        let session = self.sessions.get_mut(&id).ok_or(Refusal::NoLease)?;
        session.ends = ends;
        session.sent.clear();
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
        let (session, is_first) = (renew.session, renew.is_first);
        let (has_notice, epochs) = self.watches.lock().renew(renew)?;
        epochs.iter().try_for_each(|&at| self.seats.lock().member_at(at).map(drop))?;
        if !is_first {
            let _ = timeout(RENEWAL_WAIT, has_notice.notified()).await;
        }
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
        watches.renew(Renew { session, is_first: true, ended: Vec::new() }).unwrap();
        let (at, columns) = (At { group: GroupId(0), epoch: Epoch::FIRST }, Seats::default());
        let lookup = Lookup { at, file, chunk: 0, range: 0..10, columns, floor: None, lease: None };
        let own = OwnWrites { writer: WriterId(1), abandoned: 5 };
        watches.extend(Wanted { session, serial: 1, own }, &lookup).unwrap();
        let mut notices = |writer, counter| {
            let version = Version { writer: WriterId(writer), counter, ..Version::default() };
            watches.tell(file, 0..1, Some(version), false).0.len()
        };
        assert_eq!([notices(1, 5), notices(1, 6), notices(2, 6)], [1, 0, 1]);
    }
}
