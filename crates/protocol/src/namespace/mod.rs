//! What clients ask of the metadata service: names, inodes, opens and locks.
//!
//! Each request comes with its caller's [`Credentials`], by which the service judges every change and open. It
//! knows only the sizes of closed files: any other is measured on the storage servers.

mod accounts;
mod acl;
mod atime;
mod cache;
mod immutable;
mod inode;
mod inode_lease;
mod lease;
mod lock;
mod modifying;
mod origin;
mod permission;
mod permit;
mod quota;
mod recode;
mod refusal;
pub mod trash;
mod writer;

use serde::{Deserialize, Serialize};

pub use accounts::{
    Account, AccountKind, Amount, CheckUsage, GetPaths, GetUsage, Miscounts, PathsPage, Recount, UsageCheck,
    UsagePage, UsageRow,
};
pub use acl::{Acl, AclKind, Acls, ExtendedEntries, MAX_ACL_NAMES, SetAcl};
pub use atime::{NoteReads, Read};
pub use cache::{
    CACHE_POLL, CACHE_TERM, CACHE_TERM_AT_LEADER, CacheErrand, CacheReport, CacheUpdate, CacheVersion,
    Cached, CachedReply, LeasedInode, ListingPage, Want,
};
pub use immutable::SetImmutable;
pub use inode::{Attributes, Body, Contents, Inode, InodeFlags, Kind, Permissions, Striping, Time};
pub use inode_lease::{
    AwaitAcknowledgements, AwaitTurn, FindLeased, Holder, LeaseReport, MakeLeased, Move, Moved, Rank, Recall,
    RecallId, Serial, Subject, UNWRITTEN_TIMEOUT,
};
pub use lease::{
    BeginLease, Close, ConfirmLease, EndLease, Hold, HoldId, LEASE_TIME, LeaseError, LeaseId, Open,
    RegainLocks, RenewLease, Retake, Run, Term,
};
pub use lock::{
    AppendTurnId, AwaitDoubts, AwaitVerdict, Declaration, Declare, Doubt, Fence, Lock, LockFamily, LockMode,
    LockOwner, OpenLockFile, Patience, Ticket, Verdict, Wish,
};
pub use origin::{Author, CheckRun, EndRuns, JobRun, Origin, Point, Process, ResumeRuns, RunRank};
pub use permission::{Access, Credentials, MAX_GROUPS, MODE_BITS, Protection, SET_ID_BITS};
pub use permit::{
    AwaitNotices, AwaitRecall, DateLoss, Exchange, Grant, Intent, Notices, Permit, PermitId, ReportLosses,
    ReportReuse, Reuse, Usage,
};
pub use quota::{
    FREEING_TIME, GetHeadroom, GetQuotas, Headroom, Headrooms, Limits, ListQuotas, OwnQuotas, Quota,
    QuotaPage, QuotaRevision, SetQuota,
};
pub use recode::{BeginRecode, DeclareEmpty, FinishRecode, Recode, Recoding};
pub use refusal::{Answer, Refusal};
pub use writer::{
    BeginWriting, CloseAndReport, EndAndReport, EndWriting, ExcludeWriters, FenceWriters, FencedWriters,
    ResumeWriting,
};

use self::trash::{DiscardTrash, FindTrash, GetTrash, ListTrash, RestoreTrash, SetTrash, ShrinkTrash};
use crate::revocation::Revoke;
use crate::{FencingToken, FileId, Generation, Timestamp};

/// The root directory.
pub const ROOT: FileId = FileId(1);
/// The longest name of a directory entry or an extended attribute, in bytes.
pub const MAX_NAME: usize = 255;
/// The longest target of a symbolic link, in bytes.
pub const MAX_TARGET: usize = 4095;
/// The most bytes in one extended attribute's value, and in the list of an inode's attribute names.
pub const MAX_XATTR: usize = 65536;
/// The most hard links to one inode.
pub const MAX_LINKS: u32 = 65000;
/// The deepest level at which a directory can lie. The root is at level 0.
pub const MAX_DEPTH: usize = 256;
/// The most requests of one user, other than root, that a client sends at once.
pub const MAX_REQUESTS_PER_USER: usize = 32;
/// How long the service holds a [`RaiseBar`]. It cannot tell that a caller has died, so a live one asks again.
pub const BAR_REQUEST_HOLD: std::time::Duration = std::time::Duration::from_secs(2);
/// How long a complete bar waits for its truncate, and so how long a truncater's death holds up the file's writes.
pub const BAR_USE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// The most entries in one page of a directory.
pub const MAX_PAGE: u32 = 1024;

