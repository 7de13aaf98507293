//! Running on a full disk.

pub(crate) mod headroom;
pub(crate) mod provision;
pub(crate) mod starved;
