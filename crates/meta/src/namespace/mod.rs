//! The namespace: a deterministic state machine over the replicated tables, and the leader's service of it.
//!
//! Every operation makes all its checks before its first change, so a refusal leaves the tables as they were.
//! That includes permission. The caller's credentials and the leader's time of day travel in the command.
//!
//! An inode lives while it has a name, a hold, or a place in `limbo` or the `trash`. The command that takes the last buries it.

mod acl;
mod actor;
mod allocation;
mod announcements;
mod atimes;
mod attributes;
pub mod authored;
mod cache;
mod claimed_moves;
mod claims;
mod empty_copies;
mod ended_runs;
mod entries;
mod fencing;
mod find;
mod footprint;
mod holds;
mod ids;
mod immutable;
mod inode_leases;
mod lapses;
mod lease_table;
mod leases;
mod limbo;
mod lock_file;
mod locks;
mod lost_buffers;
mod make;
mod measurer;
mod merges;
mod mount_service;
pub mod mounts;
pub mod old_sessions;
mod openers;
mod order;
mod paths;
mod permits;
mod programs;
mod promises;
mod quota;
mod recalls;
mod recode;
mod remove;
mod rename;
mod reopened;
mod replaced;
mod restored;
mod revocations;
mod rules;
mod runs;
mod salvage;
mod schema;
mod service;
mod sizes;
mod stored_attributes;
mod taken_trees;
mod takeovers;
#[cfg(test)]
mod tests;
mod trash;
mod unwanted_locks;
mod unwritten;
mod usage;
mod writers;
mod xattr;

use std::collections::BTreeSet;

use bytes::Bytes;
use engine::Tables;
use protocol::namespace::{
    Access, Answer, BeginLease, Close, Create, Credentials, EndLease, Exchange, Link, Make, Open, Refusal,
    RemoveDirectory, RemoveXattr, Rename, Retake, SetAttributes, SetStriping, SetUnderLock, SetXattr, Unlink,
};
use protocol::{FileId, Sabotage, Timestamp, sabotaged, wire};
use serde::{Deserialize, Serialize};

pub use find::find_user_of;
pub use holds::begin_era;
pub use ids::disown_old_ids;
pub use mount_service::Mounts;
pub use recode::{cancel_all as cancel_recodes, orphan_copies};
pub use reopened::reopened_after;
pub use restored::{
    checked_era, has_old_trash, hold_old_trash, is_old_trash_held, learn_notes, spare_deleted_files,
    unchecked_era,
};
pub use revocations::revocations;
pub use schema::Node;
pub use service::{Asker, Service};
pub use trash::span as trash_span;

