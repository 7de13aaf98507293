//! The files that the kernel has open.

use std::collections::{BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use client::{Handle, PerUser, Running};
use fuser::{Errno, FileHandle, INodeNo, OpenAccMode, OpenFlags};
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use protocol::guest::Right;

use crate::caller::blocking_pool::{self, OPTIONAL_JOB_TIMEOUT};
use crate::caller::jobs::Account;
use crate::caller::last_request::Caller;
use crate::caller::syscall::{Call, can_trace_everyone};
use crate::caller::thread::Thread;
use crate::failed_writes::FailedWrites;
use crate::failure::Result;
use crate::kernel::claims::Claims;
use crate::kernel::deputies::Deputies;
use crate::kernel::inodes::Opened;
use crate::kernel::ledger::{self, LEDGER, Row};
use crate::kernel::size::state::KernelSize;
use crate::timelines::Recording;

/// Each open file takes memory here and a row at the metadata service. A mapping keeps one open with no descriptor,
/// so the kernel's limits do not bound them.
const MAX_OPEN_PER_USER: usize = 1 << 17;

/// One open file description.
pub(crate) struct OpenFile {
    pub handle: Handle,
    /// Who opened it. Its reads and writes are charged to that user.
    pub user: u32,
    pub opener: Option<Thread>,
    pub account: Arc<Account>,
    /// If it is open for writing.
    pub recording: Option<Arc<Recording>>,
    _slot: host::Charge,
    _row: Row,
    opened: Opened,
    running: Option<Running>,
    /// As it was opened, which is when permissions were checked.
    pub flags: OpenFlags,
    pub remainder: Remainder,
    pub drift: Drift,
    pub position: SharedPosition,
    pub claims: Claims,
    pub deputies: Deputies,
    /// Whether it counts among [`KernelSize::appenders`], and among [`KernelSize::truncators`].
    appends: AtomicBool,
    is_truncating: AtomicBool,
    /// The thread that last wrote through it, or zero.
    last_writer: Arc<AtomicU32>,
    /// Where its last write ended, or zero.
    pub last_end: AtomicU64,
}

/// The kernel locks an inode for each `fsync`, and while one waits for that lock. The other ranks' writes then wait where the mount
/// cannot see them, so their streams would seem idle, and would be ended and begun again for each rank that finishes.
fn show_waiting_writes(handle: &Handle, user: u32, last_writer: Arc<AtomicU32>) {
    let inode = handle.id().0;
    handle.look_for_waiting_writes(move |offsets| {
        let thread = Thread(last_writer.load(Ordering::Relaxed));
        let look =
            move || Call::start_of_waiting_write(thread, inode).is_some_and(|start| offsets.contains(&start));
        blocking_pool::run(user, OPTIONAL_JOB_TIMEOUT, look).map(|found| found == Some(true)).boxed()
    });
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.opened.inodes.size(self.node(), |size| self.note_use(size, OpenFlags(0)));
    }
}

impl OpenFile {
    pub(crate) fn new(
        slot: Slot,
        account: Arc<Account>,
        handle: Handle,
        (opened, running): (Opened, Option<Running>),
        flags: OpenFlags,
    ) -> Self {
        let last_writer = Arc::default();
        show_waiting_writes(&handle, slot.user, Arc::clone(&last_writer));
        Self {
            handle,
            user: slot.user,
            opener: slot.opener,
            account,
            recording: None,
            _slot: slot.permit,
            _row: LEDGER.list(opened.node.0, ledger::Use::Open),
            opened,
            running,
            flags,
            remainder: Remainder::default(),
            drift: Drift::default(),
            position: SharedPosition::default(),
            claims: Claims::default(),
            deputies: Deputies::default(),
            appends: AtomicBool::new(false),
            is_truncating: AtomicBool::new(false),
            last_writer,
            last_end: AtomicU64::new(0),
        }
    }

    /// Takes note of who writes through it. Returns whether the same thread did last time.
    pub(crate) fn note_writer(&self, thread: Option<Thread>) -> bool {
        thread.is_some_and(|Thread(id)| self.last_writer.swap(id, Ordering::Relaxed) == id)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub(crate) fn node(&self) -> INodeNo {
        self.opened.node
    }

    pub(crate) fn note_open(&self, size: &mut KernelSize, flags: OpenFlags) {
        self.note_use(size, flags);
        // Elsewhere the kernel sends the truncate apart.
        if has(flags, libc::O_TRUNC) && can_trace_everyone() {
            self.is_truncating.store(true, Ordering::Relaxed);
            size.truncators += 1;
            size.note_lowered(0);
        }
    }

    /// For a request through this descriptor, which shows that the open has returned.
    pub(crate) fn note_use(&self, size: &mut KernelSize, flags: OpenFlags) {
        if self.is_truncating.swap(false, Ordering::Relaxed) {
            size.end_truncator();
        }
        let appends = has(flags, libc::O_APPEND) && self.allows(Right::Write);
        size.appenders += usize::from(appends);
        size.appenders -= usize::from(self.appends.swap(appends, Ordering::Relaxed));
    }

    /// False if the file cannot be measured for a reason that waiting does not cure, such as its deletion.
    pub(crate) async fn is_only_stalled(&self) -> bool {
        matches!(self.handle.measure().await, Err(client::Error::Unavailable) | Ok(_))
    }

    fn is_read_write(&self) -> bool {
        self.flags.acc_mode() == OpenAccMode::O_RDWR
    }

    pub(crate) fn allows(&self, right: Right) -> bool {
        matches!(
            (self.flags.0 & libc::O_ACCMODE, right),
            (libc::O_RDWR, _) | (libc::O_RDONLY, Right::Read) | (libc::O_WRONLY, Right::Write)
        )
    }
}

/// The open files, by the numbers that the kernel knows them by.
pub(crate) struct OpenFiles {
    files: RwLock<HashMap<FileHandle, Arc<OpenFile>>>,
    by_node: RwLock<ByNode>,
    /// Those that have `O_RDWR`. Each `stat` asks for them, and a file may have 100,000 readers.
    read_write: RwLock<ByNode>,
    opened: AtomicU64,
    slots: PerUser,
    pub failed_writes: FailedWrites,
}

type ByNode = BTreeSet<(INodeNo, FileHandle)>;

/// A user's right to open one more file.
pub(crate) struct Slot {
    user: u32,
    opener: Option<Thread>,
    permit: host::Charge,
}

impl Default for OpenFiles {
    fn default() -> Self {
        Self {
            files: RwLock::default(),
            by_node: RwLock::default(),
            read_write: RwLock::default(),
            opened: AtomicU64::new(0),
            slots: PerUser::new(MAX_OPEN_PER_USER),
            failed_writes: FailedWrites::default(),
        }
    }
}

impl OpenFiles {
    pub(crate) fn reserve(&self, &Caller { uid: user, thread: opener, .. }: &Caller) -> Result<Slot> {
        let Some(permit) = self.slots.try_acquire(user) else {
            tracing::warn!(user, "refused an open, because the user has {MAX_OPEN_PER_USER} files open here");
            return Err(Errno::ENFILE.into());
        };
        Ok(Slot { user, opener, permit })
    }

