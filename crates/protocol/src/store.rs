//! What clients and peers ask of a storage server.
//!
//! A member checks the epoch and changes its state in one step, and answers only once that state is on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use layout::{Code, GroupId, Seat};
use serde::{Deserialize, Serialize};

use crate::extents::{ListData, Listed};
use crate::file_notes::KeepNotes;
use crate::history::{KeepStamp, Stamp};
use crate::ids::TombstoneCursor;
use crate::position::{Position, SignedPosition};
use crate::quiesce::Quiesce;
use crate::quorum::MemberState;
use crate::rights::Receipt;
use crate::room::{AskRoom, PromiseAnswer, PromiseRoom, Room};
use crate::screening::{Screen, Screened};
use crate::serving::{PeerList, ProveLease, Vouch};
pub use crate::size::Extent;
use crate::size::{Outline, Reach, Written};
use crate::users::Limit;
use crate::watch::{HolderId, Notice, Renew, TellWatchers, Wanted};
use crate::{
    At, Epoch, FencingToken, FileEvent, FileId, Generation, Group, Header, Holding, Mark, Seats, ServerId,
    Sighting, Truncation, Unwritten, Version,
};

crate::calls! {
    /// Every request to a storage server. The reply on the wire is an [`Answer`].
    pub enum Request {
        Write => Ack,
        Marks => (),
        Lookup => Found,
        Release => bool,
        Fetch => (),
        Measure => Vec<Answer<Extent>>,
        Announce => Vec<Answer<Noted>>,
        Learn => (),
        Decide => (),
        Follow => Page,
        Poll => Polled,
        RebuildRun => Vec<bool>,
        FetchRun => FetchedRun,
        Settle => (),
        Fill => (),
        Discard => (),
        ListChunks => Chunks,
        CountStored => (u64, Option<u64>, layout::Width),
        Survey => (Outline, Option<Reach>),
        CheckSettled => Vec<Answer<Settlement>>,
        Deliver => Vec<Answer<Noted>>,
        FindCut => Vec<Answer<Option<Truncation>>>,
        ReadClock => Clock,
        Echo => bytes::Bytes,
        HandOver => bool,
        FindFrontier => Vec<Answer<Frontier>>,
        WatchedLookup => Found,
        WatchedMeasure => Vec<Answer<Extent>>,
        Renew => Vec<Notice>,
        Vouch => Option<PeerList>,
        KeepStamp => (),
        KeepNotes => (),
        ListMarks => Vec<Answer<MarkPage>>,
        StoreMarks => Vec<Answer<Settlement>>,
        Prime => Primed,
        ProveLease => (),
        AskRoom => Room,
        Screen => Vec<Option<Screened>>,
        TellWatchers => Vec<Answer<MemberState>>,
        ListData => Vec<Answer<Listed>>,
        SyncMarks => Position,
        Quiesce => bool,
        Reserve => Vacancy,
        Recall => bool,
        AskHolder => Option<Written>,
        ListRecords => Vec<Option<Found>>,
        PromiseRoom => PromiseAnswer,
    }
}

/// The most groups in a [`Measure`], which is more than any server is in, a [`Survey`] or a [`FindFrontier`]; and the most
/// items in an [`Announce`], a [`CheckSettled`], a [`ListMarks`], a [`StoreMarks`], a [`Deliver`] or a [`FindCut`].
pub const MAX_ITEMS: usize = 4096;

/// A [`Request`], or a guest's visit, as it travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope<T> {
    /// No other server answers it. An address may lead to another member, who would then count twice.
    pub to: ServerId,
    /// The uid that a holder of the key reads for. A write names its user in its header, and a guest's user is
    /// the one in its credential.
    pub user: u32,
    /// The mount that asks, if one does. A guest's mount is the one in its credential.
    pub mount: Option<crate::ClientId>,
    /// What is asked.
    pub body: T,
}

/// A reply, or the reason for none.
pub type Answer<T> = Result<T, Refusal>;