crate::calls! {
    /// Every request about the namespace.
    pub enum Request {
        Find => Answer<Inode>,
        Describe => Answer<Inode>,
        List => Answer<Vec<Entry>>,
        ListInodes => Answer<Vec<(Entry, Inode)>>,
        ReadLink => Answer<Vec<u8>>,
        GetXattr => Answer<Vec<u8>>,
        ListXattrs => Answer<Vec<Vec<u8>>>,
        StatFs => Capacity,
        Allocate => Answer<()>,
        Make => Answer<Inode>,
        Create => Answer<Opened>,
        AddLink => Answer<Inode>,
        AnnounceWriteBehind => Answer<()>,
        ReportLostClaims => Answer<()>,
        ListClaimed => Answer<ClaimedPage>,
        Unlink => Answer<()>,
        RemoveDirectory => Answer<()>,
        Move => Answer<Moved>,
        SetAttributes => Answer<Inode>,
        SetXattr => Answer<()>,
        RemoveXattr => Answer<()>,
        SetAcl => Answer<Inode>,
        SetStriping => Answer<()>,
        SetImmutable => Answer<()>,
        SetTrash => Answer<()>,
        GetTrash => Answer<trash::TrashSetting>,
        ListTrash => Answer<trash::TrashPage>,
        FindTrash => Answer<trash::TrashPlaces>,
        RestoreTrash => Answer<Vec<Answer<FileId>>>,
        DiscardTrash => Answer<usize>,
        ShrinkTrash => Answer<Option<trash::TrashId>>,
        Open => Answer<Opened>,
        CloseAndReport => Answer<()>,
        BeginLease => Answer<LeaseId>,
        EndLease => Answer<()>,
        RenewLease => Result<(FencingToken, Vec<Recall>, QuotaRevision), LeaseError>,
        Declare => Result<Option<Verdict>, LeaseError>,
        AwaitCut => Answer<()>,
        FindLeased => Answer<Inode>,
        Cached => CachedReply,
        SetUnderLock => Answer<Inode>,
        Retake => Answer<()>,
        PlanOrphan => Answer<layout::Layout>,
        LinkOrphan => Answer<String>,
        BeginRecode => Answer<Option<Recoding>>,
        DeclareEmpty => Answer<()>,
        FinishRecode => Answer<()>,
        UnlinkDeleted => Answer<bool>,
        ConcludeCheck => Answer<Vec<String>>,
        ReleaseTrash => Answer<()>,
        Fence => (),
        OpenLockFile => Answer<Opened>,
        MakeLeased => Answer<Inode>,
        AwaitAcknowledgements => (),
        AwaitTurn => bool,
        ExcludeWriters => Answer<FencingToken>,
        Run => Answer<()>,
        Exchange => Answer<Grant>,
        AwaitRecall => bool,
        AwaitNotices => Notices,
        ConfirmLease => Option<FencingToken>,
        AwaitVerdict => Result<Option<Verdict>, LeaseError>,
        RaiseBar => Answer<Option<WriteBarrier>>,
        AwaitDoubts => Result<Vec<Doubt>, LeaseError>,
        DateLoss => Vec<crate::At>,
        BeginWriting => Answer<(FencingToken, Attributes, Headrooms)>,
        ResumeWriting => Answer<FencedWriters>,
        EndAndReport => Answer<()>,
        Revoke => Answer<()>,
        FenceWriters => Answer<()>,
        GetUsage => Answer<UsagePage>,
        GetPaths => Answer<PathsPage>,
        Recount => Answer<()>,
        CheckUsage => Answer<UsageCheck>,
        NoteReads => Answer<()>,
        SetQuota => Answer<Quota>,
        GetQuotas => Answer<OwnQuotas>,
        ListQuotas => Answer<QuotaPage>,
        GetHeadroom => Headrooms,
        RegainLocks => Vec<FileId>,
        ReportLosses => Answer<()>,
        CheckRun => bool,
        EndRuns => Answer<u64>,
        ReportReuse => Answer<()>,
        WitnessCut => (),
        FindUnwitnessedCut => Option<Generation>,
        ResumeRuns => Answer<Vec<bool>>,
    }
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub parent: FileId,
    /// Any bytes but `/` and NUL, and neither `.` nor `..`.
    pub name: Vec<u8>,
}

