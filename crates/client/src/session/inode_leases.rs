//! This client's leases on inodes: see [`protocol::namespace::Subject`].
//!
//! An answer can be overtaken by a recall, a release or a new leader. So each of those is dated by a [`Serial`], and an
//! answer's lease counts only if its request was made later than all of them. Subjects share a fixed number of dates.
//! Two that collide only make each other's answers look overtaken.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use host::Host;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{LeaseId, LeaseReport, Place, Recall, RecallId, Serial, Subject, Term};
use tokio::sync::Notify;

const DATES: usize = 4096;

/// Acts on a recall, which is acknowledged when it ends.
pub(crate) type OnRecall = Box<dyn Fn(Recall) -> BoxFuture<'static, ()> + Send + Sync>;

/// The leases, and what the leader has yet to be told about them.
#[derive(Default)]
pub struct InodeLeases {
    state: Mutex<State>,
    /// A client without one asks for no leases.
    on_recall: OnceLock<OnRecall>,
    /// Raised when there is something to report that others may be waiting for.
    report_due: Notify,
}

#[derive(Default)]
struct State {
    clock: Serial,
    /// Whom the reports go to, and since when.
    leader: Option<(LeaseId, Term)>,
    leader_since: Serial,
    /// When a subject was last recalled or released, by its inode's number modulo [`DATES`].
    dates: BTreeMap<usize, Serial>,
    places: BTreeMap<FileId, Place>,
    unclaimed: BTreeSet<FileId>,
    released: BTreeMap<Subject, Serial>,
    /// The recalls that are being acted on, each with the `leader_since` of its leader.
    acting: BTreeSet<(Subject, Serial, RecallId)>,
    acknowledged: BTreeSet<RecallId>,
    heard: RecallId,
    /// Whether this leader has had all the claims, and has since answered with no recall left to send.
    is_caught_up: bool,
}

impl State {
    fn tick(&mut self) -> Serial {
        self.clock.0 += 1;
        self.clock
    }

    fn outdate(&mut self, subject: Subject) -> Serial {
        let now = self.tick();
        self.dates.insert(subject.inode().0 as usize % DATES, now);
        now
    }

    fn release(&mut self, subject: Subject) {
        let now = self.outdate(subject);
        self.released.insert(subject, now);
    }

    fn keep(&mut self, directory: FileId, place: &Place) {
        self.released.remove(&Subject::Place(directory));
        self.places.insert(directory, place.clone());
    }

    /// A move that is still being followed has not surely reached the kernel.
    fn certain_place(&self, directory: FileId) -> Option<Place> {
        let subject = Subject::Place(directory);
        let next = self.acting.range((subject, Serial(0), RecallId(0))..).next();
        self.places.get(&directory).filter(|_| next.is_none_or(|it| it.0 != subject)).cloned()
    }
}

impl InodeLeases {
    pub(crate) fn watch(&self, act: OnRecall) {
        self.on_recall.get_or_init(|| act);
        self.report_due.notify_one();
    }

    pub(crate) fn is_watched(&self) -> bool {
        self.on_recall.get().is_some()
    }

    /// Dates a request. Call it before sending one whose answer may be [kept](Self::keep_place).
    pub fn now(&self) -> Serial {
        self.state.lock().tick()
    }

    /// Keeps the lease that came with the answer to a request made after `asked`. If it returns false, the answer has been
    /// overtaken, and the caller must ask again.
    pub fn keep_place(&self, directory: FileId, place: &Place, asked: Serial) -> bool {
        let mut state = self.state.lock();
        if state.places.get(&directory) == Some(place) {
            return true;
        }
        let date = state.dates.get(&(directory.0 as usize % DATES)).copied().unwrap_or_default();
        let stands = asked > date.max(state.leader_since);
        if stands {
            state.keep(directory, place);
        }
        stands
    }

    /// Whether a recall of some aspect of this inode may have come since `asked`.
    pub(crate) fn may_be_recalled(&self, inode: FileId, asked: Serial) -> bool {
        self.state.lock().dates.get(&(inode.0 as usize % DATES)).is_some_and(|&date| date > asked)
    }