/// Why a storage server did not do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The member is in an earlier epoch, or knows no such group. Send it a [`Learn`].
    #[error("it has not heard of that epoch")]
    Behind,
    /// The member is in a later epoch: this one.
    #[error("it is in epoch {}", .0.epoch)]
    Ahead(Box<Group>),
    /// It is starting, stopping or fenced, or has too many unmarked records to tell of. Try again.
    #[error("it is not ready")]
    NotReady,
    /// It does not have the fragment.
    #[error("it lacks the fragment")]
    Missing,
    /// A write or a truncate above a compaction's floor is complete.
    #[error("the compaction was overtaken")]
    Overtaken,
    /// The file has a tombstone.
    #[error("the file was deleted")]
    Deleted,
    /// Its disk is full.
    #[error("its disk is full")]
    Full,
    /// The user must wait, and try again. Other users are not affected.
    #[error("{0}")]
    OverLimit(Limit),
    /// A reader may have a lease from this member's predecessor, which ends within [`crate::watch::SERVER_TERM`]. Try again.
    #[error("a reader has a lease on those bytes")]
    Leased,
    /// The lookup asked for a read lease, and the member grants none. Read without one.
    #[error("it grants no read lease")]
    NoLease,
    /// The fragment that was sent fails its checksum.
    #[error("the fragment arrived damaged")]
    Damaged,
    /// The caller may not ask that.
    #[error("permission denied")]
    Denied,
    /// The guest's capability has run out. Try again with a new one.
    #[error("the capability has expired")]
    Expired,
    /// The request makes no sense.
    #[error("bad request: {0}")]
    Invalid(String),
    /// The request was for another server.
    #[error("another server is at its address")]
    Stranger,
    /// A truncate of the file is under way: see [`FileEvent::WriteBarrier`]. Or a compaction is: see [`Quiesce`]. Try again.
    #[error("the file is being truncated or compacted")]
    Barred,
    /// The write's token is below the file's, which is this: see [`FileEvent::Fenced`].
    #[error("the file's earlier writers have been fenced")]
    Fenced(FencingToken),
    /// The mount that asks, or whose guest does, has been evicted: see [`crate::mounts`].
    #[error("the mount has been evicted")]
    Evicted,
}

/// Whose time a request spends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// An application waits for it.
    Client,
    /// It restores a record that one more loss would destroy. It queues behind client traffic only.
    Rescue,
    /// It queues behind all other traffic.
    Background,
}

/// What a member is to do with a [`Write`].
///
/// A writer may die with its messages still in the network. So a record never lands above another unless its version
/// was on a quorum, as a record or as an *intent*, while its caller still lived. Any later writer then hears of that
/// version, and goes above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteMode {
    /// Remember the range and the version for the rest of the epoch, as an intent. Keep the fragment aside, on disk, as a
    /// source for the settler.
    ///
    /// A write is staged on k + 1 members before any may hold it. So if its writer dies and one server is lost, it can
    /// be filled in. Otherwise it might be neither decoded nor ruled out.
    Stage,
    /// As [`Self::Unconditional`], with the fragment that was staged. There is no bulk. A member that no longer has the
    /// fragment says [`Refusal::Missing`].
    Staged,
    /// Store the record. It is staged on a quorum, or it changes no byte.
    Unconditional,
    /// Store the record at once, as *tentative*, or else keep nothing. It is complete on k + 2 holders. With k + 1, a second
    /// round *confirms* it, as if it had been staged.
    ///
    /// No intent has gone before it, so the member itself keeps a dead writer's offer from landing late. It takes one only if it
    /// has caught up, knows nothing higher, finds the range vacant, and has answered no [`FindFrontier`] for the file since this
    /// cursor. The writer had the cursor before it last saw its caller alive.
    Offer(Option<OfferCursor>),
}

/// A moment in one run of a server: how often it had named a file's [`Frontier`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfferCursor {
    /// Names the run.
    pub boot: crate::Boot,
    /// Rises each time.
    pub count: u64,
}

/// Asks a member for what a writer needs before its first [`WriteMode::Offer`]. One that is fenced or full refuses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prime(pub At);

/// The answer to a [`Prime`]. It waits for no disk, because a restart ends the cursor and the epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Primed {
    /// The server's cursor now.
    pub cursor: OfferCursor,
    /// Its wall clock.
    pub clock: crate::Timestamp,
    /// Every group in which it is a member that is not fenced, with its epoch there.
    pub entered: Vec<At>,
}

impl WriteMode {
    /// Whether the fragment comes as the bulk.
    pub fn has_bulk(self) -> bool {
        self != Self::Staged
    }
}

