//! The kernel's names and modes.

pub(crate) mod directories;
pub(crate) mod double_lookups;
pub(crate) mod flock_guards;
pub(crate) mod flocks;
pub(crate) mod lifetimes;
pub(crate) mod modes;
pub(crate) mod moves;
pub(crate) mod removed;
pub(crate) mod rename_flush;
pub(crate) mod victims;
