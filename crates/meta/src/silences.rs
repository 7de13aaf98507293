//! Carries the clocks of silent clients and servers from one leader to the next.
//!
//! Otherwise each election would give them their full time again, and while leaders kept changing, a dead mount would keep its
//! locks and a dead server its seats. Nothing is committed while everybody is heard.
//!
//! A committed silence may be too short, but a lease's must never be too long. So a lease that may be in the table is taken out of
//! it before its client is told that it has been renewed.

use std::collections::{BTreeMap, BTreeSet};

use engine::{Table, Tables};
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::namespace::LeaseId;
use serde::{Deserialize, Serialize};

use crate::{Leader, NotLeader};

/// In seconds.
type Lengths<K> = BTreeMap<K, u64>;

const SILENT_LEASES: Table<(), Lengths<LeaseId>> = Table::new(195);
const SILENT_SERVERS: Table<(), Lengths<ServerId>> = Table::new(196);

/// Replaces one of the tables.
#[derive(Serialize, Deserialize)]
pub enum Command {
    Leases(Lengths<LeaseId>),
    Servers(Lengths<ServerId>),
}

impl crate::Proposal for Command {
    type Outcome = ();
}

pub fn apply(tables: &mut Tables, command: Command) -> Result<(), engine::Error> {
    match command {
        Command::Leases(lengths) => tables.put(SILENT_LEASES, &(), &lengths),
        Command::Servers(lengths) => tables.put(SILENT_SERVERS, &(), &lengths),
    }
    Ok(())
}

/// The only writer of one table, for one tenure.
pub struct Silences<K> {
    leader: Leader,
    command: fn(Lengths<K>) -> Command,
    inherited: Lengths<K>,
    /// What the table holds, unless a commit was abandoned. The lock keeps commits in order.
    committed: tokio::sync::Mutex<Option<Lengths<K>>>,
    /// Those in the table, or in a command that may yet be committed.
    listed: Mutex<BTreeSet<K>>,
}

impl Silences<LeaseId> {
    pub fn of_leases(leader: &Leader) -> Result<Self, NotLeader> {
        Ok(Self::new(leader, Command::Leases, leader.peek(|tables| tables.get(SILENT_LEASES, &()))?))
    }
}

impl Silences<ServerId> {
    pub fn of_servers(leader: &Leader) -> Result<Self, NotLeader> {
        Ok(Self::new(leader, Command::Servers, leader.peek(|tables| tables.get(SILENT_SERVERS, &()))?))
    }
}

impl<K: Copy + Ord> Silences<K> {
    fn new(leader: &Leader, command: fn(Lengths<K>) -> Command, row: Option<Lengths<K>>) -> Self {
        let inherited = row.unwrap_or_default();
        let (committed, listed) =
            (Some(inherited.clone()).into(), Mutex::new(inherited.keys().copied().collect()));
        Self { leader: leader.clone(), command, inherited, committed, listed }
    }

    /// What the table held when this tenure began.
    pub fn inherited(&self) -> &Lengths<K> {
        &self.inherited
    }

    /// Whether the next leader might inherit a silence for this one.
    pub fn may_list(&self, key: K) -> bool {
        self.listed.lock().contains(&key)
    }

    /// Makes the table hold what `measure` gives, which is called once earlier commits have ended.
    pub async fn commit(&self, measure: impl FnOnce() -> Lengths<K>) -> Result<(), NotLeader> {
        let mut committed = self.committed.lock().await;
        let lengths = {
            // Whoever is heard after `measure` must find itself listed.
            let mut listed = self.listed.lock();
            let lengths = measure();
            listed.extend(lengths.keys());
            lengths
        };
        if committed.take().as_ref() != Some(&lengths) {
            self.leader.propose(None, (self.command)(lengths.clone())).await?;
        }
        *self.listed.lock() = lengths.keys().copied().collect();
        *committed = Some(lengths);
        Ok(())
    }
}