/// Stores a record, in the epoch that its header names. The bulk is this member's fragment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// The record's group.
    pub group: GroupId,
    /// The record.
    pub header: Header,
    /// Background for a compaction.
    pub priority: Priority,
    /// Marks on earlier records, which ride along.
    pub marks: Vec<Mark>,
    /// Whether to store it.
    pub mode: WriteMode,
    /// The file's token, as the writer knows it. The servers' own records change no byte, and have none.
    ///
    /// A member that has a lower one stores this. Otherwise, if it had missed the fence, it could stage a fenced writer's
    /// record after this one. Where three quorums need not meet, as at 5+4, neither writer would then hear of the other.
    pub token: Option<FencingToken>,
    /// The file's newest cut when its writer last widened it. This group may not have been sent that, so a member stores it.
    pub cut: Option<Truncation>,
    /// Its bytes are a mapping's. The member tells the watchers of mapped pages, but does not wait for them, because the
    /// writer will send [`TellWatchers`]. A guest cannot ask for that.
    pub is_write_back: bool,
}

/// A record is on disk, or is wholly covered by complete ones; unless it is below the floor, or only an intent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    /// The member's standing.
    pub standing: MemberState,
    /// No cut that it knows, and no record that it knows to overlap this one, is above both this version and the record's own.
    /// For [`WriteMode::Stage`], intents count too. See also [`Version::highest_of`].
    pub highest: Version,
    /// The chunk's floor.
    pub floor: Version,
    /// For a guest, which needs it to mark the record.
    pub receipt: Receipt,
    /// What the member has done with the write.
    pub kept: Kept,
    /// Its server's cursor just after that.
    pub cursor: Option<OfferCursor>,
    /// It knows another record or intent that overlaps this one. It looks only for [`WriteMode::Stage`].
    pub overwrites: bool,
    /// In the first round of a flush, a change that has not landed here yet and would land over it.
    pub pending: Option<PendingChange>,
    /// Its narrow records take so much of its free room that it wants no more of those that waste any.
    pub prefers_wide: bool,
    /// How much of its disk can take no more fragments. Writers with spare seats go around the fullest servers.
    pub full_percent: u8,
    /// This narrow record lies over a wide one that may be in doubt or lost, and that only a wide record can replace.
    pub needs_wide: bool,
    /// Its wall clock as it answers. See [`crate::file_time`].
    pub clock: crate::Timestamp,
    /// In a first round, the file's highest stamp in the record's generation.
    pub written: crate::Timestamp,
    /// In a first round, how far its marks and cuts show the file to reach.
    pub reach: Reach,
    /// Every disk of this server that is at this position or beyond has what it acknowledges.
    pub position: SignedPosition,
    /// How long the server took over it. Only `stripeline explain` uses this and the next.
    pub server_micros: u32,
    /// The part of that which was a wait for the disk.
    pub disk_micros: u32,
}

/// A change that may still take effect, even if its caller has died.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PendingChange {
    /// The highest intent that overlaps the record.
    Write(Version),
    /// The file is barred.
    Truncate,
}

/// What a member has of a write that it acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    /// The record, unless that is below the floor.
    Record,
    /// The writer's intent, and the staged fragment.
    Intent,
    /// It has taken the offer.
    Tentative,
    /// It has declined the offer.
    Nothing,
}

impl LogEntry {
    /// Whether this seat keeps it. Those outside the [core](Code::core) keep nothing of a narrow record.
    pub fn concerns(&self, seat: Seat) -> bool {
        match self {
            Self::Marked(header) | Self::Placed(header, _) | Self::Unmarked(header, _) => {
                header.stripe.code.has_seat(seat)
            }
            Self::FileEvent(..) => true,
        }
    }
}

impl Ack {
    /// With the highest version and the floor, and no other news.
    pub fn new(kept: Kept, standing: MemberState, (highest, floor): (Version, Version)) -> Self {
        let (receipt, clock, written, reach, position) = Default::default();
        Self {
            standing,
            highest,
            floor,
            receipt,
            kept,
            cursor: None,
            overwrites: false,
            pending: None,
            prefers_wide: false,
            full_percent: 0,
            needs_wide: false,
            clock,
            written,
            reach,
            position,
            server_micros: 0,
            disk_micros: 0,
        }
    }

