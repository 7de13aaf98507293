//! What one voter's disk says, in brief.

use engine::Tables;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::log;
use crate::tables::{APPLIED, LOG, MEMBERSHIP, VOTE};
use crate::types::{LogId, Membership, Vote};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub vote: Option<Vote>,
    /// The end of its log.
    pub last: Option<LogId>,
    /// The latest membership in its log, committed or not.
    pub membership: Membership,
}

impl Summary {
    pub fn of(tables: &Tables) -> Result<Self, engine::Error> {
        let applied = tables.get(APPLIED, &())?;
        let mut membership = tables.get(MEMBERSHIP, &())?.unwrap_or_default();
        for row in tables.range(LOG, applied.map_or(0, |applied| applied.index + 1)..) {
            let (_, entry) = row?;
            if let EntryPayload::Membership(voters) = entry.payload {
                membership = Membership::new(Some(entry.log_id), voters);
            }
        }
        Ok(Self { vote: tables.get(VOTE, &())?, last: log::last_id(tables)?.max(applied), membership })
    }
}
