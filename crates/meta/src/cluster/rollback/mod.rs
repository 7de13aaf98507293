//! The storage servers' part in noticing old disks.

mod file_notes;
mod opens;
pub(crate) mod panel;
pub(crate) mod restarts;
pub(crate) mod restore;
pub(crate) mod server_lists;
pub(crate) mod witnesses;
