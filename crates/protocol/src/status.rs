//! The cluster as an administrator sees it.

use std::collections::BTreeMap;
use std::fmt;

use layout::Code;
use serde::{Deserialize, Serialize};

use crate::counters::{Space, Traffic};
use crate::users::LimitHit;
use crate::{FileId, ServerId};

/// How the cluster is doing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The verdict.
    pub health: Health,
    /// What is wrong or slow, worst first, as sentences that name the server.
    pub findings: Vec<String>,
    /// Whether so many members of a group are silent virtual machines that a forced removal needs `--trust-clocks`.
    pub may_be_frozen: bool,
    /// Whether so few servers are up that no removal would be accepted, even by force.
    pub refuses_force: bool,
    /// The erasure code of new files, once the cluster is formatted.
    pub code: Option<Code>,
    /// The code of their first chunk, if that differs.
    pub first_code: Option<Code>,
    /// Every code that has groups, and how many.
    pub groups_by_code: Vec<(Code, usize)>,
    /// How many groups there are.
    pub groups: usize,
    /// Those that can be read and written, but await healing.
    pub degraded_groups: usize,
    /// Those with too few members up to be written.
    pub unavailable_groups: usize,
    /// Healing, rebuilding and rebalancing.
    pub rebuild: Rebuild,
    /// Every storage server, by address.
    pub servers: Vec<ServerStatus>,
    /// The clients that moved data in the last few seconds, busiest first.
    pub clients: Vec<ClientStatus>,
    /// The users that were busy in the last few seconds or lately ran into a limit, busiest first.
    pub users: Vec<UserStatus>,
    /// The servers' bandwidth in all, once a second, oldest first.
    pub history: Vec<Bandwidth>,
    /// The address of the metadata service's leader.
    pub leader: String,
    /// The addresses of its voters.
    pub voters: Vec<String>,
    /// The build of each metadata node that this leader has heard from, by address.
    pub metadata_builds: BTreeMap<String, String>,
    /// Whether every voter answers the leader and has caught up with it.
    pub voters_whole: bool,
    /// The latest backup that this leader has made by itself.
    pub backup: Option<crate::backup::BackupStatus>,
    /// The requests that this leader has served, by kind.
    pub requests: BTreeMap<String, u64>,
}

/// Asks for the status on behalf of an ordinary user. It lists no clients, users or past traffic, and callers share one roll call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSummary;

/// The verdict on a cluster or a group, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every server that has a seat is caught up, and nothing awaits healing or moving.
    Ok,
    /// Everything can be read and written.
    Degraded,
    /// Some calls must wait.
    Unavailable,
}

/// Progress since the cluster was last whole, or since the leader changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rebuild {
    /// Seats whose new member is still being filled.
    pub seats_filling: usize,
    /// Seats that are yet to be moved.
    pub seats_waiting: usize,
    /// Bytes healed so far.
    pub done_bytes: u64,
    /// Bytes that members know they lack, and an estimate for the seats that are yet to be moved.
    pub remaining_bytes: u64,
    /// Bytes healed in a second, lately.
    pub bytes_per_second: u64,
}

/// One storage server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Who it is.
    pub id: ServerId,
    /// Where it listens.
    pub address: String,
    /// Its failure domain.
    pub domain: String,
    /// The build that it last ran.
    pub build: String,
    /// What it is doing.
    pub state: ServerState,
    /// The groups in which it has a seat.
    pub seats: usize,
    /// The groups that it has left, and is still a source for.
    pub former_seats: usize,
    /// Whether it is down, and some group cannot recover until it returns or `server remove --force` declares it lost.
    pub awaited: bool,
    /// Whether an operator has removed it. It is listed until no group names it.
    pub removed: bool,
    /// Whether it is down, and has said that it is opening its records.
    pub starting: bool,
    /// How many more seconds it is in maintenance, if it is.
    pub maintenance_seconds: Option<u64>,
    /// Whether it votes in the metadata service.
    pub votes: bool,
    /// Its disk, when it last reported.
    pub space: Space,
    /// Whether its disk is nearly full.
    pub full: bool,
    /// Whether it counts as down because its disk has stopped answering.
    pub hung: bool,
    /// Whether it is far behind its peers, by latency or by throughput.
    pub slow: bool,
    /// Whether it still has space to give back.
    pub freeing: bool,
    /// The bytes of fragments that it lacks.
    pub wanted_bytes: u64,
    /// Its fragments with a bad block that await healing.
    pub damaged_fragments: u64,
    /// What it has done in the last few seconds.
    pub rates: Rates,
    /// What it has done since it started.
    pub traffic: Traffic,
    /// The address that it had, if another directory has been started there in its place.
    pub displaced_from: Option<String>,
}

/// What `server remove --force` would answer now. All advice to force a server out comes from this.
#[derive(Clone, Copy, Debug)]
pub struct ForceAdvice {
    /// See [`Status::may_be_frozen`].
    pub may_be_frozen: bool,
    /// See [`Status::refuses_force`].
    pub is_refused: bool,
}

