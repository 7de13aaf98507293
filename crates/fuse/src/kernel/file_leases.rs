//! Makes the kernel's leases (`F_SETLEASE`) yield to other nodes' writers.
//!
//! The kernel grants them without telling the mount, and only an open for writing breaks or bars them. So the mount *mirrors*
//! another node's writer with such an open of its own, until the file is closed here. See `journal/bugs/N4-*`.
//!
//! A finished open would end with `IN_CLOSE_WRITE`, which tells a watcher that the file is complete. But the kernel counts a
//! writer, and breaks leases, before it sends its request, and reports nothing of an open that fails. So the mount leaves that
//! request unanswered while it needs the mirror, and then refuses it.
//!
//! That takes a thread. With none to spare, the open is finished: [unreported](open_unreported) if the mount has the right.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::JoinHandle;

use client::PerUser;
use fuser::{Errno, INodeNo, ReplyOpen};
use host::Charge;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::caller::blocking_pool;
use crate::caller::descriptors::path_of;
use crate::caller::thread::Thread;
use crate::kernel::dentry::flock_guards::GuardThread;
use crate::kernel::files::Files;
use crate::kernel::pages::fanotify::open_unreported;
use crate::kernel::pages::read_gate::open_quietly;
use crate::kernel::root::Alias;
use crate::nodes::file_of;

/// Each unanswered open keeps a thread. A user's further mirrors are finished opens.
static UNANSWERED: PerUser = PerUser::new(256);
/// The same for all users together. An ordinary user's mount shares `ulimit -u` with their programs.
static THREADS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(
        getrlimit(Resource::Nproc).current.map_or(THREADS_MAX, |limit| THREADS_MAX.min(limit / 8)) as usize
    )
});
const THREADS_MAX: u64 = 1024;

/// Whether the kernel would end the mount over a request that it leaves unanswered.
static REQUESTS_TIME_OUT: LazyLock<bool> = LazyLock::new(|| {
    let setting = |kind| std::fs::read_to_string(format!("/proc/sys/fs/fuse/{kind}_request_timeout"));
    ["default", "max"].into_iter().any(|kind| setting(kind).is_ok_and(|seconds| seconds.trim() != "0"))
});

/// Takes the requests of a mirror's opens, and the error if they fail.
type Recipient = mpsc::Sender<io::Result<Request>>;

/// The threads whose opens are on their way to the mount.
static OPENERS: Mutex<BTreeMap<u32, Recipient>> = Mutex::new(BTreeMap::new());

/// Gives the reply back, unless this open is a mirror's.
pub(crate) fn keep_if_mirror(thread: Option<Thread>, reply: ReplyOpen) -> Option<ReplyOpen> {
    let Some(recipient) = thread.and_then(|thread| OPENERS.lock().get(&thread.0).cloned()) else {
        return Some(reply);
    };
    let _is_otherwise_refused = recipient.send(Ok(Request(Some(reply))));
    None
}

/// Tells an opener that its request cannot be left unanswered.
const NO_THREAD: Errno = Errno::EDOM;

/// It is refused when it is dropped.
struct Request(Option<ReplyOpen>);

impl Drop for Request {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|reply| reply.error(Errno::ECANCELED));
    }
}

/// An open that stands for another node's writer.
pub(crate) struct Mirror {
    /// The opener shares this thread's table of descriptors, so only this thread may close what that has opened.
    guards: Arc<GuardThread>,
    opener: Option<JoinHandle<Option<OwnedFd>>>,
    unanswered: Option<(Request, (Charge, SemaphorePermit<'static>))>,
}

impl Mirror {
    /// This blocks until the leases' holders have given them up.
    fn place(guards: Arc<GuardThread>, alias: Alias, user: u32) -> io::Result<Self> {
        let ((recipient, requests), (start, started)) = (mpsc::channel(), mpsc::channel());
        let open = move || {
            OPENERS.lock().insert(Thread::current().0, recipient);
            let opened = alias.pin_uncovered().and_then(|pin| open_for_writing(&path_of(&pin)));
            let recipient = OPENERS.lock().remove(&Thread::current().0);
            opened.map_err(|error| recipient.map(|recipient| recipient.send(Err(error)))).ok()
        };
        guards
            .send(move |_| drop(start.send(std::thread::Builder::new().name("mirror".into()).spawn(open))))?;
        let opener = Some(started.recv().map_err(io::Error::other)??);
        let mut mirror = Self { guards, opener, unanswered: None };
        let mut request = requests.recv().map_err(io::Error::other)??;
        match UNANSWERED.try_acquire(user).zip(THREADS.try_acquire().ok()).filter(|_| !*REQUESTS_TIME_OUT) {
            Some(thread) => mirror.unanswered = Some((request, thread)),
            None => {
                request.0.take().into_iter().for_each(|reply| reply.error(NO_THREAD));
                for request in requests {
                    request?.0.take().into_iter().for_each(open_quietly);
                }
            }
        }
        Ok(mirror)
    }
}

fn open_for_writing(file: &Path) -> io::Result<OwnedFd> {
    let open = || rustix::fs::open(file, OFlags::WRONLY, Mode::empty());
    match open() {
        Err(error) if error.raw_os_error() == NO_THREAD.code() => {
            Ok(open_unreported(file).or_else(|_| open())?)
        }
        opened => Ok(opened?),
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        self.unanswered = None;
        let opener = self.opener.take();
        let _has_no_thread = self.guards.send(move |_| drop(opener.map(JoinHandle::join)));
    }
}

impl Files {
    /// Returns once the node has no lease, and can get none.
    pub(crate) async fn mirror_writer(&self, user: u32, node: INodeNo) {
        let Some(mirror) = self.inodes.if_open(node, |inode| inode.mirror.get_or_insert_default().clone())
        else {
            return;
        };
        let (guards, alias) = (self.connection.guards.clone(), self.connection.alias(node));
        let place = move || Mirror::place(guards, alias, user);
        let placed = blocking_pool::require(user, self.deadline(), place);
        let placed = async || placed.await.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
        if let Err::<_, io::Error>(error) = mirror.get_or_try_init(placed).await
            && self.inodes.is_open(node)
        {
            tracing::warn!(file = %file_of(node), "cannot bar leases on a file that another node writes: {error}");
        }
    }

    /// For a file that is about to run. It has no writer anywhere, and a mirror would make the kernel give `ETXTBSY`.
    pub(crate) async fn end_mirror(&self, node: INodeNo) -> io::Result<()> {
        self.client.set_written_elsewhere(file_of(node), false);
        self.inodes.if_open(node, |inode| inode.mirror.take());
        self.connection.guards.run(|_| Ok(())).await
    }
}
