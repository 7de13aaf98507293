//! Workarounds for what FUSE lacks.

pub(crate) mod aliases;
pub(crate) mod append;
pub(crate) mod block_device;
pub(crate) mod claims;
pub(crate) mod connection;
pub(crate) mod dentry;
pub(crate) mod deputies;
pub(crate) mod early_answers;
pub(crate) mod file_leases;
pub(crate) mod files;
pub(crate) mod inodes;
pub(crate) mod leads;
pub(crate) mod ledger;
pub(crate) mod links;
pub(crate) mod notices;
pub(crate) mod open_files;
pub(crate) mod pages;
pub(crate) mod readers;
pub(crate) mod release_barrier;
pub(crate) mod root;
pub(crate) mod size;
pub(crate) mod split_writes;
pub(crate) mod support;
pub(crate) mod sync_bell;
pub(crate) mod sync_errors;
pub(crate) mod write;
