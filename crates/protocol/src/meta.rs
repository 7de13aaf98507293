//! The envelope of every request to the metadata service, and the requests that concern the service itself:
//! where it is, who votes, and how it is first formed.
//!
//! Every node answers an [`Ask`], if only to say where the voters are.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use layout::Code;
use serde::{Deserialize, Serialize};

use crate::backup::{
    BackupKept, BackupView, BeginBackup, CopyInfo, LogPage, ReadBackup, ReadLog, RenewBackup, Row,
};
use crate::history::{Era, RecoveryId};
use crate::mounts::{
    AcknowledgeEviction, Evict, Eviction, Introduce, JobLoad, ListJobs, ListMounts, MountStatus, ReportDeath,
};
pub use crate::nodes::{AddressError, ClusterId, MIN_DOMAINS, Voter};
use crate::status::{GetSummary, Status};
use crate::timelines::{Checkpoint, ListCheckpoints};
use crate::{ProcessId, ServerId, cluster, namespace};

/// Names a request across its retries.
///
/// A client has at most one request in each slot, so the service need remember only one answer for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    /// Who asks, named at random.
    pub client: u64,
    /// One of its slots.
    pub slot: u32,
    /// Rises with each request in that slot.
    pub sequence: u64,
}

/// Where a cluster's metadata service is to be found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// The cluster.
    pub cluster: ClusterId,
    /// The last `stripeline recover`.
    pub recovery: RecoveryId,
    /// The era.
    pub era: Era,
    /// Rises whenever the voters change, within an era.
    pub version: u64,
    /// The voters.
    pub voters: Vec<Voter>,
}

impl Directory {
    /// Names this directory without listing it.
    pub fn edition(&self) -> Edition {
        Edition { cluster: self.cluster, recovery: self.recovery, era: self.era, version: self.version }
    }
}

/// Names a [`Directory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// Its cluster.
    pub cluster: ClusterId,
    /// Its last `stripeline recover`.
    pub recovery: RecoveryId,
    /// Its era.
    pub era: Era,
    /// Its version.
    pub version: u64,
}

impl Edition {
    /// Whether `other` is a later directory of the same cluster.
    pub fn is_before(self, other: Self) -> bool {
        let rank = |it: Self| (it.recovery, it.era, it.version);
        self.cluster == other.cluster && rank(self) < rank(other)
    }
}

/// A message to a node's metadata port.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// The directory that the asker has. A node of another cluster does nothing that it asks.
    pub knows: Option<Edition>,
    /// The last stamp that came with an answer about names. A service that lacks it has forgotten what it told the asker.
    pub seen: Option<crate::history::Stamp>,
    /// What it wants.
    pub question: Question,
}

/// What can be asked of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every question is a call, so a box would save nothing")]
pub enum Question {
    /// Whether it leads, and if not, who does.
    Locate,
    /// The same, from a node that introduces itself.
    Greet(Greeting),
    /// Which node and process it is. The reply is a [`Process`].
    Identify,
    /// To get ready to vote. The reply, if it can, is the node, its voter id, whether that voter has a past, and
    /// whether it has seen its group seat several voters.
    Enlist,
    /// To form a cluster, or to say how far that has got. The reply is a [`FormatProgress`].
    Format(Format, crate::cluster::WantSpareSeats),
    /// A request for the leader.
    Call(RequestId, Request),
    /// The last stamp that its storage server was given. The reply is an `Option<Stamp>`.
    LastStamp,
    /// What it knows and holds of the service. The reply is a [`NodeReport`].
    Inspect,
    /// To bring its backup up to date, or make one. It then sends a [`BackupKept`].
    KeepBackup,
    /// The bytes of its backup file from this offset, or some of them. There are none at the end.
    FetchBackup(u64),
    /// Where voters have lately been heard from. The reply is the same news from the node that was asked.
    Addresses(Vec<VoterAddress>),
    /// To get rid of a voter that the leader cannot use, and make a new one. The reply is as for `Enlist`.
    Renew {
        /// The voter's id.
        voter: u64,
        /// Whether it holds a forgotten history, so that its files must be kept.
        has_diverged: bool,
    },
    /// To stop waiting for the voters with these ids, which an operator says are lost. The reply is empty.
    GiveUp(Vec<u64>),
    /// Like `Enlist`, from a leader that has just shown that it has a quorum without this node. Only then may the node set a
    /// damaged voter aside.
    EnlistAnew,
    /// To send these bytes back. See [`padding`].
    Echo(Bytes),
    /// Whether the node at this address echoes [`padding`] over a new connection. The reply is a `bool`.
    Probe(String),
}

/// Enough bytes to fill a jumbo frame. A route with a wrong MTU passes handshakes and heartbeats, but neither these nor fragments.
pub fn padding() -> Bytes {
    Bytes::from_static(&[0; 10_000])
}

/// Where a voter has lately been heard from. Nodes pass this on, so that voters which have moved find one another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoterAddress {
    /// The voter's id.
    pub voter: u64,
    /// Where it said that it listens.
    pub address: String,
    /// How much longer that may be believed. Later news has more time left, so no two clocks need agree.
    pub time_to_live: Duration,
}

/// What one node knows and holds of the metadata service. It needs no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// Its directory, if it belongs to a cluster.
    pub directory: Option<Directory>,
    /// Whether it leads.
    pub leads: bool,
    /// Its voter's id and copy, if it has one.
    pub voter: Option<(u64, CopyInfo)>,
    /// The backup that it keeps, if any.
    pub backup: Option<CopyInfo>,
    /// The addresses of the servers that it has shared a group with.
    pub peers: Vec<String>,
    /// Whether its voter hears from a majority, but too many of those have restarted to go on without the rest.
    pub awaits_voters: bool,
    /// What else its `voter` folder holds, or may.
    pub leftovers: Option<Leftovers>,
    /// When its storage server last took a stamp from a new leader, by the node's own clock. It is zero if that is unknown.
    pub led_since: crate::Timestamp,
    /// What that clock reads now.
    pub now: crate::Timestamp,
}

