//! Moves the kernel's size between far and near, as [`super::state`] decides.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use client::namespace::{Attributes, Kind};
use fuser::{Errno, FileHandle, INodeNo, OpenFlags, PollEvents};
use futures::FutureExt;
use protocol::guest::Right;

use crate::caller::apart::apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::syscall::{Call, can_probably_trace, is_our_proc};
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::kernel::files::Files;
use crate::kernel::inodes::Inode;
use crate::kernel::leads::own_stat_of;
use crate::kernel::notices::{grow, untold};
use crate::kernel::open_files::{OpenFile, has};
use crate::kernel::size::bounds::{Sweep, Until};
use crate::kernel::size::logs::Pattern;
use crate::kernel::size::state::{FAR, KernelSize, Offset};
use crate::kernel::write::Write;
use crate::nodes::{Found, file_of};

/// The mount removes this attribute to get a request that holds an inode's lock. The kernel checks no permission for
/// names in `system`.
pub(crate) const LOCK_PROBE: &str = "system.stripeline.turn";

/// How long a poll waits before it tries again to tell the kernel a size.
const REMEASURE_DELAY: Duration = Duration::from_millis(100);

const READY: PollEvents =
    PollEvents::POLLIN.union(PollEvents::POLLRDNORM).union(PollEvents::POLLOUT).union(PollEvents::POLLWRNORM);

impl Files {
    /// Before the reply to a `GETATTR`, whose request came at `came`.
    ///
    /// A `stat` is given the reply's attributes even if the kernel then drops them. So to keep the far size, the mount
    /// has them dropped. Its own `stat` is there to be taken, and gets the far size.
    pub(crate) fn tell_size(
        &self,
        caller: &Caller,
        node: INodeNo,
        mut attributes: Attributes,
        came: Instant,
    ) -> Result<Attributes> {
        let spare_links = self.spare_links(node, &attributes);
        if caller.is_ours() {
            attributes.links = attributes.links.saturating_add(spare_links);
        }
        match self.note_reply(node, &attributes, came, Some(caller)) {
            Told::Far(far) if caller.is_ours() => attributes.size = far,
            Told::Kept(kept) if kept == attributes.size && spare_links == 0 => {}
            Told::Far(_) | Told::Kept(_) | Told::Nothing => self.connection.void_replies(node)?,
            Told::Truth => {}
        }
        self.inodes.note_told(node, caller.thread, attributes.size);
        Ok(attributes)
    }

    /// The same for a reply with a name. No program sees its attributes, because the kernel asks again for each `stat`.
    pub(crate) fn introduce(&self, mut found: Found, came: Instant) -> Found {
        let spare_links = self.spare_links(found.node, &found.attributes);
        found.attributes.links = found.attributes.links.saturating_add(spare_links);
        match self.note_reply(found.node, &found.attributes, came, None) {
            Told::Far(size) | Told::Kept(size) => found.attributes.size = size,
            Told::Nothing => drop(self.connection.void_replies(found.node)),
            Told::Truth => {}
        }
        found
    }

    fn note_reply(
        &self,
        node: INodeNo,
        attributes: &Attributes,
        came: Instant,
        caller: Option<&Caller>,
    ) -> Told {
        self.inodes.note_rights(node, attributes);
        let &Attributes { kind: Kind::File, size, .. } = attributes else { return Told::Truth };
        // The kernel's size is what tells the next piece of an append from a new call.
        if self.turns.has(node) && !caller.is_some_and(Caller::is_ours) {
            return Told::Nothing;
        }
        let (is_guarded, own_stat) = (self.is_guarded(node), caller.and_then(own_stat_of));
        let is_watched = own_stat.is_some() && self.mappings.was_end_watched(node, came);
        let may_be_spliced = own_stat.is_some() && self.may_be_spliced(node);
        let (told, before) = self.inodes.with(node, |inode| {
            let is_guarded =
                is_guarded || inode.open.as_ref().is_some_and(|open| open.has_pages || open.has_sized_reads);
            // The reply to a create makes the kernel's inode, which has no size to keep and no pages to sweep.
            let is_new = inode.size.likely().is_none()
                && inode.open.as_ref().is_some_and(|open| open.as_created.is_some() && !open.has_pages);
            let is_guarded = is_guarded && !is_new;
            let (before, kept) = (inode.size.likely(), &mut inode.size);
            let told = match (kept.far(), own_stat) {
                (Some(far), _) if size < FAR => Told::Far(far),
                (_, None) if is_guarded => kept.bounds.exact().map_or(Told::Nothing, Told::Kept),
                (_, Some(_)) if is_guarded && kept.bounds.marked_since(came) > size => Told::Nothing,
                (_, Some(_)) if may_be_spliced && kept.bounds.has_reply_below(size) => Told::Nothing,
                (_, own_stat) => {
                    kept.note_told(size, came);
                    kept.bounds.allow(size);
                    if let Some(until) = own_stat.map(Until::StatEnds) {
                        kept.bounds.begin_sweep(Sweep { size, until, thread: None, came, is_watched });
                    }
                    Told::Truth
                }
            };
            if inode.open.is_none() {
                kept.note_told_while_closed();
            }
            (told, before)
        });
        if !matches!(told, Told::Far(_)) {
            self.inodes.note_measured(node, size, came);
        }
        if matches!(told, Told::Truth) {
            self.note_rise(node, before, size);
            self.inodes.if_open(node, |it| it.rises.note_fall(size));
        }
        told
    }

