//! What storage servers and administrators ask of the metadata service.

use layout::{Code, GroupId};
use serde::{Deserialize, Serialize};

pub use crate::counters::{Space, Traffic};
use crate::file_notes::RemindOfFiles;
use crate::history::Stamp;
pub use crate::ids::TombstoneCursor;
use crate::nodes::AddressError;
use crate::position::{Account, Position, RaiseFloors};
use crate::quorum::MemberState;
use crate::room::{Deletions, GetDeletions};
use crate::status::Status;
use crate::users::UserLoad;
use crate::{At, Boot, Epoch, FileId, Group, ProcessId, Seats, ServerId};

crate::calls! {
    /// Every request about servers and groups.
    pub enum Request {
        Register => Result<Option<Registered>, AddressError>,
        Heartbeat => Option<HeartbeatReply>,
        NewEpoch => Option<Group>,
        FetchGroups => Vec<Group>,
        GetStatus => Status,
        ReportFaults => (),
        Retire => Result<(), DrainError>,
        Remind => Result<Stamp, FileId>,
        RemindOfFiles => (),
        ListGroups => GroupList,
        SwitchCapabilities => (),
        AddCode => Result<(), CodeError>,
        RemoveCode => Result<(), CodeError>,
        SetCode => Result<(), CodeError>,
        AcceptLosses => u32,
        Salvage => (),
        AcceptDisks => Result<Vec<GroupId>, AcceptError>,
        GetDeletions => Deletions,
        Starting => (),
        RaiseFloors => (),
        SettleFiles => bool,
        ListSettled => Vec<(FileId, Epoch)>,
        Maintain => Result<(), MaintenanceError>,
        WantSpareSeats => (),
    }
}

/// Has each file's records in a group decided for good, up to an epoch that has ended, and their staged fragments freed.
/// The reply is whether that has succeeded. No epoch ends, so no writer is held up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettleFiles(pub Vec<(GroupId, FileId, Epoch)>);

/// From a settler: asks up to which epochs files are settled in its group, as far as the group may not have been told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSettled(pub GroupId);

/// A storage server has started. It trusts nothing on its disk until it has the answer.
///
/// Each group in which it has a seat gets a new epoch, with the member's `boot`, `address` and `joined` set.
/// The reply is `None` if the service has gone back since the server last heard from it. The server must then send
/// [`Remind`] first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    /// Who it is.
    pub server: ServerId,
    /// This run.
    pub boot: Boot,
    /// The process that it runs in, which is the one that must answer at its address.
    pub process: ProcessId,
    /// Which build it is, as `stripeline --version` says.
    pub build: String,
    /// Where it listens.
    pub address: String,
    /// Its failure domain.
    pub domain: String,
    /// Its disk.
    pub space: Space,
    /// The last stamp that it was given, unless its disk is new.
    pub seen: Option<Stamp>,
    /// The groups of which it holds a shard, each in the highest epoch that it has seen.
    pub shards: Vec<At>,
    /// Whether its machine is never frozen with its clocks stopped.
    #[serde(default)]
    pub trusts_clock: bool,
    /// Whether its disk is new, or is known to have lost commits. It may then have forgotten that it followed another service.
    #[serde(default)]
    pub is_blank: bool,
}

/// A storage server's process has begun to open its records, and will then register. It is waited for beyond the grace.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Starting {
    /// Who it is.
    pub server: ServerId,
    /// Only the first process is waited for, or one that keeps crashing as it starts would never be replaced.
    pub process: ProcessId,
}

impl Starting {
    /// How often it is repeated, until the records are open.
    pub const EVERY: std::time::Duration = std::time::Duration::from_secs(1);
}

/// Announces a planned stop, during which these servers are not replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Maintain {
    /// `None` is the whole cluster, which is never refused.
    pub servers: Option<Vec<ServerId>>,
    /// How long it lasts from now. Zero ends it.
    pub length: std::time::Duration,
}

