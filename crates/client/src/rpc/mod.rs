//! Calls to storage servers.

pub(crate) mod cap_cache;
pub(crate) mod deadline;
pub(crate) mod health;
pub(crate) mod peer;
mod relay_budget;
pub(crate) mod round;
pub(crate) mod servers;
pub(crate) mod stragglers;
