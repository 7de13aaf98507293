//! Framed, authenticated, multiplexed calls between nodes. It knows nothing of what they say.
//!
//! One port serves several [`Service`]s, and a [`Link`] is one connection to one of them, so Raft,
//! metadata and data never queue behind one another. Each end of a connection is one task, however many
//! calls are in flight, and an idle connection has no timer, no traffic and no buffers.

mod cipher;
mod error;
mod frame;
mod handshake;
#[cfg(test)]
mod hostile_frames;
mod inbox;
mod key;
mod link;
mod outbox;
mod relay;
mod server;
mod silence;

use std::fmt;

use bytes::Bytes;

pub use error::Error;
pub use frame::{MAX_BULK, MAX_HEAD};
pub use handshake::WIRE_VERSION;
pub use key::{BadKey, ClusterKey, Credential, MAX_CLAIM};
pub use link::{Link, Pending, Relays, ReplySink, Ticket};
pub use relay::TunnelPermit;
pub use server::{Caller, Endpoint, Handler, Handshakes, Limit, Progress, Reservation, Responder, serve};

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Records. The only service that a guest may call.
    Store = 1,
    /// Names, groups and locks.
    Meta = 2,
    /// The voters' own traffic.
    Raft = 3,
    /// A tunnel to another node. The storage service permits it, and its accounts are charged.
    Relay = 4,
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Store => "storage",
            Self::Meta => "metadata",
            Self::Raft => "Raft",
            Self::Relay => "relay",
        })
    }
}

/// A request or a reply.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Message {
    /// What it says: at most [`MAX_HEAD`] bytes. It is always encrypted.
    pub head: Bytes,
    /// File data, kept apart from the head so that it is not copied: at most [`MAX_BULK`] in all. They arrive as one part, or none.
    /// To and from the storage service it is authenticated, but encrypted only if the cluster key says so.
    pub bulk: Vec<Bytes>,
}

impl Message {
    /// A message with no bulk.
    pub fn new(head: impl Into<Bytes>) -> Self {
        Self { head: head.into(), bulk: Vec::new() }
    }

    /// The length of the bulk.
    pub fn bulk_len(&self) -> usize {
        self.bulk.iter().map(Bytes::len).sum()
    }

    /// The bulk in one piece. It is not copied if the message was received.
    pub fn into_bulk(mut self) -> Bytes {
        match self.bulk.len() {
            0 | 1 => self.bulk.pop().unwrap_or_default(),
            _ => self.bulk.concat().into(),
        }
    }

    fn fits(&self) -> bool {
        self.head.len() <= MAX_HEAD && self.bulk_len() <= MAX_BULK
    }
}
