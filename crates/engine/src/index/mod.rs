//! The tables, in memory and on disk.
//!
//! On disk they are one B+ tree, which each checkpoint updates by copying the `node`s that change. A link to a node has
//! that node's checksum, so a rotten, stale or foreign page fails when it is used, and opening reads only the root.
//! `tree` reads it, `update` changes it, `writer` commits it, and `mirror` stores every page in two files. `journal/index.md` says why.

pub(crate) mod cache;
pub(crate) mod checkpoint;
pub(crate) mod delta;
pub(crate) mod fingers;
pub(crate) mod free_list;
pub(crate) mod memtable;
pub(crate) mod mirror;
pub(crate) mod node;
pub(crate) mod scan;
pub(crate) mod scrub;
pub(crate) mod span;
pub(crate) mod tree;
pub(crate) mod update;
pub(crate) mod writer;