    /// Whether the member counts among the record's holders.
    pub fn holds(&self, header: &Header) -> bool {
        matches!(self.kept, Kept::Record | Kept::Tentative) && header.version >= self.floor
    }
}

/// Marks that found no write to ride on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marks(pub Vec<Mark>);

/// The same, for an `fsync`. It is answered once they are on disk, with all that has come before them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncMarks(pub Vec<Mark>);

/// Asks which records cover a range of a chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// The chunk's group.
    pub at: At,
    /// The file.
    pub file: FileId,
    /// The file offset of the chunk.
    pub chunk: u64,
    /// The bytes wanted.
    pub range: Range<u32>,
    /// The seats whose bytes the reader will copy or decode from this member's. With the headers come the
    /// blocks of its fragments that lie beside those bytes.
    pub columns: Seats,
    /// For a compaction: set this floor first, and report only what lies below it. A member with a mark
    /// above it says [`Refusal::Overtaken`].
    pub floor: Option<Version>,
}

/// The first round of a [claim](crate::claim). The member finds how much of the range is vacant, and watches that for the holder in the same
/// step. So each rival either shortens the answer, or waits for the holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    /// The chunk's group.
    pub group: GroupId,
    /// The claim that is wanted. Its version will be drawn again.
    pub header: Header,
    /// The holder's watch, of [`crate::watch::Kind::Claim`].
    pub watch: Wanted,
    /// Whether the claim is stored already, and its holder has lost its session with this member. The member then watches the whole
    /// range again and finds nothing vacant. That gives no right to buffer, and only shows readers that the holder lives.
    pub is_stored: bool,
}

/// The answer to a [`Reserve`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vacancy {
    /// The member's standing.
    pub standing: MemberState,
    /// The range is vacant up to here. This is its start if the file is barred, or the disk has too little room.
    pub end: u32,
    /// The claim must lie above this version.
    pub highest: Version,
}

/// Asks a member to have the holders of claims on these bytes flush and release them. It answers at once, with whether it has
/// a session with any such holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    /// The file.
    pub file: FileId,
    /// Its offsets.
    pub range: Range<u64>,
    /// Whether the asker wants only the answer, and no holder is to be told.
    pub is_probe: bool,
}

/// Has a member ask a claim's holder where the writes that it has accepted under the claim end, and for the last one's stamp. Both are
/// zero if there are none. The holder's stream goes on. The reply is `None` if no holder answers within a session's term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskHolder {
    /// The claim's file.
    pub file: FileId,
    /// Its offsets.
    pub range: Range<u64>,
    /// Its version.
    pub claim: Version,
}

/// Ends a watcher's session. It has dropped the bytes. The reply says whether the session had stood until now, so that no
/// change can have gone ahead without the watcher.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release(pub HolderId);

/// Asks the time, for a reader that cannot trust its own clock to count its read leases.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;

/// Asks for these bytes back, to test a route. See [`crate::meta::padding`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo(pub bytes::Bytes);

/// A server's clock. Two readings can be compared only if they have the same `boot`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    /// Names the server's present run.
    pub boot: crate::Boot,
    /// Its machine's uptime, in microseconds.
    pub micros: u64,
    /// Its wall clock.
    pub wall: crate::Timestamp,
}

/// One member's view of a range. The bulk has the blocks that `sent` lists, in that order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    /// The member's standing.
    pub standing: MemberState,
    /// Whether the group may have gone on without this member, unknown to it: its clock may have been frozen, or its
    /// serving lease is from its peers alone. The reader then needs [`crate::quorum::unsure_read_quorum`] answers.
    pub is_unsure: bool,
    /// The answer is for the range up to here.
    pub end: u32,
    /// The generation of the file's newest cut.
    pub generation: Generation,
    /// The cuts that matter to the range.
    pub cuts: Vec<Truncation>,
    /// Every record that it knows to overlap the range.
    #[serde(with = "crate::sighting_list")]
    pub records: Vec<Sighting>,
    /// Indexes into `records`, each with the blocks of its fragment that were sent.
    pub sent: Vec<(u32, Range<u32>)>,
    /// The parts of the range that are no hole, even if no record covers them.
    pub unwritten: Vec<Unwritten>,
}

