//! What keeps clients' caches true.

mod claim_watches;
pub(crate) mod serving;
pub(crate) mod watches;
