//! The leader's half of the clients' caches: see [`protocol::namespace::Cached`].
//!
//! A change is *admitted*, which recalls its [`subjects`] and keeps new leases on them away. It then waits for their
//! holders, and is committed. A name may lead to another inode by then. So the command lists what was recalled, and is
//! refused if it would touch anything else.

mod fill;
mod subjects;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::meta::RequestId;
use protocol::namespace::{
    CACHE_POLL, CACHE_TERM_AT_LEADER, CacheErrand, CacheReport, CacheUpdate, Cached, CachedReply, LeaseError,
    LeaseId, Term,
};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use fill::Fill;
pub(super) use subjects::subjects;
use table::CacheTable;

use super::inode_leases::InodeLeases;
use super::leases::Leases;
use super::schema::INODES;
use super::{Change, Command, authored, holds};
use crate::{Leader, NotLeader};

const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// A mount's change that has waited this long is not committed, because its caller may have been killed meanwhile, and a
/// successor have begun. A caller that lives sends it again.
const FRESH_FOR: Duration = Duration::from_millis(100);

pub struct Caches {
    leader: Leader,
    leases: Arc<Leases>,
    inode_leases: Arc<InodeLeases>,
    /// When the terms that earlier leaders gave are over.
    earlier_terms_end: Instant,
    /// Taken before the tables, never after.
    table: Mutex<CacheTable>,
    /// The reports of the requests that are being served.
    reports: Mutex<BTreeMap<RequestId, CacheReport>>,
    acknowledged: Notify,
}

/// Dropping it lets its subjects be leased again.
struct Admission(Arc<Caches>, Vec<FileId>);

/// Like an [`Admission`], for a change that is yet to be sent again. Its own client may renew the leases that it has kept.
pub struct Expectation(Arc<Caches>, Vec<FileId>);

/// Keeps a request's report at hand.
struct Serving<'a>(&'a Caches, RequestId);

impl Caches {
    pub fn new(leader: Leader, leases: Arc<Leases>, inode_leases: Arc<InodeLeases>) -> Self {
        let (earlier_terms_end, (table, reports, acknowledged)) =
            (Instant::now() + CACHE_TERM_AT_LEADER, Default::default());
        Self { leader, leases, inode_leases, earlier_terms_end, table, reports, acknowledged }
    }

    /// `inner` serves the request of a [`CacheErrand::Serve`]. It reads or commits, and so shows that this node still leads.
    /// For a [`CacheErrand::Confirm`] the caller must show that, because it can do so while it polls the witnesses.
    pub async fn serve(
        &self,
        id: RequestId,
        Cached { report, errand, wants }: Cached,
        knows_all_opens: bool,
        inner: Option<impl Future<Output = Result<Bytes, NotLeader>>>,
    ) -> Result<CachedReply, NotLeader> {
        let (holder, ours) = (report.holder, Term(self.leader.term()));
        let standing = match report.leader == ours {
            // So a client's lease outlasts its term, and the next leader knows whom to wait for.
            true => self.leases.prolong(holder.lease).await?.then_some(()).ok_or(LeaseError::Lapsed),
            false => Err(LeaseError::NewTerm(ours)),
        };
        if standing.is_ok() && self.table.lock().note_report(&report, Instant::now()) {
            self.acknowledged.notify_waiters();
        }
        if matches!(errand, CacheErrand::AwaitRecalls) && standing.is_ok() {
            let bell = self.table.lock().bell(holder.lease, report.heard);
            if let Some(mut bell) = bell {
                let _is_silent = timeout(CACHE_POLL, bell.changed()).await;
            }
        }
        let served = match inner {
            Some(inner) => {
                self.reports.lock().insert(id, report.clone());
                let _serving = Serving(self, id);
                inner.await?
            }
            None if matches!(errand, CacheErrand::Confirm) => Bytes::new(),
            None => self.leader.confirm().await.map(|()| Bytes::new())?,
        };
        if let Err(error) = standing {
            return Ok(CachedReply { served, update: Err(error) });
        }
        let table = &mut *self.table.lock();
        let ((version, recalls), now) = (table.news_for(&report), Instant::now());
        let atimes = table.atimes_for(&report);
        let (update, granted) =
            (CacheUpdate { version, recalls, atimes, ..CacheUpdate::default() }, Default::default());
        let update = self.leader.peek(|tables| {
            Fill { tables, table, holder, now, knows_all_opens, granted, update }.with(wants)
        })?;
        Ok(CachedReply { served, update: Ok(update) })
    }

