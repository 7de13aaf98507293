//! Opening directories, and making their `flock`s hold across nodes.
//!
//! The kernel grants `flock` on a directory by itself, and tells the mount nothing. But it takes an open directory. So before
//! the mount answers an open, it takes that lock itself, as a *guard*. It lets go only while it has the cluster's lock on the
//! directory, and gives that back only once it has the guard again. So programs on two nodes never hold the lock together.
//!
//! The mount asks for the cluster's lock when `/proc/locks` shows that a program waits for the guard. Nothing shows a
//! `LOCK_NB`, so it also tries at an open that is not of the kind that lists a directory.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use client::namespace::{Access, Attributes, MAX_DEPTH, Place};
use client::{Client, PerUser};
use fuser::{Errno, FileHandle, OpenFlags};
use parking_lot::Mutex;
use protocol::{FileId, users};
use rustix::fs::Dev;
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};

use crate::caller::blocking_pool;
use crate::caller::descriptors::unreached;
use crate::caller::last_request::Caller;
use crate::failure::{Failure, Result};
use crate::kernel::connection::Connection;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::dentry::flock_guards::{GuardThread, Way};
use crate::kernel::dentry::modes::rights_in;

/// How often `/proc/locks` is read, while a directory has been open for that long.
const WAITER_POLL: Duration = Duration::from_millis(200);
/// How long a program has to take the lock, before the mount tries to get its guard back. It then tries at the shorter interval.
const LOCKING_TIME: Duration = Duration::from_secs(2);
const GUARD_POLL: Duration = Duration::from_millis(20);
/// How long an open waits for its try. A new leader can keep one waiting for a whole lease.
const TRY_TIMEOUT: Duration = Duration::from_secs(2);
/// Each guard is a descriptor of the mount's.
static GUARDS: PerUser = PerUser::new(1 << 14);

pub(crate) struct OpenDirectories {
    client: Client,
    connection: Arc<Connection>,
    directories: Arc<Directories>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    guards: HashMap<FileId, Weak<Guard>>,
    opens: HashMap<FileHandle, (Arc<Guard>, watch::Receiver<Phase>)>,
    is_polling: bool,
}

struct Guard {
    thread: Arc<GuardThread>,
    number: u64,
    directory: FileId,
    opener: Client,
    _slot: host::Charge,
    placed: OnceCell<Instant>,
    /// Each open has a receiver.
    phase: watch::Sender<Phase>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Guarded,
    /// A try for the cluster's lock is under way, or one for the guard.
    Changing,
    Waiting,
    /// The mount has the cluster's lock, and leaves the guard off at least until then.
    Lifted(Instant),
}

impl Drop for Guard {
    fn drop(&mut self) {
        let (number, directory) = (self.number, self.directory);
        let _has_no_thread = self.thread.send(move |guards| guards.close(number, directory));
    }
}

impl OpenDirectories {
    pub(crate) fn new(client: Client, connection: Arc<Connection>, directories: Arc<Directories>) -> Self {
        Self { client, connection, directories, state: Mutex::default() }
    }

    pub(crate) fn close(&self, handle: FileHandle) {
        self.state.lock().opens.remove(&handle);
    }

    pub(crate) fn is_open(&self, directory: FileId) -> bool {
        self.state.lock().guards.get(&directory).is_some_and(|guard| guard.strong_count() > 0)
    }

