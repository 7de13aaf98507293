//! Turns at a file that is read and changed only under a lock, which [`checker::LockedFile`] judges.

use std::ops::RangeInclusive;

use checker::{Call, Turn};
use client::namespace::{Lock, LockFamily, LockMode, LockOwner};
use simhost::Dice;
use tokio::time::{sleep, timeout};

use super::Worker;
use crate::excuses::{Disturbance, Target};

/// That file's name. No other call uses it.
pub(crate) const LOCKED: &str = "locked";

/// Something that changes a file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Edit {
    Write { offset: u64, len: u64 },
    Truncate(u64),
    Allocate(u64),
}

impl Worker {
    /// Locks, reads, changes, reads again and lets go. Often the caller is killed in the middle of its change.
    pub(super) async fn take_turn(&mut self, dice: &Dice) -> Option<()> {
        self.create(LOCKED, false).await?;
        let mode = dice.weighted(&[(3, LockMode::Exclusive), (1, LockMode::Shared)]);
        let lock = self.new_lock(LockFamily::Range, mode, Lock::EVERYTHING);
        let _holding = self.note_lock_holder();
        if let Some(turn) = self.begin_turn(&lock).await {
            self.use_turn(turn, mode, dice).await;
            match dice.range(0..3) {
                0 => self.unlock(&lock).await,
                1 => self.downgrade(&lock).await,
                _ => None,
            };
        }
        // Closing the descriptor releases the lock.
        self.close();
        Some(())
    }

    async fn use_turn(&self, turn: Turn, mode: LockMode, dice: &Dice) -> Option<()> {
        self.read_in_turn(turn).await?;
        if mode == LockMode::Exclusive {
            let (offset, len) = self.workload.range();
            let edits = [
                (4, Edit::Write { offset, len }),
                (1, Edit::Truncate(offset)),
                (1, Edit::Allocate(offset + len)),
            ];
            let editing = self.edit_in_turn(turn, dice.weighted(&edits));
            if dice.chance(0.4) { timeout(dice.millis(0..=20), editing).await.ok()? } else { editing.await }?;
        }
        sleep(dice.millis(0..=1000)).await;
        self.read_in_turn(turn).await
    }

    /// Until the result is dropped, a lapse on this machine may evict all its workers, because they are one user.
    pub(super) fn note_lock_holder(&self) -> Disturbance {
        let machine = self.workload.0.ledger.lock().clients[self.number as usize].clone();
        self.workload.excuses().disturb(Target::LockHolder(machine))
    }

    pub(crate) fn new_lock(&self, family: LockFamily, mode: LockMode, range: RangeInclusive<u64>) -> Lock {
        Lock { family, owner: LockOwner(self.workload.0.dice.word()), mode, range, pid: 0, uid: 0 }
    }

    pub(crate) async fn begin_turn(&self, lock: &Lock) -> Option<Turn> {
        self.judged("a lock", self.file()?.0.lock(lock.clone())).await?;
        tracing::debug!("has the lock");
        Some(self.workload.0.ledger.lock().locked.get_or_insert_default().grant())
    }

    pub(crate) async fn unlock(&self, lock: &Lock) -> Option<()> {
        self.judged("an unlock", self.file()?.0.unlock(lock.family, lock.owner, lock.range.clone())).await
    }

    pub(crate) async fn downgrade(&self, lock: &Lock) -> Option<()> {
        self.judged("a downgrade", self.file()?.0.lock(Lock { mode: LockMode::Shared, ..lock.clone() })).await
    }

    pub(crate) async fn read_in_turn(&self, turn: Turn) -> Option<()> {
        let found = self.read_bytes(0, self.workload.0.plan.reach()).await?;
        let ledger = &mut *self.workload.0.ledger.lock();
        if let Err(change) = ledger.locked.as_mut()?.read(turn, &found) {
            ledger.complain(format!("a file changed under the holder of its lock: {change}"));
        }
        Some(())
    }

    pub(crate) async fn edit_in_turn(&self, turn: Turn, edit: Edit) -> Option<()> {
        let (ledger, file) = (&self.workload.0.ledger, self.file()?.1);
        ledger.lock().locked.as_mut()?.begin_change(turn);
        let call = match edit {
            Edit::Write { offset, len } => {
                Call::Write { file, offset, len, stamp: self.write_stamped(offset, len).await? }
            }
            Edit::Truncate(size) => self.truncate(size).await.map(|()| Call::Truncate { file, size })?,
            Edit::Allocate(size) => self.allocate(size).await.map(|()| Call::Allocate { file, size })?,
        };
        ledger.lock().locked.as_mut()?.finish_change(turn, &call);
        Some(())
    }
}
