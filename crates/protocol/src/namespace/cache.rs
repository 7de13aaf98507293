//! Leases under which a client caches inodes, names, missing names and listings.
//!
//! One lease covers all that the service knows of one inode, and for a directory its entries too. It lives in the leader's
//! memory, and ends with its recall. Every change recalls its inodes *before* it is committed, so no client can see the old
//! value after another has seen the new one. The one exception is a read's new atime.
//!
//! A change waits for a holder only during that holder's *term*: the [`CACHE_TERM`] after a request that has asked for one.
//! A client with no term holds nobody up. It must fetch its recalls before each answer that it gives from its cache.
//!
//! `testing/model/names.cc` checks the rules, and `journal/name-cache.md` lists them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Cookie, Entry, Holder, Inode, LeaseError, List, Place, Request, Term};
use crate::FileId;

/// How long a client may answer from its cache by itself, from the sending of a request.
pub const CACHE_TERM: Duration = Duration::from_secs(3);
/// The same as the leader counts it, by a clock that may run faster. So long can a dead holder delay a change.
pub const CACHE_TERM_AT_LEADER: Duration = Duration::from_millis(3700);
/// How long the leader holds a [`CacheErrand::AwaitRecalls`]. A term that is renewed so never has less than half left.
pub const CACHE_POLL: Duration = Duration::from_millis(CACHE_TERM.as_millis() as u64 / 4);

/// Counts the recalls, the new atimes and the own changes of one client at one leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CacheVersion(pub u64);

/// A request of a client that caches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cached {
    /// The client's cache.
    pub report: CacheReport,
    /// What the leader does first.
    pub errand: CacheErrand,
    /// What it then sends for the cache, as far as it can grant the leases.
    pub wants: Vec<Want>,
}

/// The state of a client's cache when it sends a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CacheReport {
    /// The client, and the number of this request.
    pub holder: Holder,
    /// The leader that its leases are from.
    pub leader: Term,
    /// It has had the recalls up to this.
    pub heard: CacheVersion,
    /// It has acted on those up to this.
    pub acknowledged: CacheVersion,
    /// If false, it has no term, and will take none from an earlier request.
    pub wants_term: bool,
    /// The inodes that it will not use again before the reply, so that this request need not recall them.
    pub suspended: Vec<FileId>,
}

/// The purpose of a [`Cached`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CacheErrand {
    /// To fetch the recalls.
    Confirm,
    /// The same, once there are any, or after [`CACHE_POLL`].
    AwaitRecalls,
    /// To have this encoded [`Request`] served.
    Serve(Bytes),
}

impl Request {
    /// The name under which the service counts it. A [`Cached`] counts as its errand.
    pub fn counted_name(&self) -> &'static str {
        let Self::Cached(Cached { errand, .. }) = self else { return self.name() };
        match errand {
            CacheErrand::Confirm => "ConfirmCache",
            CacheErrand::AwaitRecalls => "RenewLease",
            CacheErrand::Serve(inner) => {
                crate::wire::decode(inner).map_or(self.name(), |inner: Self| inner.name())
            }
        }
    }
}

/// Something that a client would like to cache.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Want {
    /// An inode.
    Inode(FileId),
    /// A name, its directory, and the inode that it leads to.
    Name(Place),
    /// A page of a directory, with all its inodes.
    Page(List),
}

impl Want {
    /// The most in one request.
    pub const MAX: usize = 64;
}

/// The reply to [`Cached`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CachedReply {
    /// The encoded reply to [`CacheErrand::Serve`].
    pub served: Bytes,
    /// After an error the client drops all that it has cached.
    pub update: Result<CacheUpdate, LeaseError>,
}

/// News for a cache, all as of one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CacheUpdate {
    /// The client's, at that moment. Once it has seen a later one, it takes nothing from this update.
    pub version: CacheVersion,
    /// Those that the client had not heard of. They come before the rest.
    pub recalls: Vec<(CacheVersion, FileId)>,
    /// New access times of inodes on which it keeps its leases, likewise.
    pub atimes: Vec<(CacheVersion, FileId, super::Time)>,
    /// The inodes on which it now has leases.
    pub inodes: Vec<LeasedInode>,
    /// Names in those, each with its entry if it has one.
    pub names: Vec<(Place, Option<Entry>)>,
    /// Parts of their listings.
    pub pages: Vec<ListingPage>,
}

/// An inode, as it is cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeasedInode {
    /// What [`super::Describe`] gives.
    pub inode: Inode,
    /// A symbolic link's target.
    pub target: Option<Vec<u8>>,
    /// Whether it has extended attributes. Only their absence is cached.
    pub has_xattrs: bool,
    /// If the file's only writer is a hold of this client's: that hold, and what all earlier writers and truncates have left.
    pub only_writer: Option<(super::HoldId, crate::size::Written)>,
}

/// Consecutive entries of a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListingPage {
    /// The directory.
    pub directory: FileId,
    /// No entry lies between this and the first.
    pub after: Cookie,
    /// In order.
    pub entries: Vec<Entry>,
    /// Whether none follows.
    pub is_last: bool,
}
