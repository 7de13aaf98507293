//! Files and blocks.

pub(crate) mod aligned;
pub(crate) mod anchor;
pub(crate) mod blocks;
pub(crate) mod directory;
pub(crate) mod format;
pub(crate) mod probe;
pub(crate) mod watchdog;
