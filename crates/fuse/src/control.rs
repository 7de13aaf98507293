//! The control channel: how a command with no cluster key puts a request to a mount, and through it to the service.
//!
//! The command sends an ioctl on an open directory. So the kernel vouches for two things: who the caller is, and that the
//! caller could reach and read that directory. Everything inside the request is only the caller's word. A reply that is
//! longer than the ioctl's buffer waits in the mount, and is fetched in pieces.
//!
//! To add a request, list it in [`Request`] and answer it in `ops/control.rs`. [`Channel`] runs in the asking process.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use parking_lot::Mutex;
use protocol::namespace::trash::{
    self, DiscardTrash, FindTrash, GetTrash, ListTrash, RestoreTrash, SetTrash,
};
use protocol::namespace::{EndRuns, GetPaths, GetQuotas, GetUsage, ListQuotas, SetQuota};
use protocol::status::{GetSummary, Status};
use protocol::timelines::{Checkpoint, ListCheckpoints};
use protocol::{FileId, wire};
use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::pinned::Pinned;
use crate::{Error, striping};

/// The size of the ioctl's buffer, which limits a request. An ioctl's number has 14 bits for it.
const BUFFER: usize = 16_000;
/// The most bytes of a reply in one [`Piece`].
const PIECE: usize = BUFFER - 32;
/// `_IOWR('S', 0x54, [u8; BUFFER])`. It takes a [`Message`], gives a [`Piece`], and returns that one's length.
pub(crate) const IOCTL: u32 = 3 << 30 | (BUFFER as u32) << 16 | (b'S' as u32) << 8 | 0x54;
/// A user who has this many bytes of replies waiting gets no further long one.
const UNFETCHED_BYTES_MAX: usize = 32 << 20;
/// The rest of a reply is dropped if it has not been fetched in this time.
const UNFETCHED_TIME_MAX: Duration = Duration::from_secs(60);

/// A request, and the type of its reply. Unlike [`wire::Call`], it suits a type that is also a request to the service.
pub trait Call {
    /// What comes back, unless it fails.
    type Reply: DeserializeOwned;

    /// Its variant.
    fn into_request(self) -> Request;
}

macro_rules! requests {
    ($($variant:ident($call:ty) => $reply:ty),* $(,)?) => {
        /// Every request that a mount takes from any user.
        #[derive(Serialize, Deserialize)]
        #[allow(missing_docs, reason = "each variant's type is documented")]
        pub enum Request {
            $($variant($call),)*
        }

        $(impl Call for $call {
            type Reply = $reply;

            fn into_request(self) -> Request {
                Request::$variant(self)
            }
        })*
    };
}

/// Asks for the mount's cluster, and the inode of the directory that the request comes through. `stat` gives 1 for the top of any mount.
#[derive(Serialize, Deserialize)]
pub struct Identify;

requests! {
    Identify(Identify) => (Option<protocol::meta::ClusterId>, FileId),
    GetSummary(GetSummary) => Status,
    SetQuota(SetQuota) => protocol::namespace::Quota,
    GetQuotas(GetQuotas) => protocol::namespace::OwnQuotas,
    ListQuotas(ListQuotas) => protocol::namespace::QuotaPage,
    GetUsage(GetUsage) => protocol::namespace::UsagePage,
    GetPaths(GetPaths) => protocol::namespace::PathsPage,
    SetTrash(SetTrash) => (),
    GetTrash(GetTrash) => trash::TrashSetting,
    ListTrash(ListTrash) => trash::TrashPage,
    FindTrash(FindTrash) => trash::TrashPlaces,
    RestoreTrash(RestoreTrash) => Vec<protocol::namespace::Answer<FileId>>,
    DiscardTrash(DiscardTrash) => usize,
    EndRuns(EndRuns) => u64,
    ListCheckpoints(ListCheckpoints) => Vec<Checkpoint>,
}

impl Request {
    /// Whether a read-only mount refuses it.
    pub(crate) fn is_change(&self) -> bool {
        matches!(
            self,
            Self::SetQuota(_)
                | Self::SetTrash(_)
                | Self::RestoreTrash(_)
                | Self::DiscardTrash(_)
                | Self::EndRuns(_)
        )
    }
}

/// What the command sends, after its wire version.
#[derive(Serialize, Deserialize)]
pub enum Message {
    /// A new request.
    Ask(Request),
    /// Asks for the next piece of the reply that has this ticket.
    Fetch(u64),
}

/// An encoded reply, or why there is none.
pub(crate) type Outcome = Result<Vec<u8>, String>;

/// A part of an encoded [`Outcome`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    bytes: Vec<u8>,
    /// The ticket for the rest, if there is more.
    rest: Option<u64>,
}

/// What is left of long replies.
#[derive(Default)]
pub(crate) struct Replies {
    /// By user and ticket.
    unfetched: Arc<Mutex<BTreeMap<(u32, u64), Bytes>>>,
    tickets: AtomicU64,
}

impl Replies {
    pub(crate) fn begin(&self, uid: u32, reply: Bytes) -> Result<Piece, Errno> {
        if reply.len() <= PIECE {
            return Ok(Piece { bytes: reply.into(), rest: None });
        }
        let ticket = self.tickets.fetch_add(1, Ordering::Relaxed);
        {
            let mut unfetched = self.unfetched.lock();
            let waiting: usize = unfetched.range((uid, 0)..(uid, u64::MAX)).map(|(_, rest)| rest.len()).sum();
            if waiting >= UNFETCHED_BYTES_MAX {
                return Err(Errno::ENOBUFS);
            }
            unfetched.insert((uid, ticket), reply);
        }
        let unfetched = self.unfetched.clone();
        tokio::spawn(async move {
            tokio::time::sleep(UNFETCHED_TIME_MAX).await;
            unfetched.lock().remove(&(uid, ticket));
        });
        self.next(uid, ticket)
    }

