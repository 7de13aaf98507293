//! Watches: leases on a file's bytes, which storage servers grant and recall.
//!
//! A member notes a watch in the step that answers a lookup. A record that the watcher did not see is lacked by m of the
//! members that answered, so its writer needs the word of one of them. That member first sends the watcher a *notice*, and
//! waits until the watcher has dropped those bytes or its *session* has run out. See [`Kind`] for when it does so.
//!
//! A file's *end* is watched in the same way, from the step that answers a measure. The kernel ends a mapping at the size
//! that it keeps, so a write that makes the file longer must wait until the mount has raised that.
//!
//! A mapping's dirty page must be written back before it can be dropped. If that write waited for other watchers, two mounts
//! that had dirtied one page would wait for each other. So it is acknowledged at once, and [`TellWatchers`] does the waiting.
//!
//! The holder of a claim needs its term only at the moment that it accepts a write, and a thousand mounts each have a session at
//! every server. So its renewals that fetch notices are rare, and it *prolongs* the term by a second one when it has a write. Its
//! session outlives the term until a change has to wait for it: see [`CLAIM_SESSION_LINGER`].
//!
//! Watches are in memory alone. So a server waits for [`SERVER_TERM`] after it starts, and so does a replacement after its
//! fence lifts. A session is renewed only in the epochs of its lookups, so a member that answered has stopped renewing by
//! then. `testing/model/leases.cc` checks the rules. Only the rates of clocks matter.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::size::{Reach, Written};
use crate::{At, FileId, Version, WriterId};

/// How long a member keeps a session after its last renewal or lookup. The excess over [`READER_TERM`] allows for clocks
/// that run at different rates.
pub const SERVER_TERM: Duration = Duration::from_millis(2200);

/// How long a client may use the bytes that it has read ahead, counted from before its first question. A holder may buffer
/// under its claims for as long, counted from before the last renewal that was answered.
pub const READER_TERM: Duration = Duration::from_secs(2);

/// A watcher starts to drop its bytes this long after it sent the last renewal that was answered. The rest of
/// [`SERVER_TERM`] is its time to do so.
pub const WATCHER_TERM: Duration = Duration::from_millis(1700);

/// A server that has no notice for a watcher of mappings answers its renewal after this long.
pub const RENEWAL_WAIT: Duration = Duration::from_millis(300);

/// The same for read-ahead. Its bytes expire by themselves, so its renewals only fetch notices, and can be rare.
const READ_AHEAD_RENEWAL_WAIT: Duration = Duration::from_millis(1500);

/// The same for the holder of claims.
const CLAIM_RENEWAL_WAIT: Duration = Duration::from_secs(2);

/// A member keeps a holder's session for this long after its term, unless it has a notice for it. Nobody has then gone ahead
/// without the holder, so a late renewal may still succeed. Otherwise a server that is busy for a moment would end many streams.
pub const CLAIM_SESSION_LINGER: Duration = Duration::from_secs(4);

/// A watcher that needs long to drop its bytes, because gigabytes are mapped, keeps its session for up to this long meanwhile.
pub const DROP_TIME_MAX: Duration = Duration::from_secs(20);

const _: () = assert!(SERVER_TERM.as_millis() * 10 >= READER_TERM.as_millis() * 11);
const _: () = assert!(READ_AHEAD_RENEWAL_WAIT.as_millis() + 500 <= SERVER_TERM.as_millis());
const _: () = assert!(WATCHER_TERM.as_millis() + 500 <= SERVER_TERM.as_millis());

/// Names a session. It is random, and is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderId(pub u64);