impl Found {
    /// Whether it could answer a lookup from this byte of a chunk, in a group with this code.
    pub fn fits(&self, code: Code, start: u32) -> bool {
        self.end > start && self.records.iter().all(|record| record.header.stripe.fits(code))
    }
}

/// Asks for blocks of a fragment, which come as the bulk. Fragments never change, so no epoch is needed.
/// A block that is damaged on the server comes as zeros, which fail their checksum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    /// The record's group.
    pub group: GroupId,
    /// The record.
    pub header: Header,
    /// The seat that the server has, or had.
    pub seat: Seat,
    /// The blocks.
    pub blocks: Range<u32>,
    /// That of the healing which it serves, if any.
    pub priority: Priority,
}

impl Fetch {
    /// The length of the blocks. The header must have been checked.
    pub fn bytes(&self) -> usize {
        self.header.stripe.sealed_range(self.seat, self.blocks.clone()).len()
    }
}

/// Asks a server that has left a seat for its fragment of a record, which comes as the bulk. The answer is whether it
/// has marked the record, so that no successor has the fragment and lacks the mark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOver {
    /// An epoch in which the server is a former.
    pub at: At,
    /// The seat that it had.
    pub seat: Seat,
    /// The record.
    pub header: Header,
}

/// A lookup that also extends a watch over its range. It is refused unless the session stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchedLookup {
    /// What is asked.
    pub lookup: Lookup,
    /// The watch.
    pub watch: Wanted,
    /// The records that the reader knows of, highest first. [`Lookup::columns`] applies only to the others.
    pub known: Vec<RecordColumns>,
}

/// What [`Lookup::columns`] says, for one record. With spare seats, each record of a range may be on different members.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecordColumns {
    /// The record.
    pub version: Version,
    /// With none, the member sends nothing of it.
    pub columns: Seats,
}

/// The most chunks in one [`ListRecords`].
pub const MAX_LISTED_CHUNKS: usize = 16;
/// A member lists no chunk that has more records than this. Each request for its bytes would have to name them all.
pub const MAX_LISTED_RECORDS: usize = 256;

/// Asks a server for the records of several chunks, in any of its groups. Each answer is what a [`Lookup`] with no
/// columns would find, but it is only a hint: the server gives it with no lease, and before it is on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRecords {
    /// The file.
    pub file: FileId,
    /// Each chunk's group, file offset and length.
    pub chunks: Vec<(At, u64, u32)>,
}

/// A measure that also watches the file's end. It is refused unless the session stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchedMeasure {
    /// What is asked.
    pub measure: Measure,
    /// The watch.
    pub watch: Wanted,
    /// The watcher knows that the file reaches this far, and need not be told of records that reach no further.
    pub known: Reach,
}

/// Asks how far a file reaches in each of several groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measure {
    /// The file.
    pub file: FileId,
    /// The groups, in the order of the answers.
    pub groups: Vec<At>,
    /// Whether to fill in [`Extent::data`].
    pub wants_data: bool,
    /// Whether [`Extent::claims`] is to list every claim that the member does not know to be closed, wherever it lies.
    pub wants_open_claims: bool,
}

impl Measure {
    /// Asks only for the size.
    pub fn size(file: FileId, groups: Vec<At>) -> Self {
        Self { file, groups, wants_data: false, wants_open_claims: false }
    }
}

/// Has a server measure a file in all these groups, whether or not it is in them. The reply also says how far open claims take
/// the size beyond the stored end, if they do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Survey {
    /// The file.
    pub file: FileId,
    /// Its groups.
    pub groups: Vec<GroupId>,
}

/// Asks how far a file could reach in each of several groups, if every write that is under way took effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindFrontier {
    /// The file.
    pub file: FileId,
    /// The groups, in the order of the answers.
    pub groups: Vec<At>,
}

/// One member's answer to a [`FindFrontier`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frontier {
    /// The member's standing.
    pub standing: MemberState,
    /// See [`Found::is_unsure`].
    pub is_unsure: bool,
    /// The highest reach of any cut, record or staged fragment. `None` if it has too many to look through.
    pub reach: Option<Reach>,
    /// Where the file may have records.
    pub width: layout::Width,
    /// The file's token.
    pub token: FencingToken,
}

/// Stores facts. Each is acknowledged as a write would be. The flag is as [`Write::is_write_back`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce(pub Vec<(At, FileId, FileEvent)>, pub bool);

