//! From the kernel's request to its reply.

pub(crate) mod interrupts;
pub(crate) mod replies;
pub(crate) mod requests;
pub(crate) mod tasks;
