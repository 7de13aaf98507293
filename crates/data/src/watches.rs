//! Keeps caches true, such as read-ahead and the kernel's mapped pages: see [`protocol::watch`].
//!
//! A [`Watcher`] has one session of each [`Kind`] at each server that it has asked, for all files together. When a session fails, every
//! cache that rests on an answer from that server is emptied.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, join_all};
use host::Host;
use parking_lot::Mutex;
use protocol::size::{Reach, Written};
use protocol::store::{
    Lookup, Measure, RecordColumns, Refusal, Release, Reserve, Vacancy, WatchedLookup, WatchedMeasure,
};
use protocol::watch::{
    CLAIM_SESSION_LINGER, DROP_TIME_MAX, HolderId, Kind, Notice, OwnWrites, RENEWAL_WAIT, Renew, SERVER_TERM,
    WATCHER_TERM, Wanted, WatchId,
};
use protocol::{FileId, GroupId, Header, ServerId, Version};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{File, Servers};
use link::peer::{Peer, Reply, RpcError};

pub use protocol::watch::Cause;

/// A renewal confirms the buffered writes that are at least this much older, because writes that are closer are remembered together.
pub(crate) const CONFIRMATION_GAP: Duration = Duration::from_millis(50);

/// Whatever keeps the bytes that are read under a [`Watch`].
pub trait Cache: Send + Sync {
    /// Drops a range, with whatever the reads that are under way will give of it. It must go on if the result is dropped.
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()>;

    /// If it holds this claim, the writes that it has accepted under it: see [`protocol::store::AskHolder`].
    fn accepted_under(&self, _claim: Version) -> Option<Written> {
        None
    }
}

/// The watches of one client.
#[derive(Clone, Default)]
pub struct Watcher(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    sessions: BTreeMap<SessionKey, Session>,
    serial: u64,
    backstop: Option<Backstop>,
    /// The task of each session holds a receiver. A message has those without watches end at once.
    keepers: watch::Sender<()>,
}

type SessionKey = (ServerId, Kind);
type Backstop = fn(HolderId, Option<Instant>);

struct Session {
    id: HolderId,
    /// Nothing may be asked until the server has answered the first renewal.
    has_begun: watch::Receiver<bool>,
    watches: BTreeMap<WatchId, Asker>,
    ended: Vec<WatchId>,
    answers: Vec<(Version, Written)>,
    term: SessionTerm,
}

/// What a session's task has last heard, for a claim that rests on the session.
#[derive(Clone, Default)]
pub(crate) struct SessionTerm(Arc<TermState>);

#[derive(Default)]
struct TermState {
    renewed: Mutex<Renewed>,
    /// See [`SessionTerm::prolong_unless_since`].
    wanted_since: Mutex<Duration>,
    is_wanted: Notify,
}

impl SessionTerm {
    pub(crate) fn renewed(&self) -> Renewed {
        *self.0.renewed.lock()
    }

    /// Has a renewal sent at once, unless one that was sent at this uptime or later has been answered.
    pub(crate) fn prolong_unless_since(&self, uptime: Duration) {
        if self.renewed().at < uptime {
            let wanted_since = &mut *self.0.wanted_since.lock();
            *wanted_since = uptime.max(*wanted_since);
            self.0.is_wanted.notify_one();
        }
    }

    fn note_answered(&self, sent: Duration) {
        let renewed = &mut *self.0.renewed.lock();
        renewed.at = renewed.at.max(sent);
    }

    /// Sends those renewals, one at a time, until one fails.
    async fn prolong_on_demand(&self, host: &Host, peer: &Peer, (session, kind): (HolderId, Kind)) {
        loop {
            self.0.is_wanted.notified().await;
            let wanted_since = *self.0.wanted_since.lock();
            if self.renewed().at >= wanted_since {
                continue;
            }
            let (sent, ended, answers) = (host.uptime(), Vec::new(), Vec::new());
            let renew = Renew { session, kind, is_first: false, has_dropped: false, ended, answers };
            if peer.call(renew, Bytes::new()).await.is_err() {
                return;
            }
            self.note_answered(sent);
        }
    }
}

/// See [`SessionTerm`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Renewed {
    /// The host's uptime when it sent the last renewal that was answered. That clock runs while the machine is suspended.
    pub(crate) at: Duration,
    /// Whether no renewal will follow, and the server may have been told to forget the session.
    pub(crate) is_over: bool,
    /// Whether it has been told, so that `at` will not rise again. The answer to that counts as a last renewal.
    pub(crate) is_released: bool,
}

