//! Which storage servers keep a backup, and when the leader has them bring it up to date.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::backup::{BackupKept, BackupStatus};
use protocol::meta::{Question, Voter};
use tokio::time::Instant;

use super::Views;
use crate::rollback::history;
use crate::{Candidate, Leader, MemberState, NotLeader};

/// How many storage servers keep a backup.
const COPIES: usize = 3;
/// While the metadata changes, they are asked this often.
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes they are asked this often, so that they renew a backup that may have rotted.
const INTERVAL_IDLE: Duration = Duration::from_secs(600);
/// A server that could not keep a backup is the last choice for this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(3600);

/// What the leader remembers of its backups.
#[derive(Default)]
pub(crate) struct Schedule(Mutex<Keepers>);

#[derive(Default)]
struct Keepers {
    /// By address.
    chosen: BTreeMap<String, Keeper>,
    /// When each server last said that it could not keep a backup.
    failed: BTreeMap<ServerId, Instant>,
}

#[derive(Clone, Copy)]
struct Keeper {
    server: ServerId,
    /// The stamp's position in its backup, and when it said so.
    kept: Option<(u64, Instant)>,
}

impl Schedule {
    /// Has backups kept for as long as this node leads.
    pub async fn run(
        &self,
        leader: &Leader,
        views: &Views,
        candidates: impl Fn() -> Vec<Candidate>,
    ) -> Result<std::convert::Infallible, NotLeader> {
        loop {
            views.watch(leader, TICK).await;
            let position = leader.peek(history::stamp)?.position;
            let due = self.0.lock().due(position, candidates(), &leader.voters());
            join_all(due.iter().map(|address| leader.ask(address, Question::KeepBackup))).await;
        }
    }

    pub fn note(&self, BackupKept { address, position }: BackupKept) {
        let Keepers { chosen, failed } = &mut *self.0.lock();
        match (chosen.get_mut(&address), position) {
            (Some(keeper), Some(position)) => keeper.kept = Some((position, Instant::now())),
            (Some(keeper), None) => drop(failed.insert(keeper.server, Instant::now())),
            (None, _) => {}
        }
    }

    pub fn status(&self, leader: &Leader) -> Result<Option<BackupStatus>, NotLeader> {
        let (position, keepers) = (leader.peek(history::stamp)?.position, self.0.lock());
        let kept = || keepers.chosen.iter().filter_map(|(address, keeper)| Some((address, keeper.kept?)));
        Ok(kept().map(|(_, (_, when))| when).max().map(|latest| BackupStatus {
            age_seconds: latest.elapsed().as_secs(),
            is_current: kept().all(|(_, (kept, _))| kept == position),
            holders: kept().map(|(address, _)| address.clone()).collect(),
        }))
    }
}

impl Keepers {
    /// The addresses of the servers to ask now.
    fn due(&mut self, position: u64, servers: Vec<Candidate>, voters: &[Voter]) -> Vec<String> {
        self.failed.retain(|_, when| when.elapsed() < FAILURE_MEMORY);
        let keeper = |Candidate { server, address, .. }| {
            let known = self.chosen.get(&address).filter(|keeper| keeper.server == server);
            (address, Keeper { server, kept: known.and_then(|keeper| keeper.kept) })
        };
        self.chosen = self.choose(servers, voters).into_iter().map(keeper).collect();
        let is_due = |keeper: &Keeper| {
            keeper.kept.is_none_or(|(kept, when)| kept != position || when.elapsed() >= INTERVAL_IDLE)
        };
        self.chosen.iter().filter(|(_, keeper)| is_due(keeper)).map(|(address, _)| address.clone()).collect()
    }

    /// Servers in different domains. Those that share no domain with a voter come first, because the backup is for the
    /// day when every voter is gone. The choice is stable, so that few servers are left with an old backup.
    fn choose(&self, mut servers: Vec<Candidate>, voters: &[Voter]) -> Vec<Candidate> {
        let votes = |it: &Candidate| voters.iter().any(|voter| voter.server == Some(it.server));
        let voting: BTreeSet<_> = servers.iter().filter(|it| votes(it)).map(|it| it.domain.clone()).collect();
        servers.retain(|it| it.standing == MemberState::Up);
        servers.sort_by_key(|it| {
            (self.failed.get(&it.server), voting.contains(&it.domain), votes(it), Reverse(it.server))
        });
        let mut domains = BTreeSet::new();
        servers.retain(|it| domains.insert(it.domain.clone()));
        servers.truncate(COPIES);
        servers
    }
}
