//! Sharing a server among users, and between clients and repair.

mod disk_window;
pub(crate) mod gate;
pub(crate) mod held;
pub(crate) mod line;
pub(crate) mod meter;
pub(crate) mod pace;
pub(crate) mod shares;
pub(crate) mod unfinished;
