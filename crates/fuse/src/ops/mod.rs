//! The file system operations.

pub(crate) mod acls;
pub(crate) mod attributes;
pub(crate) mod control;
pub(crate) mod faults;
pub(crate) mod flags;
pub(crate) mod handles;
pub(crate) mod io;
pub(crate) mod ioctl;
pub(crate) mod locks;
pub(crate) mod lookup;
mod mapped_quota;
mod neighbours;
pub(crate) mod open;
pub(crate) mod permissions;
pub(crate) mod recalls;
pub(crate) mod seeks;
mod syncs;
mod unmeasured;
pub(crate) mod write_admission;
pub(crate) mod xattrs;
