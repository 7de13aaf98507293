//! Truncate, in two phases.

pub(crate) mod agenda;
pub(crate) mod bars;
pub(crate) mod cuts;
pub(crate) mod delivery;
pub(crate) mod lost_bars;
pub(crate) mod witnesses;
