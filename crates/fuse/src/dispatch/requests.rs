//! Every request that the mount takes from the kernel, and what answers it.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use client::Publication;
use client::namespace::{AclKind, Cookie, Kind, Lock, LockFamily, Place, Rename};
use fuser::*;

use crate::caller::last_request::Caller;
use crate::caller::syscall::can_trace_everyone;
use crate::dispatch::replies::{Reply, Xattr};
use crate::dispatch::tasks::Dispatcher;
use crate::failure::Failure;
use crate::kernel::aliases::{
    HIDDEN_DIRECTORY, UNWRITABLE, echo_root_if_slow, hidden_attributes, unwritable_attributes,
};
use crate::kernel::claims::outlast_any_claim;
use crate::kernel::file_leases::keep_if_mirror;
use crate::kernel::pages::read_gate::{EVENT_FILE, open_quietly};
use crate::kernel::release_barrier::PROBE;
use crate::kernel::size::state::Offset;
use crate::kernel::write::{Placement, Write};
use crate::limits::page_limit::{full_request, max_request};
use crate::nodes::{Found, file_of};
use crate::ops::flags::FlagsIoctl;
use crate::ops::ioctl::Ioctl;
use crate::ops::locks::LockRequest;
use crate::ops::lookup::{kind, permissions, rename_mode};
use crate::volume::Volume;

/// Without the first two, the kernel would grant locks by itself, and they would hold on this node alone.
/// Without the last, it would send modes of its own to clear set-id bits, which could be out of date.
const NEEDED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_HANDLE_KILLPRIV);

/// The most requests that the kernel has under way with no caller waiting: releases, and writes of mapped pages. They
/// share one queue, so a lower limit would let one user's stuck pages keep everybody's last closes from the mount.
const MAX_BACKGROUND: u16 = u16::MAX;
/// With this many under way, the kernel writes no more pages back unless somebody waits for them.
const CONGESTION_THRESHOLD: u16 = 48;

/// What a directory entry with a short name takes in a reply.
const SHORT_ENTRY: usize = 32;

fn owned(name: &OsStr) -> Vec<u8> {
    name.as_bytes().to_vec()
}