/// A fact is on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    /// The member's standing.
    pub standing: MemberState,
    /// The fact's file.
    pub file: FileId,
    /// What the member then knew of it.
    pub state: FileState,
    /// A position of the member's disk that includes the fact.
    pub position: Position,
}

/// What a widening must learn of earlier truncates and fences, and they of earlier widenings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    /// The file's width and reach.
    pub outline: Outline,
    /// Its newest cut. This and the token are given only in answer to a [`FileEvent::Widened`].
    pub cut: Option<Truncation>,
    /// Its fencing token.
    pub token: FencingToken,
}

impl FileState {
    /// What the two know together.
    pub fn merge(self, other: Self) -> Self {
        let cut = self.cut.into_iter().chain(other.cut).max_by_key(|cut| cut.generation);
        Self { outline: self.outline.merge(other.outline), cut, token: self.token.max(other.token) }
    }
}

/// From the metadata leader: stores bars, cuts and lifts, together with the leader's stamp.
///
/// The stamp lets a service that is restored from a copy see that it has forgotten them. A server refuses any leader
/// but the one that it reports to, because only that one is known to have forgotten nothing that the server has seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deliver {
    /// Taken after the facts were committed.
    pub stamp: Stamp,
    /// The facts.
    pub facts: Announce,
    /// Whether a member may refuse them if it has only the room for deletes. It then misses them, as a silent one does.
    pub is_optional: bool,
}

/// From the metadata leader: asks for a file's newest cut in each of several groups. It is refused as a [`Deliver`] is,
/// so a server that has answered takes no cut from an earlier leader afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCut {
    /// The leader's.
    pub stamp: Stamp,
    /// The file.
    pub file: FileId,
    /// The groups, in the order of the answers.
    pub groups: Vec<At>,
}

/// Asks whether each file has any unmarked record from the given epoch, or from before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckSettled {
    /// Each file, with its group and that epoch.
    pub items: Vec<(At, FileId, Epoch)>,
    /// What a member that has no such record is to do, in the same step.
    pub then: IfSettled,
}

/// The steps by which a file's earlier epochs are settled, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfSettled {
    /// Change nothing.
    Report,
    /// Take no [`Fill`] of those epochs until the group has a new one.
    Seal,
    /// Free their staged fragments. The group knows [`FileEvent::Settled`] by now.
    FreeStaged,
}

/// The answer to one item of a [`CheckSettled`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Settlement {
    /// The file that was asked about.
    pub file: FileId,
    /// It has a staged fragment of one of those epochs.
    pub has_staged: bool,
    /// The member's standing.
    pub standing: MemberState,
    /// It knows no such record, and has left that epoch.
    pub is_settled: bool,
    /// It has the [`FileEvent::Settled`] of that epoch, or of a later one.
    pub has_fact: bool,
    /// Every disk of this server that is at this position or beyond knows what the answer says.
    pub position: Position,
}

/// Asks for the marks of a file's writes, from the given epoch or before it, that some peer may not have heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMarks(pub Vec<(At, FileId, Epoch, RecordCursor)>);

/// A place among one file's records, in the order in which every member keeps them. The default is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordCursor {
    /// The chunk's offset in the file.
    pub chunk: u64,
    /// The record's size class.
    pub class: u8,
    /// Where the record starts in its chunk.
    pub start: u32,
    /// Its version.
    pub version: Version,
}

/// The answer to one item of a [`ListMarks`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkPage {
    /// The file that was asked about.
    pub file: FileId,
    /// The member's standing.
    pub standing: MemberState,
    /// As [`Settlement::is_settled`]. Otherwise the member may yet mark more, and lists none.
    pub is_settled: bool,
    /// The marked records.
    pub marks: Vec<Header>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<RecordCursor>,
}

/// Has a member mark these writes. Unlike [`Marks`], it is answered only once they are on disk, and refused for lack of room.
/// The answer is that to a [`CheckSettled`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreMarks(pub Vec<((At, FileId, Epoch), Vec<Header>)>);

/// Tells a member of an epoch. One that knows a later one says [`Refusal::Ahead`], and one that has no part in this
/// one [`Refusal::NotReady`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Learn(pub Group);

