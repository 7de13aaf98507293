//! This disk's [`Position`], and the number of this run.
//!
//! The position is one row. It is raised in the same commit as each change to a shard, and once for each commit, so it
//! costs no sync of its own and stands still on an idle server. Shards change only after the server has registered.

use std::collections::VecDeque;

use engine::{Lsn, Tables};
use protocol::history::Era;
use protocol::position::{Account, Position};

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
    pub(crate) fn was_superseded(&self, account: Account, era: Era) -> bool {
        self.run.is_some_and(|own| era.contains(own) && account.run > own.saturating_add(1))
    }

    /// Takes the answer to a registration, before any seat is taken.
    pub(crate) fn begin_run(&mut self, account: Account) {
        self.run = Some(account.run);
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
    pub(crate) fn latest(&self) -> Position {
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
    /// The highest position that a crash cannot undo. No other may be reported, or a power cut would pass for an old disk.
    pub(crate) fn durable_position(&self) -> Position {
        let on_disk = self.engine.on_disk();
        self.progress.lock().durable_at(on_disk)
    }
}
