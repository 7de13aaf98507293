//! What `status`, `df` and `top` show.

pub(crate) mod capacity;
pub(crate) mod faults;
pub(crate) mod findings;
pub(crate) mod misconfiguration;
pub(crate) mod status;
pub(crate) mod users;
