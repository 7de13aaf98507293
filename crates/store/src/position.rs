//! This disk's [`Position`], and the number of this run.
//!
//! The position is one row. It is raised in the same commit as each change to a shard, and once for each commit, so it
//! costs no sync of its own and stands still on an idle server. Shards change only after the server has registered,
//! so a disk cannot move past its floor before it has been compared with it.

use std::collections::VecDeque;

use cue::Cue;
use engine::{Lsn, Tables};
use protocol::history::Era;
use protocol::position::{Account, Position};
use protocol::{Sabotage, sabotaged};

use crate::server::Server;
use crate::shard;
use crate::shard::Result;

pub(crate) struct Progress {
    /// The number of this run, once it has registered.
    run: Option<u64>,
    /// The highest position that is known to be on disk.
    durable: Position,
    /// The higher ones, oldest first, each with the commit that carries it.
    pending: VecDeque<(Lsn, Position)>,
}

impl Progress {
    pub(crate) fn load(tables: &Tables) -> Result<Self> {
        Ok(Self { run: None, durable: shard::position(tables)?, pending: VecDeque::new() })
    }

    /// Whether another process may have registered as this server since this one did, as a copy of its directory can.
    fn was_superseded(&self, account: Account, era: Era) -> bool {
        self.run.is_some_and(|own| era.contains(own) && account.run > own.saturating_add(1))
    }

    /// Raises the position, after a step that has changed a shard. Commits up to `on_disk` are complete.
    pub(crate) fn advance(&mut self, tables: &mut Tables, on_disk: Lsn) {
        if self.pending.back().is_some_and(|&(lsn, _)| lsn == tables.lsn()) {
            return;
        }
        let Position { run, count } = self.latest();
        let next = Position { run: run.max(self.run.unwrap_or_default()), count: count.saturating_add(1) };
        shard::keep_position(tables, next);
        self.pending.push_back((tables.lsn(), next));
        self.durable_at(on_disk);
    }

    /// The position with every change so far, on disk or not.
    fn latest(&self) -> Position {
        self.pending.back().map_or(self.durable, |&(_, position)| position)
    }

    fn durable_at(&mut self, on_disk: Lsn) -> Position {
        while let Some((_, position)) = self.pending.pop_front_if(|(lsn, _)| *lsn <= on_disk) {
            self.durable = position;
        }
        self.durable
    }
}

impl Server {
    /// Takes the answer to a registration, before any seat is taken in the epochs that it brings.
    ///
    /// A disk that is below its floor is marked blank in the same commit that takes it above. So after a crash it is either
    /// still below the floor, or known to be blank. A process that registers again is below it if a copy has run meanwhile.
    pub(crate) fn begin_run(&self, account: Account, era: Era) -> Result<()> {
        let (mut seats, mut tables) = (self.seats.lock(), self.engine.lock());
        let mut progress = self.progress.lock();
        if progress.was_superseded(account, era) {
            seats.forget_standings();
        }
        progress.run = Some(account.run);
        let (found, floor) = (progress.latest(), account.floor);
        if found < floor && !sabotaged(Sabotage::IgnoreDiskFloor) {
            tracing::warn!(
                rare = Cue::DiskBelowItsFloor.text(),
                ?found,
                ?floor,
                "this disk is older than it was; rejoining every group as a blank member"
            );
            shard::distrust_all(&mut tables)?;
            seats.distrust_all();
            progress.advance(&mut tables, self.engine.on_disk());
        }
        Ok(())
    }

    /// The highest position that a crash cannot undo. No other may be reported, or a power cut would pass for an old disk.
    pub(crate) fn durable_position(&self) -> Position {
        if sabotaged(Sabotage::ReportPositionEarly) {
            return self.progress.lock().latest();
        }
        let on_disk = self.engine.on_disk();
        self.progress.lock().durable_at(on_disk)
    }
}