impl Place {
    /// The place of `name` in `parent`.
    pub fn new(parent: FileId, name: &[u8]) -> Self {
        Self { parent, name: name.to_vec() }
    }
}

/// Looks a name up. It understands `.` and `..`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Find(pub Place);

/// Reads an inode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Describe(pub FileId);

/// A position in a directory. An entry keeps its own for as long as it stays in the directory, so a listing
/// shows it exactly once, whatever else comes and goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cookie(pub u64);

impl Cookie {
    /// Before every entry.
    pub const START: Self = Self(0);
    /// The position of `.`.
    pub const DOT: Self = Self(1);
    /// The position of `..`.
    pub const DOT_DOT: Self = Self(2);
}

/// One line of a directory's listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its name.
    pub name: Vec<u8>,
    /// What it names.
    pub id: FileId,
    /// What sort of thing that is.
    pub kind: Kind,
    /// Where to resume after it.
    pub cookie: Cookie,
}

/// Reads a page of a directory, which is empty only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    /// The directory.
    pub directory: FileId,
    /// The last entry already seen.
    pub after: Cookie,
    /// The most entries wanted, up to [`MAX_PAGE`].
    pub limit: u32,
}

/// Reads a page of a directory, with the inode of each entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListInodes(pub List);

/// Reads a symbolic link's target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLink(pub FileId);

/// For `fallocate`: asks whether a range of a file would fit, and has it counted as promised if so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allocate {
    /// The file, which the caller has open for writing.
    pub id: FileId,
    /// Its offsets.
    pub range: std::ops::Range<u64>,
}

/// Asks how full the file system is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatFs;

/// How full the file system is. Bytes are those of payload, without parity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What the servers can hold.
    pub total: u64,
    /// The part of that which is neither stored nor promised.
    pub unused: u64,
    /// What they can take before any seat has to move, less what `fallocate` has promised.
    pub free: u64,
    /// The inodes in use.
    pub files: u64,
}

/// Makes an inode under a name that must be free.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Make {
    /// Its name.
    pub place: Place,
    /// Its owner and mode.
    pub permissions: Permissions,
    /// What it is.
    pub blueprint: Blueprint,
}

/// What to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Blueprint {
    /// A regular file. What the striping leaves open comes from the directory's.
    File(Striping),
    /// A directory.
    Directory,
    /// A symbolic link to this target.
    Symlink(Vec<u8>),
    /// A pipe, a socket or a device, with its device number.
    Special(Kind, u32),
}

/// Opens a regular file by name, making it if there is none. It empties no file: the refusal names the one that exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Create {
    /// Its name.
    pub place: Place,
    /// Its owner and mode, if it is made.
    pub permissions: Permissions,
    /// What to do about a file that is there already, and how to stripe one that is not.
    pub options: OpenOptions,
    /// What keeps it open.
    pub hold: Hold,
    /// Whether it may be buffered.
    pub intent: Intent,
}

/// The flags of an open that may create.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OpenOptions {
    /// Refuse a file that exists.
    pub exclusive: bool,
    /// Empty a file that exists.
    pub truncate: bool,
    /// What the caller must be allowed to do to a file that exists.
    pub access: Access,
    /// The striping of a file that is made.
    pub striping: Striping,
}

/// The reply to [`Create`] and to [`Open`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    /// The file.
    pub inode: Inode,
    /// Whether it was there already.
    pub existed: bool,
    /// Whether the client may buffer, or must wait for others who did.
    pub grant: Grant,
    /// The file's token, if the hold has become a writer. Despite [`Intent::is_writer`] it does not if lapsed writers may have to be fenced first,
    /// and the client then sends [`BeginWriting`].
    pub token: Option<FencingToken>,
    /// Whether another client has it open for writing. The hold then has no lease on [`Subject::Unwritten`].
    pub is_written_elsewhere: bool,
    /// The limits on its bytes.
    pub headrooms: Headrooms,
}

