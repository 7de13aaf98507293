//! Bounds on memory and waiting.

pub(crate) mod budget;
pub(crate) mod dirty_limit;
pub(crate) mod kernel_queues;
pub(crate) mod lookup_timeout;
pub(crate) mod page_limit;
pub(crate) mod parking;
pub(crate) mod recent_users;
