//! The write-ahead log, which also holds the blobs.

pub(crate) mod batch;
pub(crate) mod buffer;
pub(crate) mod coalescing;
pub(crate) mod commit;
pub(crate) mod dead_ranges;
pub(crate) mod gc;
pub(crate) mod ids;
pub(crate) mod parity;
pub(crate) mod payload;
pub(crate) mod prealloc;
pub(crate) mod receipts;
pub(crate) mod replay;
pub(crate) mod salvage;
pub(crate) mod segments;
pub(crate) mod stamps;