/// Why a planned stop was refused. Nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MaintenanceError {
    /// No such server has registered.
    #[error("there is no server {0}; `stripeline status` lists them")]
    Unknown(ServerId),
    /// Too few of a group's members would be left.
    #[error(
        "that would stop writes: group {group} would be without {}; stop fewer servers at a time, bring back those that are \
         down, or end the maintenance of those that are back", missing.join(", ")
    )]
    WouldStopWrites {
        /// The first such group.
        group: GroupId,
        /// The addresses of its members that are named, in maintenance, down or not ready.
        missing: Vec<String>,
    },
    /// Too few voters would be left.
    #[error(
        "that would stop the metadata service: only {left} of its {all} voters would be left; stop fewer servers at a time"
    )]
    WouldStopVoters {
        /// How many would be left.
        left: usize,
        /// How many there are.
        all: usize,
    },
    /// Too few servers would be left to renew the [serving leases](crate::serving).
    #[error(
        "that would stop all reads and writes: they need half of the {all} storage servers, and only {left} would be left; stop fewer servers at a time"
    )]
    WouldStopLeases {
        /// How many would be left.
        left: usize,
        /// How many there are.
        all: usize,
    },
}

/// The reply to a [`Register`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registered {
    /// Every group in which it is a member or a former, and those of its shards that the service knows.
    pub groups: Vec<Group>,
    /// For it to keep.
    pub stamp: Stamp,
    /// See [`SwitchCapabilities`].
    pub capabilities_off: bool,
    /// The number of this run, and the floor of its disk.
    pub account: Account,
}

/// Lets the groups go on that wait because these servers' disks have gone back in time. The reply lists those groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptDisks(pub Vec<ServerId>);

/// Why old disks were not accepted. Nothing has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AcceptError {
    /// The server's groups can catch up without an operator, or must first hear a server that is down.
    #[error(
        "no group waits for an operator to accept the disk of server {0}; \
         start or remove the servers that are down, and then see `stripeline status`"
    )]
    NotNeeded(ServerId),
    /// Accepting a group's loss covers all its old disks, so the operator must name them all.
    #[error("server {0} shares a group with these and has an old disk too; name it as well")]
    NotNamed(ServerId),
}

/// Has every storage server refuse guests, or serve them again. Servers hear of it with their next heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SwitchCapabilities {
    /// Whether to refuse them.
    pub off: bool,
}

/// Makes groups of a code until there is one for each server, so that files can ask for that code.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddCode(pub Code);

/// Chooses the codes of new files, after making their groups. Existing files keep theirs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetCode {
    /// For every chunk, except as `first_code` says.
    pub code: Code,
    /// See [`layout::Layout::first_code`].
    pub first_code: Option<Code>,
}

/// Says whether the code of new files is to gain spare seats, as far as the cluster's size allows now or later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WantSpareSeats(pub bool);

impl WantSpareSeats {
    /// What a format gets that does not say. A code that is named is taken as it is.
    pub fn by_default(code: Option<Code>) -> Self {
        Self(code.is_none())
    }
}

/// Dissolves the groups of a code that no file or directory has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RemoveCode(pub Code);

/// Why the cluster cannot have a code, or do without one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CodeError {
    /// A group has one seat in each failure domain.
    #[error("the code {code} needs servers with room in {} failure domains, and there are {domains}", code.n())]
    TooFewDomains {
        /// The code.
        code: Code,
        /// How many domains have a server that can take seats.
        domains: usize,
    },
    /// Groups are made only while every server is accounted for.
    #[error("some servers are down or starting; try again once `stripeline status` shows them all up")]
    ServersDown,
    /// New files get it.
    #[error("new files get {0}; choose another with `stripeline code set` first")]
    IsDefault(Code),
    /// Something has it.
    #[error(
        "{code} is in use, by inode {inode} for one; run `stripeline migrate` and `stripeline trash empty` on the whole \
         mount, and close any deleted file that is still open"
    )]
    InUse {
        /// The code.
        code: Code,
        /// A file that has it, or a directory that gives it to new files.
        inode: FileId,
    },
    /// No layout can have it.
    #[error("{0}")]
    Impossible(String),
}