/// A watch that has asked a server.
struct Asker {
    cache: Arc<dyn Cache>,
    /// Whether a read has used an answer. Otherwise a dead server would empty the cache at every try.
    has_relied: bool,
}

/// Has changes to whatever is read under it evicted from a cache, before they return to their writers. That leaves out
/// the writes of the reader's own [`File`].
pub struct Watch {
    watcher: Watcher,
    id: WatchId,
    kind: Kind,
    cache: Arc<Counted>,
    /// How far the cache knows the file to reach.
    known_end: Mutex<Reach>,
    hears_own_writes: bool,
}

/// A watch's cache, with a count of its evictions.
struct Counted {
    cache: Arc<dyn Cache>,
    evictions: AtomicU64,
}

impl Cache for Counted {
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()> {
        self.evictions.fetch_add(1, SeqCst);
        self.cache.clone().evict(range, cause)
    }

    fn accepted_under(&self, claim: Version) -> Option<Written> {
        self.cache.accepted_under(claim)
    }
}

/// One read under a watch.
#[derive(Clone, Copy)]
pub(crate) struct Watching<'a> {
    watch: &'a Watch,
    own: OwnWrites,
}

impl Watcher {
    /// `backstop` is told when each session ends, before anything is read in it and at each renewal. It must have the
    /// caches emptied then if this process cannot. It is given `None` once the session needs that no more.
    pub fn set_backstop(&self, backstop: fn(HolderId, Option<Instant>)) {
        self.0.lock().backstop = Some(backstop);
    }

    /// Gives back the sessions that have no watch left, and waits until all have been given back.
    pub(crate) async fn outlast_sessions(&self) {
        let keepers = self.0.lock().keepers.clone();
        keepers.send_replace(());
        keepers.closed().await;
    }

    /// It asks no server until something is read.
    pub fn watch(&self, file: FileId, kind: Kind, cache: Arc<dyn Cache>) -> Watch {
        let mut state = self.0.lock();
        state.serial += 1;
        Watch {
            watcher: self.clone(),
            id: WatchId { file, serial: state.serial },
            cache: Arc::new(Counted { cache, evictions: AtomicU64::new(0) }),
            kind,
            known_end: Mutex::default(),
            hears_own_writes: false,
        }
    }

    /// Runs a session until it fails or has no watch left.
    async fn keep(
        self,
        host: Host,
        key: SessionKey,
        peer: Arc<Peer>,
        id: HolderId,
        begun: watch::Sender<bool>,
    ) {
        let ((_, kind), certain) = (key, self.0.lock().sessions[&key].term.clone());
        // Only mapped pages rest on the session's term. For read-ahead it is a time-out.
        let (term, backstop) = match kind {
            Kind::ToldAfterwards => (WATCHER_TERM, self.0.lock().backstop),
            Kind::RecalledFirst => (2 * kind.renewal_wait() + WATCHER_TERM, None),
            // A holder goes by the session's certain term, and only pauses while a renewal is late.
            Kind::Claim => (2 * kind.renewal_wait() + SERVER_TERM + CLAIM_SESSION_LINGER, None),
        };
        let first_wait = if kind == Kind::Claim { SERVER_TERM + CLAIM_SESSION_LINGER } else { WATCHER_TERM };
        let (mut ends, backstop) = (Instant::now() + first_wait, backstop.unwrap_or(|_, _| {}));
        let mut prolonging = pin!(certain.prolong_on_demand(&host, &peer, (id, kind)));
        let mut leaving = self.0.lock().keepers.subscribe();
        // The evictions that are under way, and when the session stops waiting for them.
        let mut dropping = None;
        let session = loop {
            let renew = match self.0.lock().sessions.entry(key) {
                Entry::Occupied(session) if session.get().watches.is_empty() => break session.remove(),
                Entry::Occupied(mut session) => {
                    let ended = std::mem::take(&mut session.get_mut().ended);
                    Renew {
                        session: id,
                        kind,
                        is_first: !*begun.borrow(),
                        has_dropped: dropping.is_none(),
                        ended,
                        answers: std::mem::take(&mut session.get_mut().answers),
                    }
                }
                Entry::Vacant(_) => unreachable!("only this task ends the session"),
            };
            let (sent, uptime) = (Instant::now(), host.uptime());
            // Lookups wait for the first, so it must show that a server is slow or down.
            let renewal = match renew.is_first {
                true => Either::Left(peer.gauged(renew, Bytes::new())),
                false => Either::Right(peer.call(renew, Bytes::new())),
            };
            let dismissed = async {
                while leaving.changed().await.is_ok() && !self.0.lock().sessions[&key].watches.is_empty() {}
            };
            let renewed = tokio::select! {
                biased;
                renewed = timeout_at(ends, renewal) => renewed.ok(),
                () = dismissed => None,
                () = &mut prolonging => None,
            };
            if let Some(Ok((notices, _))) = renewed {
                ends = sent + term;
                certain.note_answered(uptime);
                backstop(id, Some(ends));
                begun.send_replace(true);
                let (mut evictions, limit) = dropping
                    .take()
                    .unwrap_or_else(|| (join_all(self.evictions(key, notices)), sent + DROP_TIME_MAX));
                if timeout_at(ends.min(Instant::now() + RENEWAL_WAIT), &mut evictions).await.is_err() {
                    dropping = Some((evictions, limit));
                }
                if dropping.is_none() || sent < limit {
                    continue;
                }
            }
            break self.0.lock().sessions.remove(&key).expect("only this task ends the session");
        };
        drop(begun);
        certain.0.renewed.lock().is_over = true;
        let has_claims = kind == Kind::Claim && !session.watches.is_empty();
        let relying = session.watches.into_values().filter(|asker| asker.has_relied);
        let mut evictions = join_all(relying.map(|asker| asker.cache.evict(0..u64::MAX, Cause::Lapse)));
        // A dirty page can hold an eviction up without limit. The backstop has had its turn by the end of this wait.
        let is_late = timeout(SERVER_TERM, &mut evictions).await.is_err();
        backstop(id, None);
        if is_late {
            evictions.await;
        }
        if has_claims {
            sleep(CONFIRMATION_GAP).await;
        }
        // If this is lost, the session runs out.
        let sent = host.uptime();
        if let Ok(Ok((true, _))) = timeout(SERVER_TERM, peer.call(Release(id), Bytes::new())).await {
            certain.note_answered(sent);
        }
        certain.0.renewed.lock().is_released = true;
    }

