//! What keeps clients' caches true.

pub(crate) mod read_leases;
pub(crate) mod serving;
pub(crate) mod watches;
