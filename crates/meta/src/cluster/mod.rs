//! Servers and groups: who holds what, who is alive, and what to do about it.
//!
//! ```text
//!  replicated   tables <-- command (servers, groups), cuts, graves          layouts reads them
//!                  |                                    `--> bars, delivery, lost_bars
//!  the leader's  roster + pulses (from heartbeats) = survey --> steward (sites, placement) --> commands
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
mod bars;
mod capacity;
mod command;
mod cuts;
mod delivery;
mod epochs;
mod faults;
mod findings;
mod founding;
mod graves;
mod heartbeats;
mod keepers;
mod layouts;
mod lost_bars;
mod misconfiguration;
mod past_epochs;
mod placement;
mod pulse;
mod restarts;
mod restore;
mod retire;
mod roster;
mod service;
mod sites;
mod status;
mod steward;
mod survey;
mod tables;
mod testaments;
#[cfg(test)]
pub(crate) mod tests;
mod users;
mod witnesses;

use std::time::Duration;

pub use admission::Need;
pub use capacity::Capacity;
pub use command::{Command, apply};
pub use cuts::{generation, replaces_last_cut, shared_cut, truncate, under_way as truncate_under_way};
pub use graves::{bury, has_grave, is_buried};
pub use layouts::{choose_layout, groups_fit_layout};
pub use restarts::Doubt;
pub use restore::{addresses, begin_era, forget_hearsay, forgotten_era, hear_of, in_use_again, learn};
pub use service::Service;
pub use tables::most_parity;
pub use testaments::Quorum;
pub use witnesses::Turnout;

/// Settings that take effect while this node leads.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// How long a server may be silent before others take its seats.
    pub grace: Duration,
    /// The stripe unit of a file that asks for no other. Fixed when the cluster is formatted.
    pub unit: u32,
    /// The size of a chunk, if not the usual; rounded down to whole rows of units. Fixed likewise.
    pub chunk: Option<u32>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { grace: Duration::from_secs(60), unit: layout::DEFAULT_UNIT, chunk: None }
    }
}

impl Tuning {
    /// How long a server may be silent and still count as up.
    fn patience(&self) -> Duration {
        (self.grace / 2).clamp(heartbeats::HOLD * 2, heartbeats::HOLD * 5)
    }

    /// The grace, where waiting for a server costs more than rebuilding it.
    fn short_grace(&self) -> Duration {
        (self.grace / 6).clamp(self.patience(), heartbeats::HOLD * 10)
    }
}