/// Comes before each lease of a client that writes behind. From the first on, renames and links may get [`Refusal::Claimed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceWriteBehind;

/// Says that this client has failed to close claims on a file. The next writer that opens it alone then gets a new fencing
/// token, as after a writer's death, and so may release them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLostClaims(pub FileId);

/// Lists the files below a directory that may have open claims, after its rename has got [`Refusal::Claimed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClaimed {
    /// The directory.
    pub top: FileId,
    /// The last page's [`ClaimedPage::next`]. `None` for the first page.
    pub from: Option<FileId>,
    /// As [`Move::flushed_under`].
    pub flushed_under: Option<LeaseId>,
}

/// The reply to [`ListClaimed`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimedPage {
    /// There may be none, though a later page has some.
    pub files: Vec<FileId>,
    /// Where the next page begins, if there is one.
    pub next: Option<FileId>,
}

/// Carries out a [`Link`], unless it is refused with [`Refusal::Claimed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddLink {
    /// What to do.
    pub link: Link,
    /// As [`Move::flushed_under`].
    pub flushed_under: Option<LeaseId>,
    /// Whether it has had every claim on the file closed during this call.
    pub has_closed_claims: bool,
}

/// Gives an inode one more name. It is sent in an [`AddLink`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    /// Anything but a directory.
    pub id: FileId,
    /// The new name, which must be free.
    pub place: Place,
}

/// Removes the name of anything but a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unlink(pub Place);

/// Removes an empty directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveDirectory(pub Place);

/// Moves a name, atomically. It is sent in a [`Move`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rename {
    /// The old name.
    pub from: Place,
    /// The new name.
    pub to: Place,
    /// What happens to whatever has the new name.
    pub mode: RenameMode,
}

/// What a rename does to whatever has the new name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    /// It loses the name.
    Replace,
    /// There must be no such thing.
    NoReplace,
    /// It gets the old name.
    Exchange,
}

/// Changes an inode. If that truncates it, see [`AwaitCut`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAttributes {
    /// The inode.
    pub id: FileId,
    /// What changes.
    pub changes: Changes,
    /// The time of the file's latest write, which a new mtime must outrank.
    pub written: Timestamp,
    /// Whether the caller has the file open for writing, and so may truncate it whatever its mode is now.
    pub open_for_writing: bool,
    /// The client, whose own permit to buffer does not stand in the way of its truncate.
    pub lease: Option<LeaseId>,
    /// Needed to change the size.
    pub bar: Option<WriteBarrier>,
    /// Needed to add a set-id bit to a regular file: see [`ExcludeWriters`].
    pub token: Option<FencingToken>,
}

/// The first step of a truncate: has the file's groups hold back its writes.
///
/// A request that truncates can be held up anywhere, and outlive its caller. It is therefore applied only while the
/// bar that it names still stands. Any write that begins after the caller has gone meets that bar, and waits until the
/// truncate has happened or never can.
///
/// The reply is `None` if no bar is complete after a short while. The client then asks again, so that a caller who
/// has died does not stay in the queue. Only root may send it, because a user's requests must not wait this long.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseBar {
    /// The file.
    pub id: FileId,
    /// The length that it is to have. Callers that want the same length share a bar.
    pub size: u64,
    /// Who truncates it, and must be allowed to.
    pub caller: Credentials,
    /// See [`SetAttributes::open_for_writing`].
    pub open_for_writing: bool,
    /// See [`SetAttributes::lease`]. It must stand, or the caller's descriptor may have been fenced unawares.
    pub lease: Option<LeaseId>,
    /// How many bars this call has had that were lifted before it could use them. Each makes the next stand longer.
    pub missed: u8,
    /// Whether this call has sent a [`FenceWriters`]. It must if the file has another client's writer, unless the request has an
    /// [`Origin`] and the service hears from all those writers promptly.
    pub has_fenced: bool,
    /// By how much the client has found the file to be longer than this, if it is neither shorter nor empty. Full servers go by that.
    pub shortens_by: Option<u64>,
}

/// Shows that a file's writes were held back in all its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBarrier {
    /// The file.
    pub file: FileId,
    /// The generation that the truncate will begin.
    pub generation: Generation,
    /// The leadership that raised it. No other lets it be used.
    pub leadership: u64,
}