    fn evictions(&self, key: SessionKey, notices: Vec<Notice>) -> Vec<BoxFuture<'static, ()>> {
        let mut due = Vec::new();
        if let Some(session) = self.0.lock().sessions.get_mut(&key) {
            for Notice { watch, range, cause } in notices {
                match (session.watches.get(&watch), cause) {
                    (Some(asker), Cause::Asked(claim)) => {
                        session.answers.extend(asker.cache.accepted_under(claim).map(|it| (claim, it)))
                    }
                    (Some(asker), _) => due.push((asker.cache.clone(), range, cause)),
                    // Its last lookup may have come after its end.
                    (None, _) => session.ended.push(watch),
                }
            }
        }
        due.into_iter().map(|(cache, range, cause)| cache.evict(range, cause)).collect()
    }
}

impl Watch {
    /// How often it has told its cache to evict, for a change or because a session has ended. Each is counted before it begins.
    pub fn evictions(&self) -> u64 {
        self.cache.evictions.load(SeqCst)
    }

    /// Whether a server has accepted it, in a session that has not ended.
    pub(crate) fn stands_at(&self, server: ServerId) -> bool {
        let state = self.watcher.0.lock();
        let asker =
            state.sessions.get(&(server, self.kind)).and_then(|session| session.watches.get(&self.id));
        asker.is_some_and(|asker| asker.has_relied)
    }

    pub(crate) fn for_read(&self, file: &File) -> Watching<'_> {
        let own = file.own_writes();
        let own = if self.hears_own_writes { OwnWrites { abandoned: u64::MAX, ..own } } else { own };
        Watching { watch: self, own }
    }

    /// For a watch on the end that must also be told of this client's own writes.
    pub(crate) fn on_any_growth_past(mut self, known: Reach) -> Self {
        (self.known_end, self.hears_own_writes) = (known.into(), true);
        self
    }

    /// Measures the file and gives `take` its size, and whether it has been truncated since the last size that was taken.
    /// The cache is told of a truncate, and if the file grows beyond that size or any that this client measures later. It must
    /// then call this again, and so it must after a lapse.
    pub async fn follow_end<F, T, E>(
        self: &Arc<Self>,
        file: &File,
        take: impl FnOnce(u64, bool) -> F,
    ) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
        E: From<crate::Error>,
    {
        let reach = file.measure_watched(self).await?;
        let was_cut = reach.generation > self.known_end.lock().generation;
        let taken = take(reach.end, was_cut).await?;
        let mut known = self.known_end.lock();
        *known = reach.max(*known);
        Ok(taken)
    }
}

