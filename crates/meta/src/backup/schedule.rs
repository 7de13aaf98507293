//! When the leader takes a backup by itself, and which storage servers keep it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::backup::{BackupKept, BackupStatus};
use protocol::meta::{Question, Voter};
use tokio::time::{Instant, sleep};

use super::Views;
use crate::rollback::history;
use crate::{Candidate, Leader, MemberState, NotLeader};

/// How many storage servers keep each backup.
const COPIES: usize = 3;
/// While the metadata changes, backups are this far apart, or further if they would exceed `BYTES_PER_SECOND`.
const INTERVAL_MIN: Duration = Duration::from_secs(10);
const BYTES_PER_SECOND: u64 = 1 << 20;
/// While nothing changes, the backup is still written afresh this often, in case it has rotted.
const INTERVAL_IDLE: Duration = Duration::from_secs(3600);
const TICK: Duration = Duration::from_secs(1);

/// What the leader remembers of its backups.
#[derive(Default)]
pub(crate) struct Schedule(Mutex<Rounds>);

#[derive(Default)]
struct Rounds {
    latest: Option<Round>,
    /// The latest that at least one server has kept.
    kept: Option<Round>,
    /// When each server was last asked to keep a backup, if it did not.
    failed: BTreeMap<ServerId, Instant>,
}

#[derive(Clone)]
struct Round {
    view: u64,
    began: Instant,
    /// The stamp's position when it began.
    position: u64,
    asked: Vec<Candidate>,
    /// The addresses of those that have it.
    holders: BTreeSet<String>,
    bytes: u64,
}

impl Schedule {
    /// Takes backups for as long as this node leads.
    pub async fn run(
        &self,
        leader: &Leader,
        views: &Views,
        candidates: impl Fn() -> Vec<Candidate>,
    ) -> Result<std::convert::Infallible, NotLeader> {
        loop {
            sleep(TICK).await;
            views.expire();
            // Deletes need the index to reuse its pages.
            if leader.tenure.is_out_of_room() {
                self.0.lock().latest.iter().for_each(|round| views.close(round.view));
                continue;
            }
            let position = leader.peek(history::stamp)?.position;
            let Some(asked) = self.0.lock().due(views, position, candidates(), &leader.voters()) else {
                continue;
            };
            let view = views.open(leader, asked.len()).await?;
            let (began, holders) = (Instant::now(), BTreeSet::new());
            self.0.lock().latest =
                Some(Round { view: view.id, began, position, asked: asked.clone(), holders, bytes: 0 });
            join_all(asked.iter().map(|it| leader.ask(&it.address, Question::KeepBackup(view.clone()))))
                .await;
        }
    }

    pub fn note(&self, kept: BackupKept) {
        let rounds = &mut *self.0.lock();
        if let Some(round) = rounds.latest.as_mut().filter(|round| round.view == kept.view) {
            round.holders.insert(kept.address);
            round.bytes = kept.bytes;
            rounds.kept = Some(round.clone());
        }
    }

    pub fn status(&self, leader: &Leader) -> Result<Option<BackupStatus>, NotLeader> {
        let position = leader.peek(history::stamp)?.position;
        Ok(self.0.lock().kept.as_ref().map(|round| BackupStatus {
            age_seconds: round.began.elapsed().as_secs(),
            is_current: round.position == position,
            holders: round.holders.iter().cloned().collect(),
        }))
    }
}

impl Rounds {
    /// The servers to ask, if it is time for a backup.
    fn due(
        &mut self,
        views: &Views,
        position: u64,
        servers: Vec<Candidate>,
        voters: &[Voter],
    ) -> Option<Vec<Candidate>> {
        let Some(last) = &self.latest else { return self.choose(servers, voters) };
        let interval = INTERVAL_MIN.max(Duration::from_secs(last.bytes / BYTES_PER_SECOND));
        if views.is_open(last.view) || last.began.elapsed() < interval {
            return None;
        }
        let failed = last.asked.iter().filter(|it| !last.holders.contains(&it.address));
        self.failed.extend(failed.map(|it| (it.server, last.began)));
        self.failed.retain(|_, asked| asked.elapsed() < INTERVAL_IDLE);
        let has_it = |it: &Candidate| {
            last.holders.contains(&it.address) && last.asked.iter().any(|asked| asked.server == it.server)
        };
        let is_stale = last.position != position || last.began.elapsed() >= INTERVAL_IDLE;
        self.choose(servers, voters).filter(|chosen| is_stale || !chosen.iter().all(has_it))
    }

    /// Servers in different domains. Those that share no domain with a voter come first, because the backup is for the
    /// day when every voter is gone. The choice is stable, so that few servers are left with an old backup.
    fn choose(&self, mut servers: Vec<Candidate>, voters: &[Voter]) -> Option<Vec<Candidate>> {
        let votes = |it: &Candidate| voters.iter().any(|voter| voter.server == Some(it.server));
        let voting: BTreeSet<_> = servers.iter().filter(|it| votes(it)).map(|it| it.domain.clone()).collect();
        servers.retain(|it| it.standing == MemberState::Up);
        servers.sort_by_key(|it| {
            (self.failed.get(&it.server), voting.contains(&it.domain), votes(it), Reverse(it.server))
        });
        let mut domains = BTreeSet::new();
        servers.retain(|it| domains.insert(it.domain.clone()));
        servers.truncate(COPIES);
        (!servers.is_empty()).then_some(servers)
    }
}
