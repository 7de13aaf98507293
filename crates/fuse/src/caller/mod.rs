//! What the mount finds out about the calling process.

pub(crate) mod apart;
pub(crate) mod blocking_pool;
pub(crate) mod buffers;
pub(crate) mod credentials;
pub(crate) mod descriptors;
pub(crate) mod environment;
pub(crate) mod hold;
pub(crate) mod jobs;
pub(crate) mod last_request;
pub(crate) mod liveness;
pub(crate) mod lock_holders;
pub(crate) mod paths;
pub(crate) mod process;
pub(crate) mod process_stat;
pub(crate) mod run_bindings;
pub(crate) mod signals;
pub(crate) mod syscall;
pub(crate) mod thread;
