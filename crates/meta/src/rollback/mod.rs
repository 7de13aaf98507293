//! Noticing that the metadata has gone back in time.

pub(crate) mod history;
pub(crate) mod witnesses;