/// A change to the namespace, as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    now: Timestamp,
    caller: Credentials,
    /// False if the leader found a voter too short of room for the metadata to grow.
    may_grow: bool,
    /// False if the leader cannot rule out that a restore has made it forget an open. It then shows no file's size either.
    may_permit: bool,
    /// False in commands of disk format 9, in which any user's inode inherited a directory's choice of buffering.
    #[serde(default)]
    limits_inheritance: bool,
    /// False in commands of disk format 9, in which a new mtime waited for no buffers, and a truncate kept its order.
    #[serde(default)]
    orders_times: bool,
    /// False in commands of disk format 9, in which the service kept no sizes.
    #[serde(default)]
    keeps_sizes: bool,
    /// False in commands of disk format 9, in which all of a file's chunks had one size.
    #[serde(default)]
    grows_chunks: bool,
    /// False in commands of disk format 9, in which a file could get a set-id bit beside its writers.
    #[serde(default)]
    guards_set_id: bool,
    /// The inodes that no client caches, and so the only ones that it may change. None in commands of disk format 9.
    recalled: Option<Vec<FileId>>,
    change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Change {
    MakeRoot,
    Make(Make),
    Create(Create),
    Link(Link),
    Unlink(Unlink),
    RemoveDirectory(RemoveDirectory),
    /// Only in logs of disk format 9. Its outcome does not say what it has moved.
    Rename(Rename),
    SetAttributes(SetAttributes),
    SetStriping(SetStriping),
    SetXattr(SetXattr),
    RemoveXattr(RemoveXattr),
    Open(Open),
    /// Only in logs of disk formats 9 and 10, as is `EndWriting`.
    Close(Close),
    BeginLease(BeginLease),
    EndLease(EndLease),
    /// Ends a lease that was not renewed. Its client may still be running.
    LapseLease(protocol::namespace::LeaseId),
    LeaveLimbo(Vec<FileId>),
    /// Stands for a change that there is no room for. It goes through the log so that a retry of a request that
    /// has succeeded still gets its first answer.
    NoSpace,
    Retake(Retake),
    LinkOrphan(protocol::namespace::LinkOrphan),
    /// Only in logs of disk formats 9 to 11.
    UnlinkDeleted(protocol::namespace::UnlinkDeleted),
    SetUnderLock(SetUnderLock),
    Exchange(Exchange),
    /// Buries a deleted file that only these lapsing leases hold open.
    BuryAbandoned(FileId, BTreeSet<protocol::namespace::LeaseId>),
    /// Lets a lapsing lease's other files go, while some wait for a write in doubt: see [`holds::lapse_in_part`].
    LapseInPart {
        lease: protocol::namespace::LeaseId,
        settled: BTreeSet<FileId>,
        kept: BTreeSet<FileId>,
    },
    /// Reserves a block of file ids, at a place that this random number chooses.
    ReserveIds(u64),
    /// Takes file ids from the block that starts here.
    UseIds(u64),
    BeginWriting(protocol::namespace::BeginWriting),
    ResumeWriting(protocol::namespace::ResumeWriting),
    EndWriting(protocol::namespace::EndWriting),
    FenceWriters(FileId),
    ExcludeWriters(protocol::namespace::ExcludeWriters),
    /// A file's token is complete in all its groups.
    TokenComplete(FileId, protocol::FencingToken),
    BeginRecode(protocol::namespace::Recode),
    /// Only in logs of disk formats 10 and 11.
    FinishRecode(protocol::namespace::FinishRecode),
    /// It has no rank if no other client knew its directories.
    Move(Rename, Option<protocol::namespace::Rank>),
    /// Stands for a move that was not admitted. Like `NoSpace`, it is for a retry of one that has been committed.
    Recalling,
    /// Likewise, for a change that may be late: see `order`.
    Raced,
    OpenLockFile(protocol::namespace::OpenLockFile),
    /// Only in logs of disk formats 10 and 11.
    Promise(promises::Proposal),
    RevisePromises(Vec<(FileId, promises::Promise, promises::Promise)>),
    Revoke(protocol::revocation::Revoke),
    Run(protocol::namespace::Run),
    CloseAndReport(protocol::namespace::CloseAndReport),
    EndAndReport(protocol::namespace::EndAndReport),
    SetImmutable(protocol::namespace::SetImmutable),
    Count(usage::Step),
    NoteReads(protocol::namespace::NoteReads),
    SetAcl(protocol::namespace::SetAcl),
    Measured(Vec<allocation::Finding>),
    SweepAllocations,
    Trash(trash::Change),
    SetQuota(protocol::namespace::SetQuota),
    /// A `FinishRecode` after which the copy's writers wait: see [`replaced`].
    ReplaceWithCopy(protocol::namespace::FinishRecode),
    /// Nobody can read the originals of these copies any more.
    OriginalsGone(Vec<FileId>),
    /// An `UnlinkDeleted` that no immutable flag stops.
    UnlinkBuried(protocol::namespace::UnlinkDeleted),
    /// Gives up the rest of an earlier leadership's block of file ids.
    DisownOldIds,
    LearnNotes(Vec<(FileId, protocol::file_notes::FileNote)>),
    /// Has an entry stay in the trash until it is restored.
    Rescue(protocol::namespace::trash::TrashId),
    /// `fsck` has compared this era's tables with the storage servers.
    Checked(protocol::history::Era),
    ReleaseTrash,
    /// See [`rules`].
    AdoptRules,
    /// A `BeginWriting` that fences nobody, because the file's lapsed writers are paused ranks of the opener's own job.
    JoinWriting(protocol::namespace::BeginWriting),
    /// A `Run` that lapsed writers are in the way of, too.
    StartProgram(protocol::namespace::Run),
    /// See [`unwanted_locks`].
    LocksUnwanted(protocol::namespace::LeaseId, Vec<FileId>),
    LockPassedOn(FileId),
    /// A first `LapseInPart`, which also notes the [`lost_buffers`].
    BeginLapse(protocol::namespace::LeaseId),
    ReportLosses(protocol::namespace::ReportLosses),
    /// See [`runs`].
    FenceEarlierRuns(FileId, takeovers::Actor),
    /// Stands for a move that [`taken_trees`] has refused, as `Raced` does for a late one.
    TakenOver,
    ReportReuse(protocol::namespace::ReportReuse),
    /// See [`empty_copies`].
    DeclareEmpty(FileId),
    PromiseOnce(promises::Proposal),
    ResumeRuns(protocol::namespace::ResumeRuns),
    /// See [`ended_runs`].
    EndRuns(protocol::namespace::EndRuns),
    FenceEndedRuns(FileId, protocol::namespace::EndRuns),
    /// Stands for a move or a link that [`claimed_moves`] has refused.
    Claimed(FileId),
    AnnounceWriteBehind,
    ReportLostClaims(FileId),
}

