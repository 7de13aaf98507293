//! The whole cluster in one thread, from a seed: the real client, storage server and metadata service on
//! simulated machines.
//!
//! ```text
//!  plan      the seed picks the cluster, the workload and the faults
//!  cluster   starts the daemons, and restarts those that stop
//!  storm     bursts of calls (`workload`), each perhaps met by a fault (`faults`)
//!  calm      the faults end: every call must return, and the cluster must heal itself (`inspection`)
//!  verdict   the checker judges all that clients saw; then the files go, and so must their space
//! ```

mod bent;
#[cfg(test)]
mod checking;
mod cluster;
#[cfg(test)]
mod compactions;
#[cfg(test)]
mod crowds;
mod dead_writers;
#[cfg(test)]
mod demands;
mod disks;
#[cfg(test)]
mod doubts;
mod excuses;
mod faults;
mod growth;
#[cfg(test)]
mod handovers;
mod inspection;
mod late_calls;
#[cfg(test)]
mod leaders;
mod operator;
#[cfg(test)]
mod overwrites;
mod permissions;
mod permits;
mod plan;
mod read_leases;
#[cfg(test)]
mod regressions;
#[cfg(test)]
mod removals;
mod restores;
mod scenario;
#[cfg(test)]
mod sizes;
#[cfg(test)]
mod stragglers;
mod traps;
mod voters;
#[cfg(test)]
mod watches;
mod workload;

pub use plan::Plan;
pub use scenario::{Failure, Report, simulate};
pub use traps::spring;