/// Tells a service that has gone back what a storage server remembers. A long list of tombstones takes several of
/// these. The reply to the last is the stamp to register with. An error names a file that one of the tombstones covers,
/// but that is in use again. The server must stay out until that file is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remind {
    /// The last stamp that the server was given.
    pub seen: Option<Stamp>,
    /// Its latest descriptor of each group that it is in or has left.
    pub groups: Vec<Group>,
    /// Its tombstones.
    pub tombstones: Vec<Tombstone>,
    /// The last that it was given.
    pub server_list: Option<crate::history::ServerList>,
}

/// Asks which groups there are. Their ids have gaps after a restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGroups;

/// The reply to [`ListGroups`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupList {
    /// In order.
    pub ids: Vec<GroupId>,
    /// How many more were made after the service's backup, and have no member that has reported since the restore.
    pub unreported: u32,
    /// The present era, if it began with a restore that no [check](crate::namespace::ConcludeCheck) has followed yet.
    pub unchecked_era: Option<crate::history::Era>,
    /// The last era in which these tables had such a check.
    pub checked_era: crate::history::Era,
    /// Whether entries of the trash wait for a [release](crate::namespace::ReleaseTrash).
    pub is_trash_held: bool,
}

/// A server's report. The service holds the reply for up to a second, unless it has news or wants a fresh
/// report, so the next heartbeat should follow the reply at once.
///
/// The reply is `None` if this is not the run that registered last: it must register again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Who it is.
    pub server: ServerId,
    /// This run.
    pub boot: Boot,
    /// The [`HeartbeatReply::roll_call`] that it had before it made this report.
    pub roll_call: u64,
    /// Its disk.
    pub space: Space,
    /// Whether its disk has stopped answering. The service then treats it as a server that is silent.
    pub disk_hung: bool,
    /// The groups in which it has a seat.
    pub seats: Vec<SeatReport>,
    /// The groups that it has left, and still keeps fragments for.
    pub former_seats: Vec<At>,
    /// The tombstones that it has.
    pub tombstones: TombstoneCursor,
    /// Those that are on its disk, and whose files no client still caches under its lease.
    pub enforced_tombstones: TombstoneCursor,
    /// Whether it has records of deleted files or of former seats still to free.
    pub freeing: bool,
    /// How many bytes it must free before [`Space::free`] rises above zero.
    pub deficit: u64,
    /// What it has done in this run.
    pub traffic: Traffic,
    /// What it has done since its last heartbeat for the busiest client machines, by address.
    pub clients: Vec<(String, Traffic)>,
    /// The same for the busiest users and those that ran into a limit, by uid.
    pub users: Vec<(u32, UserLoad)>,
    /// Whether it refuses overwrites until their chunks have been compacted.
    pub needs_compaction: bool,
    /// Whether its disk has no room left but what deleting needs.
    pub exhausted: bool,
    /// The last stamp that it was given.
    pub seen: Stamp,
    /// The last server list that this run has put on disk.
    pub stored: crate::history::ServerListId,
    /// Some of the bars that stand here, so that the service can end those that it has forgotten.
    pub bars: Vec<(crate::FileId, crate::Generation)>,
    /// Other leaders' stamps, from the peers that it has caught up from. They may show a restore that its own does not.
    pub peer_stamps: Vec<Stamp>,
    /// Renews its serving lease.
    pub lease: crate::serving::LeaseRequest,
    /// Where its next page of [`HeartbeatReply::revocations`] starts.
    pub revocations_from: u64,
    /// Truncated files that it wants to compact: see [`HeartbeatReply::append_turns`].
    pub compacting: Vec<FileId>,
    /// The highest position that is on its disk.
    pub position: Position,
    /// Some of the routes for which it is a relay.
    pub relayed: Vec<BrokenRoute>,
}

