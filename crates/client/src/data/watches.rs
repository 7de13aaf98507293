//! Keeps a cache true that cannot ask before it answers, as the kernel's is for mappings: see [`protocol::watch`].
//!
//! A [`Watcher`] has one session at each server that it has asked, for all files together. When a session fails, every
//! cache that rests on an answer from that server is emptied.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use protocol::read_lease::{HolderId, SERVER_TERM};
use protocol::store::{Lookup, Refusal, Release};
use protocol::watch::{Notice, OwnWrites, Renew, WATCHER_TERM, WatchId, WatchedLookup};
use protocol::{FileId, Seat, ServerId};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use crate::rpc::peer::{Peer, Reply};
use crate::rpc::servers::GroupConns;
use crate::{File, Servers};

/// Why bytes must be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// They have been written.
    Write,
    /// The file has been truncated.
    Truncation,
    /// A server will no longer tell of changes.
    Lapse,
}

/// Whatever keeps the bytes that are read under a [`Watch`].
pub trait Cache: Send + Sync {
    /// Drops a range, with whatever the reads that are under way will give of it. It must go on if the result is dropped.
    fn evict(self: Arc<Self>, range: Range<u64>, cause: Cause) -> BoxFuture<'static, ()>;
}

/// The watches of one client.
#[derive(Clone, Default)]
pub struct Watcher(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    sessions: BTreeMap<ServerId, Session>,
    serial: u64,
    backstop: Option<Backstop>,
}

type Backstop = fn(HolderId, Option<Instant>);

struct Session {
    id: HolderId,
    /// Nothing may be asked until the server has answered the first renewal.
    has_begun: watch::Receiver<bool>,
    watches: BTreeMap<WatchId, Asker>,
    ended: Vec<WatchId>,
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
    cache: Arc<dyn Cache>,
}

/// One read under a watch.
#[derive(Clone, Copy)]
pub(crate) struct Watching<'a> {
    watch: &'a Watch,
    own: OwnWrites,
}

/// The session in which each member was last asked, during one round.
pub(crate) type Asked = BTreeMap<Seat, HolderId>;

impl Watcher {
    /// `backstop` is told when each session ends, before anything is read in it and at each renewal. It must have the
    /// caches emptied then if this process cannot. It is given `None` once the session needs that no more.
    pub fn with_backstop(backstop: fn(HolderId, Option<Instant>)) -> Self {
        Self(Arc::new(Mutex::new(State { backstop: Some(backstop), ..State::default() })))
    }

    /// It asks no server until something is read.
    pub fn watch(&self, file: FileId, cache: Arc<dyn Cache>) -> Watch {
        let mut state = self.0.lock();
        state.serial += 1;
        Watch { watcher: self.clone(), id: WatchId { file, serial: state.serial }, cache }
    }

    /// Runs a session until it fails or has no watch left.
    async fn keep(self, server: ServerId, peer: Arc<Peer>, id: HolderId, begun: watch::Sender<bool>) {
        let (mut ends, backstop) =
            (Instant::now() + WATCHER_TERM, self.0.lock().backstop.unwrap_or(|_, _| {}));
        let session = loop {
            let renew = match self.0.lock().sessions.entry(server) {
                Entry::Occupied(session) if session.get().watches.is_empty() => break session.remove(),
                Entry::Occupied(mut session) => {
                    let ended = std::mem::take(&mut session.get_mut().ended);
                    Renew { session: id, is_first: !*begun.borrow(), ended }
                }
                Entry::Vacant(_) => unreachable!("only this task ends the session"),
            };
            let sent = Instant::now();
            if let Ok(Ok((notices, _))) = timeout_at(ends, peer.call(renew, Bytes::new())).await {
                ends = sent + WATCHER_TERM;
                backstop(id, Some(ends));
                begun.send_replace(true);
                if timeout_at(ends, join_all(self.evictions(server, notices))).await.is_ok() {
                    continue;
                }
            }
            break self.0.lock().sessions.remove(&server).expect("only this task ends the session");
        };
        drop(begun);
        let relying = session.watches.into_values().filter(|asker| asker.has_relied);
        let mut evictions = join_all(relying.map(|asker| asker.cache.evict(0..u64::MAX, Cause::Lapse)));
        // A dirty page can hold an eviction up without limit. The backstop has had its turn by the end of this wait.
        let is_late = timeout(SERVER_TERM, &mut evictions).await.is_err();
        backstop(id, None);
        if is_late {
            evictions.await;
        }
        // If this is lost, the session runs out.
        let _ = timeout(SERVER_TERM, peer.call(Release(id), Bytes::new())).await;
    }

    fn evictions(&self, server: ServerId, notices: Vec<Notice>) -> Vec<BoxFuture<'static, ()>> {
        let mut due = Vec::new();
        if let Some(session) = self.0.lock().sessions.get_mut(&server) {
            for Notice { watch, range, is_cut } in notices {
                let cause = if is_cut { Cause::Truncation } else { Cause::Write };
                match session.watches.get(&watch) {
                    Some(asker) => due.push((asker.cache.clone(), range, cause)),
                    // Its last lookup may have come after its end.
                    None => session.ended.push(watch),
                }
            }
        }
        due.into_iter().map(|(cache, range, cause)| cache.evict(range, cause)).collect()
    }
}

impl Watch {
    pub(crate) fn for_read(&self, file: &File) -> Watching<'_> {
        Watching { watch: self, own: file.own_writes() }
    }
}

impl Watching<'_> {
    /// Sends a lookup, in a session that is begun if there is none.
    pub(crate) fn look_up(
        self,
        (servers, roster): (&Servers, &GroupConns),
        seat: Seat,
        lookup: Lookup,
        asked: &mut Asked,
    ) -> impl Future<Output = Reply<Lookup>> + Send + use<> {
        let (Watch { watcher, id, cache }, own) = (self.watch, self.own);
        let (server, peer) = (roster.group.member(seat).server, roster.peer(seat).clone());
        let mut state = watcher.0.lock();
        let session = state.sessions.entry(server).or_insert_with(|| {
            let (id, (begun, has_begun)) = (HolderId(servers.host().random()), watch::channel(false));
            servers.host().detach(watcher.clone().keep(server, peer.clone(), id, begun));
            Session { id, has_begun, watches: BTreeMap::new(), ended: Vec::new() }
        });
        session.watches.entry(*id).or_insert_with(|| Asker { cache: cache.clone(), has_relied: false });
        asked.insert(seat, session.id);
        let call = WatchedLookup { lookup, session: session.id, serial: id.serial, own };
        let mut has_begun = session.has_begun.clone();
        async move {
            has_begun.wait_for(|&has_begun| has_begun).await.map_err(|_| Refusal::NotReady)?;
            peer.gauged(call, Bytes::new()).await
        }
    }

    /// Whether an answer that has just come may be used. If so, the end of its session will empty the cache.
    pub(crate) fn rely_on(self, roster: &GroupConns, seat: Seat, asked: &Asked) -> bool {
        let mut state = self.watch.watcher.0.lock();
        let session = state.sessions.get_mut(&roster.group.member(seat).server);
        let session = session.filter(|session| asked.get(&seat) == Some(&session.id));
        let asker = session.and_then(|session| session.watches.get_mut(&self.watch.id));
        asker.map(|asker| asker.has_relied = true).is_some()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        for session in self.watcher.0.lock().sessions.values_mut() {
            session.ended.extend(session.watches.remove(&self.id).map(|_| self.id));
        }
    }
}
