//! How nodes find one another and form a cluster.

pub(crate) mod addresses;
pub(crate) mod format;
pub(crate) mod greeter;
pub(crate) mod lobby;
pub(crate) mod rendezvous;