    /// Before the reply to an open. A mount that cannot hold reads, or cannot look at writes, needs the far size at once.
    pub(crate) async fn prepare_size(self: &Arc<Self>, caller: &Caller, file: &OpenFile, flags: OpenFlags) {
        /// The kernel's value, which `libc` gives as 0 on 64-bit systems. A descriptor without it cannot reach a far offset.
        const O_LARGEFILE: i32 = rustix::fs::OFlags::LARGEFILE.bits() as i32;
        let may_write = has(flags, libc::O_WRONLY | libc::O_RDWR);
        let is_wanted = self.is_blind_to(caller);
        let must_fall = self.inodes.with(file.node(), |inode| {
            let size = &mut inode.size;
            file.note_open(size, flags);
            size.has_blind_caller |= is_wanted;
            if O_LARGEFILE != 0 && !has(flags, O_LARGEFILE) {
                size.keep_near();
            }
            size.is_far_wanted |= is_wanted;
            if may_write {
                size.is_lone_and_limited = is_wanted && size.writers == 1 && is_limited(caller);
            }
            if may_write && !is_wanted {
                note_writer(size, caller, file, 0..=u64::MAX);
            }
            self.rise(file.node(), size, size.writers == usize::from(may_write));
            size.must_fall()
        });
        if must_fall && may_write {
            // If this fails, appends come at the far offset, which is right for all but their position.
            let _already_logged = self.fall(caller.uid, file.node()).await;
        } else {
            self.settle_if_blind(caller, file.node());
        }
    }

    /// For a write that is not of mapped pages, and so holds the inode's lock.
    pub(crate) fn note_write(self: &Arc<Self>, write: &Write) -> Offset {
        let Write { caller, file, offset, .. } = write;
        self.inodes.withdraw_announcement(file.node());
        let (kind, has_become_log) = self.inodes.with(file.node(), |inode| {
            let (size, end) = (&mut inode.size, offset + write.length as u64);
            file.note_use(size, write.open_flags);
            let (kind, before) = (size.classify(*offset), size.pattern);
            size.pattern = before.after(caller.thread, *offset..end, size.after_writes());
            size.note_write(end);
            if self.is_blind_to(caller) {
                size.has_blind_caller = true;
                size.is_far_wanted |= size.appenders == 0;
            } else {
                note_writer(size, caller, file, *offset..=end);
            }
            self.rise(file.node(), size, true);
            (kind, size.pattern == Pattern::Log && before != Pattern::Log && size.must_fall())
        });
        if has_become_log {
            self.settle_soon(caller.uid, file.node());
        }
        kind
    }

    /// For a write through `libaio` or `io_uring`, by which one thread can have many under way.
    pub(crate) fn note_asynchronous_write(&self, node: INodeNo) {
        self.inodes.size(node, |size| {
            size.is_far_wanted = true;
            self.rise(node, size, true);
        });
    }

    /// A worker of `io_uring` makes a write that is linked behind an `fsync` without the poll that would have warned the mount.
    pub(crate) async fn note_fsync(&self, caller: &Caller, node: INodeNo) {
        let is_stranger = |size: &mut KernelSize| {
            !size.has_use_for_far()
                && size.last_writer.as_ref().is_some_and(|(thread, _)| *thread != caller.thread)
        };
        if self.inodes.size(node, is_stranger) == Some(true) && matches!(Call::of(caller).await, Ok(None)) {
            self.note_asynchronous_write(node);
        }
    }

