//! The limits that keep one user from slowing the others, and what the servers report about each user.

use serde::{Deserialize, Serialize};

use crate::FileId;
use crate::counters::Traffic;

/// The uid of root. Daemons and administrative commands also act as this user.
pub const ROOT: u32 = 0;

/// A limit that a user has run into, least serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// The port refused a connection.
    #[error("too many connections")]
    Connections,
    /// The port dropped a connection.
    #[error("connections that send or read too slowly")]
    SlowPeer,
    /// A mount sends the user's requests again, so that they wait there and not in memory that all users share.
    #[error("too many requests that wait for the user's turn")]
    Backlog,
    /// A guest asked for something that its capability does not allow.
    #[error("requests that its capability does not allow")]
    Denied,
    /// A server keeps having to heal the user's new writes. An honest guest also skips a server that is slow.
    #[error("writes that keep leaving out a server, which is either slow or being starved on purpose")]
    Withheld,
    /// Writes to one chunk wait until it has been compacted.
    #[error("too many overlapping writes in one chunk, which waits to be compacted")]
    Overlaps,
    /// The user's unfinished records are settled less often, because each time interrupts other users' writes.
    #[error("writes left unfinished again and again")]
    Abandoned,
    /// Writes to one chunk or group wait until earlier ones are marked or settled.
    #[error("too many unfinished writes")]
    Unfinished,
}

/// A limit, and where a user ran into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LimitHit {
    /// The limit.
    pub limit: Limit,
    /// The file that is most to blame, if the limit concerns files.
    pub file: Option<FileId>,
}

/// What one user has cost a storage server over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserLoad {
    /// The user's reads and writes.
    pub traffic: Traffic,
    /// The time that the server's thread spent on the user's requests, refused ones included.
    pub busy_micros: u64,
    /// Requests and connections that were refused.
    pub refusals: u64,
    /// The most serious limit that the user ran into.
    pub hit: Option<LimitHit>,
    /// The file that had most of the requests, and by how many it leads: see [`Self::add_file`].
    pub file: Option<(FileId, u64)>,
}

impl UserLoad {
    /// Adds the load of another period, or of another server.
    pub fn add(&mut self, more: &Self) {
        self.traffic += more.traffic;
        self.busy_micros = self.busy_micros.saturating_add(more.busy_micros);
        self.refusals = self.refusals.saturating_add(more.refusals);
        self.hit = self.hit.max(more.hit);
        more.file.into_iter().for_each(|(file, requests)| self.add_file(file, requests));
    }

    /// Counts requests for a file, by the Boyer-Moore majority vote. That needs no table of files, and is sure to
    /// name a file that had more than half of the requests.
    pub fn add_file(&mut self, file: FileId, requests: u64) {
        self.file = Some(match self.file {
            Some((leader, lead)) if leader == file => (leader, lead.saturating_add(requests)),
            Some((leader, lead)) if lead >= requests => (leader, lead - requests),
            Some((_, lead)) => (file, requests - lead),
            None => (file, requests),
        });
    }
}
