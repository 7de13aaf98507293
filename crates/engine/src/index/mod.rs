//! The tables, in memory and on disk.

pub(crate) mod btree;
pub(crate) mod checkpoint;
pub(crate) mod frames;
pub(crate) mod gaps;
pub(crate) mod memtable;
pub(crate) mod pages;
pub(crate) mod row_log;
pub(crate) mod scan;
pub(crate) mod scrub;
pub(crate) mod vacuum;
