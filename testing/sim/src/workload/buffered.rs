//! What workers do differently when files are buffered: they often open them only to write,
//! they sync, and they close them soon, so that permits are granted and recalled all the time.

use std::time::Duration;

use checker::{Call, Caller, Event, Summary, View, Violation};
use client::namespace::Access;
use simhost::Dice;

use super::{Deed, Ledger, Worker, Workload, done};

impl Workload {
    /// Judges the history by the contract that the plan's files have.
    pub(crate) fn check(&self) -> Result<Summary, Violation> {
        let ledger = self.0.ledger.lock();
        checker::check_late_names(&ledger.history)?;
        if self.0.plan.writes_behind {
            let leeways = super::streams::Judge { workload: self, ledger: &ledger }.leeways();
            return checker::check_streams(&ledger.history, &leeways);
        }
        if !self.0.plan.buffered {
            let summary = checker::check(&ledger.history)?;
            return checker::check_growth(&ledger.history).map(|()| summary);
        }
        let with_hindsight = |(event, caller): (&Event, &Caller)| {
            let (machine, later) =
                ledger.clients[caller.node as usize..].split_first().expect("it is enrolled");
            let (has_died, since) = (later.contains(machine), Duration::from_nanos(event.start));
            let may_have_failed = self.excuses().may_have_failed_a_write(machine, since, &self.0.plan);
            Caller { may_lose_buffer: has_died || may_have_failed, ..*caller }
        };
        let callers = ledger.history.events().iter().zip(&ledger.callers).map(with_hindsight);
        checker::check_buffered(&ledger.history, &Vec::from_iter(callers))
    }
}

impl Worker {
    /// Does a deed, and perhaps syncs or closes the file.
    pub(super) async fn perform_buffered(&mut self, deed: Deed, dice: &Dice) -> Option<()> {
        match deed {
            Deed::Reopen | Deed::LockedWrite => {
                self.sync().await;
                self.access = dice
                    .weighted(&[(2, Access::WRITE), (u32::from(deed == Deed::Reopen), Access::READ_WRITE)]);
                self.close();
                let opened = self.perform(Deed::Reopen, dice).await;
                return if deed == Deed::Reopen { opened } else { self.perform(deed, dice).await };
            }
            Deed::Read | Deed::ReadAll if self.access == Access::WRITE && dice.chance(0.8) => {
                self.perform(Deed::Write, dice).await?;
            }
            Deed::Read | Deed::ReadAll if self.access == Access::WRITE => {
                self.second_descriptor().await?.perform(deed, dice).await?
            }
            _ => self.perform(deed, dice).await?,
        }
        if dice.chance(0.3) {
            self.sync().await?;
            if self.open.is_some() && !dice.chance(0.5) {
                self.close();
            }
        }
        Some(())
    }

    /// Unbuffered files need no sync.
    pub(crate) async fn sync(&self) -> Option<()> {
        let Some((handle, file)) = self.file().filter(|_| self.workload.0.plan.needs_syncs()) else {
            return Some(());
        };
        self.record(Call::Sync { file }, handle.sync(), done).await
    }

    /// Opens the file once more on this node, to read.
    pub(super) async fn second_descriptor(&self) -> Option<Self> {
        let mut reader = Self::new(&self.workload, self.client.clone(), self.number);
        reader.access = Access::READ;
        let open = self.client.open_for(self.open.as_ref()?.id(), reader.access);
        reader.open = Some(self.judged("a second open", open).await?);
        reader.opened = self.opened;
        Some(reader)
    }

    /// When this node began the oldest write whose loss the call could report. A descriptor reports none that had ended
    /// before it was opened.
    pub(super) fn first_buffered_write(&self, ledger: &Ledger, call: &Call) -> Option<Duration> {
        let (Call::Write { file, .. } | Call::Sync { file } | Call::Allocate { file, .. }) = *call else {
            return None;
        };
        let (client, workload) = ((self.number, &ledger.clients[self.number as usize]), &self.workload);
        workload.excuses().first_unsaved_write(&ledger.history, client, file, self.opened, &workload.0.plan)
    }

    /// Who this worker is. Whether its node may lose its buffer is known only with hindsight.
    pub(super) fn caller(&self) -> Caller {
        Caller { node: self.number, descriptor: self.descriptor, view: View::Reading, may_lose_buffer: false }
    }
}
