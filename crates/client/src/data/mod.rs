//! The data path.

pub(crate) mod changes;
pub(crate) mod compact;
pub(crate) mod degraded_read;
pub(crate) mod exposure;
pub(crate) mod fan_out;
pub(crate) mod file;
pub(crate) mod flight;
mod footprint;
pub(crate) mod holes;
pub(crate) mod layout_check;
mod merge;
pub(crate) mod narrow;
mod priming;
pub(crate) mod read;
pub(crate) mod read_ahead;
pub(crate) mod rewinds;
mod room;
pub(crate) mod sending;
mod settlement;
pub(crate) mod size_query;
mod spares;
pub(crate) mod stalls;
pub(crate) mod watches;
pub(crate) mod width;
pub(crate) mod write;
pub(crate) mod write_order;
