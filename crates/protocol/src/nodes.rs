//! What names a cluster and its nodes.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// The fewest failure domains that a file system needs. The metadata service has at least this many voters,
/// because their number must be even, and a majority must outlive any one storage server.
pub const MIN_DOMAINS: usize = 4;

/// A file system, named at random when it is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

/// A node that votes, or might.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Voter {
    /// Where it listens.
    pub address: String,
    /// Which storage server it is. A metadata node has none.
    pub server: Option<ServerId>,
}

/// Why a node may not run at the address that it advertises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AddressError {
    /// Another process runs on a copy of its directory.
    #[error(
        "node {node} already runs at {address}, so one of the two directories is a copy of the other; run only \
         the one that was in use last, and give a new node an empty directory"
    )]
    Copy {
        /// The name that both have.
        node: ServerId,
        /// Where the other process listens.
        address: String,
    },
    /// Another node answers at its address.
    #[error("{address} is the address of node {node}, which is running; correct --listen or --advertise")]
    Taken {
        /// The other node.
        node: ServerId,
        /// The address that both advertise.
        address: String,
    },
    /// Nothing answers at its address.
    #[error("the metadata service cannot reach it at {address}; check --advertise and the firewall")]
    Unreachable {
        /// The address that it advertises.
        address: String,
    },
}
