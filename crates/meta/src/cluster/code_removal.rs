//! `code remove`: dissolves the groups of a code that nothing uses.
//!
//! To know that takes a look at every inode, which is too much for one command. So a first command *nominates* the code, the
//! leader then looks, and a second command dissolves the groups if the nomination still stands. A new file or directory with
//! that code withdraws it.
//!
//! A dissolved group keeps its row, and its members keep their empty shards, so a restore that goes back to before the removal
//! finds all as it was. But nothing lists the group any more, and its members stop tending it.

use std::collections::BTreeSet;

use cue::Cue;
use engine::{Error, Table, Tables};
use layout::{Code, GroupId};
use protocol::cluster::CodeError;
use protocol::meta::RequestId;

use super::tables::{self, CHARTER};
use super::{Command, Service};
use crate::{NotLeader, namespace};

/// The nominated code, and a random number that tells one attempt from another.
const NOMINEE: Table<(), (Code, u64)> = Table::new(97);
const DISSOLVED: Table<(), BTreeSet<GroupId>> = Table::new(98);

/// The groups of all the codes that have been removed.
pub fn dissolved(tables: &Tables) -> Result<BTreeSet<GroupId>, Error> {
    Ok(tables.get(DISSOLVED, &())?.unwrap_or_default())
}

pub fn nominate(tables: &mut Tables, code: Code, attempt: u64) {
    tables.put(NOMINEE, &(), &(code, attempt));
}

/// Withdraws the nomination of any of these codes, which a new inode has.
pub fn note_use(tables: &mut Tables, codes: &[Code]) -> Result<(), Error> {
    if tables.get(NOMINEE, &())?.is_some_and(|(code, _)| codes.contains(&code)) {
        tables.delete(NOMINEE, &());
    }
    Ok(())
}

pub fn dissolve(tables: &mut Tables, code: Code, attempt: u64) -> Result<(), Error> {
    if tables.get(NOMINEE, &())? == Some((code, attempt)) && !is_default(tables, code)? {
        let mut all = dissolved(tables)?;
        all.extend(tables::group_ids(tables)?.remove(&code).unwrap_or_default());
        tables.put(DISSOLVED, &(), &all);
        tables.delete(NOMINEE, &());
    }
    Ok(())
}

/// Brings back a dissolved group that a forgotten era has used.
pub fn revive(tables: &mut Tables, group: GroupId) -> Result<(), Error> {
    let mut all = dissolved(tables)?;
    if all.remove(&group) {
        tables.put(DISSOLVED, &(), &all);
    }
    Ok(())
}

fn is_default(tables: &Tables, code: Code) -> Result<bool, Error> {
    Ok(tables.get(CHARTER, &())?.is_some_and(|charter| charter.codes().contains(&code)))
}

impl Service {
    /// A code that the cluster does not have counts as removed, so a retry succeeds.
    pub(super) async fn remove_code(
        &self,
        id: RequestId,
        code: Code,
    ) -> Result<Result<(), CodeError>, NotLeader> {
        let exists = |tables: &Tables| Ok(tables::group_ids(tables)?.contains_key(&code));
        if self.leader.read(|tables| is_default(tables, code)).await? {
            return Ok(Err(CodeError::IsDefault(code)));
        }
        if self.leader.peek(exists)? && self.leader.peek(namespace::unchecked_era)?.is_some() {
            let reason = format!(
                "files that are newer than the restored metadata may use {code}; run `stripeline fsck` first"
            );
            return Ok(Err(CodeError::Impossible(reason)));
        }
        let attempt = self.leader.host().random();
        self.propose(None, Command::NominateCode(code, attempt)).await?;
        let mut next = Some(0);
        while let Some(first) = next {
            match self.leader.peek(|tables| namespace::find_user_of(tables, code, first))? {
                Ok(inode) => return Ok(Err(CodeError::InUse { code, inode })),
                Err(rest) => next = rest,
            }
            tokio::task::yield_now().await;
        }
        self.propose(Some(id), Command::DissolveCode(code, attempt)).await?;
        if self.leader.peek(exists)? {
            return Ok(Err(CodeError::Impossible(format!("{code} came into use again meanwhile"))));
        }
        tracing::info!(rare = Cue::CodeRemoved.text(), %code, "an administrator has removed a code");
        Ok(Ok(()))
    }
}
