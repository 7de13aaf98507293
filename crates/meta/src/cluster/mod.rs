//! Servers and groups: who holds what, who is alive, and what to do about it.
//!
//! ```text
//!  replicated   tables <-- command (servers, groups), cuts, tombstones          layouts reads them
//!                  |                                    `--> bars, delivery, lost_bars
//!  the leader's  roster + pulses (from heartbeats) = survey --> reconciler (sites, placement) --> commands
//!  memory                                               |-----> founding, epochs, retire ----> commands
//!                                                       `-----> status, findings, capacity
//! ```
//!
//! Invariants:
//! - Every change to a group has a new epoch, and names the epoch that it was decided in. So a decision
//!   that was made on stale reports changes nothing.
//! - Who is alive is never replicated. An idle cluster proposes nothing, and a new leader starts every
//!   server's grace afresh.

mod admission;
mod clock;
mod code_removal;
mod command;
mod deserted;
mod epochs;
mod founding;
mod freezes;
mod graces;
mod health;
mod heartbeats;
mod layouts;
mod losses;
mod maintenance;
mod map;
mod old_disks;
mod placement;
mod positions;
mod reachability;
mod reconciler;
mod report;
mod retire;
mod returns;
mod rollback;
mod salvage;
mod service;
mod serving;
mod settlements;
mod short_groups;
mod shortage;
mod sites;
mod snapshot;
mod stored;
mod suspicion;
mod tables;
#[cfg(test)]
pub(crate) mod tests;
mod tombstones;
mod truncate;

use std::time::Duration;

pub use admission::{Grant, Need};
pub use clock::LeaderClock;
pub use code_removal::note_use as note_code_use;
pub use command::{Command, apply};
pub use layouts::{choose_layout, default_code, groups_fit_layout, recall_layout};
pub use report::capacity::Capacity;
pub(crate) use rollback::panel::{Motion, Panel, Polled};
pub use rollback::restarts::Doubt;
pub use rollback::restore::{
    addresses, begin_era, forget_hearsay, forgotten_era, hear_of, in_use_again, learn,
};
pub use rollback::server_lists::Quorum;
pub use rollback::witnesses::{Turnout, few_of};
pub use service::Service;
pub use serving::renew_peer_list;
pub use shortage::{Resource, Shortage};
pub use suspicion::{least_generation, note_new_files, predates_suspicion};
pub use tables::most_parity;
pub use tombstones::{
    bury, drop_all as drop_tombstones, has_tombstone, is_buried, latest as latest_tombstone,
};
pub use truncate::cuts::{
    generation, replaces_last_cut, shared_cut, truncate, under_way as truncate_under_way,
};

/// A large server can take ten minutes to reboot.
const LONG_GRACES: u32 = 15;

/// Settings that take effect while this node leads.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long a server may be silent before others take its seats.
    pub grace: Duration,
    /// The same where spare seats make up for it meanwhile, if not [`LONG_GRACES`] times as long.
    pub long_grace: Option<Duration>,
    /// The stripe unit of a file that asks for no other. Fixed when the cluster is formatted.
    pub unit: u32,
    /// The size of a chunk, if not the usual; rounded down to whole rows of units. Fixed likewise.
    pub chunk: Option<u32>,
    /// Whether this machine is never frozen with its clocks stopped.
    pub trusts_clock: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            grace: Duration::from_secs(60),
            long_grace: None,
            unit: layout::DEFAULT_UNIT,
            chunk: None,
            trusts_clock: false,
        }
    }
}

impl Tuning {
    /// How long a server may be silent and still count as up.
    fn patience(&self) -> Duration {
        (self.grace / 2).clamp(heartbeats::HOLD * 2, heartbeats::HOLD * 5)
    }

    /// The grace, where spare seats make it cheap to wait for a server.
    fn long_grace(&self) -> Duration {
        self.long_grace.unwrap_or(self.grace.saturating_mul(LONG_GRACES)).max(self.grace)
    }

    /// The grace, where waiting for a server costs more than rebuilding it.
    fn short_grace(&self) -> Duration {
        (self.grace / 6).clamp(self.patience(), heartbeats::HOLD * 10)
    }
}