    /// Before the reply to a write or a copy, which holds the inode's lock. So no seek or resize is under way.
    pub(crate) fn note_written(&self, node: INodeNo, offset: u64, end: u64) {
        // The later pieces of a call go on from its offset, whatever the size is by then.
        let is_call_over = !self.turns.has(node);
        let far = self.inodes.size(node, |size| {
            size.note_written(offset, end);
            if is_call_over {
                size.end_write();
            }
            size.follow()
        });
        let Some((far, connection)) = far.flatten().zip(self.connection.fuse.get()) else { return };
        if let Err(error) = grow(connection, node, far) {
            tracing::warn!("cannot raise a file's size in the kernel: {error}");
        }
        self.inodes.size(node, |size| size.stores -= 1);
    }

    fn is_blind_to(&self, caller: &Caller) -> bool {
        *self.connection.has_gate.borrow() != Some(true) || !can_probably_trace(caller)
    }

    /// Makes the size far if that does no harm, for a call that will go by it. Returns whether it is.
    pub(crate) async fn want_far(&self, caller: &Caller, node: INodeNo) -> bool {
        if self.start_rise(caller, node) {
            let _already_logged = self.pass_lock(caller, node).await;
        }
        self.is_surely_far(node)
    }

    /// Returns once the mount has had the inode's lock.
    pub(super) async fn pass_lock(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        self.through_alias(caller, node, |path| rustix::fs::removexattr(path, LOCK_PROBE).or(Ok(()))).await
    }

    /// The same for a copy's source. The copy holds its target's lock, and a source that is open for writing may be that
    /// target, or the target of a copy in the other direction. So this does not wait for such a source's lock.
    pub(crate) async fn want_far_source(self: &Arc<Self>, caller: &Caller, node: INodeNo) {
        if self.inodes.size(node, |size| size.writers) == Some(0) {
            self.want_far(caller, node).await;
        } else if self.start_rise(caller, node) {
            self.settle_soon(caller.uid, node);
        }
    }

    /// Returns whether it takes the inode's lock to finish.
    pub(crate) fn start_rise(&self, caller: &Caller, node: INodeNo) -> bool {
        self.inodes.with(node, |inode| {
            let size = &mut inode.size;
            size.is_far_wanted |= size.writers != 1 || !is_limited(caller);
            self.rise(node, size, size.writers == 0);
            size.needs_lock()
        })
    }

    pub(crate) fn is_surely_far(&self, node: INodeNo) -> bool {
        self.inodes.size(node, |size| size.is_surely_far()) == Some(true)
    }

    /// Before a read for the page cache. Returns whether the size must [fall](Self::fall), because at the file's end the kernel
    /// would go on with zeros, up to its size.
    pub(crate) fn prepare_for_pages(&self, node: INodeNo) -> Result<bool> {
        let prepare = |inode: &mut Inode| {
            // The replies that are on their way were sent with no regard for pages.
            if inode.open.as_mut().is_some_and(|open| !std::mem::replace(&mut open.has_pages, true)) {
                self.connection.void_replies(node)?;
            }
            inode.size.keep_near();
            Ok(inode.size.must_fall())
        };
        self.inodes.if_known(node, prepare).unwrap_or(Ok(false))
    }

    /// After a seek or a resize. Where the mount can look at the next write and hold the next read, it waits for those.
    /// A mapped file cannot wait, because its size must be free to become far at a lapse.
    pub(crate) fn settle_if_blind(self: &Arc<Self>, caller: &Caller, node: INodeNo) {
        if self.is_blind_to(caller) && self.inodes.size(node, KernelSize::needs_lock) == Some(true)
            || self.mappings.is_followed(node)
            || self.inodes.if_open(node, |open| open.was_cut_elsewhere) == Some(true)
        {
            self.settle_soon(caller.uid, node);
        }
    }

    /// Has [`Self::note_lock_probe`] called once the present holder of the inode's lock has gone, if that would help.
    pub(crate) fn settle_soon(self: &Arc<Self>, user: u32, node: INodeNo) {
        let (is_followed, may_be_spliced) = (self.mappings.is_followed(node), self.may_be_spliced(node));
        let is_due = |size: &mut KernelSize| {
            size.needs_lock()
                || size.is_resizing()
                || is_followed && size.may_be_in_use()
                || may_be_spliced && size.bounds.has_reply_below(u64::MAX)
        };
        if self.inodes.size(node, is_due) == Some(true) {
            self.probe_lock(user, node);
        }
    }