/// The same, from a client that holds a lock on the file. It is refused once the lock may have gone to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetUnderLock {
    /// A new hold under the lock's lease. It is never taken: the client closes it to cancel this request.
    pub hold: Hold,
    /// What to do if the lease stands and the hold has not been closed.
    pub change: SetAttributes,
}

/// Waits until a truncate is complete in all the file's groups. The reply to any request that truncates comes
/// once that is committed, and gives the generation to wait for, in which nothing may be written until then.
/// It is refused with [`Refusal::Forgotten`] if the service was restored meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitCut {
    /// The file.
    pub id: FileId,
    /// The truncate.
    pub generation: Generation,
}

/// Says that a truncate's caller was still alive, and had been given no error, after [`AwaitCut`] had returned. So no store
/// to a mapping that the cut has dropped was made after that call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessCut {
    /// The file.
    pub id: FileId,
    /// The truncate.
    pub generation: Generation,
}

/// Asks for the newest of some cuts for which no [`WitnessCut`] has come. The reply waits until that cut is complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindUnwitnessedCut {
    /// The file.
    pub id: FileId,
    /// The cuts' generations.
    pub among: std::ops::RangeInclusive<Generation>,
}

/// New values for an inode's attributes. `None` leaves one alone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// The permission bits.
    pub mode: Option<u16>,
    /// The owner.
    pub uid: Option<u32>,
    /// The group.
    pub gid: Option<u32>,
    /// The length of a regular file.
    pub size: Option<u64>,
    /// The time of last access.
    pub atime: Option<SetTime>,
    /// The time of last modification.
    pub mtime: Option<SetTime>,
}

/// A new value for a time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SetTime {
    /// The service's time of day.
    Now,
    /// This time.
    At(Time),
}

/// Sets the striping that a directory hands down to what is made in it from now on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStriping {
    /// The directory.
    pub directory: FileId,
    /// Its new default.
    pub striping: Striping,
}

/// Reads an extended attribute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetXattr {
    /// The inode.
    pub id: FileId,
    /// The attribute.
    pub name: Vec<u8>,
}

/// Reads the names of an inode's extended attributes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListXattrs(pub FileId);

/// Writes an extended attribute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetXattr {
    /// The inode.
    pub id: FileId,
    /// The attribute.
    pub name: Vec<u8>,
    /// Its value.
    pub value: Vec<u8>,
    /// Whether it must exist already.
    pub mode: XattrMode,
}

/// Whether an extended attribute must exist before it is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum XattrMode {
    /// It may.
    Any,
    /// It must not.
    Create,
    /// It must.
    Replace,
}

/// Removes an extended attribute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveXattr {
    /// The inode.
    pub id: FileId,
    /// The attribute.
    pub name: Vec<u8>,
}

/// For `fsck`: asks for the layout that an id would have with this unit, over every group. It is refused with
/// [`Refusal::Exists`] unless the id is an *orphan*: a file that a restored service has never heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanOrphan {
    /// The file.
    pub id: FileId,
    /// Its stripe unit, if that is known.
    pub unit: Option<u32>,
    /// The code to suppose for it, if not the cluster's default.
    pub code: Option<layout::Code>,
}

/// For `fsck`: gives an orphan an inode, and a name in `lost+found`. The reply is its path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkOrphan {
    /// The file.
    pub id: FileId,
    /// A layout that puts each of its chunks where the servers have it.
    pub layout: layout::Layout,
}

/// For `fsck`: removes a name that a restore has brought back, if its file has a tombstone. Returns false if it has given
/// the name to that file's [empty copy](DeclareEmpty) instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnlinkDeleted(pub Place);

/// For `fsck`: lets the trash of an earlier release's backup expire again. Only root may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseTrash;

/// For `fsck`: says that it has compared all the restored metadata with the storage servers. Until then nothing leaves the trash
/// unasked, and no code can be removed. The reply has the old paths of the files that may be in the trash wrongly, and so are kept there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConcludeCheck {
    /// That in which the check began.
    pub era: crate::history::Era,
    /// The files in the trash that were written after their deletion.
    pub written: std::collections::BTreeSet<FileId>,
}
