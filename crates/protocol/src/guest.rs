//! Guests: users' processes, which talk straight to the storage servers and never see the cluster key.
//!
//! A guest puts a [`Question`] to its mount, by an ioctl on an open descriptor, and gets a [`Pass`]. It shows
//! the pass's [`Capability`] with each request. A guest may lie, so nothing that other nodes would have to act
//! on is taken on its word: its marks need [`Receipt`]s, and its versions are bound to their headers.

use std::ops::Range;
use std::time::Duration;

use layout::{GroupId, Layout, Placement};
use serde::{Deserialize, Serialize};

use crate::revocation::GrantId;
pub use crate::rights::{LIFETIME, Receipt, Right};
use crate::store::Request;
use crate::{FencingToken, FileId, Generation, Group, Header, Timestamp, Version, WriterId, wire};

/// Room for any [`Question`] or [`Told`].
pub const LARGE_BUFFER: usize = 16_000;
/// Room for those that come with every call. The kernel copies the whole buffer.
pub const SMALL_BUFFER: usize = 256;

/// `_IOWR('S', 0x51, [u8; buffer])`. It takes a [`Question`], gives a [`Told`], and returns that one's length.
pub const fn ioctl(buffer: usize) -> u32 {
    3 << 30 | (buffer as u32) << 16 | (b'S' as u32) << 8 | 0x51
}

/// What a capability allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The one file.
    pub file: FileId,
    /// The one right.
    pub right: Right,
    /// The uid that its records must name.
    pub user: u32,
    /// The file's layout. A record is taken only in the group and with the geometry that this gives it.
    pub placement: Placement,
    /// The width that the mount has announced. No record is taken beyond it, because sizes and truncates would miss that.
    pub width: layout::Width,
    /// What its writes carry: see [`crate::store::Write::cut`].
    pub cut: Option<crate::Truncation>,
    /// A generation that has begun. A later one counts only on a server that has its cut.
    pub generation: Generation,
    /// The token that its writes must carry. Once the file has a higher one, they go through the mount.
    pub token: FencingToken,
    /// The descriptor that it ends with.
    pub grant: GrantId,
    /// When it ends at the latest, by the mount's clock.
    pub expires: Timestamp,
}

/// Terms, signed for one guest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capability {
    /// What it allows.
    pub terms: Terms,
    /// By the cluster key, of [`Terms::for_guest`].
    pub signature: [u8; 32],
}

impl Terms {
    /// The context of a capability's signature.
    pub const CONTEXT: &str = "capability";

    /// What is signed. It includes the claim that the guest connects with, so nobody else can use it.
    pub fn for_guest(&self, claim: &[u8]) -> bytes::Bytes {
        wire::encode(&(self, claim))
    }
}

/// A guest's request, as it travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    /// For the request's [`Need`].
    pub capability: Option<Capability>,
    /// The request.
    pub request: Request,
}

/// What a guest must have for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Nothing.
    Nothing,
    /// A capability for this file.
    Any(FileId),
    /// A capability for this file, with this right.
    Right(FileId, Right),
    /// The cluster key, which it has not.
    Key,
}

impl Need {
    /// What a request needs.
    pub fn of(request: &Request) -> Self {
        use crate::store::Priority::Client;
        match request {
            Request::Marks(_)
            | Request::Learn(_)
            | Request::Prime(_)
            | Request::ProveLease(_)
            | Request::AskRoom(_) => Self::Nothing,
            Request::Measure(call) => Self::Any(call.file),
            Request::Recall(call) => Self::Any(call.file),
            Request::AskHolder(call) => Self::Any(call.file),
            Request::Decide(call) => Self::Any(call.header.file),
            Request::Lookup(call) if call.floor.is_none() => Self::Right(call.file, Right::Read),
            Request::Fetch(call) if call.priority == Client => Self::Right(call.header.file, Right::Read),
            Request::Write(call) if call.priority == Client => Self::Right(call.header.file, Right::Write),
            _ => Self::Key,
        }
    }

    /// Whether these terms, or none, are enough.
    pub fn is_met_by(self, terms: Option<&Terms>) -> bool {
        match (self, terms) {
            (Self::Nothing, _) => true,
            (Self::Any(file), Some(terms)) => terms.file == file,
            (Self::Right(file, right), Some(terms)) => (terms.file, terms.right) == (file, right),
            _ => false,
        }
    }
}

impl Header {
    /// The writer id that a guest must give this record: a digest of all the rest. Members and readers tell
    /// records apart by their versions, so a guest must not be able to give two of them the same one.
    pub fn guest_writer(&self) -> WriterId {
        let rest = Self { version: Version { writer: WriterId(0), ..self.version }, ..self.clone() };
        let digest = blake3::hash(&wire::encode(&rest));
        WriterId(u128::from_le_bytes(std::array::from_fn(|at| digest.as_bytes()[at])))
    }

    /// Whether a guest wrote the record. A guest cannot hide that, because servers check its writer id.
    pub fn is_by_guest(&self) -> bool {
        self.version.writer == self.guest_writer()
    }
}

/// The environment variable with which `stripeline run --large-buffers` has the preload library enlarge stdio's buffers.
pub const LARGE_BUFFERS_VARIABLE: &std::ffi::CStr = c"STRIPELINE_LARGE_BUFFERS";

/// The environment variable with which `stripeline run --direct-reads` has short reads go around the mount too. The C API obeys it.
pub const DIRECT_READS_VARIABLE: &std::ffi::CStr = c"STRIPELINE_DIRECT_READS";

