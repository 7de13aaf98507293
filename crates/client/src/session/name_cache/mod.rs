//! The cache of names and attributes, and when it may answer: see [`protocol::namespace::Cached`].
//!
//! Every reply brings the recalls up to date, and so *confirms* the cache for the calls that began before its request was
//! sent. If the client trusts its clocks, a reply also gives it a term, in which it needs no confirmation.
//!
//! The client's own change *suspends* the inodes that it will touch. The reply brings them up to date. If it does not, or
//! never comes, they are dropped.

mod cached_files;
mod entries;
mod own_writes;
mod requests;

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use host::Host;
use parking_lot::Mutex;
use protocol::namespace::{
    CACHE_TERM, CacheReport, CacheUpdate, CacheVersion, Credentials, Holder, Inode, LeaseId, Request, Serial,
    Term, Want,
};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::SharedCalls;
use super::batches::Batches;
use entries::Entries;

/// A service that takes this long over a question is overloaded, or far away.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(10);

/// Has the kernel forget these inodes, or all. It returns what is left to wait for, if anything.
pub type OnDrop = Box<dyn Fn(Option<&[FileId]>) -> Option<BoxFuture<'static, ()>> + Send + Sync>;

/// What a client has cached of the namespace.
pub struct NameCache {
    host: Host,
    trusts_clocks: bool,
    state: Mutex<State>,
    on_drop: OnceLock<OnDrop>,
    /// Raised when there are recalls to act on, or a term to keep.
    work_due: Notify,
    /// Held while a confirmation is on its way.
    confirming: tokio::sync::Mutex<()>,
    /// The questions that the cache could not answer, by their encoding and their user's.
    questions: SharedCalls<Bytes, Option<Bytes>>,
    lookups: Batches<Want>,
}

#[derive(Default)]
struct State {
    /// Under which the entries were granted. None before the first renewal.
    leader: Option<(LeaseId, Term)>,
    entries: Entries,
    /// Once for each change that is under way.
    suspended: Vec<FileId>,
    /// That of the last request, and of the last that has been answered.
    serial: Serial,
    confirmed: Serial,
    /// Replies up to this bring neither entries nor a term.
    fence: Serial,
    /// Replies up to this may be from another leader, so not even their recalls count.
    cleared: Serial,
    heard: CacheVersion,
    acknowledged: CacheVersion,
    /// The inodes that have been recalled since, and that the kernel may still have.
    recalled: Vec<FileId>,
    /// When the term began, and when it will have begun once those recalls have been acted on.
    term: Option<Sent>,
    offered: Option<Sent>,
    /// When a call last came. None while the client wants no term.
    used: Option<Instant>,
    /// How long the service took over the last question or confirmation.
    round_trip: Duration,
}

/// A time by both clocks. The first stops while the machine is suspended.
type Sent = (Instant, Duration);

/// A request on its way. Dropping it ends its suspensions.
struct Exchange<'a> {
    cache: &'a NameCache,
    report: CacheReport,
    sent: Sent,
    /// The inodes that its reply has brought up to date.
    refreshed: Option<BTreeSet<FileId>>,
}

impl State {
    fn end_term(&mut self) {
        (self.term, self.offered, self.fence) = (None, None, self.serial);
    }

    fn clear(&mut self) {
        (self.entries, self.cleared) = (Entries::default(), self.serial);
        self.end_term();
    }
}

impl NameCache {
    pub(super) fn new(host: &Host, trusts_clocks: bool) -> Self {
        let (state, on_drop, work_due, confirming, questions, lookups) = Default::default();
        Self { host: host.clone(), trusts_clocks, state, on_drop, work_due, confirming, questions, lookups }
    }

    /// Turns the cache on. No change of an inode is committed during the term before `on_drop` has ended for it.
    pub fn enable(&self, on_drop: OnDrop) {
        self.on_drop.get_or_init(|| on_drop);
    }

    /// An inode that cannot change before `on_drop` has been called for it, or else for this long.
    pub fn leased<T>(&self, id: FileId, read: impl FnOnce(&Inode) -> T) -> Option<(T, Duration)> {
        let state = self.state.lock();
        let left = self.left_of(&state).filter(|_| !state.suspended.contains(&id))?;
        Some((read(state.entries.inode(id)?), left))
    }

    /// What is left of the term.
    pub fn term_left(&self) -> Option<Duration> {
        self.left_of(&self.state.lock())
    }

    /// How long the service has last taken to answer, if that makes it worth waiting for other callers in order to share a request.
    pub fn slow_round_trip(&self) -> Option<Duration> {
        Some(self.state.lock().round_trip).filter(|&it| it >= SLOW_ROUND_TRIP)
    }

    /// Whether the cache has this file, as one that nobody writes or would buffer. It may be out of date.
    pub(super) fn has_closed_file(&self, id: FileId) -> bool {
        self.state.lock().entries.inode(id).is_some_and(entries::is_closed_file)
    }

    /// An inode as it is cached. It may be out of date.
    pub(super) fn unconfirmed<T>(&self, id: FileId, read: impl FnOnce(&Inode) -> T) -> Option<T> {
        self.state.lock().entries.inode(id).map(read)
    }

    /// The next closed files in a file's directory.
    pub(super) fn closed_files_after(&self, id: FileId, count: usize) -> Vec<FileId> {
        self.state.lock().entries.closed_files_after(id).take(count).collect()
    }