#[rustfmt::skip] // One line for each argument would bury the work under the signatures.
impl Filesystem for Dispatcher {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let lacks = |what| io::Error::new(io::ErrorKind::Unsupported, format!("this kernel's FUSE lacks {what:?}"));
        config.add_capabilities(NEEDED).map_err(lacks)?;
        config.add_capabilities(InitFlags::FUSE_POSIX_ACL | InitFlags::FUSE_DONT_MASK).map_err(lacks)?;
        self.volume.connection.has_parallel_writes.get_or_init(|| config.kernel_abi() >= Version(7, 38));
        // With this, an `O_TRUNC` open is one request. But only its caller's id tells it from an `ftruncate`: see `rollbacks`.
        match can_trace_everyone() {
            true => config.add_capabilities(InitFlags::FUSE_ATOMIC_O_TRUNC).map_err(lacks)?,
            false => config.remove_capabilities(InitFlags::FUSE_ATOMIC_O_TRUNC),
        }
        // Without this, a reply with a new size would evict every page, even those that a read is filling.
        config.add_capabilities(InitFlags::FUSE_EXPLICIT_INVAL_DATA).map_err(lacks)?;
        // Without this, whoever sets off read-ahead waits for it, so `splices` can see who that is.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
        // With this, the pieces of a large append would come in any order, and one user's stalled calls would take
        // all of the mount's background requests.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        let has_shared_maps = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP).is_ok();
        if !self.volume.connection.has_shared_maps.get_or_init(|| has_shared_maps) && self.volume.options.shared_maps {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "--shared-maps needs Linux 6.6 or later"));
        }
        // With this, the kernel asks for an inode that it has forgotten, when a program opens its handle.
        config.add_capabilities(InitFlags::FUSE_EXPORT_SUPPORT).map_err(lacks)?;
        // Only some kernels offer it, and a mount on a block device does not need it.
        let _ = config.add_capabilities(InitFlags::FUSE_HAS_SYNCFS);
        let refused = |_| io::Error::other("the limits on requests were refused");
        self.volume.connection.full_request.get_or_init(full_request);
        config.set_max_write(max_request() as u32).map_err(refused)?;
        config.set_max_background(MAX_BACKGROUND).map_err(|most| refused(most.into()))?;
        config.set_congestion_threshold(CONGESTION_THRESHOLD).map_err(|most| refused(most.into()))?;
        Ok(())
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.interrupts.report(request);
        Ok(())
    }

    // Names.

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let came = Instant::now();
        if name == "." || name == ".." {
            let wants_parent = name == "..";
            return self.answer_question(("lookup", parent, request), reply, async move |volume, caller| {
                Ok(volume.files.introduce(Box::pin(volume.look_up_handle(&caller, parent, wants_parent)).await?, came))
            });
        }
        let hidden = self.volume.files.look_up_hidden(&Caller::of(request), parent, name);
        // In this order, a node that is opened or closed meanwhile is still found.
        if let Some(Err(_)) = hidden
            && let Some(node) = self.volume.files.closed_alias(&Caller::of(request), parent, name)
        {
            return self.answer(("lookup", parent, request), reply, async move |volume, _| {
                Ok(volume.files.introduce(volume.files.look_up_closed(node).await?, came))
            });
        }
        if let Some(found) = hidden {
            return reply.send(found.map_err(|Failure(errno)| errno));
        }
        if let Some(echo) = self.volume.open_directories.echo_lookup(&Caller::of(request), &Place::new(file_of(parent), name.as_bytes())) {
            return reply.send(echo.map(|echo| Found { node: INodeNo(echo.id.0), attributes: echo }).map_err(|Failure(errno)| errno));
        }
        let name = owned(name);
        self.answer_question(("lookup", parent, request), reply, async move |volume, caller| {
            let may_search = volume.may_search(&caller, parent).await?;
            let found = volume.lookup(&caller, parent, &name).await.map(|found| volume.files.introduce(found, came));
            let attributes = found.as_ref().ok().map(|found| &found.attributes);
            attributes.into_iter().for_each(|found| volume.seen_inside.note(found.id));
            volume.victims.note(&volume.directories, &caller, Place::new(file_of(parent), &name), attributes);
            if !may_search {
                return Ok((Duration::ZERO, volume.bar(&caller, found).await?));
            }
            let found = found?;
            Ok((volume.lifetime_in_lookup(&found.attributes), found))
        });
    }

    fn forget(&self, _: &Request, node: INodeNo, lookups: u64) {
        self.volume.directories.forget(self.volume.client.inode_leases(), file_of(node), lookups);
        self.volume.files.inodes.forget(node);
    }

    fn opendir(&self, request: &Request, node: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        self.answer_here(("opendir", node, request), reply, async move |volume, caller| {
            volume.open_directory(&caller, file_of(node), flags).await
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, directory: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.volume.open_directories.close(directory);
        self.volume.backlog.release_directory(directory);
        reply.ok();
    }

    fn readdir(&self, request: &Request, node: INodeNo, _: FileHandle, after: u64, reply: ReplyDirectory) {
        let limit = (reply.remaining_capacity() / SHORT_ENTRY).max(1) as u32;
        self.answer_here(("readdir", node, request), reply, async move |volume, caller| {
            let mut entries = volume.reader_for(&caller).readdir(file_of(node), Cookie(after), limit).await?;
            if let Some(parent) = entries.iter_mut().find(|it| node == INodeNo::ROOT && it.cookie == Cookie::DOT_DOT) {
                parent.id = file_of(node);
            }
            Ok(entries)
        });
    }

    fn readlink(&self, request: &Request, node: INodeNo, reply: ReplyData) {
        self.answer_here(("readlink", node, request), reply, async move |volume, caller| {
            volume.reader_for(&caller).readlink(file_of(node)).await.map_err(Failure::of_inode)
        });
    }

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode, umask: Mode,
        device: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let (name, permissions) = (owned(name), permissions(mode, umask, owner));
        let came = Instant::now();
        self.answer(("mknod", parent, request), reply, async move |volume, caller| {
            let client = volume.client_for(&caller);
            let made = client.mknod(file_of(parent), &name, kind(file_type), permissions, device);
            Ok(volume.files.introduce(volume.found(made.await?), came))
        });
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let (name, permissions) = (owned(name), permissions(mode, umask, owner));
        self.answer(("mkdir", parent, request), reply, async move |volume, caller| {
            volume.mkdir(&caller, Place::new(file_of(parent), &name), permissions).await
        });
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        let (name, target) = (owned(name), owned(target.as_os_str()));
        let permissions = permissions(Mode::from_bits_retain(0o777), Mode::empty(), owner);
        self.answer(("symlink", parent, request), reply, async move |volume, caller| {
            let client = volume.client_for(&caller);
            let made = client.symlink(file_of(parent), &name, &target, permissions);
            Ok(volume.found(made.await?))
        });
    }

    fn link(&self, request: &Request, node: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.volume.double_lookups.note_locked(&[file_of(parent)]);
        let (name, came) = (owned(name), self.volume.files.note_lock_passed(node));
        self.answer(("link", node, request), reply, async move |volume, caller| {
            let client = volume.client_for(&caller);
            let (file, place) = (file_of(node), Place::new(file_of(parent), &name));
            volume.publications.prepare(&caller, &client, &Publication::Link(file, place.clone())).await?;
            let linked = client.link_prepared(file, place).await;
            if linked.as_ref().is_err_and(|error| error.errno() == libc::ENOENT) {
                // If it is the inode that has gone, as in a `migrate`, its name may lead to another by now.
                client.describe(file).await.map_err(crate::failure::Failure::of_inode)?;
            }
            Ok(volume.files.introduce_link(&caller, volume.found(linked?), came).await)
        });
    }

    fn unlink(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.volume.double_lookups.note_locked(&[file_of(parent)]);
        self.answer(("unlink", parent, request), reply, async move |volume, caller| {
            let victim = volume.victims.take(&caller, &Place::new(file_of(parent), &name), Kind::File);
            volume.client_for(&caller).unlink(file_of(parent), &name).await?;
            volume.files.take_back_spare_links(&caller, victim).await;
            Ok(())
        });
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.answer(("rmdir", parent, request), reply, async move |volume, caller| {
            let victim = volume.victims.at(&caller, &Place::new(file_of(parent), &name));
            Ok(volume.client_for(&caller).dooming(victim).rmdir(file_of(parent), &name).await?)
        });
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (name, new_name) = (owned(name), owned(new_name));
        self.volume.double_lookups.note_locked(&[parent, new_parent].map(file_of));
        self.answer(("rename", parent, request), reply, async move |volume, caller| {
            let (from, to) = (Place::new(file_of(parent), &name), Place::new(file_of(new_parent), &new_name));
            let client = volume.client_for(&caller).dooming(volume.victims.at(&caller, &to).filter(|_| flags.is_empty()));
            let victim = volume.victims.take(&caller, &to, Kind::File).filter(|_| flags.is_empty());
            volume.publications.rename(&caller, client, Rename { from, to, mode: rename_mode(flags)? }).await?;
            volume.files.take_back_spare_links(&caller, victim).await;
            Ok(())
        });
    }

    /// A change to a directory is on disk before it is answered.
    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, request: &Request, node: INodeNo, reply: ReplyStatfs) {
        self.answer(("statfs", node, request), reply, async |volume, caller| Ok(volume.reader_for(&caller).statfs().await?));
    }

    // Attributes.

    fn getattr(&self, request: &Request, node: INodeNo, file: Option<FileHandle>, reply: ReplyAttr) {
        if node == HIDDEN_DIRECTORY {
            return reply.send(Ok(hidden_attributes()));
        }
        if node == UNWRITABLE {
            return reply.send(Ok(unwritable_attributes()));
        }
        if let Some(echo) = self.volume.open_directories.echo(&Caller::of(request), file_of(node)) {
            return reply.send(Ok(echo));
        }
        let came = Instant::now();
        let work = async move |volume: Arc<Volume>, caller| {
            volume.double_lookups.note_getattr(&caller);
            if let Some(sought) = file.and_then(|file| volume.files.opens.get(file).ok()) {
                outlast_any_claim(&sought).await;
            }
            let attributes = tokio::select! {
                biased;
                attributes = volume.attributes(&caller, node, file) => match attributes {
                    Ok(attributes) => attributes,
                    Err(failure) => return Ok((Duration::ZERO, volume.as_removed(&caller, file_of(node), failure).await?)),
                },
                echo = echo_root_if_slow(&volume.directories, &caller, node) => return Ok((Duration::ZERO, echo)),
            };
            Ok((volume.attribute_lifetime(&attributes), volume.files.tell_size(&caller, node, attributes, came)?))
        };
        // The kernel asks about an open node also at the end of the call that has created it.
        match self.volume.files.inodes.is_open(node) {
            true => self.answer_here(("getattr", node, request), reply, work),
            false => self.answer_question(("getattr", node, request), reply, work),
        }
    }

    fn setattr(
        &self, request: &Request, node: INodeNo, wanted: SetAttr, file: Option<FileHandle>, _: bool,
        reply: ReplyAttr,
    ) {
        self.answer(("setattr", node, request), reply, async move |volume, caller| {
            volume.set_attributes(&caller, node, wanted, file).await
        });
    }

    fn getxattr(&self, request: &Request, node: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if let Some(kind) = AclKind::of_xattr(name.as_bytes())
            && let _entered = self.runtime.enter()
            && let Some(acl) = self.volume.acl_at_once(&Caller::of(request), node, kind)
        {
            reply.send(acl.map(|acl| Xattr(acl, room)).map_err(|Failure(errno)| errno));
            return self.volume.connection.readers.rest(request.pid());
        }
        let name = owned(name);
        self.answer_here(("getxattr", node, request), reply, async move |volume, caller| {
            Ok(Xattr(volume.get_xattr(&caller, node, &name, room).await?, room))
        });
    }

    fn listxattr(&self, request: &Request, node: INodeNo, room: u32, reply: ReplyXattr) {
        self.answer_here(("listxattr", node, request), reply, async move |volume, caller| {
            Ok(Xattr(volume.list_xattrs(&caller, node).await?, room))
        });
    }

    fn setxattr(
        &self, request: &Request, node: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32,
        _: bool, reply: ReplyEmpty,
    ) {
        let (name, value) = (owned(name), value.to_vec());
        self.answer(("setxattr", node, request), reply, async move |volume, caller| {
            volume.set_xattr(&caller, node, (&name, &value), flags).await
        });
    }

    fn removexattr(&self, request: &Request, node: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.answer(("removexattr", node, request), reply, async move |volume, caller| volume.remove_xattr(&caller, node, &name).await);
    }

    // Open files.

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        if node == UNWRITABLE {
            return reply.opened(EVENT_FILE, FopenFlags::FOPEN_NOFLUSH);
        }
        let Some(reply) = keep_if_mirror(Caller::of(request).thread, reply) else { return };
        if self.volume.gate.listeners.note_open(Caller::of(request).thread, node) {
            self.volume.gate.exemptions.count_held_read(node).into_iter().for_each(|work| drop(self.runtime.spawn(work)));
            return open_quietly(reply);
        }
        self.answer_here(("open", node, request), reply, async move |volume, caller| {
            let file = volume.open(&caller, node, flags).await?;
            // Pages that are watched are true. Any others are left over from an earlier open.
            Ok((file, if volume.files.mappings.has(node) { FopenFlags::FOPEN_KEEP_CACHE } else { FopenFlags::empty() }))
        });
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags,
        _: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let (name, permissions) = (owned(name), permissions(mode, umask, owner));
        let came = Instant::now();
        self.answer(("create", parent, request), reply, async move |volume, caller| {
            let (found, file) = volume.create(&caller, (parent, &name), permissions, flags).await?;
            Ok((volume.files.introduce(found, came), file))
        });
    }

    fn read(
        &self, request: &Request, node: INodeNo, file: FileHandle, offset: u64, length: u32, _: OpenFlags,
        owner: Option<LockOwner>, reply: ReplyData,
    ) {
        if node == UNWRITABLE {
            return reply.data(&[0]);
        }
        let length = length as usize;
        // Only reads for the page cache have no owner.
        if owner.is_some() {
            let (_entered, came) = (self.runtime.enter(), Instant::now());
            if let Some(bytes) = self.volume.read_at_once(&Caller::of(request), file, offset, length) {
                self.volume.trails.caller(request);
                reply.data(&bytes);
                drop(bytes);
                timing::Stage::MountRead.record(came.elapsed());
                return self.volume.connection.readers.rest(request.pid());
            }
            return self.answer_question(("read", node, request), reply, async move |volume, caller| volume.read_for_caller(&caller, (node, file), offset, length).await);
        }
        self.answer(("read", node, request), reply, async move |volume, caller| {
            volume.read_pages(&caller, (node, file), offset..offset + length as u64).await
        });
    }

    fn write(
        &self, request: &Request, node: INodeNo, file: FileHandle, offset: u64, bytes: &[u8],
        write_flags: WriteFlags, open_flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        if node == UNWRITABLE {
            return reply.error(Errno::EIO);
        }
        let (caller, placement) = (Caller::of(request), Placement::Undecided);
        let unbuffered = if self.volume.connection.may_buffer.load(Ordering::Relaxed) { 0 } else { libc::O_DSYNC };
        let syncs = open_flags.0 & libc::O_DSYNC != 0;
        let open_flags = OpenFlags(open_flags.0 | unbuffered);
        let (length, offset_is, admitted) = (bytes.len(), Offset::Chosen, None);
        let write = |file| Write {
            caller, file, offset, length, write_flags, open_flags, syncs, offset_is, placement, admitted, seen: None,
            is_buffered: Arc::default(),
        };
        match self.volume.files.opens.get(file) {
            Ok(file) => self.answer_write(("write", node, request), reply, write(file), bytes),
            Err(Failure(errno)) => reply.error(errno),
        }
        self.volume.connection.readers.rest(request.pid());
    }

    fn lseek(
        &self, request: &Request, node: INodeNo, file: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek,
    ) {
        self.answer_here(("lseek", node, request), reply, async move |volume, caller| {
            volume.seek(&caller, file, offset, whence).await
        });
    }

    fn poll(
        &self, request: &Request, node: INodeNo, file: FileHandle, wanted: PollEvents, _: Option<PollNotifier>,
        reply: ReplyPoll,
    ) {
        self.answer(("poll", node, request), reply, async move |volume, caller| volume.files.poll(&caller, file, wanted).await);
    }

    fn copy_file_range(
        &self, request: &Request, node: INodeNo, source: FileHandle, from: u64, _: INodeNo, target: FileHandle,
        to: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        self.answer(("copy_file_range", node, request), reply, async move |volume, caller| {
            volume.copy(&caller, (source, from), (target, to), length).await
        });
    }

    fn fallocate(
        &self, request: &Request, node: INodeNo, file: FileHandle, offset: u64, length: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        let range = offset..offset.saturating_add(length);
        self.answer(("fallocate", node, request), reply, async move |volume, caller| {
            let allocated = volume.allocate(&caller, file, range, mode).await;
            volume.files.settle_if_blind(&caller, node);
            allocated
        });
    }

    fn ioctl(
        &self, request: &Request, node: INodeNo, file: FileHandle, flags: IoctlFlags, command: u32,
        input: &[u8], room: u32, reply: ReplyIoctl,
    ) {
        if command == PROBE {
            self.volume.backlog.note_probe();
            return reply.ioctl(0, &[]);
        }
        if let Some(ioctl) = FlagsIoctl::parse(command, input, room) {
            return self.answer(("chattr", node, request), reply, async move |volume, caller| volume.answer_flags(&caller, node, ioctl).await);
        }
        if command == crate::control::IOCTL && flags.contains(IoctlFlags::FUSE_IOCTL_DIR) {
            let input = input.to_vec();
            return self.answer(("ioctl", node, request), reply, async move |volume, caller| volume.answer_control(&caller, node, &input).await);
        }
        let ioctl = Ioctl::new(node, file, flags, command, input);
        self.answer_here(("ioctl", node, request), reply, async move |volume, caller| volume.answer_guest(&caller, ioctl).await);
    }

    fn fsync(&self, request: &Request, node: INodeNo, file: FileHandle, _: bool, reply: ReplyEmpty) {
        self.answer(("fsync", node, request), reply, async move |volume, caller| {
            volume.files.note_lock_passed(node);
            volume.files.note_fsync(&caller, node).await;
            let file = volume.files.opens.get(file)?;
            Box::pin(volume.files.mappings.repeat_write_backs(node, || volume.files.opens.read_write(node))).await?;
            file.handle.sync().await?;
            volume.files.mappings.finish_write_backs(&file).await?;
            volume.files.mappings.check_written(node)?;
            volume.files.mappings.check_cut_stores(&file, || volume.files.opens.read_write(node)).await?;
            Ok(volume.files.opens.failed_writes.check(&file)?)
        });
    }

    fn syncfs(&self, request: &Request, node: INodeNo, reply: ReplyEmpty) {
        if self.volume.options.old_syncfs {
            return reply.error(Errno::ENOSYS);
        }
        self.volume.connection.may_buffer.store(true, Ordering::Relaxed);
        self.answer(("syncfs", node, request), reply, async |volume, _| Ok(volume.client.sync_all().await?));
    }

    fn flush(&self, request: &Request, node: INodeNo, file: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        self.answer_flush(("flush", node, request), reply, file, owner);
    }

    fn release(
        &self, _: &Request, node: INodeNo, file: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        if file != EVENT_FILE {
            let _entered = self.runtime.enter();
            self.volume.release(node, file);
        }
        reply.ok();
    }

    // Locks.

    fn getlk(
        &self, request: &Request, node: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        let lock = LockRequest { file, family: LockFamily::Range, owner, kind, range: first..=last, pid: 0 };
        self.answer(("getlk", node, request), reply, async move |volume, caller| volume.test_lock(&caller, lock).await);
    }

    fn setlk(
        &self, request: &Request, node: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
        kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let lock = LockRequest { file, family: LockFamily::Range, owner, kind, range: first..=last, pid };
        self.answer_lock(("setlk", node, request), reply, lock, wait);
    }

    fn flock(
        &self, request: &Request, node: INodeNo, file: FileHandle, owner: LockOwner, kind: LockType, pid: u32,
        wait: bool, reply: ReplyEmpty,
    ) {
        let (family, range) = (LockFamily::Whole, Lock::EVERYTHING);
        let lock = LockRequest { file, family, owner, kind, range, pid };
        self.answer_lock(("flock", node, request), reply, lock, wait);
    }
}
