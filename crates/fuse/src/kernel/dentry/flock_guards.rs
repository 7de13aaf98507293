//! The mount's own `flock`s on directories, which keep programs from getting one: see [`super::flocks`].
//!
//! One thread holds them all. It is [`apart`], so it has the descriptors, and others send it jobs.
//!
//! Opening a directory asks the mount for attributes, and for names if it goes by a path. Those requests must cost no message,
//! so the mount *echoes* what it has last told the kernel. An echo can make the kernel drop a newer reply that is on its way.
//! So a caller that finds a new mode or owner first has this thread echo those.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use client::namespace::Place;
use fuser::INodeNo;
use parking_lot::Mutex;
use protocol::{FileId, users};
use rustix::fs::{FlockOperation, flock};

use crate::caller::apart::apart;
use crate::caller::blocking_pool;
use crate::caller::descriptors::{descend, open_by_handle, path_of, uncovered};
use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;
use crate::kernel::root::Root;

/// How long the thread keeps the root open after its last job. That can put off the end of an unmounted file system.
const LINGER: Duration = Duration::from_millis(250);

type Job = Box<dyn FnOnce(&mut Guards) + Send>;

/// A handle on the thread, which starts with its first job.
#[derive(Default)]
pub(crate) struct GuardThread {
    jobs: Mutex<Option<mpsc::Sender<Job>>>,
    shown: Arc<Shown>,
}

#[derive(Default)]
struct Shown {
    thread: OnceLock<Thread>,
    /// The directories on the path that it is following.
    path: Mutex<Vec<FileId>>,
}

/// What the thread owns.
#[derive(Default)]
pub(crate) struct Guards {
    shown: Arc<Shown>,
    /// The root, on a mount of this thread's own, so that nothing opened from it keeps `umount` busy.
    anchor: Option<File>,
    /// Each with the number of the last guard that has used it.
    open: HashMap<FileId, (u64, File)>,
}

/// How to reach a directory.
pub(crate) struct Way {
    pub root: Root,
    pub directory: FileId,
    /// Its place and those above it, for a mount that may not open handles.
    pub up: Vec<Place>,
}

impl GuardThread {
    pub(crate) fn is(&self, caller: &Caller) -> bool {
        caller.thread.is_some() && caller.thread.as_ref() == self.shown.thread.get()
    }

    pub(crate) fn path(&self) -> Vec<FileId> {
        self.shown.path.lock().clone()
    }

    /// Jobs run in the order in which they are sent.
    pub(crate) fn send(&self, job: impl FnOnce(&mut Guards) + Send + 'static) -> io::Result<()> {
        let mut jobs = self.jobs.lock();
        if jobs.is_none() {
            let ((sender, receiver), shown) = (mpsc::channel(), self.shown.clone());
            apart(move || {
                Guards { shown, ..Guards::default() }.serve(&receiver);
                Ok(())
            })?;
            *jobs = Some(sender);
        }
        jobs.as_ref().and_then(|jobs| jobs.send(Box::new(job)).ok()).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    pub(crate) async fn run(
        &self,
        job: impl FnOnce(&mut Guards) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (finish, finished) = mpsc::sync_channel(1);
        self.send(move |guards| drop(finish.send(job(guards))))?;
        let outcome = blocking_pool::notify(users::ROOT, move || finished.recv().ok()).await;
        outcome.flatten().unwrap_or(Err(io::ErrorKind::BrokenPipe.into()))
    }
}

impl Guards {
    fn serve(mut self, jobs: &mpsc::Receiver<Job>) {
        self.shown.thread.get_or_init(Thread::current);
        loop {
            match jobs.recv_timeout(if self.anchor.is_some() { LINGER } else { Duration::MAX }) {
                Ok(job) => job(&mut self),
                Err(RecvTimeoutError::Timeout) => self.anchor = None,
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Takes a directory's lock. It fails with [`io::ErrorKind::WouldBlock`] while a program has that.
    pub(crate) fn lock(&mut self, guard: u64, way: &Way) -> io::Result<()> {
        let file = self.open.remove(&way.directory).map_or_else(|| self.reach(way), |(_, file)| Ok(file))?;
        let (_, file) = self.open.entry(way.directory).or_insert((guard, file));
        Ok(flock(file, FlockOperation::NonBlockingLockExclusive)?)
    }

    pub(crate) fn unlock(&self, directory: FileId) -> io::Result<()> {
        self.open.get(&directory).map_or(Ok(()), |(_, file)| Ok(flock(file, FlockOperation::Unlock)?))
    }

    /// A later guard may have taken the descriptor over.
    pub(crate) fn close(&mut self, guard: u64, directory: FileId) {
        if self.open.get(&directory).is_some_and(|&(last, _)| last == guard) {
            self.open.remove(&directory);
        }
    }

    pub(crate) fn reach(&mut self, way: &Way) -> io::Result<File> {
        if self.anchor.is_none() && rustix::process::geteuid().is_root() {
            self.anchor = Some(File::open(path_of(&uncovered(way.root.open()?)))?);
        }
        let by_handle =
            self.anchor.as_ref().and_then(|anchor| open_by_handle(anchor, INodeNo(way.directory.0)).ok());
        if let Some(directory) = by_handle {
            return File::open(path_of(&directory));
        }
        *self.shown.path.lock() = way.up.iter().map(|place| place.parent).chain([way.directory]).collect();
        File::open(path_of(&descend(&uncovered(way.root.open()?), &way.up)?))
    }
}
