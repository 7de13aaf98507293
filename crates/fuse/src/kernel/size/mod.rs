//! The kernel's cached file size. [`state`] has the rules.

pub(crate) mod blind;
pub(crate) mod bounds;
pub(crate) mod far;
pub(crate) mod lock_ranges;
pub(crate) mod logs;
pub(crate) mod moves;
pub(crate) mod raises;
pub(crate) mod refresh;
pub(crate) mod resizes;
pub(crate) mod rises;
pub(crate) mod rollbacks;
pub(crate) mod state;