/// A machine says that it cannot reach a node, which a relay can.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BrokenRoute {
    /// The machine's address, without a port.
    pub from: String,
    /// The node's address.
    pub to: String,
}

/// How one seat is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatReport {
    /// The group, and the epoch that the member is in.
    pub at: At,
    /// The member's standing.
    pub standing: MemberState,
    /// Whether it is a replacement that may not acknowledge writes yet.
    pub fenced: bool,
    /// Complete records whose fragment it lacks.
    pub wanted: u64,
    /// The size of those fragments.
    pub wanted_bytes: u64,
    /// How many of those records guests wrote after the member took its seat. No former ever had those fragments,
    /// and a hostile guest can keep this above zero for ever, by never sending this member its fragment.
    pub withheld: u64,
    /// How many of those records it was excused from, and wants only in place of a holder that is [absent](crate::placing::Absence).
    pub volunteered: u64,
    /// Whether it had no room for the last fragment that it tried to heal. Its free space does not show that, because a fragment may
    /// take far more room than its size.
    pub lacks_room_to_heal: bool,
    /// Fragments with a bad block, which it keeps until they are healed.
    pub damaged: u64,
    /// Unmarked records that it inherited, or that their writer seems to have abandoned.
    pub undecided: u64,
    /// Whether one of those is beyond decoding, though all the members together cannot rule it out.
    pub stranded: bool,
    /// Whether one of those can be neither filled in nor ruled out without the word of a former.
    pub needs_a_former: bool,
    /// Whether it has marked every write of an earlier epoch that it knows of.
    pub has_marked_earlier: bool,
    /// The earliest epoch of which it has a staged or unmarked write. It looks only if its group has formers.
    pub oldest_unfinished: Option<Epoch>,
    /// Whether it has a complete record that follows a truncate of which it has no cut.
    pub lacks_cut: bool,
    /// Whether a former may have its fragment of an unmarked record, of which it has only the header; or the rest
    /// of this report is not on its disk yet.
    pub leans_on_formers: bool,
    /// Whether a former may have its fragment of an unmarked compaction. Once the wait for the formers is over, that
    /// is no reason to lean on them.
    pub lacks_compaction: bool,
    /// Peers that have not yet collected news of something that they may lack.
    pub uninformed: Seats,
    /// Whether an undecided write can be neither filled in nor ruled out without the word of a silent member.
    pub needs_a_member: bool,
    /// Whether one could be filled in, but for a member whose disk is full.
    pub awaits_room: bool,
    /// Whether a compaction can be neither filled in nor dropped while any seat has a former.
    pub has_stuck_compaction: bool,
    /// Peers that did not answer its last request.
    pub silent: Seats,
}

impl SeatReport {
    /// Whether the member has all that it should.
    pub fn is_healed(&self) -> bool {
        self.is_ready_for_handoff() && self.withheld == 0
    }

    /// Whether it has all but [withheld](Self::withheld) fragments. Its formers are then no longer needed, and another
    /// seat of its group can be drained. Each withheld record is on k + 1 other members, which a drain does not reduce.
    pub fn is_ready_for_handoff(&self) -> bool {
        self.lacks_only_fragments() && self.wanted == self.withheld
    }

    /// Whether its formers have nothing to give it but the fragments of marked records.
    pub fn lacks_only_fragments(&self) -> bool {
        self.standing == MemberState::CaughtUp
            && self.undecided == 0
            && !(self.fenced || self.leans_on_formers || self.lacks_compaction)
    }

    /// Whether it has every fragment that it, or any former of its seat, knows of, unmarked compactions aside.
    pub fn lacks_nothing(&self) -> bool {
        self.lacks_only_withheld() && self.withheld == 0
    }

    /// As [`Self::lacks_nothing`], but it may lack [withheld](Self::withheld) fragments.
    pub fn lacks_only_withheld(&self) -> bool {
        let has_the_rest = self.wanted == self.withheld && !self.leans_on_formers;
        self.standing >= MemberState::Joining && !self.fenced && has_the_rest
    }
}