    pub(crate) async fn open(
        self: &Arc<Self>,
        client: Client,
        handle: FileHandle,
        directory: FileId,
        flags: OpenFlags,
    ) -> Result<()> {
        let (guard, mut phase) = self.guard_of(&client, directory, handle.0)?;
        let placing = async {
            guard
                .placed
                .get_or_try_init(async || self.take_guard(&guard).await.map(|()| Instant::now()))
                .await
                .map_err(unreached)
        };
        futures::try_join!(placing, async {
            client.check_access(directory, Access::READ).await.map_err(Failure::of_inode)
        })?;
        if flags.0 & (libc::O_DIRECTORY | libc::O_NONBLOCK) == 0 {
            let _too_slow = timeout(TRY_TIMEOUT, async {
                drop(phase.wait_for(|&phase| phase != Phase::Changing).await);
                self.lift(&guard, Phase::Changing);
                drop(phase.wait_for(|&phase| phase != Phase::Changing).await);
            })
            .await;
        }
        self.directories.change(directory, |known| known.was_opened = true);
        self.state.lock().opens.insert(handle, (guard, phase));
        Ok(())
    }

    fn guard_of(
        self: &Arc<Self>,
        opener: &Client,
        directory: FileId,
        number: u64,
    ) -> Result<(Arc<Guard>, watch::Receiver<Phase>)> {
        let mut state = self.state.lock();
        let guard = match state.guards.get(&directory).and_then(Weak::upgrade) {
            Some(guard) => guard,
            None => Arc::new(Guard {
                thread: self.connection.guards.clone(),
                number,
                directory,
                opener: opener.clone(),
                _slot: GUARDS.try_acquire(opener.credentials().uid).ok_or(Errno::ENFILE)?,
                placed: OnceCell::new(),
                phase: watch::Sender::new(Phase::Guarded),
            }),
        };
        state.guards.insert(directory, Arc::downgrade(&guard));
        if !std::mem::replace(&mut state.is_polling, true) {
            tokio::spawn(self.clone().poll_for_waiters());
        }
        let phase = guard.phase.subscribe();
        Ok((guard, phase))
    }

    async fn take_guard(&self, guard: &Guard) -> io::Result<()> {
        loop {
            let (number, way) = (guard.number, self.way_to(guard.directory));
            match guard.thread.run(move |guards| guards.lock(number, &way)).await {
                // A directory on the way was moved: see `echo_lookup`.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => return outcome,
            }
        }
    }

    /// Gets the cluster's lock in the background, for as long as a program uses it. `phase` says whether that may wait.
    fn lift(self: &Arc<Self>, guard: &Arc<Guard>, phase: Phase) {
        let mut was_guarded = false;
        guard.phase.send_modify(|present| match *present {
            Phase::Guarded => (*present, was_guarded) = (phase, true),
            Phase::Lifted(_) => *present = Phase::Lifted(Instant::now() + LOCKING_TIME),
            Phase::Changing | Phase::Waiting => {}
        });
        let (volume, guard) = (self.clone(), guard.clone());
        let lift = async move {
            let lock = tokio::select! {
                biased;
                () = guard.phase.closed() => None,
                lock = guard.opener.lock_directory(guard.directory, phase == Phase::Waiting) => {
                    lock.inspect_err(|error| tracing::debug!("cannot lock a directory: {error}")).ok()
                }
            };
            if lock.is_some() {
                volume.go_unguarded(&guard).await;
            }
            drop(lock);
            guard.phase.send_replace(Phase::Guarded);
        };
        was_guarded.then(|| tokio::spawn(lift));
    }

    /// Returns only once the guard is back.
    async fn go_unguarded(&self, guard: &Guard) {
        let directory = guard.directory;
        if let Err(error) = guard.thread.run(move |guards| guards.unlock(directory)).await {
            tracing::warn!("cannot let a program lock a directory: {error}");
        }
        guard.phase.send_replace(Phase::Lifted(Instant::now() + LOCKING_TIME));
        loop {
            let is_closed = timeout(GUARD_POLL, guard.phase.closed()).await.is_ok();
            let is_due = |phase: &mut Phase| {
                let is_due = is_closed || matches!(*phase, Phase::Lifted(until) if until <= Instant::now());
                *phase = if is_due { Phase::Changing } else { *phase };
                is_due
            };
            if guard.phase.send_if_modified(is_due) {
                match self.take_guard(guard).await {
                    Ok(()) => return,
                    Err(_) => guard.phase.send_replace(Phase::Lifted(Instant::now())),
                };
            }
        }
    }