impl Change {
    fn truncates(&self) -> bool {
        self.truncated_file().is_some()
    }

    fn truncated_file(&self) -> Option<FileId> {
        match self {
            Self::SetAttributes(call) | Self::SetUnderLock(SetUnderLock { change: call, .. }) => {
                call.changes.size.map(|_| call.id)
            }
            Self::Open(call) => call.truncate.then_some(call.id),
            _ => None,
        }
    }
}

impl Change {
    fn only_opens_to_read(&self) -> bool {
        matches!(self, Self::Open(call) if !call.truncate && !call.access.includes(Access::WRITE))
    }

    /// Whether it can add to the metadata for good. An open does not, because a close takes back what it adds.
    fn can_grow(&self) -> bool {
        match self {
            Self::Make(_) | Self::Create(_) | Self::Link(_) | Self::SetXattr(_) | Self::LinkOrphan(_) => true,
            Self::BeginRecode(_) | Self::DeclareEmpty(_) | Self::SetAcl(_) => true,
            Self::Move(call, _) => call.to.name.len() > call.from.name.len(),
            Self::Trash(trash::Change::Set(call)) => call.keep.is_some_and(|keep| !keep.is_zero()),
            Self::PromiseOnce(_) => true,
            _ => false,
        }
    }

    /// Whether it can add a hold or a permit. A restore that forgot one must not go unnoticed.
    fn can_open(&self) -> bool {
        match self {
            Self::Open(_) | Self::Create(_) | Self::Exchange(_) | Self::Retake(_) | Self::OpenLockFile(_) => {
                true
            }
            Self::BeginWriting(_) => true,
            Self::BeginLease(call) => !call.holds.is_empty(),
            _ => false,
        }
    }

    /// A way to tell from its outcome what a restore could forget with it, if it [can open](Self::can_open) a file.
    fn stake_test(&self) -> fn(&Bytes) -> Stake {
        use protocol::namespace::{Grant, Opened};
        match self {
            Self::Open(_) | Self::Create(_) => |it| match wire::decode(it) {
                Ok(Answer::Ok(Opened { existed: false, .. }) | Answer::Err(_)) => Stake::Nothing,
                Ok(Answer::Ok(Opened { grant: Grant::Permit(_), .. })) => Stake::Permit,
                _ => Stake::Hold,
            },
            Self::Exchange(_) => |it| match wire::decode(it) {
                Ok(Answer::Ok(Grant::Permit(_))) => Stake::Permit,
                _ => Stake::Hold,
            },
            _ => |_| Stake::Hold,
        }
    }