/// The reply to a heartbeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// Each reported group that is now in a later epoch, and each unreported one in which it has a seat.
    pub groups: Vec<Group>,
    /// Tombstones that changed after its cursor, oldest change first; a bounded number.
    pub tombstones: Vec<Tombstone>,
    /// Its cursor once it has those.
    pub cursor: TombstoneCursor,
    /// Whether more tombstones follow. Until none do, the cursor does not vouch for every earlier tombstone.
    pub more: bool,
    /// For it to keep.
    pub stamp: Stamp,
    /// See [`SwitchCapabilities`].
    pub capabilities_off: bool,
    /// The groups that no longer name the server, and that can do without the shard that it has kept.
    pub free: Vec<At>,
    /// The groups of the codes that have been removed. It stops tending them.
    pub dissolved: std::collections::BTreeSet<GroupId>,
    /// The latest roll call. Its next report repeats the number, which shows that it was made after that call.
    pub roll_call: u64,
    /// For it to put on disk at once, unless it has this one already.
    pub server_list: Option<crate::history::ServerList>,
    /// Renews its serving lease.
    pub lease: crate::serving::LeaseReply,
    /// Who is appending to each file of [`Heartbeat::compacting`], if anyone. A file is left out if that is not known.
    pub append_turns: Vec<(FileId, Option<crate::namespace::AppendTurnId>)>,
    /// The capabilities that have ended early.
    pub revocations: crate::revocation::Revocations,
    /// The groups in which an operator has accepted the old disks since this server joined, each with the epoch from which that holds.
    pub accepted: Vec<At>,
    /// How many inodes there are. It holds room for a cut of each.
    pub inodes: u64,
    /// The seats for which only rescues should be decoded, because their formers are back with the fragments.
    pub paused_rebuilds: std::collections::BTreeSet<(GroupId, layout::Seat)>,
    /// For each of its groups that has absent members.
    pub absences: std::collections::BTreeMap<GroupId, crate::placing::Absence>,
}

/// The tombstones of a run of file ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The first of them.
    pub first: FileId,
    /// The last of them.
    pub last: FileId,
}

/// Asks for an epoch after this one, with a settler that is up. If the group has moved on already, nothing
/// changes. The reply is the group as it then is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewEpoch {
    /// The epoch in which a record could not be decided.
    pub at: At,
    /// Members that did not answer the asker. None of them is made the settler.
    pub silent: Seats,
    /// Whether a reader waits. That cuts short the grace of a member that is down.
    pub blocking: bool,
}

/// Asks for groups as they are now. Unknown ids are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchGroups(pub Vec<GroupId>);

/// Why a node's records or its voter cannot be opened, for [`GetStatus`] to show. Such a node sends no heartbeats. It
/// repeats this every [`ReportFaults::EVERY`], and sends an empty list when all is well again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportFaults {
    /// The node's address.
    pub address: String,
    /// Each says what cannot be used, and why.
    pub faults: Vec<String>,
    /// Each says which safeguard the node has to run without, and why. They too are repeated for as long as they last.
    pub warnings: Vec<String>,
}

impl ReportFaults {
    /// How often it is repeated.
    pub const EVERY: std::time::Duration = std::time::Duration::from_secs(2);
}

/// Asks how the cluster is doing. The answer rests on reports that servers made after the request arrived.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// Takes a server out of service, or puts it back. The reply comes at once; [`GetStatus`] shows progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retire {
    /// Which server.
    pub server: ServerId,
    /// In what way.
    pub how: Retirement,
}

/// What is to become of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retirement {
    /// It is up: move everything off it, and give it no more.
    Drain,
    /// It is down, and no acknowledged write needs it: stop waiting for it, rebuild what it held, and then forget it.
    Remove,
    /// Use it again.
    Cancel,
    /// As `Remove`, whatever is lost by it. Its groups go on from what their other members have.
    Force,
    /// As `Force`, on the operator's word that no silent server is frozen with its clocks stopped.
    ForceTrustingClocks,
}