    /// Like [`Leader::propose_then`], once no cache can show what the command changes.
    pub async fn propose_then(
        self: &Arc<Self>,
        id: Option<RequestId>,
        command: Command,
        duty: impl FnOnce(&Bytes) + Send + 'static,
    ) -> Result<Bytes, NotLeader> {
        self.propose_signed(id, command, None, duty).await
    }

    /// The same for a command that may come from a client's caller.
    pub(super) async fn propose_signed(
        self: &Arc<Self>,
        id: Option<RequestId>,
        mut command: Command,
        signature: Option<authored::Signature>,
        duty: impl FnOnce(&Bytes) + Send + 'static,
    ) -> Result<Bytes, NotLeader> {
        let (changer, began) = (id.and_then(|id| self.reports.lock().get(&id).cloned()), Instant::now());
        let admission = self.admit(changer.as_ref(), &command.change)?;
        let subjects = admission.1.clone();
        if !subjects.is_empty()
            && self.outlast_holders(&subjects).await
            && changer.is_some()
            && began.elapsed() > FRESH_FOR
        {
            subjects.iter().for_each(|&inode| self.table.lock().expect_change(inode, Instant::now()));
            command.change = Change::Raced;
        }
        command.recalled = Some(subjects);
        let duties = move |outcome: &Bytes| {
            duty(outcome);
            drop(admission);
        };
        match signature {
            Some(signature) => {
                self.leader.propose_then(id, authored::SignedCommand::new(signature, command), duties).await
            }
            None => self.leader.propose_then(id, command, duties).await,
        }
    }

    /// Returns once no other client's cache can show what a change would alter.
    pub(super) async fn expect(
        self: &Arc<Self>,
        id: RequestId,
        change: &Change,
    ) -> Result<Expectation, NotLeader> {
        let changer = self.reports.lock().get(&id).cloned();
        let admission = self.admit(changer.as_ref(), change)?;
        self.outlast_holders(&admission.1).await;
        admission.1.iter().for_each(|&inode| self.table.lock().begin_expecting(inode));
        Ok(Expectation(self.clone(), admission.1.clone()))
    }

    fn admit(
        self: &Arc<Self>,
        changer: Option<&CacheReport>,
        change: &Change,
    ) -> Result<Admission, NotLeader> {
        let subjects = self.leader.peek(|tables| subjects(tables, change))?;
        subjects.iter().for_each(|&inode| self.table.lock().begin_change(inode, changer, Instant::now()));
        Ok(Admission(self.clone(), subjects))
    }

    /// Returns whether it had to wait.
    async fn outlast_holders(&self, subjects: &[FileId]) -> bool {
        // A client drops what it has from an earlier leader before it claims anything from this one.
        let mut has_waited =
            Instant::now() < self.earlier_terms_end && !sabotaged(Sabotage::ForgetCachesAtElection);
        if has_waited {
            let _terms_are_over = timeout_at(self.earlier_terms_end, self.inode_leases.await_claims()).await;
        }
        while !sabotaged(Sabotage::ChangeBeforeRecall) {
            let acknowledged = self.acknowledged.notified();
            let end = subjects.iter().filter_map(|&inode| self.table.lock().in_use_until(inode)).max();
            let Some(end) = end.filter(|&end| Instant::now() < end) else { break };
            has_waited = true;
            let _term_is_over = timeout_at(end, acknowledged).await;
        }
        has_waited
    }

    /// Has the holders of these inodes told their present atimes, with their next replies.
    pub fn spread_atimes(&self, inodes: &[FileId]) -> Result<(), NotLeader> {
        let table = &mut *self.table.lock();
        self.leader.peek(|tables| {
            for &inode in inodes {
                tables
                    .get(INODES, &inode.0)?
                    .inspect(|node| table.spread_atime(inode, node.attributes.atime));
            }
            Ok(())
        })
    }

    /// For a client whose lease has ended.
    pub fn forget(&self, lease: LeaseId) {
        self.table.lock().forget(lease);
        self.acknowledged.notify_waiters();
    }

    /// Drops the leases of clients that have lapsed, for as long as this node leads.
    pub async fn keep_tidy(&self) -> Result<(), NotLeader> {
        loop {
            sleep(TIDY_INTERVAL).await;
            let table = &mut *self.table.lock();
            table.end_old_cooling(Instant::now());
            for lease in table.clients() {
                if !self.leader.peek(|tables| holds::exists(tables, lease))? {
                    table.forget(lease);
                }
            }
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.1.iter().for_each(|&inode| self.0.table.lock().end_change(inode));
    }
}

impl Drop for Expectation {
    fn drop(&mut self) {
        self.1.iter().for_each(|&inode| self.0.table.lock().end_expecting(inode));
    }
}

impl Drop for Serving<'_> {
    fn drop(&mut self) {
        self.0.reports.lock().remove(&self.1);
    }
}
