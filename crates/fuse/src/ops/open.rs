//! Opening and closing files.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use client::namespace::{Access, Attributes, OpenOptions, Permissions};
use client::{Handle, PerUser, Running};
use fuser::{Errno, FileHandle, INodeNo, LockOwner, OpenAccMode, OpenFlags};
use futures::FutureExt;
use futures::future::OptionFuture;
use parking_lot::RwLock;
use protocol::guest::Right;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::unreached;
use crate::caller::jobs::Account;
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::can_trace_everyone;
use crate::failure::{Failure, Result};
use crate::kernel::append::placement::Remainder;
use crate::kernel::early_answers::SharedPosition;
use crate::kernel::inodes::{Opened, file_of, node_of};
use crate::kernel::size::state::KernelSize;
use crate::ops::locks::announce_close;
use crate::ops::lookup::Found;
use crate::ops::seeks::Drift;
use crate::volume::Volume;
use crate::watchdog::ledger::{self, LEDGER, Row};

/// Each open file takes memory here and a row at the metadata service. A mapping keeps one open with no descriptor,
/// so the kernel's limits do not bound them.
const MAX_OPEN_PER_USER: usize = 1 << 17;

/// An exiting process stops waiting for a buffer that has stored nothing for this long. It counts from before the wait, so
/// a process with many files does not wait this long for each.
pub(crate) const EXIT_STALL_MAX: Duration = Duration::from_secs(5);

/// One open file description.
pub(crate) struct OpenFile {
    pub handle: Handle,
    /// Who opened it. Its reads and writes are charged to that user.
    pub user: u32,
    pub account: Arc<Account>,
    _slot: host::Charge,
    _row: Row,
    opened: Opened,
    running: Option<Running>,
    /// As it was opened, which is when permissions were checked.
    flags: OpenFlags,
    pub remainder: Remainder,
    pub drift: Drift,
    pub position: SharedPosition,
    /// Whether it counts among [`KernelSize::appenders`], and among [`KernelSize::truncators`].
    appends: AtomicBool,
    is_truncating: AtomicBool,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.opened.inodes.size(self.node(), |size| self.note_use(size, OpenFlags(0)));
    }
}

impl OpenFile {
    fn new(
        slot: Slot,
        account: Arc<Account>,
        handle: Handle,
        (opened, running): (Opened, Option<Running>),
        flags: OpenFlags,
    ) -> Self {
        Self {
            handle,
            user: slot.user,
            account,
            _slot: slot.permit,
            _row: LEDGER.list(opened.node.0, ledger::Use::Open),
            opened,
            running,
            flags,
            remainder: Remainder::default(),
            drift: Drift::default(),
            position: SharedPosition::default(),
            appends: AtomicBool::new(false),
            is_truncating: AtomicBool::new(false),
        }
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
            size.truncators -= 1;
            size.note_lowered(0);
        }
        let appends = has(flags, libc::O_APPEND) && self.allows(Right::Write);
        size.appenders += usize::from(appends);
        size.appenders -= usize::from(self.appends.swap(appends, Ordering::Relaxed));
    }

    /// False if the file cannot be measured for a reason that waiting does not cure, such as its deletion.
    pub(crate) async fn is_only_stalled(&self) -> bool {
        matches!(self.handle.measure().await, Err(client::Error::Unavailable) | Ok(_))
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
    by_node: RwLock<BTreeSet<(INodeNo, FileHandle)>>,
    opened: AtomicU64,
    slots: PerUser,
}

/// A user's right to open one more file.
struct Slot {
    user: u32,
    permit: host::Charge,
}

impl Default for OpenFiles {
    fn default() -> Self {
        Self {
            files: RwLock::default(),
            by_node: RwLock::default(),
            opened: AtomicU64::new(0),
            slots: PerUser::new(MAX_OPEN_PER_USER),
        }
    }
}

impl OpenFiles {
    fn reserve(&self, user: u32) -> Result<Slot> {
        let Some(permit) = self.slots.try_acquire(user) else {
            tracing::warn!(user, "refused an open, because the user has {MAX_OPEN_PER_USER} files open here");
            return Err(Errno::ENFILE.into());
        };
        Ok(Slot { user, permit })
    }

    fn insert(&self, file: OpenFile) -> FileHandle {
        let number = FileHandle(self.opened.fetch_add(1, Ordering::Relaxed));
        self.by_node.write().insert((file.node(), number));
        self.files.write().insert(number, Arc::new(file));
        number
    }

    pub(crate) fn get(&self, number: FileHandle) -> Result<Arc<OpenFile>> {
        self.files.read().get(&number).cloned().ok_or(Errno::EBADF.into())
    }

