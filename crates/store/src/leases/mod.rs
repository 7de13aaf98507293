//! What keeps clients' caches true.

pub(crate) mod serving;
pub(crate) mod watches;
