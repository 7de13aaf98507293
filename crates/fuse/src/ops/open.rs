//! Opening and closing files.

use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::Handle;
use client::namespace::{Access, Attributes, OpenOptions, Permissions};
use fuser::{Errno, FileHandle, INodeNo, LockOwner, OpenAccMode, OpenFlags};
use futures::FutureExt;
use futures::future::OptionFuture;
use protocol::FileId;
use protocol::guest::Right;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::unreached;
use crate::caller::last_request::{Caller, Step};
use crate::failure::{Failure, Result};
use crate::kernel::open_files::{OpenFile, has};
use crate::kernel::release_barrier::OpenDirectory;
use crate::nodes::{Found, file_of, node_of};
use crate::ops::attributes::SAME_CALL;
use crate::ops::locks::announce_close;
use crate::volume::Volume;

/// An exiting process stops waiting for a buffer that has stored nothing for this long. It counts from before the wait, so
/// a process with many files does not wait this long for each.
const EXIT_STALL_MAX: Duration = Duration::from_secs(5);

/// An open file of which the kernel has not been told. It is released if its caller is killed first.
struct Unanswered<'a> {
    volume: &'a Volume,
    node: INodeNo,
    file: FileHandle,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        self.volume.release(self.node, self.file);
    }
}

impl Volume {
    pub(crate) async fn open(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        flags: OpenFlags,
    ) -> Result<FileHandle> {
        let began = self.timelines.begin_open(caller);
        self.client.servers().in_time(self.files.mappings.outlast_withdrawals(node).map(Ok)).await?;
        if flags.acc_mode() == OpenAccMode::O_RDWR
            && !caller.is_ours()
            && self.files.may_have_dirty_pages(node)
        {
            Box::pin(self.files.mappings.admit_storer(node, || self.files.opens.read_write(node))).await?;
        }
        let slot = self.files.opens.reserve(caller)?;
        let inode = self.files.inodes.open(node, flags.acc_mode() != OpenAccMode::O_RDONLY);
        let _step = self.note_opening(caller, node);
        let client = self.client_for(caller);
        let file = file_of(node);
        let truncate = has(flags, libc::O_TRUNC).then(|| Box::pin(self.files.begin_truncate(node)));
        let truncate = OptionFuture::from(truncate).await.transpose()?;
        let _opening = truncate.is_some().then(|| self.files.begin_truncating_open(caller, node));
        let open = || async {
            if has(flags, libc::O_TRUNC) {
                Box::pin(client.open_truncated_for(file, access(flags))).await
            } else {
                let appends = has(flags, libc::O_APPEND) && flags.acc_mode() == OpenAccMode::O_WRONLY;
                client::opening(appends, client.open_since(file, access(flags), call_began(caller, node)))
                    .await
            }
        };
        let run = OptionFuture::from((access(flags) == Access::EXECUTE).then(|| Box::pin(client.run(file))));
        let opened = futures::try_join!(client.despite_late_closes(open), run.map(Option::transpose));
        drop(truncate);
        let (handle, running) = opened.map_err(Failure::of_inode)?;
        if running.is_some() {
            self.files.end_mirror(node).await.map_err(unreached)?;
        } else if is_reader_beside_writer(&handle, flags) {
            Box::pin(self.files.mirror_writer(caller.uid, node)).await;
        }
        if has(flags, libc::O_TRUNC) {
            self.files.opens.failed_writes.note_truncated(file, 0);
            self.trails.leave(caller, Step::OpenedTruncated);
        }
        self.note_access(caller, file, flags).await;
        let mut file = OpenFile::new(slot, self.jobs.account(caller), handle, (inode, running), flags);
        self.files.prepare_size(caller, &file, flags).await;
        self.begin_recording(caller, &mut file, began);
        let unanswered = Unanswered { volume: self, node, file: self.files.opens.insert(file) };
        self.files.follow_if_blind(node).await;
        if flags.acc_mode() != OpenAccMode::O_RDONLY && !has(flags, libc::O_APPEND | libc::O_TRUNC) {
            Box::pin(self.files.rule_out_sizes_before_open(caller.uid, node)).await;
        }
        Ok(ManuallyDrop::new(unanswered).file)
    }

    fn begin_recording(&self, caller: &Caller, file: &mut OpenFile, began: Instant) {
        if file.allows(Right::Write) && !caller.is_ours() {
            file.recording = Some(self.timelines.end_open(began, &file.account, file.handle.id()));
        }
    }

    /// For an open file's last close.
    pub(crate) fn release(&self, node: INodeNo, file: FileHandle) {
        let files = &self.files;
        files.mappings.forget_if(node, || {
            let was_last = files.opens.unlist(node, file);
            if was_last {
                files.inodes.if_open(node, |open| (open.has_pages, open.is_followed) = (false, false));
            }
            was_last
        });
        files.opens.close(file);
        if !files.may_be_stored_to(node) {
            files.mappings.drop_unwritten(node);
        }
        let is_closed = || files.opens.any_of(node, None).is_err();
        if is_closed() {
            self.gate.exemptions.end(node);
        }
        files.turns.end_if(node, is_closed);
    }