/// A call that a guest would like to make without the kernel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// Whether it reads or writes.
    pub right: Right,
    /// How much. A write gets no pass unless that is known to fit in the file's quotas.
    pub bytes: u64,
    /// Whether it is at the file position. It then gets no pass if the mount could not make a [`Shift`].
    pub is_at_position: bool,
    /// Whether it is a write that need not be on disk when it returns. A mount that writes behind then takes it itself.
    pub may_return_early: bool,
}

/// What a guest asks of its mount, about the descriptor that it asks through.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// May it go straight to the servers, for the call that it has begun? It is told a [`Pass`], or an error if not.
    Pass(Right),
    /// The file's layout, with a page of its groups, from this one on. The last page is empty.
    Layout(u32),
    /// As many of these groups as fit, from the first, as the mount knows them.
    Groups(Vec<GroupId>),
    /// No member of this group answers. The mount tells what it knows, and asks the service for next time.
    Deserted(GroupId),
    /// A write has made the file longer than the kernel believes.
    Grown {
        /// The offset of its last byte.
        last: u64,
    },
    /// As [`Question::Pass`], at the start of a call.
    Begin(Transfer),
    /// The thread's next request will be the cue for this.
    Propose(Shift),
    /// A write will end at this offset, beyond [`Terms::width`]. The mount widens the file, and its later passes say so.
    Widen(u64),
    /// Is this a mount at all? A directory may be asked this too.
    Hello,
    /// Every buffered write of the mount is to be on disk, as for `syncfs`. Likewise.
    SyncAll,
    /// Would the mount read far ahead of this descriptor? It gives an error if not.
    ReadsAhead,
    /// The guest has moved this much since it last said so. It counts for nothing but `top --by job`.
    Transferred(crate::mounts::Transfers),
    /// As [`Question::Propose`], for a write of the bytes that the shift passes over. The next write at the position waits
    /// until this thread says [`Question::Release`].
    Claim(Shift),
    /// The claimed write needs the kernel's locks, so no other write may wait for it while holding them.
    Yield,
    /// The claimed write is over.
    Release,
    /// A write has failed, so the open file's `fsync` must fail too.
    Failed {
        /// What it was to write.
        range: Range<u64>,
        /// What its caller is told.
        errno: i32,
        /// Whether it was at the open file's position.
        is_at_position: bool,
    },
    /// The process keeps to the kernel. The mount logs that, because a guest owns no descriptor to say it on.
    Hindered(Obstacle),
    /// A member has missed a write, so the next `fsync` must have these positions stored as floors.
    Exposed(Vec<(crate::ServerId, crate::position::SignedPosition)>),
    /// Waits for the file's buffered writes. It gives the error that is kept for the next `fsync`, and leaves it there.
    Drain,
}

/// Why a process cannot go straight to the servers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// Its first request has failed.
    #[error(
        "the storage servers do not answer it or take no capabilities, or their clocks are far from this node's"
    )]
    Unanswered,
    /// It needs this many descriptors.
    #[error("it needs `ulimit -n` to be at least {0}")]
    DescriptorLimit(u64),
    /// An allocation that failed would end the program.
    #[error("it runs under `ulimit -v` or `ulimit -d`")]
    MemoryLimit,
    /// No thread has taken up its call.
    #[error(
        "the library's threads have not started in time, or may not call `close_range` and `pidfd_getfd`"
    )]
    NoThread,
    /// The program's code would run on the library's threads.
    #[error(
        "it replaces `malloc`, `memcpy`, `write` or a like function of the C library, as allocators, profilers and sanitizers do"
    )]
    Interposer,
}

/// A move of the file position that happens in one step, or not at all.
///
/// A thread proposes it, and then calls `lseek(descriptor, Shift::CUE, SEEK_DATA)`. The mount compares the position
/// while the kernel has it locked for that seek, and answers with `to` or with `ENXIO`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shift {
    /// The thread's number for the open file.
    pub descriptor: i32,
    /// Where the position must be.
    pub from: u64,
    /// Where it goes.
    pub to: u64,
}

impl Shift {
    /// No file has data there, so any other seek for it fails.
    pub const CUE: i64 = i64::MAX;
}

/// Puts the file position at the end of the descriptor's last append. The kernel has put it where that would have ended, had
/// no other node changed the file's size.
///
/// Neither step takes a buffer, because a signal handler may append, and must not allocate.
pub struct AfterAppend;

impl AfterAppend {
    /// `_IO('S', 0x5f)`. It succeeds if the position needs to be moved.
    pub const IOCTL: u32 = (b'S' as u32) << 8 | 0x5f;
    /// A seek for data at this offset then moves it, as for a [`Shift`].
    pub const CUE: u64 = Shift::CUE as u64 - 1;
}

/// The answer to a [`Question`]. `C` is the credential with which the guest connects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Told<C> {
    /// To [`Question::Pass`] and [`Question::Begin`].
    Pass(Pass<C>),
    /// To [`Question::Layout`].
    Layout(Layout),
    /// To [`Question::Groups`] and [`Question::Deserted`].
    Groups(Vec<Group>),
    /// To [`Question::Grown`], [`Question::Propose`] and [`Question::Widen`].
    Noted,
}

/// Leave to go straight to the servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass<C> {
    /// The same for all the files of one user on one mount, so that they share connections.
    pub credential: C,
    /// For the descriptor's file.
    pub capability: Capability,
    /// Writes must be dated later than this.
    pub after: Timestamp,
    /// The latest era in which the file's layout is known to be right.
    pub era: crate::history::Era,
    /// The mount's deadline for a call.
    pub deadline: Duration,
}