    /// The newest open file of a node. That of this user comes first.
    pub(crate) fn any_of(&self, node: INodeNo, user: Option<u32>) -> Result<Arc<OpenFile>> {
        let numbers = self.by_node.read();
        let opens = || {
            let of_node = numbers.range((node, FileHandle(0))..=(node, FileHandle(u64::MAX)));
            of_node.rev().filter_map(|&(_, number)| self.get(number).ok())
        };
        opens()
            .find(|file| user.is_none_or(|user| file.user == user))
            .or_else(|| opens().next())
            .ok_or(Errno::EBADF.into())
    }

    pub(crate) fn has_read_write(&self, node: INodeNo) -> bool {
        let numbers = self.by_node.read();
        let of_node = numbers.range((node, FileHandle(0))..=(node, FileHandle(u64::MAX)));
        of_node
            .filter_map(|&(_, number)| self.get(number).ok())
            .any(|it| it.flags.acc_mode() == OpenAccMode::O_RDWR)
    }

    /// Closes a file, which releases the locks that were taken through it.
    pub(crate) fn close(&self, number: FileHandle) {
        let closed = self.files.write().remove(&number);
        if let Some(closed) = closed {
            self.by_node.write().remove(&(closed.node(), number));
        }
    }
}

impl Volume {
    pub(crate) async fn open(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Result<FileHandle> {
        self.client.servers().in_time(self.mappings.outlast_withdrawals(node).map(Ok)).await?;
        let slot = self.files.reserve(caller.uid)?;
        let inode = self.inodes.open(node, flags.acc_mode() != OpenAccMode::O_RDONLY);
        let client = self.client_for(caller);
        let file = file_of(node);
        let truncate = has(flags, libc::O_TRUNC).then(|| Box::pin(self.begin_truncate(node)));
        let truncate = OptionFuture::from(truncate).await.transpose()?;
        let open = || async {
            if has(flags, libc::O_TRUNC) {
                Box::pin(client.open_truncated_for(file, access(flags))).await
            } else {
                client.open_for(file, access(flags)).await
            }
        };
        let run = OptionFuture::from((access(flags) == Access::EXECUTE).then(|| Box::pin(client.run(file))));
        let opened = futures::try_join!(client.despite_late_closes(open), run.map(Option::transpose));
        drop(truncate);
        let (handle, running) = opened.map_err(Failure::of_inode)?;
        if running.is_some() {
            self.end_mirror(node).await.map_err(unreached)?;
        } else if is_reader_beside_writer(&handle, flags) {
            Box::pin(self.mirror_writer(caller.uid, node)).await;
        }
        if has(flags, libc::O_TRUNC) {
            self.trails.leave(caller, Step::OpenedTruncated);
        }
        self.note_access(caller, file, flags);
        self.admit(
            caller,
            OpenFile::new(slot, self.jobs.account(caller), handle, (inode, running), flags),
            flags,
        )
        .await
    }

    /// Has an open that has succeeded set the atime, if a program has made it in order to read.
    pub(crate) fn note_access(&self, caller: &Caller, file: protocol::FileId, flags: OpenFlags) {
        let reads = flags.acc_mode() != OpenAccMode::O_WRONLY && !has(flags, libc::O_NOATIME | libc::O_TRUNC);
        if reads && !self.options.no_atime && !caller.thread.is_some_and(|thread| thread.is_ours()) {
            self.client.note_read(file);
        }
    }

    /// The kernel believes that the name is free, but another node may have just taken it. Unless that file
    /// is plainly the caller's to open, `ESTALE` has the kernel look again, and apply its own rules too,
    /// such as `fs.protected_regular`.
    pub(crate) async fn create(
        self: &Arc<Self>,
        caller: &Caller,
        (parent, name): (INodeNo, &[u8]),
        permissions: Permissions,
        flags: OpenFlags,
    ) -> Result<(Found, FileHandle)> {
        let slot = self.files.reserve(caller.uid)?;
        let (client, exclusive) = (self.client_for(caller), has(flags, libc::O_EXCL));
        let options = OpenOptions { exclusive, access: access(flags), ..OpenOptions::default() };
        let is_core = is_core_dump(caller, flags).await;
        let created = client.create_buffered_if(is_core, (file_of(parent), name), permissions, options).await;
        let created = created.map_err(|error| match error.into() {
            Failure(Errno::EEXIST | Errno::ETXTBSY) if !options.exclusive => Failure(Errno::ESTALE),
            failure => failure,
        })?;
        let mut attributes = created.attributes;
        // A mirror needs the kernel's inode, which only this reply would make.
        let needs_mirror = is_reader_beside_writer(&created.handle, flags);
        if created.existed && (needs_mirror || !is_plainly_allowed(caller, &attributes)) {
            return Err(Errno::ESTALE.into());
        }
        if created.existed && has(flags, libc::O_TRUNC) {
            client.truncate(attributes.id, 0).await?;
            attributes.size = 0;
        }
        self.observe(&attributes);
        let node = node_of(attributes.id);
        self.trails.leave(caller, Step::Created(node));
        let inode = self.inodes.open(node, flags.acc_mode() != OpenAccMode::O_RDONLY);
        self.inodes.if_open(node, |open| open.as_created = Some(attributes));
        let file = OpenFile::new(slot, self.jobs.account(caller), created.handle, (inode, None), flags);
        // The kernel takes this reply's size, and does not truncate.
        let file = self.admit(caller, file, OpenFlags(flags.0 & !libc::O_TRUNC)).await?;
        if is_core {
            // Its writes come from no system call, so only a far size shows that they are not appends.
            self.note_asynchronous_write(node);
        }
        Ok((Found { node, attributes }, file))
    }

    async fn admit(
        self: &Arc<Self>,
        caller: &Caller,
        file: OpenFile,
        flags: OpenFlags,
    ) -> Result<FileHandle> {
        self.prepare_size(caller, &file, flags).await;
        Ok(self.files.insert(file))
    }

    /// For each `close`. The locks are released first, because the caller may be killed while it waits for its
    /// buffered writes. They still pass on only after the writes that were made under them.
    pub(crate) async fn flush(&self, caller: &Caller, file: FileHandle, owner: LockOwner) -> Result<()> {
        let unlocked = self.unlock_on_close(file, owner).await;
        let file = self.files.get(file)?;
        let handle = &file.handle;
        announce_close(handle).await;
        let drained = tokio::select! {
            biased;
            drained = handle.drain() => drained.map_err(Failure::from),
            () = until_exit_is_stuck(caller, handle) => Err(Errno::EIO.into()),
        };
        drained.and(unlocked).and(self.finish_write_backs(&file).await)
    }
}

/// The kernel drops all signals to a process that is exiting, so its wait for the buffer must end by itself. The writes
/// stay in the buffer, and whoever next opens, syncs or renames the file waits for them.
async fn until_exit_is_stuck(caller: &Caller, handle: &Handle) {
    let Some(thread) = caller.thread else { return std::future::pending().await };
    let is_exiting = || blocking_pool::run(caller.uid, JOB_TIMEOUT, move || thread.is_exiting());
    while handle.stalled_for() < EXIT_STALL_MAX || is_exiting().await != Some(true) {
        tokio::time::sleep(EXIT_STALL_MAX / 20).await;
    }
    handle.leave_buffered_writes(EXIT_STALL_MAX).await;
    tracing::warn!(file = %handle.id(), "a process exits before its buffered writes are on disk");
}

/// The kernel writes a core a page at a time, and no program sees those writes return. So they may be buffered until the close.
async fn is_core_dump(caller: &Caller, flags: OpenFlags) -> bool {
    let Some(thread) = caller.thread.filter(|_| has(flags, libc::O_EXCL) && has(flags, libc::O_NOFOLLOW))
    else {
        return false;
    };
    blocking_pool::run(caller.uid, blocking_pool::OPTIONAL_JOB_TIMEOUT, move || thread.is_dumping_core())
        .await
        == Some(true)
}

pub(crate) fn has(flags: OpenFlags, flag: i32) -> bool {
    flags.0 & flag != 0
}

fn is_reader_beside_writer(handle: &Handle, flags: OpenFlags) -> bool {
    flags.acc_mode() == OpenAccMode::O_RDONLY && handle.is_written_elsewhere()
}

/// The rights that an open needs.
fn access(flags: OpenFlags) -> Access {
    /// The kernel's `__FMODE_EXEC`, which it sets when it opens a program to run it. A caller cannot set it.
    const FOR_EXEC: i32 = 0x20;
    match flags.0 & libc::O_ACCMODE {
        libc::O_RDONLY if has(flags, FOR_EXEC) => Access::EXECUTE,
        libc::O_RDONLY => Access::READ,
        libc::O_WRONLY => Access::WRITE,
        _ => Access::READ_WRITE,
    }
}

/// Whether the caller may read and write a file, and no set-id bit is at stake.
fn is_plainly_allowed(caller: &Caller, file: &Attributes) -> bool {
    caller.uid == 0 || (caller.uid == file.uid && file.mode & 0o6600 == 0o600)
}
