//! What voters say to one another.

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};

use crate::snapshot::Page;
use crate::types::{LogId, SnapshotMeta, Types, Vote, VoterId};

#[derive(Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub to: VoterId,
    pub from: VoterId,
    /// Where the sender is.
    pub address: String,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Body {
    Summary,
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TakeOver(TransferLeaderRequest<Types>),
    Page(Page),
    Install {
        transfer: u64,
        pages: u64,
        vote: Vote,
        meta: SnapshotMeta,
    },
    Muster,
    Headroom,
    /// Asks for the voter's vote, whether or not it is proven.
    Poll,
    Clear(Clearance),
}

/// A leader's word to one run of a voter that no later leader had been elected when that run began.
#[derive(Serialize, Deserialize)]
pub(crate) struct Clearance {
    pub run: u64,
    /// The end of the leader's log, which is an entry of the leader's own.
    pub last: LogId,
}
