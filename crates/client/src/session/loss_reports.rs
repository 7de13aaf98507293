//! Tells the service which files lack this client's buffered writes, and asks it about other clients': see [`ReportLosses`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use protocol::FileId;
use protocol::namespace::{Body, Contents, Describe, Inode, LeaseId, Refusal, ReportLosses, ReportRewrite};

use super::handle::Watch;
use super::{Handle, Session, State};
use crate::{MetaLink, Result};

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

    pub(super) fn has_reported(&self, file: FileId) -> bool {
        self.rewritten.contains(&file)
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
        let rewritten = self.state.lock().rewritten.clone();
        for file in rewritten {
            Box::pin(link.call(ReportRewrite(file))).await??;
            self.state.lock().rewritten.remove(&file);
        }
        loop {
            let Some(call) = self.state.lock().next_loss_report() else { return Ok(()) };
            Box::pin(link.call(call.clone())).await??;
            if let Some(report) = self.state.lock().loss_reports.get_mut(&call.lease) {
                report.is_delivered = report.files == call.files;
            }
        }
    }

    /// Waits until the service knows of the files that this client has begun to write again.
    pub(crate) async fn report_rewrites(&self) -> Result<()> {
        let has_any = !self.state.lock().rewritten.is_empty();
        if has_any { self.in_time(Box::pin(self.report_losses(&self.meta))).await? } else { Ok(()) }
    }
}

impl Watch {
    /// Call it as a change begins. It sends any [`ReportRewrite`] in the background, because no write waits for the service.
    pub(super) fn note_change(&self) {
        let Some(owes_report) = self.standing.get().map(|standing| &standing.owes_rewrite_report) else {
            return;
        };
        if owes_report.load(SeqCst) && owes_report.swap(false, SeqCst) {
            self.session.state.lock().rewritten.insert(self.id);
            self.session.closes_due.notify_one();
            self.session.closes_urgent.notify_one();
        }
    }
}

impl Handle {
    /// Fails if this descriptor only reads, and the file may lack another node's writes. It asks only if the open has said so.
    pub(super) async fn check_others_losses(&self) -> Result<()> {
        let (session, id) = (&self.0.watch.session, self.id());
        if self.0.watch.standing.get().is_none()
            && session.state.lock().files.get(&id).is_some_and(|open| open.may_lack_writes)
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