    /// Takes a lease in the background, for a caller that cannot ask again.
    pub fn claim_place(&self, directory: FileId, place: &Place) {
        let mut state = self.state.lock();
        state.keep(directory, place);
        state.unclaimed.insert(directory);
        self.report_due.notify_one();
    }

    /// Where this client has a directory that it holds the lease on.
    pub fn place(&self, directory: FileId) -> Option<Place> {
        self.state.lock().places.get(&directory).cloned()
    }

    /// Whether the places have been claimed under this lease, and every move that has been reported has been followed.
    pub(super) fn has_followed_moves(&self, lease: LeaseId) -> bool {
        let state = self.state.lock();
        state.is_caught_up
            && state.leader.is_some_and(|(claimed_under, _)| claimed_under == lease)
            && !state.acting.iter().any(|(subject, ..)| matches!(subject, Subject::Place(_)))
    }

    /// Gives a lease back, with the next renewal.
    pub fn release_place(&self, directory: FileId) {
        let mut state = self.state.lock();
        state.places.remove(&directory);
        state.unclaimed.remove(&directory);
        state.release(Subject::Place(directory));
    }

    /// For a move that this client has made.
    pub(crate) fn note_move(&self, directory: FileId, place: &Place) {
        let mut state = self.state.lock();
        state.outdate(Subject::Place(directory));
        state.places.entry(directory).and_modify(|kept| kept.clone_from(place));
    }

    /// What the next renewal carries. Under a new lease or leader, every lease is claimed again.
    pub(super) fn report(&self, lease: LeaseId, term: Term) -> LeaseReport {
        let state = &mut *self.state.lock();
        if state.leader.replace((lease, term)) != Some((lease, term)) {
            state.leader_since = state.tick();
            state.unclaimed = state.places.keys().copied().collect();
            (state.acknowledged, state.heard, state.is_caught_up) = Default::default();
        }
        let claims = state.unclaimed.iter().take(LeaseReport::PAGE);
        let claims = Vec::from_iter(claims.map(|&directory| (directory, state.certain_place(directory))));
        LeaseReport {
            serial: state.tick(),
            has_claimed_all: state.unclaimed.len() == claims.len(),
            claims,
            released: state
                .released
                .iter()
                .map(|(&subject, &serial)| (subject, serial))
                .take(LeaseReport::PAGE)
                .collect(),
            acknowledged: state.acknowledged.iter().copied().take(LeaseReport::PAGE).collect(),
            is_mount: self.is_watched(),
            heard: state.heard,
        }
    }

    /// Ends when a renewal that carries this report should make way for another.
    pub(super) async fn outgrow(&self, report: &LeaseReport) {
        loop {
            self.report_due.notified().await;
            let state = self.state.lock();
            let has_news = !state.acknowledged.is_empty()
                || !state.unclaimed.is_empty()
                || report.is_mount != self.is_watched();
            if has_news && !report.is_urgent() {
                return;
            }
        }
    }

    /// The leader has had a report, and answered with these recalls.
    pub(super) fn note_reply(self: &Arc<Self>, host: &Host, report: &LeaseReport, recalls: Vec<Recall>) {
        let state = &mut *self.state.lock();
        report.claims.iter().for_each(|(directory, _)| _ = state.unclaimed.remove(directory));
        report.acknowledged.iter().for_each(|id| _ = state.acknowledged.remove(id));
        for (subject, serial) in &report.released {
            if state.released.get(subject) == Some(serial) {
                state.released.remove(subject);
            }
        }
        state.is_caught_up |=
            report.has_claimed_all && report.serial > state.leader_since && recalls.is_empty();
        for recall in recalls {
            let Recall { id, subject, .. } = recall;
            state.heard = state.heard.max(id);
            state.outdate(subject);
            if matches!(subject, Subject::Place(directory) if !state.places.contains_key(&directory)) {
                state.release(subject);
                state.acknowledged.insert(id);
                continue;
            }
            let (leases, key) = (self.clone(), (subject, state.leader_since, id));
            state.acting.insert(key);
            host.detach(async move {
                if let Some(act) = leases.on_recall.get() {
                    act(recall).await;
                }
                let mut state = leases.state.lock();
                state.acting.remove(&key);
                if state.leader_since == key.1 {
                    state.acknowledged.insert(id);
                    leases.report_due.notify_one();
                }
            });
        }
    }
}