/// A reader waits for a record that is neither complete nor absent: have it marked or settled now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decide {
    /// The record's group.
    pub group: GroupId,
    /// The record.
    pub header: Header,
    /// Whether it is the file's size that waits. If the record stays undecided, the file is then extended over it.
    pub is_for_size: bool,
}

/// A place in a member's header log. Each start brings a new epoch, so an old disk never reuses one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// The epoch in which the entry was logged.
    pub epoch: Epoch,
    /// Rises with each entry.
    pub count: u64,
}

/// Asks a peer what it knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// The group.
    pub at: At,
    /// The asker's seat.
    pub seat: Seat,
    /// Which page.
    pub from: Start,
}

/// Where a [`Page`] starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Start {
    /// For a joiner, first: the unmarked records, after this one.
    Unmarked(Option<Header>),
    /// For a joiner, then: the whole log after this place.
    Log(Cursor),
    /// For a member that is caught up: what it may lack, after this place. The answer waits a while for some.
    LogEntry(Cursor),
}

/// An entry of a header log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogEntry {
    /// A record is complete.
    Marked(Header),
    /// A fact about a file.
    FileEvent(FileId, FileEvent),
    /// A record that may or may not be complete. These are kept apart from the log.
    Unmarked(Header, Holding),
    /// A record is complete, and these seats have had all its fragments between them: see [`crate::placing`].
    Placed(Header, Seats),
}

/// Part of what a member knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The member's standing. A former says `CaughtUp` only if it was so, and unfenced, when it left the seat in this run.
    pub standing: MemberState,
    /// Whether it is a replacement that may not acknowledge writes yet.
    pub fenced: bool,
    /// Whether it is a replacement that has lost nothing of its own, so that its formers know the rest.
    pub heir: bool,
    /// Whether its seat counts toward a fence: no former and no copy of it can serve in an earlier epoch. A former speaks
    /// only for its copies.
    pub formers_left: bool,
    /// The entries.
    pub news: Vec<LogEntry>,
    /// Members that have acknowledged every marked record among them, in this epoch. The asker need not tell those.
    pub holders: Seats,
    /// Where the next page of the log starts.
    pub next: Cursor,
    /// Whether this page reaches the end.
    pub last: bool,
    /// How far it has read the asker's log. This shows the asker if its own disk went back.
    pub followed: Cursor,
    /// The tombstones that it has acted on. A joiner must have these too.
    pub tombstones: TombstoneCursor,
    /// Its server's stamp. A joiner may have lost one that was as late.
    pub stamp: Option<Stamp>,
}

impl Page {
    /// Whether it could come from a group with this code.
    pub fn fits(&self, code: Code) -> bool {
        self.news.iter().all(|news| match news {
            LogEntry::Marked(header) | LogEntry::Placed(header, _) | LogEntry::Unmarked(header, _) => {
                header.stripe.fits(code)
            }
            LogEntry::FileEvent(..) => true,
        })
    }
}

/// Asks what a member has of some records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// The records' group.
    pub at: At,
    /// The records.
    pub headers: Vec<Header>,
    /// Which of them to examine first, modulo their number. A member may not get to them all.
    pub first: u32,
    /// From the settler: a member that has staged one of them is to inherit its header, and so become a source.
    pub adopts: bool,
}

/// The answer to a [`Poll`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Polled {
    /// The member's standing.
    pub standing: MemberState,
    /// One for each record.
    pub votes: Vec<Vote>,
    /// The records to which the member knows that a [`FileEvent::Settled`] applies.
    pub settled: BTreeSet<Version>,
    /// The records of which it has a staged fragment: see [`WriteMode::Stage`].
    pub staged: BTreeSet<Version>,
    /// How many bytes of new fragments it has room for.
    pub room: u64,
    /// The unmarked records of which it has a former's fragment.
    pub entrusted: BTreeSet<Version>,
    /// For each record that lies beneath its chunk's floor, that floor.
    pub floors: BTreeMap<Version, Version>,
}

/// What a member has of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// Nothing, and its marks and cuts do not cover the record.
    Lacks,
    /// Its header at least.
    Knows {
        /// What it has.
        holding: Holding,
        /// Whether it knows that the record is complete.
        marked: bool,
    },
    /// Marks that cover all of it, or a tombstone. It may have held the record, and dropped it.
    Covered,
    /// It has not finished looking for marks that cover the record, which must therefore not be dropped or filled in yet.
    Unsure {
        /// How it holds the record, if it has its fragment.
        held: Option<Holding>,
    },
}