/// Files in a node's `voter` folder that no voter runs on. They may be the only copy of some changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leftovers {
    /// The node cannot use the folder, for this reason.
    Unreadable(String),
    /// An earlier voter's files were set aside to make room for a new one.
    SetAside,
}

impl fmt::Display for Leftovers {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreadable(why) => write!(out, "cannot use its `voter` folder: {why}"),
            Self::SetAside => write!(out, "has set a copy of the metadata aside, as `voter/damaged-N.*`"),
        }
    }
}

/// A request for the leader, by the module that serves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "a request is decoded, served and dropped, and never kept in numbers"
)]
pub enum Request {
    /// About the service itself.
    Service(ServiceRequest),
    /// About servers and groups.
    Cluster(cluster::Request),
    /// About names, leases and locks, with the user who asks. A change that a client makes for a caller has an origin.
    Namespace(namespace::Credentials, namespace::Request, Option<namespace::Origin>),
}

impl From<ServiceRequest> for Request {
    fn from(request: ServiceRequest) -> Self {
        Self::Service(request)
    }
}

impl From<cluster::Request> for Request {
    fn from(request: cluster::Request) -> Self {
        Self::Cluster(request)
    }
}

impl From<namespace::Request> for Request {
    fn from(request: namespace::Request) -> Self {
        Self::Namespace(namespace::Credentials::ROOT, request, None)
    }
}

/// What a node says to an [`Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The node's directory, unless the asker has it or a later one.
    pub directory: Option<Directory>,
    /// Where the service was in its history, if it has answered a request about names.
    pub stamp: Option<crate::history::Stamp>,
    /// The file system's time, as the node has it.
    pub time: crate::Timestamp,
    /// What became of the question.
    pub verdict: Verdict,
    /// The encoded reply, if the verdict says that one follows.
    pub reply: Bytes,
}

/// What became of a question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// This node leads, and its reply follows.
    Leading,
    /// The question was for this node alone, and its reply follows.
    Answered,
    /// This node does not lead.
    Elsewhere {
        /// Who did, when it last heard.
        leader: Option<String>,
    },
    /// This node belongs to no cluster.
    Blank {
        /// The metadata node that would form one.
        founder: Option<String>,
    },
    /// This node belongs to another cluster.
    Foreign(ClusterId),
    /// The question made no sense, or is not for the asker to ask.
    Rejected(String),
    /// The asker is a mount that has been evicted: see [`crate::mounts`].
    Evicted,
}

/// A running metadata node or storage server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// The name of its directory.
    pub node: ServerId,
    /// This run.
    pub id: ProcessId,
}

/// A node introduces itself: so that it can be counted if it is blank, and followed if it is not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// The node.
    pub from: Voter,
    /// Its failure domain.
    pub domain: String,
    /// Its cluster, if it has one.
    pub directory: Option<Directory>,
}

/// Creates a file system. It is sent again and again until it is done or refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format {
    /// The name of the new cluster. It tells this format from any other.
    pub cluster: ClusterId,
    /// How many storage servers to wait for.
    pub servers: u32,
    /// The erasure code, if not the default.
    pub code: Option<Code>,
}

/// What a format still waits for, if anything.
pub type FormatProgress = Result<Option<Waiting>, FormatError>;

/// What a format is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// No blank metadata node has answered.
    MetadataNode,
    /// Too few storage servers have come.
    Servers {
        /// How many have.
        seen: u32,
        /// How many must.
        wanted: u32,
    },
    /// The groups and the voters are being chosen.
    Forming,
}

impl fmt::Display for Waiting {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MetadataNode => write!(out, "waiting for a metadata node"),
            Self::Servers { seen, wanted } => write!(out, "waiting for storage servers: {seen} of {wanted}"),
            Self::Forming => write!(out, "choosing groups and voters"),
        }
    }
}

/// A file system that has just been created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formatted {
    /// Its name.
    pub cluster: ClusterId,
    /// Its first voters.
    pub voters: Vec<Voter>,
}

/// Why a format was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FormatError {
    /// A node has a file system already.
    #[error(
        "already formatted: {address} belongs to file system {cluster}; if that does not start, \
         `stripeline status` says why; for a second file system, use other directories and addresses"
    )]
    Belongs {
        /// The node.
        address: String,
        /// Its file system.
        cluster: ClusterId,
    },
    /// These servers cannot make such a file system.
    #[error("cannot format: {0}")]
    Impossible(String),
}

crate::calls! {
    /// Every request to the leader about the service itself.
    pub enum ServiceRequest {
        Volunteer => (),
        Counters => BTreeMap<String, u64>,
        BeginBackup => BackupView,
        ReadBackup => Option<Vec<Row>>,
        BackupKept => (),
        CountersByUser => BTreeMap<u32, u64>,
        RenewBackup => Option<BackupView>,
        ReadLog => Option<LogPage>,
        Introduce => bool,
        ListMounts => Vec<MountStatus>,
        ListJobs => Vec<JobLoad>,
        Evict => Eviction,
        AcknowledgeEviction => (),
        GetSummary => Status,
        ReportDeath => (),
        ListCheckpoints => Vec<Checkpoint>,
    }
}

/// A metadata node is up and would like to vote. It says so every few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volunteer {
    /// Where it listens.
    pub address: String,
    /// Which build it is.
    pub build: String,
}

/// Asks how many requests of each kind the leader's process has served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counters;

/// Asks how many namespace requests the leader's process has served for each uid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountersByUser;
