//! The service's part in settling a file's earlier epochs: it decides between a fence and a fill.
//!
//! Suppose that a dead writer's record is on one silent member, and staged on the others. A fence wants to declare that the
//! record will never be complete. A settler that hears that member wants to fill it in. If the fence is interrupted and a
//! member is lost, the rest cannot tell how far it had got. So the service keeps a **note**:
//!
//! 1. m + 1 members seal the file. They take no fill of its earlier records for the rest of the group's epoch.
//! 2. The note is committed, unless the group has a later epoch by then. In that case the seals have ended, and nothing is lost.
//! 3. The members are told that the epochs are settled, and only then free their staged fragments. The note is deleted.
//!
//! The settler of a later epoch asks for the notes before it fills in from staged fragments.

use std::collections::BTreeSet;
use std::ops::RangeBounds;
use std::time::Duration;

use cue::Cue;
use engine::{Error, Tables};
use futures::future::try_join_all;
use protocol::cluster::{ListSettled, SettleFiles};
use protocol::store::MAX_ITEMS;
use protocol::{At, Epoch, FileId, GroupId};
use tokio::time::sleep;

use super::tables::{self, SETTLED};
use super::{Command, Service};
use crate::NotLeader;

/// How often the leader looks for notes that an interrupted fence has left.
const SWEEP_PERIOD: Duration = Duration::from_secs(2);

/// A file in one of its groups, and the last of the epochs that are to be settled.
pub type Item = (GroupId, FileId, Epoch);

pub fn note(tables: &mut Tables, sealed: &[(At, FileId, Epoch)]) -> Result<(), Error> {
    for (at, file, epoch) in without_notes(tables, sealed)? {
        if tables::groups(tables, &[at.group])?.iter().any(|group| group.at() == at) {
            tables.put(SETTLED, &(at.group.0, file.0), &epoch);
        }
    }
    Ok(())
}

fn without_notes(tables: &Tables, sealed: &[(At, FileId, Epoch)]) -> Result<Vec<(At, FileId, Epoch)>, Error> {
    let mut unnoted = Vec::new();
    for &(at, file, epoch) in sealed {
        if tables.get(SETTLED, &(at.group.0, file.0))? < Some(epoch) {
            unnoted.push((at, file, epoch));
        }
    }
    Ok(unnoted)
}

pub fn forget(tables: &mut Tables, announced: &[Item]) -> Result<(), Error> {
    for &(group, file, epoch) in announced {
        if tables.get(SETTLED, &(group.0, file.0))? == Some(epoch) {
            tables.delete(SETTLED, &(group.0, file.0));
        }
    }
    Ok(())
}

fn notes(tables: &Tables, keys: impl RangeBounds<(u32, u64)>) -> Result<Vec<Item>, Error> {
    let item = |((group, file), epoch)| (GroupId(group), FileId(file), epoch);
    tables.range(SETTLED, keys).map(|row| row.map(item)).collect()
}

impl Service {
    /// Once this has succeeded, the members may be [told](data::Servers::announce_settled) that the items are settled.
    pub(super) async fn seal(&self, items: &[Item]) -> Result<data::Result<()>, NotLeader> {
        for batch in items.chunks(MAX_ITEMS) {
            let mut left = batch.to_vec();
            while !left.is_empty() {
                self.learn_groups_of(&left)?;
                let sealed = match self.servers.seal(&left).await {
                    Ok(sealed) => self.leader.peek(|tables| without_notes(tables, &sealed))?,
                    Err(error) => return Ok(Err(error)),
                };
                if sealed.is_empty() {
                    break;
                }
                tracing::debug!(rare = Cue::StagedFragmentsSealed.text(), items = sealed.len());
                self.leader.propose(None, Command::NoteSettled(sealed.clone())).await?;
                tracing::debug!(rare = Cue::SettlementCommitted.text());
                let roster = self.roster()?;
                let overtaken = sealed
                    .into_iter()
                    .filter(|(at, ..)| roster.group(at.group).is_some_and(|it| it.at() != *at));
                left = overtaken.map(|(at, file, epoch)| (at.group, file, epoch)).collect();
            }
        }
        Ok(Ok(()))
    }

    pub(super) async fn settle_files(&self, SettleFiles(items): SettleFiles) -> Result<bool, NotLeader> {
        let outcome = match self.seal(&items).await? {
            Ok(()) => self.servers.announce_settled(&items).await.map(drop),
            failed => failed,
        };
        Ok(outcome.inspect_err(|error| tracing::debug!(%error, "cannot settle files yet")).is_ok())
    }

    pub(super) async fn list_settled(
        &self,
        ListSettled(group): ListSettled,
    ) -> Result<Vec<(FileId, Epoch)>, NotLeader> {
        let notes = self.leader.read(|tables| notes(tables, (group.0, 0)..=(group.0, u64::MAX))).await?;
        Ok(notes.into_iter().map(|(_, file, epoch)| (file, epoch)).collect())
    }

    /// Deletes each note once its group has been told. Whoever committed it has usually seen to that already.
    pub(super) async fn sweep_notes(&self) -> Result<(), NotLeader> {
        loop {
            sleep(SWEEP_PERIOD).await;
            let notes = self.leader.peek(|tables| notes(tables, ..))?;
            let by_group =
                Vec::from_iter(notes.chunk_by(|a, b| a.0 == b.0).map(|some| self.announce_notes(some)));
            for announced in try_join_all(by_group).await?.concat().chunks(MAX_ITEMS) {
                self.leader.propose(None, Command::ForgetSettled(announced.to_vec())).await?;
            }
        }
    }

    /// Returns those of one group's notes that are no longer needed.
    async fn announce_notes(&self, notes: &[Item]) -> Result<Vec<Item>, NotLeader> {
        self.learn_groups_of(notes)?;
        let roster = self.roster()?;
        let is_dissolved = notes.iter().all(|&(group, ..)| roster.group(group).is_none());
        let is_done = is_dissolved || self.servers.announce_settled(notes).await.is_ok();
        Ok(if is_done { notes.to_vec() } else { Vec::new() })
    }

    fn learn_groups_of(&self, items: &[Item]) -> Result<(), NotLeader> {
        self.learn_groups(&Vec::from_iter(BTreeSet::from_iter(items.iter().map(|&(group, ..)| group))))
    }
}