impl ForceAdvice {
    /// What to run for a server that is gone for good, or for each of several.
    pub fn command(self, server: Option<ServerId>) -> String {
        let server = server.map(|id| format!(" {id}")).unwrap_or_default();
        match self {
            Self { is_refused: true, .. } => "the steps in `stripeline salvage --help`".to_owned(),
            Self { may_be_frozen: true, .. } => {
                format!("`stripeline server remove{server} --force --trust-clocks`")
            }
            Self { .. } => format!("`stripeline server remove{server} --force`"),
        }
    }
}

/// What `status`, `fsck` and the log say of an [awaited](ServerStatus::awaited) server.
pub fn awaited_advice(id: ServerId, address: &str, force: ForceAdvice) -> String {
    format!(
        "server {id} ({address}) is awaited: it may have the only proof that a write was acknowledged, so some calls or \
         repairs wait for it. Start it again with its disk, or if that is lost for good switch it off and run {}. \
         That can lose acknowledged writes if another server's disk was also lost or put back to an older copy",
        force.command(Some(id))
    )
}

/// What a storage server is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerState {
    /// It has all that it should.
    Up,
    /// It is catching up with its groups.
    Joining,
    /// It lacks fragments, which are being healed.
    Healing,
    /// It does not answer, and still has seats.
    Down,
    /// It sends heartbeats, but none of its peers can connect to it.
    Unreachable,
    /// It does not answer, and other servers have its seats.
    Replaced,
    /// Its data is being moved off.
    Draining,
    /// Nothing depends on it any more, and it can be switched off.
    Drained,
}

/// Traffic for each second, and mean latencies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates {
    /// Bytes stored for clients.
    pub write_bytes: u64,
    /// Bytes read for clients.
    pub read_bytes: u64,
    /// Bytes healed.
    pub heal_bytes: u64,
    /// Fragments stored for clients.
    pub writes: u64,
    /// Reads served to clients.
    pub reads: u64,
    /// The mean time of a write.
    pub write_micros: u64,
    /// The mean time of a read.
    pub read_micros: u64,
}

/// One client machine, summed over the servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientStatus {
    /// Its address, without a port.
    pub address: String,
    /// What it has done in the last few seconds.
    pub rates: Rates,
}

/// One user, summed over the servers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UserStatus {
    /// The user.
    pub uid: u32,
    /// The user's reads and writes in the last few seconds.
    pub rates: Rates,
    /// The share of a storage server's time that the user took, on the server where it was greatest.
    pub busy_percent: u64,
    /// Requests to the metadata service in a second.
    pub metadata_requests: u64,
    /// Requests and connections that were refused in a second.
    pub refusals: u64,
    /// The file that had most of the user's requests. Its id is its inode number.
    pub file: Option<FileId>,
    /// The last limit that the user ran into, if that was lately.
    pub hit: Option<LimitHit>,
}

/// Bytes of fragments in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bandwidth {
    /// Stored for clients.
    pub write_bytes: u64,
    /// Read for clients.
    pub read_bytes: u64,
    /// Healed.
    pub heal_bytes: u64,
}

impl Status {
    /// What to advise about servers that are gone for good.
    pub fn force(&self) -> ForceAdvice {
        ForceAdvice { may_be_frozen: self.may_be_frozen, is_refused: self.refuses_force }
    }

    /// Whether a storage server leads because no metadata node can. Where only four servers vote, none is meant to.
    pub fn lacks_metadata_node(&self) -> bool {
        self.servers.iter().filter(|server| server.votes).count() > crate::nodes::MIN_DOMAINS
            && self.servers.iter().any(|server| server.address == self.leader)
    }

    /// The servers' disks in all, but for those that nothing is kept on any more.
    pub fn space(&self) -> Space {
        let present = self.servers.iter().filter(|server| server.state != ServerState::Replaced);
        present.fold(Space::default(), |sum, server| Space {
            used: sum.used.saturating_add(server.space.used),
            free: sum.free.saturating_add(server.space.free),
            total: sum.total.saturating_add(server.space.total),
        })
    }
}

impl Space {
    /// How much the server has taken of what it can have. What others keep on the disk counts as neither.
    pub fn percent_full(&self) -> u64 {
        (u128::from(self.used) * 100 / (u128::from(self.used) + u128::from(self.free)).max(1)) as u64
    }

    /// Whether a rebuild may put so many more bytes on the disk. The last twentieth is left to applications.
    pub fn has_room_to_rebuild(&self, bytes: u64) -> bool {
        self.lack_to_rebuild(bytes) == 0
    }

    /// How many more bytes would have to be free for that.
    pub fn lack_to_rebuild(&self, bytes: u64) -> u64 {
        self.lack_to_leave_one_part_in(20, bytes)
    }

    /// Likewise for the records that one more loss would destroy. Those may take half of that twentieth.
    pub fn has_room_to_rescue(&self, bytes: u64) -> bool {
        self.lack_to_leave_one_part_in(40, bytes) == 0
    }

    fn lack_to_leave_one_part_in(&self, parts: u64, bytes: u64) -> u64 {
        bytes.saturating_add(self.used.saturating_add(self.free) / parts).saturating_sub(self.free)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for ServerState {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{self:?}").to_lowercase())
    }
}
