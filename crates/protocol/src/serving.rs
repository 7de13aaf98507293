//! The serving lease, without which a storage server answers no read or write.
//!
//! A group normally goes on without a member only once too few are left in the old epoch to serve a read. A forced
//! removal skips that, so a server that was only cut off must have stopped by itself. It therefore serves for [`TERM`]
//! after it last asked for its lease and got it, from either of two sources:
//!
//! | source | when | what it shows |
//! |---|---|---|
//! | The metadata leader, on heartbeats | always | The server is in the latest [`PeerList`], and has heard of its groups' epochs. |
//! | More than half of its [`PeerList`] | while the leader is silent | They have heard of no later list. |
//!
//! A forced removal commits a list without the leaver, waits until half of every earlier list hold a later one, and then
//! waits for [`FORCE_WAIT`]. Neither source can renew the lease by then. `testing/model/serving.cc` checks these rules.
//!
//! A leader may have been deposed, or a restored service may run beside it, so its word alone is not enough. It numbers
//! [`Round`]s, and a round is *backed* once a majority of the voters and half of the servers have shown that they still
//! follow it. A heartbeat earns a lease when a round that began after its arrival is backed. So the lease comes with a
//! later reply, and rests on no clock but its holder's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::history::Era;
use crate::{At, Boot, ClientId, ServerId};

/// How long a lease lasts, from when it was asked for, by a clock that counts suspends.
pub const TERM: Duration = Duration::from_secs(8);
/// How long a forced removal waits for a lease to end. The margin is for clocks that run at different rates.
pub const FORCE_WAIT: Duration = Duration::from_millis(TERM.as_millis() as u64 * 11 / 10);

/// Orders [`PeerList`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PeerListId {
    /// A restored service's lists are later than all that it has forgotten.
    pub era: Era,
    /// Rises with each list.
    pub number: u64,
}

/// The servers that may hold a lease, and vouch for one another. A server keeps its list in memory only, so an old
/// disk brings back no old list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerList {
    /// Which list it is.
    pub id: PeerListId,
    /// Each server's present run, and its address.
    pub runs: BTreeMap<ServerId, (Boot, String)>,
    /// The mounts that no server may serve: see [`crate::mounts`].
    pub evicted: BTreeSet<ClientId>,
}

impl PeerList {
    /// Whether it names this run of a server, and not a copy's or an earlier one.
    pub fn includes(&self, server: ServerId, boot: Boot) -> bool {
        self.runs.get(&server).is_some_and(|(listed, _)| *listed == boot)
    }
}

/// One attempt of a leader to show that it still leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// As in [`crate::history::Stamp`].
    pub leadership: u64,
    /// Counts from 1 in each leadership.
    pub number: u64,
}

/// The lease's part of a heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// The last list that the service has sent to this run.
    pub list: Option<PeerListId>,
    /// The [`LeaseReply::round`] that the server had before it made this heartbeat.
    pub round: Round,
    /// Whether it has little or no lease left from the service. The leader then runs a round at once.
    pub is_urgent: bool,
}

/// The lease's part of the reply to a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseReply {
    /// The latest list, unless the server has it.
    pub list: Option<PeerList>,
    /// The latest round, for the next heartbeat to repeat.
    pub round: Round,
    /// The number of the latest round when this heartbeat arrived.
    pub arrived_in: u64,
    /// Each of the server's heartbeats that arrived in a round below this one has earned a lease.
    pub backed: u64,
    /// Whether every earlier list has lapsed, and the latest names this run. No other run of the server can then renew a lease.
    pub is_only_run: bool,
}

/// Asks a peer whether it knows a later list than this. It answers with that list, or else vouches for the asker.
/// A run that has had no list from the service refuses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vouch(pub PeerListId);

/// Answered once this epoch's member has got a lease that it asked for after the request arrived. So it had then been neither
/// forced out nor succeeded by a copy, whatever its clock says. See [`crate::quorum::needs_spare_reader`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProveLease(pub At);