/// When a watcher hears of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// Before the member stores it, so nobody can read the new bytes while the old ones are in use. Meanwhile the member
    /// denies such watches on those bytes. This is for read-ahead, and for a claim's holder that reads past its own writes. Both can
    /// do without.
    RecalledFirst,
    /// After the member has stored it, and before its writer is answered. This is for mapped pages, which cannot be read
    /// with no watch. It is never denied, so a busy writer cannot starve a fault.
    ToldAfterwards,
    /// After the member has staged a write, or stored a bar or a fence, and before it acknowledges that. This is for the holder
    /// of a [claim](crate::claim), which then accepts no more writes to those bytes. It need not flush first, so no holder
    /// ever waits for another.
    Claim,
}

impl Kind {
    /// How long a server holds a renewal back if it has no notice.
    pub fn renewal_wait(self) -> Duration {
        match self {
            Self::RecalledFirst => READ_AHEAD_RENEWAL_WAIT,
            Self::ToldAfterwards => RENEWAL_WAIT,
            Self::Claim => CLAIM_RENEWAL_WAIT,
        }
    }
}

/// Names one watch of one file. A watcher never uses a serial number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchId {
    /// The file.
    pub file: FileId,
    /// Tells it from the watcher's others.
    pub serial: u64,
}

/// Has members tell the watchers of mapped pages of records that are already complete, and answer when they would have
/// answered an ordinary write of those. A write quorum of answers therefore proves as much as it does for a write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TellWatchers {
    /// The records' groups, in the order of the answers.
    pub groups: Vec<At>,
    /// The records.
    pub written: WrittenBack,
}

/// Sums up records that were acknowledged with no wait for watchers: see [`crate::store::Write::is_write_back`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenBack {
    /// Their file.
    pub file: FileId,
    /// These file offsets cover them all.
    pub range: Range<u64>,
    /// None reaches further.
    pub reach: Reach,
    /// Its own watches are not told.
    pub writer: WriterId,
}

/// The watch that a request asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// The watcher's session at this server.
    pub session: HolderId,
    /// See [`WatchId::serial`].
    pub serial: u64,
    /// The watcher sees to these records by itself. They may be the very pages that it is dropping.
    pub own: OwnWrites,
    /// When the watcher is told.
    pub kind: Kind,
}

/// The records whose bytes a watcher drops by itself, when their write ends.
///
/// A write that has failed or was given up may still wait in a server's queue, and be stored after that. So the watcher
/// must be told of it like anybody else.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnWrites {
    /// The watcher's writer.
    pub writer: WriterId,
    /// No write of it that ended without success had a higher counter than this.
    pub abandoned: u64,
}

impl OwnWrites {
    /// Whether a record is one of them.
    pub fn include(&self, version: Version) -> bool {
        version.writer == self.writer && version.counter > self.abandoned
    }
}

/// Renews a session, and asks for notices. It also speaks of all earlier notices, so a watcher sends one at a time, and
/// none after one has failed. But one without `has_dropped` only prolongs the term, and may be sent beside another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    /// It is random.
    pub session: HolderId,
    /// The kind of all the session's watches.
    pub kind: Kind,
    /// Whether it begins the session. It is then answered at once.
    pub is_first: bool,
    /// Whether the bytes of all earlier notices have been dropped. If not, their changes go on waiting, and this is
    /// answered at once and with no notice.
    pub has_dropped: bool,
    /// Watches that are no longer needed.
    pub ended: Vec<WatchId>,
    /// For each [`Cause::Asked`] among the last notices that named one of its claims, what it has accepted under that.
    pub answers: Vec<(Version, Written)>,
}

/// Tells a watcher of bytes that may have changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The watch that covers them.
    pub watch: WatchId,
    /// Their file offsets.
    pub range: Range<u64>,
    /// What has happened to them.
    pub cause: Cause,
}

/// Why a cache must act.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The bytes have been written.
    Write,
    /// The file has been truncated.
    Truncation,
    /// The file may have grown, so its end must be measured again. The range is empty.
    Growth,
    /// A server will no longer tell of changes. No server sends this.
    Lapse,
    /// Nothing has changed, and no cache is told. See [`crate::store::AskHolder`].
    Asked(Version),
}