    /// The same in any case.
    pub(super) fn probe_lock(self: &Arc<Self>, user: u32, node: INodeNo) {
        if self.inodes.size(node, |size| std::mem::replace(&mut size.is_lock_awaited, true)) != Some(false) {
            return;
        }
        let (files, caller) = (self.clone(), Caller::on_account_of(user));
        tokio::spawn(async move {
            if files.queue_for_lock(&caller, node).await.is_err() {
                files.inodes.size(node, |size| size.is_lock_awaited = false);
            }
        });
    }

    /// Returns once a thread has reached the node. It then waits for the lock, and removes [`LOCK_PROBE`].
    pub(crate) async fn queue_for_lock(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        let alias = self.connection.alias(node);
        let start = move || {
            let (report, reported) = mpsc::sync_channel(1);
            let waiter = apart(move || {
                alias.pinned(|path| {
                    let _ = report.send(());
                    Ok(rustix::fs::removexattr(path, LOCK_PROBE)?)
                })
            })?;
            reported.recv().or_else(|_| waiter.join().map_err(|_| io::Error::other("a thread panicked"))?)
        };
        self.await_alias(caller, start).await
    }

    /// No seek, resize or append is under way on this node until this returns.
    pub(crate) async fn note_lock_probe(self: &Arc<Self>, caller: &Caller, node: INodeNo) -> Result<()> {
        self.turns.end(node);
        self.inodes.withdraw_announcement(node);
        let must_fall = self.inodes.size(node, |size| {
            size.is_lock_awaited = false;
            size.note_lock(None);
            size.forget_old_sizes();
            self.rise(node, size, true);
            size.must_fall()
        });
        Box::pin(self.settle_under_lock(caller.uid, node)).await;
        if must_fall == Some(true) { self.fall(caller.uid, node).await } else { Ok(()) }
    }

    /// The store is made under the table's lock, so that it cannot come after a seek has lowered the size. It waits for
    /// nothing but the last page, which no program can guess and keep locked.
    pub(super) fn rise(&self, node: INodeNo, size: &mut KernelSize, is_quiet: bool) {
        let Some(connection) =
            self.connection.fuse.get().filter(|_| self.connection.stores_raise_sizes.get() != Some(&false))
        else {
            return;
        };
        if let Some(far) = size.rise(is_quiet, || RandomState::new().hash_one(()))
            && let Err(error) = grow(connection, node, far)
        {
            tracing::warn!("cannot raise a file's size in the kernel: {error}");
            size.note_failed_rise();
        }
    }