impl Watching<'_> {
    pub(crate) fn look_up(
        self,
        servers: &Servers,
        peer: &Arc<Peer>,
        lookup: Lookup,
        known: Vec<RecordColumns>,
    ) -> BoxFuture<'static, Reply<Lookup>> {
        let (plain, cache, member) = (lookup.clone(), self.watch.cache.clone(), peer.clone());
        let watched = self.ask(servers, peer, |peer, watch| {
            peer.gauged(WatchedLookup { lookup, watch, known }, Bytes::new())
        });
        Box::pin(async move {
            match watched.await {
                // A denial counts as a recall. The reads that already wait still get their bytes, because to start over
                // would make them wait for a silent member a second time.
                Err(RpcError::Refused(Refusal::NoLease)) => {
                    let in_file = |offset| plain.chunk + u64::from(offset);
                    cache.evict(in_file(plain.range.start)..in_file(plain.range.end), Cause::Write).await;
                    member.gauged(plain, Bytes::new()).await
                }
                reply => reply,
            }
        })
    }

    pub(crate) fn measure(
        self,
        servers: &Servers,
        peer: &Arc<Peer>,
        measure: Measure,
    ) -> BoxFuture<'static, Reply<Measure>> {
        let known = *self.watch.known_end.lock();
        self.ask(servers, peer, move |peer, watch| {
            peer.call(WatchedMeasure { measure, watch, known }, Bytes::new())
        })
    }

    /// The answer comes with the term of the session in which it was given.
    pub(crate) fn reserve(
        self,
        servers: &Servers,
        peer: &Arc<Peer>,
        group: GroupId,
        header: Header,
        is_stored: bool,
    ) -> BoxFuture<'static, Result<(Vacancy, SessionTerm), RpcError>> {
        let (watcher, key) = (self.watch.watcher.clone(), (peer.server(), self.watch.kind));
        self.ask(servers, peer, move |peer, watch| {
            let session = watcher.0.lock().sessions.get(&key).map(|it| (it.id, it.term.clone()));
            let reply = peer.call(Reserve { group, header, watch, is_stored }, Bytes::new());
            async move {
                let (_, term) = session.filter(|(id, _)| *id == watch.session).ok_or(Refusal::NotReady)?;
                Ok((reply.await?.0, term))
            }
        })
    }

    /// Makes a call in a session, which is begun if there is none. If it gives an answer, the end of that session will empty
    /// the cache.
    fn ask<T, F: Future<Output = Result<T, RpcError>> + Send>(
        self,
        servers: &Servers,
        peer: &Arc<Peer>,
        call: impl FnOnce(&Arc<Peer>, Wanted) -> F + Send + 'static,
    ) -> BoxFuture<'static, Result<T, RpcError>> {
        let (watcher, id, peer, key) =
            (self.watch.watcher.clone(), self.watch.id, peer.clone(), (peer.server(), self.watch.kind));
        let mut state = self.watch.watcher.0.lock();
        let session = state.sessions.entry(key).or_insert_with(|| {
            let (id, (begun, has_begun)) = (HolderId(servers.host().random()), watch::channel(false));
            servers.host().detach(watcher.clone().keep(servers.host().clone(), key, peer.clone(), id, begun));
            Session {
                id,
                has_begun,
                watches: BTreeMap::new(),
                ended: Vec::new(),
                answers: Vec::new(),
                term: SessionTerm::default(),
            }
        });
        session
            .watches
            .entry(id)
            .or_insert_with(|| Asker { cache: self.watch.cache.clone(), has_relied: false });
        let wanted = Wanted { session: session.id, serial: id.serial, own: self.own, kind: self.watch.kind };
        let mut has_begun = session.has_begun.clone();
        Box::pin(async move {
            has_begun.wait_for(|&has_begun| has_begun).await.map_err(|_| Refusal::NotReady)?;
            let answer = call(&peer, wanted).await?;
            let mut state = watcher.0.lock();
            let session = state.sessions.get_mut(&key).filter(|session| session.id == wanted.session);
            session.and_then(|it| it.watches.get_mut(&id)).ok_or(Refusal::NotReady)?.has_relied = true;
            Ok(answer)
        })
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        for session in self.watcher.0.lock().sessions.values_mut() {
            session.ended.extend(session.watches.remove(&self.id).map(|_| self.id));
        }
    }
}
