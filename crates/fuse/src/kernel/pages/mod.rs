//! The kernel's page cache.

mod attributes;
mod ends;
pub(crate) mod exemptions;
pub(crate) mod fanotify;
pub(crate) mod faults;
pub(crate) mod mappings;
mod padding;
mod pins;
pub(crate) mod read_gate;
pub(crate) mod runs;
pub(crate) mod splices;
pub(crate) mod truncates;
pub(crate) mod twins;
mod unwritten;
mod write_backs;