    pub(crate) fn next(&self, uid: u32, ticket: u64) -> Result<Piece, Errno> {
        let mut unfetched = self.unfetched.lock();
        let mut rest = unfetched.remove(&(uid, ticket)).ok_or(Errno::ETIMEDOUT)?;
        let bytes = rest.split_to(PIECE.min(rest.len())).into();
        let has_more = !rest.is_empty();
        if has_more {
            unfetched.insert((uid, ticket), rest);
        }
        Ok(Piece { bytes, rest: has_more.then_some(ticket) })
    }
}

/// A command's end of the channel.
pub struct Channel {
    directory: OwnedFd,
    real_path: PathBuf,
    /// As the user gave it.
    path: PathBuf,
    file: Option<FileId>,
}

impl Channel {
    /// Opens it through a directory in a mount, which the caller must be allowed to read. For a path to anything else,
    /// it goes through the directory that holds that.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let failed = |error| Error::Path(path.into(), error);
        let mut pinned = Pinned::open(path)?;
        let mut real_path = pinned.real_path().map_err(failed)?;
        let metadata = pinned.metadata().map_err(failed)?;
        let file = (!metadata.is_dir()).then(|| FileId(metadata.ino() % (1 << FileId::BITS)));
        if file.is_some() {
            real_path.pop();
            pinned = Pinned::open(&real_path)?;
        }
        let explain = |errno| striping::explain(path, errno);
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = rustix::fs::open(pinned.path(), flags, Mode::empty()).map_err(explain)?;
        // The ioctl's number could mean something else to another file system.
        rustix::fs::fgetxattr(&directory, striping::MAY_BUFFER, &mut [0; 1]).map_err(explain)?;
        Ok(Self { directory, real_path, path: path.into(), file })
    }

    /// Whether the path was not a directory's, but that of something in [`Self::directory`].
    pub fn stands_for_file(&self) -> bool {
        self.file.is_some()
    }

    /// The inode of that.
    pub fn file(&self) -> Option<FileId> {
        self.file
    }

    /// The absolute path of the directory that it goes through.
    pub fn directory(&self) -> &Path {
        &self.real_path
    }

    /// Has the mount carry out a request, with this process's rights.
    pub fn call<C: Call>(&self, call: C) -> Result<C::Reply, Error> {
        let request = call.into_request();
        // The mount checks this too, but only if it can see its caller.
        let is_read_only =
            |it: rustix::fs::StatVfs| it.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY);
        if request.is_change() && rustix::fs::fstatvfs(&self.directory).is_ok_and(is_read_only) {
            return Err(Error::Path(self.path.clone(), rustix::io::Errno::ROFS.into()));
        }
        let (mut message, mut reply) = (Some(Message::Ask(request)), Vec::new());
        while let Some(next) = message {
            let Piece { bytes, rest } = self.exchange(next)?;
            reply.extend(bytes);
            message = rest.map(Message::Fetch);
        }
        let reply = self.decode::<Outcome>(&reply)?;
        self.decode(&reply.map_err(|reason| Error::Refused(self.path.clone(), reason))?)
    }

    #[allow(unsafe_code, reason = "no library of ours has a safe form of this call")]
    fn exchange(&self, message: Message) -> Result<Piece, Error> {
        let mut buffer = Vec::from(wire::encode(&(transport::WIRE_VERSION, message)));
        if buffer.len() > BUFFER {
            return Err(Error::Refused(self.path.clone(), "the request is too long".into()));
        }
        buffer.resize(BUFFER, 0);
        // SAFETY: the buffer has the size that the command declares.
        let length = unsafe { libc::ioctl(self.directory.as_raw_fd(), IOCTL as _, buffer.as_mut_ptr()) };
        let Ok(length) = usize::try_from(length) else {
            let error = io::Error::last_os_error();
            return Err(match error.raw_os_error() {
                Some(libc::EPROTO | libc::ENOTTY) => Error::OtherBuild(self.path.clone()),
                _ => Error::Path(self.path.clone(), error),
            });
        };
        buffer.truncate(length);
        self.decode(&buffer)
    }

    fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, Error> {
        wire::decode(bytes).map_err(|_| Error::OtherBuild(self.path.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_reply_comes_whole_and_only_to_its_user() {
        let (replies, long) =
            (Replies::default(), Bytes::from_iter((0..3 * PIECE).map(|at| (at % 251) as u8)));
        let mut piece = replies.begin(7, long.clone()).expect("there is room");
        let mut fetched = piece.bytes.clone();
        while let Some(ticket) = piece.rest {
            assert!(wire::encode(&piece).len() <= BUFFER);
            assert!(replies.next(8, ticket).is_err());
            piece = replies.next(7, ticket).expect("it has waited");
            fetched.extend(&piece.bytes);
        }
        assert_eq!(fetched, long);
        assert!(replies.unfetched.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn replies_that_nobody_fetches_are_bounded_and_expire() {
        let (replies, huge) = (Replies::default(), Bytes::from(vec![0; UNFETCHED_BYTES_MAX + PIECE]));
        assert!(replies.begin(7, huge.clone()).is_ok());
        assert!(replies.begin(7, huge.clone()).is_err());
        assert!(replies.begin(8, huge.clone()).is_ok());
        tokio::time::sleep(2 * UNFETCHED_TIME_MAX).await;
        assert!(replies.begin(7, huge).is_ok());
    }
}