    async fn poll_for_waiters(self: Arc<Self>) {
        loop {
            sleep(WAITER_POLL).await;
            let is_old =
                |guard: &Arc<Guard>| guard.placed.get().is_some_and(|when| when.elapsed() >= WAITER_POLL / 2);
            let guard_of = |directory| self.state.lock().guards.get(&directory)?.upgrade();
            {
                let mut state = self.state.lock();
                state.guards.retain(|_, guard| guard.strong_count() > 0);
                state.is_polling = !state.guards.is_empty();
                if !state.is_polling {
                    return;
                } else if !state.opens.values().any(|(guard, _)| is_old(guard)) {
                    continue;
                }
            }
            let table = blocking_pool::notify(users::ROOT, || std::fs::read_to_string("/proc/locks")).await;
            let Some((Ok(table), &device)) = table.zip(self.connection.device.get()) else { continue };
            for directory in table.lines().filter_map(|line| waiter(line, device)) {
                guard_of(directory)
                    .filter(|guard| *guard.phase.borrow() == Phase::Guarded)
                    .inspect(|guard| self.lift(guard, Phase::Waiting));
            }
        }
    }

    fn way_to(&self, directory: FileId) -> Way {
        let place = |id| self.client.inode_leases().place(id);
        let up =
            std::iter::successors(place(directory), |below| place(below.parent)).take(MAX_DEPTH).collect();
        Way { root: self.connection.root.clone(), directory, up }
    }

    pub(crate) fn is_echoing(&self, caller: &Caller) -> bool {
        self.connection.guards.is(caller)
    }

    /// The attributes for a request of the guards' thread. Any other caller's must be fetched.
    pub(crate) fn echo(&self, caller: &Caller, directory: FileId) -> Option<Attributes> {
        self.connection.guards.is(caller).then_some(())?;
        Some(self.directories.change(directory, |known| known.is_echoed = true)?.attributes)
    }

    /// The same for a lookup. `EINTR` is the one error at which the kernel leaves its tree of names alone.
    pub(crate) fn echo_lookup(&self, caller: &Caller, place: &Place) -> Option<Result<Attributes>> {
        let path = self.connection.guards.is(caller).then(|| self.connection.guards.path())?;
        let found = path.into_iter().find(|&id| self.client.inode_leases().place(id).as_ref() == Some(place));
        let known = found.and_then(|id| {
            self.directories.change(id, |known| (known.lookups, known.is_echoed) = (known.lookups + 1, true))
        });
        Some(known.map(|known| known.attributes).ok_or(Errno::EINTR.into()))
    }

    /// Call it before a reply with a directory's attributes, which the kernel may drop in favour of an echo.
    pub(crate) async fn outlast_echoes(&self, directory: FileId) {
        if let Some(echoed) =
            self.directories.get(directory).filter(|known| known.is_echoed && known.has_new_rights)
        {
            let way = self.way_to(directory);
            // The kernel takes the attributes even if they forbid the open.
            let _is_forbidden = self.connection.guards.run(move |guards| guards.reach(&way).map(drop)).await;
            self.directories.change(directory, |known| {
                known.has_new_rights &= rights_in(&known.attributes) != rights_in(&echoed.attributes)
            });
        }
    }
}

/// The file, if a line of `/proc/locks` shows a process that waits for `flock` on this device.
fn waiter(line: &str, device: Dev) -> Option<FileId> {
    let fields = Vec::from_iter(line.split_whitespace());
    let [_, "->", "FLOCK", _, _, _, file, ..] = fields[..] else { return None };
    let prefix = format!("{:02x}:{:02x}:", rustix::fs::major(device), rustix::fs::minor(device));
    file.strip_prefix(&prefix)?.parse().ok().map(FileId)
}