    pub(crate) async fn open_directory(
        &self,
        caller: &Caller,
        id: FileId,
        flags: OpenFlags,
    ) -> Result<OpenDirectory> {
        let opened = self.backlog.open_directory();
        if !caller.is_ours() && !self.is_removed(id) {
            match self.open_directories.open(self.client_for(caller), opened.0, id, flags).await {
                Ok(()) => self.note_access(caller, id, flags).await,
                Err(failure) => _ = self.as_removed(caller, id, failure).await?,
            }
        }
        Ok(opened)
    }

    /// Has an open that has succeeded set the atime, if a program has made it in order to read.
    async fn note_access(&self, caller: &Caller, file: FileId, flags: OpenFlags) {
        let reads = flags.acc_mode() != OpenAccMode::O_WRONLY && !has(flags, libc::O_TRUNC);
        if !reads || self.options.no_atime || caller.is_ours() {
            return;
        }
        // Only the owner may use `O_NOATIME`, but the kernel does not know that root is squashed.
        let is_owner =
            async || Box::pin(self.client.describe(file)).await.is_ok_and(|it| it.uid == caller.uid);
        if !has(flags, libc::O_NOATIME) || caller.may_be_squashed() && !is_owner().await {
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
        let (began, slot) = (self.timelines.begin_open(caller), self.files.opens.reserve(caller)?);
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
        // The kernel takes this reply's size for certain, whatever pages it has.
        let is_guarded = self.files.is_guarded(node_of(attributes.id));
        if created.existed && (needs_mirror || is_guarded || !is_plainly_allowed(caller, &attributes)) {
            return Err(Errno::ESTALE.into());
        }
        if created.existed && has(flags, libc::O_TRUNC) {
            client.truncate(attributes.id, 0).await?;
            attributes.size = 0;
        }
        self.directories.observe(&attributes);
        self.seen_inside.note(attributes.id);
        let node = node_of(attributes.id);
        self.trails.leave(caller, Step::Created(node));
        let inode = self.files.inodes.open(node, flags.acc_mode() != OpenAccMode::O_RDONLY);
        self.files.inodes.if_open(node, |open| open.as_created = Some(attributes));
        let mut file = OpenFile::new(slot, self.jobs.account(caller), created.handle, (inode, None), flags);
        // The kernel takes this reply's size, and does not truncate.
        self.files.prepare_size(caller, &file, OpenFlags(flags.0 & !libc::O_TRUNC)).await;
        self.begin_recording(caller, &mut file, began);
        let file = self.files.opens.insert(file);
        if is_core {
            // Its writes come from no system call, so only a far size shows that they are not appends.
            self.files.note_asynchronous_write(node);
        }
        Ok((Found { node, attributes }, file))
    }

    /// For each `close`. The locks are released first, because the caller may be killed while it waits for its
    /// buffered writes. They still pass on only after the writes that were made under them.
    pub(crate) async fn flush(&self, caller: &Caller, file: FileHandle, owner: LockOwner) -> Result<()> {
        let unlocked = self.unlock_on_close(file, owner).await;
        let file = self.files.opens.get(file)?;
        let (handle, ends_call) = (&file.handle, file.deputies.ends_call(caller.thread));
        announce_close(handle).await;
        let drained = tokio::select! {
            biased;
            // The mount has only borrowed a descriptor, perhaps for a `sendfile` that must not wait for a stalled stream.
            () = std::future::ready(()), if handle.has_streams() && caller.is_ours() => Ok(()),
            drained = async { handle.drain_for_close().await.and(handle.end_lost_streams().await) } => drained.map_err(Failure::from),
            () = until_exit_is_stuck(caller, handle) => Err(Errno::EIO.into()),
        };
        let storers = || self.files.opens.read_write(file.node());
        let repeated = match file.allows(Right::Write) {
            true => self.files.mappings.repeat_left_out(file.node(), storers).await,
            false => Ok(()),
        };
        let written_back = repeated.and(self.files.mappings.finish_write_backs(&file).await);
        if !ends_call && file.allows(Right::Write) {
            // Another node may be the one to call `fsync`, and it knows nothing of these writes.
            handle.file().sync_changes().await;
        }
        drained.and(unlocked).and(written_back)?;
        if is_core_dump(caller, file.flags).await {
            // Nobody asked for its buffering, and its holes must stay readable if the node dies too.
            let _is_only_doubted = tokio::time::timeout(EXIT_STALL_MAX, handle.end_buffering()).await;
        }
        if !file.allows(Right::Write) {
            return Ok(());
        }
        self.files.mappings.check_written(file.node())?;
        self.files.mappings.check_cut_stores(&file, storers).await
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

/// A time by which an `open` had begun. The kernel keeps no file's attributes, so it has just asked for them to check the mode.
fn call_began(caller: &Caller, node: INodeNo) -> Option<tokio::time::Instant> {
    let (Step::Described(described, came, _), answered) = caller.previous? else { return None };
    (described == node && answered.elapsed() < SAME_CALL).then_some(came)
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