/// The most items in a [`RebuildRun`] or a [`FetchRun`].
pub const MAX_RUN: usize = 64;
/// The most blocks that their fragments may have in all, unless there is only one.
pub const MAX_RUN_BLOCKS: usize = 128;

/// Several [`Fetch`]es of one group, seat and priority. The answer says which are sound, and those come as the bulk, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchRun(pub Vec<Fetch>);

/// The answer to a [`FetchRun`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FetchedRun {
    /// Which items come as the bulk.
    pub sent: Vec<bool>,
    /// How long the request gave way to the source's clients. That time says nothing of the asker's link.
    pub paced_ms: u32,
}

/// Asks a healthy peer to decode fragments that are [alike](Rebuild::is_like). The k sources then cross the peer's link, and only
/// one fragment crosses the link of the member that is behind. The answer says which come as the bulk, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebuildRun(pub Vec<Rebuild>);

/// Takes a run's bulk apart, given the length that each item would have. The parts are not verified.
pub fn split_run(
    lengths: impl Iterator<Item = usize>,
    (sent, mut bulk): (Vec<bool>, bytes::Bytes),
) -> impl Iterator<Item = Option<bytes::Bytes>> {
    lengths.zip(sent).map(move |(length, is_sent)| is_sent.then(|| bulk.split_to(length.min(bulk.len()))))
}

impl Rebuild {
    /// Whether the same members can supply both.
    pub fn is_like(&self, other: &Self) -> bool {
        let kind = |it: &Self| (it.group, it.seat, it.passed_over, it.priority, it.header.stripe.code);
        kind(self) == kind(other)
    }

    /// How many blocks the fragment has. Decoding it takes as many from each source.
    pub fn blocks(&self) -> usize {
        self.header.stripe.all_blocks(self.seat).len()
    }

    /// The fragment's length.
    pub fn bytes(&self) -> usize {
        self.header.stripe.sealed_len(self.seat)
    }
}

/// A fragment to decode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rebuild {
    /// The record's group.
    pub group: GroupId,
    /// The record.
    pub header: Header,
    /// The fragment's seat.
    pub seat: Seat,
    /// Members that lack their fragments or are silent, and so are not worth asking.
    pub passed_over: Seats,
    /// For the decoding, and for the reads that it takes.
    pub priority: Priority,
}

/// Asks the settler to decide unmarked records of earlier epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settle {
    /// The records' group.
    pub at: At,
    /// The records.
    pub headers: Vec<Header>,
}

/// From the settler: store this record of an earlier epoch. The bulk is the member's fragment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fill {
    /// The settler's epoch.
    pub at: At,
    /// The record.
    pub header: Header,
    /// The highest floor that any member reported for its chunk. This member may be too new to know of it.
    pub floor: Version,
    /// Whether to store it.
    pub step: FillStep,
}

/// The steps of a [`Fill`], which are those of a staged [`Write`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillStep {
    /// Only keep the fragment aside. Nobody may hold an offer firmly before k + 1 members have their fragments.
    Stage,
    /// Hold the record firmly, with the fragment that is there already. There is no bulk.
    Confirm,
    /// Hold the record firmly.
    Store,
}

/// From the settler: drop these records, which are absent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Discard {
    /// The settler's epoch.
    pub at: At,
    /// The records.
    pub headers: Vec<Header>,
}

/// Asks about how many bytes of a range of a file a group stores. The answer is a count, the offset from which to ask
/// again if it is not for the whole range, and the file's width if this is its first group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountStored {
    /// The group.
    pub group: GroupId,
    /// The file.
    pub file: FileId,
    /// Its offsets.
    pub range: Range<u64>,
}

/// For `fsck`: asks which chunks a member has records in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChunks {
    /// The group.
    pub group: GroupId,
    /// The file, and the offset in it, at which to start.
    pub from: (FileId, u64),
}

/// A page of a member's chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunks {
    /// The member's standing.
    pub standing: MemberState,
    /// Each one's file and offset, in order.
    pub chunks: Vec<(FileId, u64)>,
    /// Where the next page starts, if there is one.
    pub next: Option<(FileId, u64)>,
}
