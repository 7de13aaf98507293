//! The service's part in [`protocol::position`]: it numbers each server's runs, and stores its floor.

use std::collections::BTreeMap;
use std::time::Duration;

use cue::Cue;
use engine::{Error, Tables};
use protocol::position::{Account, Position, RaiseFloor, RaiseFloors};
use protocol::{Boot, ServerId};
use tokio::time::sleep;

use super::tables::ACCOUNTS;
use super::{Command, Service};
use crate::NotLeader;
use crate::rollback::history;

/// The positions that heartbeats bring are committed this often, all in one entry.
const FLOOR_PERIOD: Duration = Duration::from_secs(1);

pub fn account(tables: &Tables, server: ServerId) -> Result<Account, Error> {
    Ok(tables.get(ACCOUNTS, &server.0)?.unwrap_or_default())
}

pub fn count_run(tables: &mut Tables, server: ServerId) -> Result<(), Error> {
    let known = account(tables, server)?;
    let run = known.run.max(history::era(tables)?.base()).saturating_add(1);
    tables.put(ACCOUNTS, &server.0, &Account { run, ..known });
    Ok(())
}

pub fn raise_floor(tables: &mut Tables, RaiseFloor { server, floor }: RaiseFloor) -> Result<(), Error> {
    if let Some(known) = tables.get(ACCOUNTS, &server.0)? {
        tables.put(ACCOUNTS, &server.0, &Account { floor: floor.max(known.floor), ..known });
    }
    Ok(())
}

impl Service {
    pub(super) async fn keep_floors(&self) -> Result<(), NotLeader> {
        loop {
            sleep(FLOOR_PERIOD).await;
            self.raise_reported_floors().await?;
        }
    }

    /// Stores the positions that each server's latest run has reported. A voter that is short of room needs what it has
    /// for deletes, so they then wait.
    pub(super) async fn raise_reported_floors(&self) -> Result<(), NotLeader> {
        if !self.admission.short_voters().is_empty() {
            return Ok(());
        }
        let reported = {
            let attendance = self.attendance.lock();
            attendance
                .pulses
                .values()
                .map(|it| ((it.report.server, it.report.boot), it.report.position))
                .collect()
        };
        self.raise_floors(&reported).await.map(drop)
    }

    /// Stores the positions that these runs have reached. Returns whether each is still its server's latest run, so that
    /// the next one will be compared with that position. Commits nothing if no floor would rise.
    pub(super) async fn raise_floors(
        &self,
        reached: &BTreeMap<(ServerId, Boot), Position>,
    ) -> Result<bool, NotLeader> {
        let roster = self.roster()?;
        let latest = reached.iter().filter(|&(&(server, boot), _)| roster.is_latest_run(server, boot));
        let raises = latest.map(|(&(server, _), &floor)| RaiseFloor { server, floor }).collect();
        self.commit_floors(raises).await?;
        let roster = self.roster()?;
        Ok(reached.keys().all(|&(server, boot)| roster.is_latest_run(server, boot)))
    }

    pub(super) async fn raise_synced_floors(
        &self,
        RaiseFloors(raises): RaiseFloors,
    ) -> Result<(), NotLeader> {
        if self.admission.short_voters().is_empty() { self.commit_floors(raises).await } else { Ok(()) }
    }

    async fn commit_floors(&self, raises: Vec<RaiseFloor>) -> Result<(), NotLeader> {
        let mut rising = Vec::new();
        for raise in raises {
            let known = self.leader.peek(|tables| account(tables, raise.server))?;
            rising.extend((known.floor < raise.floor).then_some(raise));
        }
        if !rising.is_empty() {
            tracing::debug!(rare = Cue::FloorsRaised.text(), servers = rising.len());
            self.leader.propose(None, Command::RaiseFloors(rising)).await?;
        }
        Ok(())
    }
}