    /// Whether it can take a file id. None takes more than one.
    fn can_take_an_id(&self) -> bool {
        matches!(
            self,
            Self::Make(_)
                | Self::Create(_)
                | Self::LinkOrphan(_)
                | Self::BeginRecode(_)
                | Self::OpenLockFile(_)
        )
    }

    /// The lease under which it opens a file.
    fn opener(&self) -> Option<protocol::namespace::LeaseId> {
        match self {
            Self::Open(call) => Some(call.hold.lease),
            Self::Create(call) => Some(call.hold.lease),
            _ => None,
        }
    }

    /// What to propose in its place when there is no room. A create may only open a file, a rename may replace one, and an ACL may shrink.
    fn without_room(self) -> Self {
        if matches!(self, Self::Create(_) | Self::Move(..) | Self::SetAcl(_)) { self } else { Self::NoSpace }
    }
}

/// What another client's open could conflict with, if a restore forgot a change unnoticed.
enum Stake {
    /// The change was refused, or made a new file. Nobody else can open a file whose creation is forgotten.
    Nothing,
    Hold,
    Permit,
}

/// The encoded reply to the request that a command came from. A retry gets the same.
pub type Outcome = Bytes;

impl crate::Proposal for Command {
    type Outcome = Outcome;
}

/// How many files and directories there are.
pub fn count_files(tables: &Tables) -> Result<u64, engine::Error> {
    Ok(tables.get(schema::COUNTS, &())?.unwrap_or_default().live_inodes)
}

/// If some deleted files have no tombstones yet, about the longest that those will take.
pub fn burials_due_within(tables: &Tables) -> Result<Option<std::time::Duration>, engine::Error> {
    limbo::longest_stay(tables)
}

/// What is left of the block that new files take their ids from. It is to be trusted only after [`disown_old_ids`].
pub fn unused_file_ids(tables: &Tables) -> Result<std::ops::Range<u64>, engine::Error> {
    let counts = tables.get(schema::COUNTS, &())?.unwrap_or_default();
    Ok(counts.next_inode..counts.block_end)
}

/// The layout of a regular file, if the tables have it.
pub fn layout_of(tables: &Tables, file: FileId) -> Result<Option<layout::Layout>, engine::Error> {
    Ok(tables.get(schema::INODES, &file.0)?.and_then(|node| node.layout().ok().cloned()))
}

/// Whether a file's layout was inferred after a restore, so that it may have had other groups before.
pub fn is_salvaged(tables: &Tables, file: FileId) -> Result<bool, engine::Error> {
    Ok(tables.get(schema::SALVAGED, &file.0)?.is_some())
}