impl Retire {
    /// The longest that the service waits by design before it answers: for the other members' proof, or for the leaver's
    /// serving lease to end. A new leader begins again.
    pub const LONGEST_WAIT: std::time::Duration = std::time::Duration::from_secs(25);
}

/// Ends every group's [suspicion](crate::suspicion). The reply says how many groups had one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcceptLosses;

/// Announces a new cluster key. Under it, servers that have not registered since can be forced out without a majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Salvage {
    /// Identifies the key, and does not reveal it.
    pub fingerprint: [u8; 32],
}

/// Why a server cannot be retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainError {
    /// No such server has registered.
    #[error("there is no such server; `stripeline status` lists them")]
    Unknown,
    /// Only a server that is up can be drained.
    #[error("it is down; start it, or give up on it with `stripeline server remove`")]
    Down,
    /// Only a server that is down can be removed.
    #[error("it is running; empty it with `stripeline server drain`, stop it, and then remove it")]
    Running,
    /// Too few of a group's other members are left to rebuild from.
    #[error(
        "that would lose data: only {sound} other members of group {group} are up and caught up, and rebuilding \
         needs {needed}; bring back the servers that are down"
    )]
    WouldLoseData {
        /// The group.
        group: GroupId,
        /// How many could be rebuilt from.
        sound: usize,
        /// How many it takes.
        needed: usize,
    },
    /// No other server can take one of its seats, or the seat of a member that is down.
    #[error(
        "no other server can take its seat in group {group}, or that of a member that is down, and the group needs {width} \
         failure domains; add a server first"
    )]
    NoSpare {
        /// The group.
        group: GroupId,
        /// How many seats it has.
        width: usize,
    },
    /// The metadata service needs it as one of its four voters.
    #[error("the metadata service needs four storage servers, and fewer would be left; add a server first")]
    TooFewVoters,
    /// The other servers' disks are too full.
    #[error(
        "it holds {needed} bytes, and the other servers have room for {room}; add a server or delete files"
    )]
    NoRoom {
        /// The bytes that would move.
        needed: u64,
        /// The bytes that are free elsewhere.
        room: u64,
    },
    /// The other members cannot show that they have every write that it may have acknowledged.
    #[error(
        "that would lose data if it has the last copy of a write: in {groups} of its groups, the other members cannot \
         show that they have every acknowledged write (in group {group}, {sound} can, and it takes {needed})"
    )]
    MayHoldLastCopy {
        /// How many groups may need it.
        groups: usize,
        /// Those of them that have too few other members up to decode anything.
        undecodable: usize,
        /// The first of the groups.
        group: GroupId,
        /// How many of its members vouch for every write.
        sound: usize,
        /// How many it takes.
        needed: usize,
    },
    /// The servers that are silent could be serving among themselves, behind a partition.
    #[error(
        "only {up} of {all} storage servers answer, and it takes {needed} to be sure that the others have stopped \
         serving; start more of them, or see `stripeline salvage --help` if they are gone for good"
    )]
    Minority {
        /// How many answer.
        up: usize,
        /// How many it takes.
        needed: usize,
        /// How many there are.
        all: usize,
    },
    /// So many members of a group may be frozen that they could serve it by themselves when they wake.
    #[error(
        "{members} members of group {group} are silent virtual machines, and would serve old bytes if they are only frozen \
         and wake behind a partition; make sure that they are switched off, and add --trust-clocks"
    )]
    MayBeFrozen {
        /// The group.
        group: GroupId,
        /// How many there are.
        members: usize,
    },
    /// After a restore, the silent servers are enough for an old leader that wakes from a freeze.
    #[error(
        "the metadata was restored, and {silent} storage servers are silent, with which the old leader would serve old names \
         if it is only frozen; make sure that they are switched off, and add --force --trust-clocks"
    )]
    OldLeaderMayBeFrozen {
        /// How many there are.
        silent: usize,
    },
}