    pub(crate) fn insert(&self, file: OpenFile) -> FileHandle {
        let (node, is_read_write) = (file.node(), file.is_read_write());
        let number = FileHandle(self.opened.fetch_add(1, Ordering::Relaxed));
        self.by_node.write().insert((node, number));
        self.files.write().insert(number, Arc::new(file));
        self.read_write.write().extend(is_read_write.then_some((node, number)));
        number
    }

    pub(crate) fn get(&self, number: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.read().get(&number).cloned().ok_or(Errno::EBADF.into())
    }

    /// The newest open file of a node. That of this user comes first.
    pub(crate) fn any_of(&self, node: INodeNo, user: Option<u32>) -> Result<Arc<OpenFile>> {
        let numbers = self.by_node.read();
        let opens = || self.opens_in(&numbers, node);
        let own = opens().find(|file| user.is_none_or(|user| file.user == user));
        own.or_else(|| opens().next()).ok_or(Errno::EBADF.into())
    }

    pub(crate) fn has_read_write(&self, node: INodeNo) -> bool {
        self.opens_in(&self.read_write.read(), node).next().is_some()
    }

    /// The open files through which a program can store to the node's pages.
    pub(crate) fn read_write(&self, node: INodeNo) -> Vec<Arc<OpenFile>> {
        self.opens_in(&self.read_write.read(), node).collect()
    }

    /// The newest first.
    fn opens_in(&self, numbers: &ByNode, node: INodeNo) -> impl Iterator<Item = Arc<OpenFile>> {
        numbers.range(all_of(node)).rev().filter_map(|&(_, number)| self.get(number).ok())
    }

    /// Takes a file from its node's, and returns whether it was the last. A task may still be using any of them.
    pub(crate) fn unlist(&self, node: INodeNo, number: FileHandle) -> bool {
        self.read_write.write().remove(&(node, number));
        let mut numbers = self.by_node.write();
        numbers.remove(&(node, number));
        numbers.range(all_of(node)).next().is_none()
    }

    /// Closes a file that has been unlisted, which releases the locks that were taken through it.
    pub(crate) fn close(&self, number: FileHandle) {
        let _outside_the_lock = self.files.write().remove(&number);
    }
}

fn all_of(node: INodeNo) -> RangeInclusive<(INodeNo, FileHandle)> {
    (node, FileHandle(0))..=(node, FileHandle(u64::MAX))
}

pub(crate) fn has(flags: OpenFlags, flag: i32) -> bool {
    flags.0 & flag != 0
}

/// Where the kernel thinks that an open file's last append ended, and where it did end. None if the two agree.
#[derive(Default)]
pub(crate) struct Drift(Mutex<Option<(u64, u64)>>);

impl Drift {
    /// For an append that the kernel has sent for `offset`, and that went to `place`.
    pub(crate) fn note(&self, offset: u64, place: u64, length: usize) {
        *self.0.lock() = (offset != place).then_some((offset + length as u64, place + length as u64));
    }

    pub(crate) fn take(&self) -> Option<(u64, u64)> {
        self.0.lock().take()
    }

    pub(crate) fn exists(&self) -> bool {
        self.0.lock().is_some()
    }
}

/// The pieces that an open file's last append has yet to acknowledge. The kernel holds the inode's lock until the last.
#[derive(Default)]
pub(crate) struct Remainder(pub(super) Mutex<Option<Pieces>>);

pub(crate) struct Pieces {
    pub(super) thread: Option<Thread>,
    pub(super) call: Call,
    /// The offsets that the kernel will give them.
    pub(super) offsets: Range<u64>,
}

/// The held thread that has moved an open file's position, and whether its write has failed.
///
/// The kernel lets another process write on from there. That write must not land first, nor at all if the position is
/// about to be put back: either would leave zeros in a file that is written in order.
#[derive(Clone, Default)]
pub(crate) struct SharedPosition(pub(super) Arc<Mutex<Option<(Thread, bool)>>>);

impl SharedPosition {
    pub(crate) fn is_held(&self) -> bool {
        self.0.lock().is_some()
    }
}
