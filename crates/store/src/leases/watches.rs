//! The watches that this server keeps for mounts: see [`protocol::watch`]. Like read leases, they are in memory alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::read_lease::{HolderId, SERVER_TERM};
use protocol::store::{Answer, Lookup, Refusal};
use protocol::watch::{Notice, RENEWAL_WAIT, Renew, WatchId};
use protocol::{At, FileId, Header, Truncation, WriterId};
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
    pub own_writer: WriterId,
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
    own_writer: WriterId,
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
        let Wanted { session, serial, own_writer } = wanted;
        self.sessions.get_mut(&session).ok_or(Refusal::NotReady)?.epochs.insert(lookup.at);
        self.horizon.extend();
        let range = lookup.chunk + u64::from(lookup.range.start)..lookup.chunk + u64::from(lookup.range.end);
        let key = (WatchId { file: lookup.file, serial }, session);
        let known = self.watches.get(&key).map_or(&range, |watch| &watch.range);
        let range = known.start.min(range.start)..known.end.max(range.end);
        self.watches.insert(key, Watch { range, own_writer });
        Ok(())
    }

    pub(crate) fn release(&mut self, session: HolderId) {
        if self.sessions.remove(&session).is_some() {
            self.watches.retain(|(_, other), _| *other != session);
        }
    }

    /// Call it in the step that stores the record. A compaction changes no byte.
    pub(crate) fn tell_of_record(&mut self, header: &Header, writer: Option<WriterId>) -> Told {
        let start = header.chunk() + u64::from(header.range().start);
        let end = if header.compacted { start } else { header.end() };
        self.tell(header.file, start..end, writer, false)
    }

    /// Call it in the step that stores the cut.
    pub(crate) fn tell_of_cut(&mut self, file: FileId, cut: &Truncation) -> Told {
        self.tell(file, cut.from..u64::MAX, None, true)
    }

    fn tell(&mut self, file: FileId, changed: Range<u64>, writer: Option<WriterId>, is_cut: bool) -> Told {
        let key = |bound| (WatchId { file, serial: bound }, HolderId(bound));
        let mut told = Vec::new();
        for (&(id, session), watch) in self.watches.range(key(0)..=key(u64::MAX)) {
            let range = changed.start.max(watch.range.start)..changed.end.min(watch.range.end);
            if !range.is_empty()
                && writer != Some(watch.own_writer)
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
