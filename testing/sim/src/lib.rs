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
mod cluster;
mod excuses;
mod faults;
mod inspection;
mod lasting;
mod operator;
mod plan;
mod scenario;
mod scenarios;
mod traps;
mod workload;

pub use plan::Plan;
pub use scenario::{Failure, Report, simulate};
pub use traps::spring;
