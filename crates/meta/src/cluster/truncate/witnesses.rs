//! Remembers which cuts may have outlived their callers.
//!
//! A bar holds writes back, but not stores to a mapping. Those go on until the cut evicts their page, and the ones beyond
//! the new size are then dropped. That is right if the truncate's call was still going on. It is a loss if the caller had
//! been killed, or had been given an error, before the store.
//!
//! So a caller that still lives once its cut is complete says so, as the cut's *witness*. Every store that the cut has dropped
//! was made before then. A mount that has dropped stores asks for the witness before it lets a sync succeed.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use engine::{Error, Tables};
use protocol::namespace::{FindUnwitnessedCut, WitnessCut};
use protocol::{FileId, Generation};
use serde::{Deserialize, Serialize};

use super::bars::Errand;
use super::cuts;
use crate::NotLeader;
use crate::cluster::tables::UNWITNESSED;
use crate::cluster::{Command, Service};

/// The most cuts that are listed for one file.
const LISTED_MAX: usize = 64;

/// A file's complete cuts that have no witness.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unwitnessed {
    listed: BTreeSet<Generation>,
    /// The newest that the list had no room for. No cut up to it counts as witnessed.
    unlisted: Option<Generation>,
}

/// Call it just before these steps become [complete](cuts::complete).
pub fn expect(tables: &mut Tables, delivered: &[(FileId, Generation)]) -> Result<(), Error> {
    for &(file, cut) in delivered {
        if cuts::pending(tables, file)? == Some(cut) {
            let mut row = tables.get(UNWITNESSED, &file.0)?.unwrap_or_default();
            row.listed.insert(cut);
            if row.listed.len() > LISTED_MAX {
                row.unlisted = row.listed.pop_first();
            }
            tables.put(UNWITNESSED, &file.0, &row);
        }
    }
    Ok(())
}

/// Takes a witness's word.
pub fn note(tables: &mut Tables, file: FileId, cut: Generation) -> Result<(), Error> {
    let Some(mut row) = tables.get(UNWITNESSED, &file.0)? else { return Ok(()) };
    row.listed.remove(&cut);
    if row.listed.is_empty() && row.unlisted.is_none() {
        tables.delete(UNWITNESSED, &file.0);
    } else {
        tables.put(UNWITNESSED, &file.0, &row);
    }
    Ok(())
}

/// The newest committed cut among these that has no witness yet.
pub fn newest_without(
    tables: &Tables,
    file: FileId,
    among: &RangeInclusive<Generation>,
) -> Result<Option<Generation>, Error> {
    let Unwitnessed { listed, unlisted } = tables.get(UNWITNESSED, &file.0)?.unwrap_or_default();
    let unlisted = unlisted.map(|cut| cut.min(*among.end()));
    let all = listed.into_iter().chain(unlisted).chain(cuts::pending(tables, file)?);
    Ok(all.filter(|cut| among.contains(cut)).max())
}

impl Service {
    /// Serves [`WitnessCut`]. Callers that shared a cut need only one entry in the log.
    pub async fn witness_cut(&self, WitnessCut { id, generation }: WitnessCut) -> Result<(), NotLeader> {
        let find = |tables: &Tables| newest_without(tables, id, &(generation..=generation));
        let queue = self.bars.lock().queue(id, Errand::Witness(generation));
        let _turn = queue.lock().await;
        if self.leader.peek(find)?.is_some() {
            self.leader.propose(None, Command::WitnessCut(id, generation)).await?;
        }
        Ok(())
    }

    /// Serves [`FindUnwitnessedCut`].
    pub async fn find_unwitnessed_cut(
        &self,
        FindUnwitnessedCut { id, among }: FindUnwitnessedCut,
    ) -> Result<Option<Generation>, NotLeader> {
        let find = |tables: &Tables| newest_without(tables, id, &among);
        let Some(cut) = self.leader.read(find).await? else { return Ok(None) };
        self.await_cut(id, cut).await.map(|_is_complete| Some(cut))
    }
}