    /// Has the term taken or renewed, in the background, as any call for a name does.
    pub(super) fn note_use(&self) {
        self.want_term(&mut self.state.lock());
    }

    fn want_term(&self, state: &mut State) {
        if self.trusts_clocks && state.used.replace(self.host.monotonic()).is_none() {
            self.work_due.notify_one();
        }
    }

    fn left_of(&self, state: &State) -> Option<Duration> {
        let (monotonic, uptime) = state.term?;
        CACHE_TERM
            .checked_sub((self.host.monotonic() - monotonic).max(self.host.uptime().saturating_sub(uptime)))
    }

    /// Drops all that is from another lease or leader. The client must do so before it claims anything from a new one.
    pub(super) async fn follow(&self, leader: Option<(LeaseId, Term)>) {
        if self.state.lock().leader == leader {
            return;
        }
        {
            let mut state = self.state.lock();
            state.clear();
            (state.leader, state.heard, state.acknowledged, state.recalled) = Default::default();
        }
        self.drop_from_kernel(None).await;
        self.state.lock().leader = leader;
        self.work_due.notify_one();
    }

    async fn drop_from_kernel(&self, inodes: Option<&[FileId]>) {
        if let Some(rest) = self.on_drop.get().and_then(|on_drop| on_drop(inodes)) {
            rest.await;
        }
    }

    /// The cached reply to a request, and the serial beyond which it must be confirmed, unless there is a term.
    fn answer(&self, caller: &Credentials, request: &Request) -> Option<(Bytes, Option<Serial>)> {
        let mut state = self.state.lock();
        self.want_term(&mut state);
        let reply = state.entries.answer(caller, request, |id| !state.suspended.contains(&id))?;
        let has_term = self.left_of(&state).is_some() || sabotaged(Sabotage::CacheWithoutTerm);
        Some((reply, (!has_term).then_some(state.serial)))
    }

    fn begin_exchange(&self, suspended: Vec<FileId>) -> Option<Exchange<'_>> {
        let state = &mut *self.state.lock();
        let (lease, leader) = state.leader?;
        state.serial.0 += 1;
        state.suspended.extend(&suspended);
        // The lease outlasts this client's own change, so no recall will drop the bytes.
        suspended.iter().filter(|_| !sabotaged(Sabotage::CachedBytesOverOwnChange)).for_each(|&id| {
            state.entries.forget_cached_file(id);
        });
        let State { serial, heard, acknowledged, used, .. } = *state;
        let report = CacheReport {
            holder: Holder { lease, serial },
            leader,
            heard,
            acknowledged,
            wants_term: used.is_some(),
            suspended,
        };
        Some(Exchange {
            cache: self,
            report,
            sent: (self.host.monotonic(), self.host.uptime()),
            refreshed: None,
        })
    }

    /// Has the kernel forget what has been recalled. Returns those inodes.
    async fn act_on_recalls(&self) -> Vec<FileId> {
        let (recalled, heard, offered, leader) = {
            let state = self.state.lock();
            (state.recalled.clone(), state.heard, state.offered, state.leader)
        };
        self.drop_from_kernel(Some(&recalled)).await;
        let mut state = self.state.lock();
        if state.leader == leader && state.recalled.starts_with(&recalled) {
            state.recalled.drain(..recalled.len());
            state.acknowledged = heard.max(state.acknowledged);
            // The term may have been ended meanwhile.
            state.term = state.term.max(offered.min(state.offered));
        }
        recalled
    }
}

impl Exchange<'_> {
    fn conclude(mut self, update: CacheUpdate) {
        let mut state = self.cache.state.lock();
        let refreshed = self.refreshed.insert(BTreeSet::new());
        if self.report.holder.serial <= state.cleared {
            return;
        }
        let heard = state.heard;
        for &(_, id) in update.recalls.iter().filter(|recall| recall.0 > heard) {
            state.entries.remove(id);
            state.recalled.push(id);
            self.cache.work_due.notify_one();
        }
        for &(_, id, atime) in update.atimes.iter().filter(|news| news.0 > heard) {
            state.entries.set_atime(id, atime);
        }
        state.heard = heard.max(update.version);
        state.confirmed = state.confirmed.max(self.report.holder.serial);
        let is_fenced = self.report.holder.serial <= state.fence;
        state.offered = state.offered.max((self.report.wants_term && !is_fenced).then_some(self.sent));
        if state.recalled.is_empty() {
            (state.acknowledged, state.term) = (state.heard, state.offered);
        }
        if update.version >= heard && !is_fenced {
            let ids = update.inodes.iter().map(|leased| leased.inode.attributes.id);
            refreshed.extend(ids.filter(|id| self.report.suspended.contains(id)));
            state.entries.fill(update);
        }
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        let mut state = self.cache.state.lock();
        for id in &self.report.suspended {
            let index = state.suspended.iter().position(|other| other == id);
            state.suspended.swap_remove(index.expect("it was suspended when the exchange began"));
            if !self.refreshed.as_ref().is_some_and(|refreshed| refreshed.contains(id)) {
                state.entries.remove(*id);
            }
        }
        // The change may yet be committed, and would not recall what earlier requests bring.
        if self.refreshed.is_none() && !self.report.suspended.is_empty() {
            state.fence = state.serial;
        }
    }
}
