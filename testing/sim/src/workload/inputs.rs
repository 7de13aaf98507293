//! A worker for plans with a read cache. Other workers keep their files open for writing, so no cache would keep those.
//!
//! It uses one file, as jobs use an input: it mostly reads, through descriptors that it may keep for long. Now and then it opens the
//! file for writing, changes it and closes it at once, or replaces it.

use checker::Call;
use client::Error;
use client::namespace::{Access, Refusal};
use simhost::Dice;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Deed, Worker};
use crate::excuses::effective_since;

/// The file's name.
pub(super) const INPUT: &str = "input";

impl Worker {
    pub(super) async fn use_input(mut self, mut bell: watch::Receiver<bool>) {
        let dice = self.workload.0.dice.fork();
        self.access = Access::READ;
        while *bell.borrow() && bell.changed().await.is_ok() {
            for _ in 0..dice.range(2..=8) {
                // Long pauses let a writer's close be reported, and put calls inside the faults that follow a burst.
                sleep(dice.millis(0..=dice.pick(&[20, 300, 1500]))).await;
                let outcome = match dice.chance(if self.open.is_some() { 0.1 } else { 0.25 }) {
                    true => self.on_same_client().change_input(&dice).await,
                    false => self.read_input(&dice).await,
                };
                self.open.take_if(|_| outcome.is_none() || dice.chance(0.2));
            }
        }
    }

    /// Opens a file as a mount does, by a lookup and then its id. It may be gone by then, if its name was removed meanwhile.
    pub(crate) async fn open_existing(&mut self, name: &str) -> Option<()> {
        let (began, id) = (self.workload.0.world.elapsed(), self.lookup_id(name).await?);
        let is_unlinked = || {
            let history = &self.workload.0.ledger.lock().history;
            effective_since(history, began).any(|it| it.call == Call::Unlink { name: name.into() })
        };
        let open = async {
            match self.client.open_for(id, self.access).await {
                Err(Error::Stale | Error::Refused(Refusal::NotFound)) if is_unlinked() => Ok(None),
                opened => opened.map(Some),
            }
        };
        (self.open, self.opened) = (Some(self.judged("an open", open).await??), began);
        Some(())
    }

    async fn read_input(&mut self, dice: &Dice) -> Option<()> {
        if self.open.is_none() {
            self.open_existing(INPUT).await?;
        }
        if dice.chance(0.5) {
            // This brings the inode's lease back after a recall.
            self.lookup(INPUT).await;
        }
        self.perform(dice.weighted(&[(3, Deed::Read), (3, Deed::ReadAll), (1, Deed::Scan)]), dice).await
    }

    async fn change_input(mut self, dice: &Dice) -> Option<()> {
        self.is_mortal = true;
        if dice.chance(0.1) {
            self.unlink(INPUT).await;
        }
        // The judge of streams knows a descriptor by its create.
        let writes_behind = self.workload.0.plan.writes_behind;
        if writes_behind || dice.chance(0.5) || self.open_existing(INPUT).await.is_none() {
            self.create(INPUT, false).await?;
        }
        if dice.chance(0.3) {
            let (offset, _) = self.workload.range();
            self.truncate(dice.pick(&[0, 0, offset])).await?;
        }
        let (offset, len) = dice.pick(&[self.workload.range(), (0, self.workload.0.plan.span)]);
        if writes_behind && dice.chance(0.7) {
            self.write_run(dice).await?;
        } else {
            self.write(offset, len).await?;
        }
        self.sync().await.map(|()| self.close())
    }
}