    /// Has the kernel take a near size. No message lowers it for certain, but a `stat` can be repeated until it has.
    pub(crate) async fn fall(&self, user: u32, node: INodeNo) -> Result<()> {
        let fall = async {
            // The end of each write would make the kernel drop the reply.
            let _lull = self.inodes.begin_lull(node).await;
            // A store could be waiting for the very page that the caller is to fill.
            let stored = async {
                while self.inodes.size(node, |size| size.stores > 0 && size.far().is_none()) == Some(true) {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            let stuck = |_| Failure::because("a raise of the kernel's size is stuck");
            tokio::time::timeout(JOB_TIMEOUT, stored).await.map_err(stuck)?;
            self.connection.void_replies(node)?;
            loop {
                // An open does not hold the inode's lock. So the seek or resize that needed a near size may end
                // meanwhile, and the size rise again.
                if self.inodes.size(node, |size| size.far()).flatten().is_some() {
                    return Ok(());
                }
                let lead = self.lead_by_node(user, node).await?.ok_or(Errno::ESTALE)?;
                let is_far = |kept| self.inodes.size(node, |size| size.classify(kept)) == Some(Offset::Far);
                if !is_far(lead.kept.size) {
                    break;
                }
                let stat = blocking_pool::require(user, 2 * JOB_TIMEOUT, move || lead.size_after_stat());
                if !is_far(stat.await?.map_err(untold("a file's true size"))?) {
                    break;
                }
                // The `stat` fails for good if the file has been deleted.
                self.client.stat(file_of(node)).await?;
            }
            self.inodes.size(node, KernelSize::note_fallen).ok_or(Errno::ESTALE.into())
        };
        self.client.servers().in_time(fall.map(Ok).boxed()).await?
    }

    /// For a copy that may end at the kernel's size. The kernel would cut the next one to nothing.
    pub(crate) async fn make_way_for_copy(self: &Arc<Self>, caller: &Caller, file: &OpenFile) -> Result<()> {
        let node = file.node();
        let Some(near) = self.inodes.size(node, |size| size.far().is_none().then(|| size.likely())).flatten()
        else {
            return Ok(());
        };
        // Until the file has been measured, another thread's copy may have been cut off anywhere.
        self.note_rise(node, near, FAR);
        self.want_far_source(caller, node).await;
        let size = self.catch_up_size(caller, file).await?;
        self.inodes.if_open(node, |it| it.rises.limit(size));
        self.inodes.note_told(node, caller.thread, size);
        if self.is_surely_far(node) {
            self.inodes.if_open(node, |it| it.rises.note_passed(caller.thread, size));
        }
        Ok(())
    }

    /// A file is always ready. But `io_uring` polls before each read, and that is the mount's only chance to
    /// act: the kernel answers a read that starts beyond its size by itself.
    pub(crate) async fn poll(
        &self,
        caller: &Caller,
        file: FileHandle,
        wanted: PollEvents,
    ) -> Result<PollEvents> {
        let file = self.opens.get(file)?;
        let is_plain = async || Call::of(caller).await.map(|call| call.is_some_and(|call| call.is_poll()));
        // A write through `io_uring` may have `RWF_APPEND`, and then goes to the kernel's size.
        let may_append = wanted.contains(PollEvents::POLLOUT) && file.allows(Right::Write);
        if (wanted.contains(PollEvents::POLLIN) && file.allows(Right::Read))
            || (may_append && !is_plain().await?)
        {
            if self.is_surely_far(file.node())
                || !is_plain().await? && self.want_far(caller, file.node()).await
            {
                return Ok(READY);
            }
            // `io_uring` cannot be told of a failure: it would poll a few more times, and then go by the old size.
            // So it waits until the servers answer. Any other caller is told that the file is in error.
            while let Err(failure) = self.catch_up_size(caller, &file).await {
                if is_plain().await? || !file.is_only_stalled().await {
                    return Err(failure);
                }
                tokio::time::sleep(REMEASURE_DELAY).await;
            }
        }
        Ok(READY)
    }
}

/// Which size a reply leaves the kernel with.
enum Told {
    Truth,
    Far(u64),
    /// The one that it has, which is this.
    Kept(u64),
    /// The one that it has, because it drops the reply.
    Nothing,
}

/// For an open or a write by a caller that the mount can see. Only writers that could run side by side need the far size.
/// Processes that share one position, as a script's commands do, take turns anyway.
///
/// A writer's limit is looked at when it takes over from another. Parallel ranks do that at almost every write, so each of those
/// is looked at only when it is new to its descriptor, as a lone writer is.
fn note_writer(size: &mut KernelSize, caller: &Caller, file: &OpenFile, offsets: RangeInclusive<u64>) {
    let is_known = file.note_writer(caller.thread) && size.has_had_parallel_writers;
    let last = size.last_writer.replace((caller.thread, offsets.clone()));
    if last.as_ref().is_none_or(|(thread, _)| *thread != caller.thread) {
        size.is_limited |= !is_known && is_limited(caller);
        size.has_had_parallel_writers |= size.appenders == 0
            && last.is_some_and(|(_, last)| size.writers > 1 || !last.contains(offsets.start()));
    }
}

/// The kernel checks an append's offset against `RLIMIT_FSIZE` before the mount hears of it, and a program can turn to
/// appending at any time, as `make` does with its output. Only parallel writers make that worth the risk of `SIGXFSZ`.
fn is_limited(caller: &Caller) -> bool {
    file_size_limit(caller) != Some(libc::RLIM_INFINITY)
}

/// The caller's `RLIMIT_FSIZE`.
#[allow(unsafe_code, reason = "no library of ours reads another process's limit without setting it")]
pub(crate) fn file_size_limit(caller: &Caller) -> Option<u64> {
    let limit_of = |process: u32| {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the kernel writes one `rlimit`.
        let outcome =
            unsafe { libc::prlimit(process as _, libc::RLIMIT_FSIZE, std::ptr::null(), &raw mut limit) };
        (outcome == 0).then_some(limit.rlim_cur)
    };
    // The call takes `CAP_SYS_RESOURCE` for another user's or group's process. The file is slower, but anyone may read it.
    let shown = |thread: Thread| is_our_proc().then(|| thread.size_limit().ok())?;
    // A caller that cannot be seen probably has the mount's own limits.
    caller.thread.and_then(|thread| limit_of(thread.0).or_else(|| shown(thread))).or_else(|| limit_of(0))
}
