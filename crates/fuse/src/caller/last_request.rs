//! What each calling thread asked last.
//!
//! One system call often becomes several requests, and some of them can be understood only from the one
//! before. A step is remembered until that thread's very next request, and no longer.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use client::namespace::Time;
use fuser::{INodeNo, Request};
use parking_lot::Mutex;
use protocol::FileId;
use protocol::guest::Shift;

use crate::caller::thread::Thread;
use crate::confinement::{NOBODY, squashed, squashes_root};

/// Steps of threads that never came back are swept out at this many.
const SWEEP_AT: usize = 65_536;

/// A step this old is no part of a system call that is still running.
const FORGOTTEN: Duration = Duration::from_secs(10);

/// A request that gives the next one its meaning.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// A file was made and opened. The kernel will ask for its attributes before the descriptor can be used.
    Created(INodeNo),
    /// A file was opened with `O_TRUNC`. The kernel will probe for its capabilities, but send no truncate.
    OpenedTruncated,
    /// The kernel has asked whether this node has capabilities, as it does before a truncate. It asks twice, and takes the inode's
    /// lock in between. The second step has the time of the first, by which the call had begun.
    Probed(INodeNo, Option<Instant>),
    /// The kernel is about to change this node for a program: see [`crate::kernel::size::rollbacks`]. The time is that of `Probed`.
    Announced(INodeNo, Option<Instant>),
    /// The kernel has been given a file's attributes, for a request that came at this time. It asks for them in every `open`.
    /// This step replaces a `Checking`, and keeps its file.
    Described(INodeNo, tokio::time::Instant, Option<FileId>),
    /// Bytes were copied, and the program will probably ask for more.
    Copied,
    /// A guest said what its next seek is to do.
    Proposed(Shift),
    /// The same, for a seek that is to claim the bytes that it passes over.
    Claimed(Shift),
    /// A squashed root was given this node by a directory that it may not search.
    Barred(INodeNo),
    /// See [`crate::kernel::dentry::double_lookups`].
    LookedUp(LookedUp),
    /// This file was found, another name was looked up, and since then the kernel has asked only for attributes.
    Checking(FileId),
}

impl Step {
    /// In a rename, this is the source, and the kernel has taken its locks.
    pub(crate) fn first_of_two_names(self) -> Option<FileId> {
        match self {
            Self::LookedUp(LookedUp { before: Some((file, _)), .. }) | Self::Checking(file) => Some(file),
            Self::Described(_, _, file) => file,
            _ => None,
        }
    }
}

/// The files that a thread's last two names have led to, each with its ctime.
#[derive(Clone, Copy)]
pub(crate) struct LookedUp {
    /// A hash of the last name and its directory.
    pub place: u64,
    pub found: Option<(FileId, Time)>,
    pub before: Option<(FileId, Time)>,
}

/// Who sent a request.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    /// None for the kernel itself, and for a thread outside the mount's process namespace.
    pub thread: Option<Thread>,
    pub uid: u32,
    pub gid: u32,
    /// The thread's request before this one, and when that was answered.
    pub previous: Option<(Step, Instant)>,
}

impl Caller {
    /// For work that the mount does on a user's account, with no request.
    pub(crate) fn on_account_of(uid: u32) -> Self {
        Self { thread: None, uid, gid: u32::MAX, previous: None }
    }

    /// The caller of a request that does not depend on the one before.
    pub(crate) fn of(request: &Request) -> Self {
        let thread = (request.pid() != 0).then_some(Thread(request.pid()));
        let given = [request.uid(), request.gid()].map(|id| id.unwrap_or(u32::MAX));
        let judged = given.map(squashed);
        let [uid, gid] = if judged != given && thread.is_some_and(Thread::is_ours) { given } else { judged };
        Self { thread, uid, gid, previous: None }
    }

    /// Whether it is one of the mount's own threads.
    pub(crate) fn is_ours(&self) -> bool {
        self.thread.is_some_and(Thread::is_ours)
    }

    /// Whether the kernel may take it for root, and so have checked nothing.
    pub(crate) fn may_be_squashed(&self) -> bool {
        self.uid == NOBODY && squashes_root()
    }

    /// Whether it has just reached this node through a directory that it may not search.
    pub(crate) fn is_barred_from(&self, node: INodeNo) -> bool {
        matches!(self.previous, Some((Step::Barred(barred), _)) if barred == node)
    }
}

#[derive(Default)]
pub(crate) struct Trails(Mutex<HashMap<Thread, (Step, Instant)>>);

impl Trails {
    /// Identifies a request's caller, and uses up its last step.
    pub(crate) fn caller(&self, request: &Request) -> Caller {
        let caller = Caller::of(request);
        Caller { previous: caller.thread.and_then(|thread| self.0.lock().remove(&thread)), ..caller }
    }

    /// The step of a thread's last request, which is not used up.
    pub(crate) fn last(&self, thread: Thread) -> Option<Step> {
        self.0.lock().get(&thread).map(|&(step, _)| step)
    }

    /// Leaves a step for the caller's next request.
    pub(crate) fn leave(&self, caller: &Caller, step: Step) {
        let Some(thread) = caller.thread else { return };
        let mut steps = self.0.lock();
        if steps.len() >= SWEEP_AT {
            steps.retain(|_, (_, at)| at.elapsed() < FORGOTTEN);
        }
        steps.insert(thread, (step, Instant::now()));
    }
}
