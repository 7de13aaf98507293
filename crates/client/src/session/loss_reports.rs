//! Tells the service which files lack this client's buffered writes, and asks it about other clients': see [`ReportLosses`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use protocol::FileId;
use protocol::allocation::HOLE_BLOCK;
use protocol::namespace::{
    Body, Contents, Describe, Inode, LeaseId, Refusal, ReportLosses, ReportReuse, Reuse,
};
use tokio::time::timeout;

use super::handle::Watch;
use super::{Handle, Session, State};
use crate::{MetaLink, Result, Sought};

/// By the lease under which the writes were buffered.
pub(super) type LossReports = BTreeMap<LeaseId, LossReport>;

#[derive(Default)]
pub(super) struct LossReport {
    files: BTreeSet<FileId>,
    is_delivered: bool,
}

impl State {
    /// Has the next report under the present lease sent, with these files too.
    pub(super) fn report_later(&mut self, files: impl IntoIterator<Item = FileId>) {
        if let Some(report) = self.lease.map(|lease| self.loss_reports.entry(lease).or_default()) {
            report.files.extend(files);
            report.is_delivered = false;
        }
    }

    fn has_reported(&self, file: FileId) -> bool {
        self.reuses.iter().any(|&(id, _)| id == file)
            || self.loss_reports.values().any(|report| report.files.contains(&file))
    }

    /// A file stays in a report while it has a record in flight, because that can still fail.
    fn next_loss_report(&mut self) -> Option<ReportLosses> {
        let may_lack_writes = |id: &FileId| {
            self.files.get(id).is_some_and(|open| !open.buffer.is_empty())
                || self.spoilt.get(id).is_some_and(|buffer| buffer.is_spoilt())
        };
        self.loss_reports.retain(|_, report| {
            report.is_delivered &= report.files.extract_if(.., |id| !may_lack_writes(id)).count() == 0;
            !report.is_delivered || !report.files.is_empty()
        });
        let (&lease, report) = self.loss_reports.iter().find(|(_, report)| !report.is_delivered)?;
        Some(ReportLosses { lease, files: report.files.clone() })
    }
}

impl Session {
    /// Sends the reports that have changed. Call it before a permit is given up.
    pub(super) async fn report_losses(&self, link: &MetaLink) -> Result<()> {
        let _turn = self.loss_reporter.lock().await;
        let reuses = self.state.lock().reuses.clone();
        for (file, reuse) in reuses {
            Box::pin(link.call(ReportReuse(file, reuse))).await??;
            self.state.lock().reuses.remove(&(file, reuse));
        }
        loop {
            let Some(call) = self.state.lock().next_loss_report() else { break };
            Box::pin(link.call(call.clone())).await??;
            if let Some(report) = self.state.lock().loss_reports.get_mut(&call.lease) {
                report.is_delivered = report.files == call.files;
            }
        }
        self.state.lock().are_reports_overdue = false;
        Ok(())
    }

    fn report_soon(&self) {
        self.closes_due.notify_one();
        self.closes_urgent.notify_one();
    }

    /// Waits until the service knows of the files that this client has [reused](Reuse).
    pub(crate) async fn report_reuses(&self) -> Result<()> {
        let has_any = !self.state.lock().reuses.is_empty();
        if has_any { self.in_time(Box::pin(self.report_losses(&self.meta))).await? } else { Ok(()) }
    }
}

impl Watch {
    /// Call it as a change begins. It sends any [`ReportReuse`] in the background, because no write waits for the service.
    pub(super) fn note_change(&self) {
        let Some(standing) = self.standing.get() else { return };
        standing.has_changed.store(true, SeqCst);
        let owes_report = &standing.owes_rewrite_report;
        if owes_report.load(SeqCst) && owes_report.swap(false, SeqCst) {
            self.session.state.lock().reuses.insert((self.id, Reuse::Changed));
            self.session.report_soon();
        }
    }
}

impl Handle {
    /// Lets the service hear this client's news of the file before an `fsync` returns, because another node may publish it next.
    /// An `fsync` needs no service, so after one has waited in vain, none waits until the reports have got through.
    pub(super) async fn report_sync(&self, wait_max: Duration) {
        let session = &self.0.watch.session;
        let is_due = self.0.watch.standing.get().is_some_and(|standing| {
            standing.owes_rewrite_report.load(SeqCst) && !standing.has_synced_unchanged.swap(true, SeqCst)
        });
        let is_overdue = {
            let state = &mut *session.state.lock();
            state.reuses.extend(is_due.then_some((self.id(), Reuse::Synced)));
            if !state.has_reported(self.id()) {
                return;
            }
            state.are_reports_overdue
        };
        let report = Box::pin(timeout(wait_max, session.report_losses(&session.meta)));
        if is_overdue || !matches!(report.await, Ok(Ok(()))) {
            tracing::debug!(file = %self.id(), "other nodes will hear later whether the file is whole again");
            session.state.lock().are_reports_overdue = true;
            session.report_soon();
        }
    }

    /// Whether this descriptor only reads, and the service has said that the file may lack writes. That may have ended since.
    pub(super) fn is_wary(&self) -> bool {
        let watch = &self.0.watch;
        watch.standing.get().is_none()
            && watch.session.state.lock().files.get(&watch.id).is_some_and(|open| open.may_lack_writes)
    }

    /// Fails if a read has passed over a hole that may be a lost write. A writer may read holes, as MPI-IO does before it fills them.
    ///
    /// Only whole blocks count, because formats such as HDF5 leave small gaps between the bytes that they have synced.
    pub(super) async fn check_holes(&self, read: Range<u64>) -> Result<()> {
        if read.is_empty() || !self.is_wary() {
            return Ok(());
        }
        let blocks = read.start..read.end.next_multiple_of(HOLE_BLOCK);
        if Box::pin(self.file().seek(Sought::Hole, blocks)).await? < read.end {
            Box::pin(self.check_others_losses()).await?;
        }
        Ok(())
    }

    /// Fails if this descriptor only reads, and the file may lack another node's writes. It asks only if the open has said so.
    pub(super) async fn check_others_losses(&self) -> Result<()> {
        let (session, id) = (&self.0.watch.session, self.id());
        if self.is_wary()
            && Box::pin(session.meta.call(Describe(id))).await?.is_ok_and(|inode| self.note_losses(&inode))
        {
            return Err(Refusal::MayLackWrites.into());
        }
        Ok(())
    }

    /// Takes note of [`Contents::may_lack_writes`], and returns it.
    pub(super) fn note_losses(&self, inode: &Inode) -> bool {
        let may_lack_writes = matches!(inode.body, Body::File(Contents { may_lack_writes: true, .. }));
        let files = &mut self.0.watch.session.state.lock().files;
        files.entry(self.id()).and_modify(|open| open.may_lack_writes = may_lack_writes);
        may_lack_writes
    }
}
