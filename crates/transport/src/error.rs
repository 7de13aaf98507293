//! Why a call failed.

use std::io;

use crate::Service;

/// Why a call failed. Only after [`Error::Lost`] may the request have been handled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum Error {
    /// No connection could be made.
    #[error("cannot reach {address}: {reason}")]
    Unreachable { address: String, reason: String },
    /// The connection ended before the reply came.
    #[error("lost the connection to {address}: {reason}")]
    Lost { address: String, reason: String },
    /// The two ends do not hold the same key.
    #[error("{address} has a different cluster key; give every node the same key file")]
    WrongKey { address: String },
    /// The caller is a guest, and its user has all the connections that the server allows.
    #[error("{address} allows this user no more connections; run fewer processes with the preload library")]
    TooManyConnections { address: String },
    /// The two ends speak different versions.
    #[error("{address} speaks wire version {theirs} and this program {ours}; run the same release on both")]
    Version { address: String, ours: u16, theirs: u16 },
    /// The node does not offer the service, or not to guests.
    #[error("{address} does not offer the {service} service to this caller; check the address")]
    NoService { address: String, service: Service },
    /// Some other program answered.
    #[error("{address} is not a Stripeline node; check the address")]
    Stranger { address: String },
    /// The request is over the limits.
    #[error("a message for {address} is too large to send")]
    TooLarge { address: String },
}

impl Error {
    /// Whether trying again is pointless until a person changes something.
    pub fn is_permanent(&self) -> bool {
        !matches!(self, Self::Unreachable { .. } | Self::Lost { .. } | Self::TooManyConnections { .. })
    }

    /// The node that was called.
    pub fn address(&self) -> &str {
        match self {
            Self::Unreachable { address, .. }
            | Self::Lost { address, .. }
            | Self::WrongKey { address }
            | Self::TooManyConnections { address }
            | Self::Version { address, .. }
            | Self::NoService { address, .. }
            | Self::Stranger { address }
            | Self::TooLarge { address } => address,
        }
    }
}

pub(crate) fn malformed(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