/// Applies a committed command.
pub fn apply(tables: &mut Tables, command: Command) -> Result<Outcome, engine::Error> {
    // A lease's end is committed before its locks pass on, so this orders the change before the next holder's.
    if let Some(lease) = command.caller.locks_under
        && !command.change.only_opens_to_read()
        && !holds::exists(tables, lease)?
        && !(command.change.truncates() && sabotaged(Sabotage::AcceptLateTruncate))
    {
        return encode::<()>(Err(Refusal::LockLost.into()));
    }
    if let Some(recalled) = &command.recalled
        && !cache::subjects(tables, &command.change)?.iter().all(|inode| recalled.contains(inode))
    {
        return encode::<()>(Err(Refusal::Raced.into()));
    }
    let caller = if sabotaged(Sabotage::TrustCaller) { Credentials::ROOT } else { command.caller };
    let edit = &mut Edit {
        tables,
        now: command.now,
        caller,
        may_grow: command.may_grow,
        may_permit: command.may_permit,
        orders_times: command.orders_times,
        keeps_sizes: command.keeps_sizes,
        grows_chunks: command.grows_chunks,
        guards_set_id: command.guards_set_id,
        limits_inheritance: command.limits_inheritance,
    };
    match command.change {
        Change::MakeRoot => encode(make::root(edit)),
        Change::Make(call) => encode(make::make(edit, call)),
        Change::Create(call) => encode(make::create(edit, call)),
        Change::Link(call) => encode(make::link(edit, call)),
        Change::Unlink(call) => encode(remove::unlink(edit, &call.0)),
        Change::RemoveDirectory(call) => encode(remove::directory(edit, &call.0)),
        Change::Rename(call) => encode(rename::rename(edit, call)),
        Change::Move(call, rank) => encode(rename::rename_and_list(edit, call).map(|moved| (moved, rank))),
        Change::Claimed(file) => encode::<()>(Err(Refusal::Claimed(file).into())),
        Change::ReportLostClaims(file) => {
            encode(schema::Node::load(edit.tables, file).map(|_| claims::note_abandoned(edit.tables, file)))
        }
        Change::AnnounceWriteBehind => {
            claims::note_use(edit.tables);
            encode(Ok(()))
        }
        Change::Recalling => encode::<()>(Err(Refusal::Recalling.into())),
        Change::Raced => encode::<()>(Err(Refusal::Raced.into())),
        Change::NoteReads(call) => encode(atimes::set(edit, call)),
        Change::SetQuota(call) => encode(quota::set(edit, call)),
        Change::StartProgram(call) => encode(programs::start(edit.tables, call)),
        Change::Run(call) => encode(programs::run(edit.tables, call)),
        Change::Count(step) => encode(usage::apply(edit, step)),
        Change::OpenLockFile(call) => encode(lock_file::open(edit, call)),
        Change::SetAttributes(call) => encode(attributes::set(edit, call)),
        Change::SetUnderLock(call) => encode(attributes::set_under_lock(edit, call)),
        Change::SetStriping(call) => encode(attributes::set_striping(edit, call)),
        Change::SetImmutable(call) => encode(immutable::set(edit, call)),
        Change::AdoptRules => {
            rules::adopt(edit.tables);
            encode(Ok(()))
        }
        Change::Trash(change) => trash::apply(edit, change),
        Change::SetXattr(call) => encode(xattr::set(edit, call)),
        Change::RemoveXattr(call) => encode(xattr::remove(edit, call)),
        Change::SetAcl(call) => encode(acl::set(edit, call)),
        Change::Open(call) => encode(holds::open(edit, call)),
        Change::Close(call) => encode(holds::close(edit, call, Default::default())),
        Change::CloseAndReport(call) => encode(holds::close(edit, call.0, call.1)),
        Change::Exchange(call) => encode(permits::exchange(edit, call)),
        Change::BeginLease(call) => encode(holds::begin_lease(edit, call)),
        Change::Retake(call) => encode(holds::retake(edit, call)),
        Change::EndLease(call) => encode(holds::end_lease(edit, call.0)),
        Change::LapseLease(lease) => encode(holds::lapse(edit, lease)),
        Change::LapseInPart { lease, settled, kept } => {
            encode(holds::lapse_in_part(edit, lease, &settled, &kept))
        }
        Change::BuryAbandoned(file, lapsing) => encode(holds::bury_abandoned(edit, file, &lapsing)),
        Change::ReserveIds(draw) => encode(ids::reserve(edit.tables, draw)),
        Change::UseIds(first) => encode(ids::use_block(edit.tables, first)),
        Change::BeginWriting(call) => encode(writers::begin(edit.tables, call, edit.now, false)),
        Change::JoinWriting(call) => encode(writers::begin(edit.tables, call, edit.now, true)),
        Change::EndWriting(call) => encode(writers::end(edit.tables, call, None)),
        Change::EndAndReport(call) => encode(writers::end(edit.tables, call.0, call.1)),
        Change::ResumeWriting(call) => encode(writers::resume(edit.tables, call)),
        Change::ResumeRuns(call) => encode(runs::resume(edit.tables, call, edit.now).map_err(Stop::from)),
        Change::Revoke(call) => encode(revocations::revoke(edit, call)),
        Change::FenceWriters(file) => encode(writers::fence(edit.tables, file)),
        Change::ExcludeWriters(call) => encode(writers::exclude(edit.tables, call)),
        Change::TokenComplete(file, token) => encode(writers::complete(edit.tables, file, token)),
        Change::Promise(proposal) => encode(promises::make(edit.tables, &proposal, edit.now)),
        Change::PromiseOnce(proposal) => encode(promises::make_once(edit.tables, &proposal, edit.now)),
        Change::Measured(findings) => encode(allocation::note_findings(edit.tables, &findings)),
        Change::SweepAllocations => encode(allocation::sweep(edit.tables)),
        Change::RevisePromises(findings) => encode(promises::revise(edit.tables, findings)),
        Change::NoSpace => encode::<()>(Err(Refusal::NoSpace.into())),
        Change::BeginRecode(call) => encode(recode::begin(edit, call)),
        Change::FinishRecode(call) => encode(recode::finish(edit, call)),
        Change::LinkOrphan(call) => encode(salvage::link(edit, call)),
        Change::UnlinkDeleted(call) => encode(salvage::unlink_deleted(edit, &call.0)),
        Change::UnlinkBuried(call) => encode(salvage::unlink_buried(edit, &call.0)),
        Change::ReplaceWithCopy(call) => encode(replaced::replace(edit, call)),
        Change::OriginalsGone(copies) => encode(replaced::release(edit.tables, &copies)),
        Change::DisownOldIds => encode(ids::disown(edit.tables)),
        Change::LearnNotes(notes) => encode(restored::learn(edit.tables, notes)),
        Change::Rescue(entry) => encode(restored::pin(edit.tables, entry)),
        Change::ReleaseTrash => encode(restored::release_old_trash(edit)),
        Change::Checked(era) => encode(restored::note_checked(edit.tables, era)),
        Change::LocksUnwanted(lease, files) => encode(unwanted_locks::note(edit.tables, lease, &files)),
        Change::LockPassedOn(file) => encode(unwanted_locks::forget(edit.tables, file).map_err(Stop::from)),
        Change::BeginLapse(lease) => encode(holds::begin_lapse(edit, lease)),
        Change::ReportReuse(call) => encode(lost_buffers::note_reuse(edit.tables, call).map_err(Stop::from)),
        Change::ReportLosses(call) => encode(lost_buffers::report(edit.tables, call)),
        Change::FenceEarlierRuns(file, actor) => {
            encode(runs::begin(edit.tables, &actor, Some(file)).map_err(Stop::from))
        }
        Change::EndRuns(call) => encode(runs::end(edit, call)),
        Change::FenceEndedRuns(file, call) => {
            encode(runs::fence_ended(edit.tables, file, call).map_err(Stop::from))
        }
        Change::TakenOver => encode::<()>(Err(Refusal::TakenOver.into())),
        Change::DeclareEmpty(copy) => encode(empty_copies::declare(edit, copy)),
        Change::LeaveLimbo(ids) => encode(limbo::leave(edit, ids)),
    }
}

/// One command at work on the tables.
struct Edit<'a, 'engine> {
    tables: &'a mut Tables<'engine>,
    now: Timestamp,
    caller: Credentials,
    may_grow: bool,
    may_permit: bool,
    orders_times: bool,
    keeps_sizes: bool,
    grows_chunks: bool,
    guards_set_id: bool,
    limits_inheritance: bool,
}

/// Why an operation stopped short. A refusal is an answer for the client; a failed engine ends the voter.
#[derive(Debug, thiserror::Error)]
enum Stop {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Engine(#[from] engine::Error),
}

fn require(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}

fn answer<T>(result: Result<T, Stop>) -> Result<Answer<T>, engine::Error> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(Stop::Refused(refusal)) => Ok(Err(refusal)),
        Err(Stop::Engine(error)) => Err(error),
    }
}

fn encode<T: Serialize>(result: Result<T, Stop>) -> Result<Bytes, engine::Error> {
    Ok(wire::encode(&answer(result)?))
}
