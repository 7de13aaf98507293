//! The kernel's cached file size.

pub(crate) mod copies;
pub(crate) mod kept_sizes;
pub(crate) mod refresh;
pub(crate) mod resizes;
pub(crate) mod rises;
pub(crate) mod rollbacks;
