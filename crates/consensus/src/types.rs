//! The types with which `openraft` is instantiated.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use protocol::meta::{RequestId, Voter};
use serde::{Deserialize, Serialize};

use crate::runtime::HostRuntime;

/// A voter's engine, named at random when it is made. No id is ever given to a second one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VoterId(pub u64);

impl fmt::Display for VoterId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

/// What a leader writes in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Starts a tenure, whose number is this entry's index. The salt is random.
    Begin { salt: u64 },
    /// A batch of one command. Only in logs of disk formats up to 12.
    Command { tenure: u64, request: Option<RequestId>, command: Bytes },
    /// Commands, which are ignored unless their tenure is still the latest.
    Batch { tenure: u64, commands: Vec<(Option<RequestId>, Bytes)> },
}

/// The answer to each of an entry's commands, in order. It is empty if they were ignored.
pub(crate) type Answers = Vec<Option<Bytes>>;

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Begin { .. } => write!(out, "begin"),
            Self::Command { command, .. } => write!(out, "a command of {} bytes", command.len()),
            Self::Batch { commands, .. } => write!(out, "{} commands", commands.len()),
        }
    }
}

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Step,
        R = Answers,
        NodeId = VoterId,
        Node = Voter,
        AsyncRuntime = HostRuntime,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// Why a voter gave no reply.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Silence {
    #[error("no such voter is there")]
    Stranger,
    #[error("it has granted that ballot before")]
    AlreadyGranted,
    #[error("{0}")]
    Failed(String),
    #[error("it has restarted, and no leader has vouched for it yet")]
    Unproven,
    #[error("its log contradicts this one")]
    Contradicts,
    #[error("its disk is an old copy")]
    OldCopy,
}

impl Silence {
    pub fn failed(error: impl ToString) -> Self {
        Self::Failed(error.to_string())
    }
}
