//! Prepares for the reads that the kernel would answer from its own size or pages, with no request to the mount.
//!
//! Each of them first asks security modules for permission, and [`crate::kernel::pages::fanotify`] passes that question on. So the
//! mount can act while the caller waits, even if the mount was paused when the call began:
//!
//! | the call | what the mount does |
//! |---|---|
//! | a plain read | Nothing, because the kernel will send it. |
//! | `sendfile`, `splice` | It sets `O_DIRECT`, which makes them plain reads: see [`crate::kernel::pages::splices`]. |
//! | `libaio` | It measures the file and raises the kernel's size, unless that is sure to stay above each read's start. |
//! | `copy_file_range` | Likewise. But the kernel has already cut the length to 0, so if there is more, the call must start again. It is refused if its caller cannot be held. |
//! | any other, or one that it cannot see | It raises the size, and empties the page cache. |

use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use client::PerUser;
use fuser::{Errno, FileHandle, FopenFlags, ReplyOpen};
use futures::future::OptionFuture;
use rustix::process::{Resource, getrlimit};
use tokio::runtime::Handle;
use tracing::Instrument;

use crate::caller::apart::{apart_with, finish};
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::buffers::{furthest_read, start_of_copy};
use crate::caller::hold::{Stopped, hold};
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::{self, Failure, Result};
use crate::kernel::files::Files;
use crate::kernel::inodes::OpenInode;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::exemptions::Exemptions;
use crate::kernel::pages::fanotify::{Group, HeldRead, Listeners};
use crate::kernel::pages::splices::Splices;
use crate::nodes::file_of;

/// What the kernel is given for the file that it opens with each event.
pub(crate) const EVENT_FILE: FileHandle = FileHandle(u64::MAX);

/// Answers an open through which nothing will be read or written.
pub(crate) fn open_quietly(reply: ReplyOpen) {
    reply.opened(
        EVENT_FILE,
        FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH,
    );
}

/// The kernel checks permissions on the mount point first, which fails while the cluster is down.
const WATCH_RETRY: Duration = Duration::from_millis(100);

/// Each held read takes a descriptor, even once its caller has been killed. With none left, the kernel would refuse every
/// read. So one user's may take only a quarter.
static HELD: LazyLock<PerUser> = LazyLock::new(|| {
    let descriptors = getrlimit(Resource::Nofile).current.and_then(|limit| u32::try_from(limit).ok());
    PerUser::new(descriptors.unwrap_or(u32::MAX) as usize / 4)
});

pub(crate) struct Gate {
    pub files: Arc<Files>,
    pub splices: Arc<Splices>,
    pub listeners: Listeners,
    pub exemptions: Arc<Exemptions>,
}

impl Gate {
    /// Starts to hold reads with this group, if there is one. This waits for the cluster.
    pub(crate) fn start_gate(self: &Arc<Self>, group: Option<io::Result<RawFd>>) {
        let refused = |error: &_| {
            tracing::warn!(
                "libaio, copy_file_range and splice can miss other nodes' writes, because the mount cannot use \
                 fanotify: {error}; that takes root, and room in fs.fanotify.max_user_groups"
            )
        };
        let started = group.map(|group| group.and_then(|group| self.hold_reads(group)).inspect_err(refused));
        self.files.connection.has_gate.send_replace(Some(matches!(started, Some(Ok(())))));
    }

    fn hold_reads(self: &Arc<Self>, group: RawFd) -> io::Result<()> {
        if self.files.client.servers().options().trusts_clocks && self.files.connection.may_use_leases {
            self.exemptions.group.get_or_init(|| group);
        }
        let ((report, reported), (hold, held)) = (mpsc::channel(), mpsc::channel::<HeldRead>());
        let (gate, runtime) = (self.clone(), Handle::current());
        let relay = move || held.iter().for_each(|read| drop(runtime.spawn(gate.clone().decide(read))));
        std::thread::Builder::new().name("gate".into()).spawn(relay)?;
        let (root, listeners) = (self.files.connection.root.clone(), self.listeners.clone());
        let server = apart_with(group, move || {
            let group = Group::adopt(group)?;
            while let Err(error) = root.open().and_then(|top| group.watch(&top)) {
                if error.raw_os_error() != Some(libc::EIO) {
                    return Err(error);
                }
                std::thread::sleep(WATCH_RETRY);
            }
            let _ = report.send(());
            // The group outlives this thread, so every read would wait for ever.
            group.serve(listeners, hold).expect("a mount can start threads");
            Ok(())
        })?;
        reported.recv().or_else(|_| finish(server))
    }

    /// Whether a file's reads are held is settled when it is opened. So no name is found before the gate has started.
    pub(crate) async fn await_gate(&self) -> Result<()> {
        if self.files.connection.has_gate.borrow().is_some() {
            return Ok(());
        }
        let mut is_on = self.files.connection.has_gate.subscribe();
        let known =
            async { is_on.wait_for(Option::is_some).await.map(drop).map_err(|_| client::Error::Unavailable) };
        Ok(self.files.client.servers().in_time(known).await?)
    }

    async fn decide(self: Arc<Self>, read: HeldRead) {
        let owner = |thread: Thread| std::fs::metadata(format!("/proc/{}", thread.0)).ok();
        let uid = read.thread.and_then(owner).map(|process| process.uid());
        let span = failure::span("held read", file_of(read.node), uid);
        let verdict = self.prepare_read(&read, uid).instrument(span).await;
        let is_refusal = |errno: &Errno| [Errno::EPERM, Errno::ETXTBSY].contains(errno);
        read.decide(verdict.map_err(|Failure(errno)| Some(errno).filter(is_refusal).unwrap_or(Errno::EIO)));
    }

    async fn prepare_read(self: &Arc<Self>, read: &HeldRead, uid: Option<u32>) -> Result<()> {
        let file = self.files.opens.any_of(read.node, uid)?;
        let caller = &Caller { thread: read.thread, ..Caller::on_account_of(uid.unwrap_or(file.user)) };
        let Some(_slot) = HELD.try_acquire(caller.uid) else {
            tracing::warn!(caller.uid, "refused a read, because too many of this user's wait at the gate");
            return Err(Errno::EIO.into());
        };
        let (Some(thread), Some(call)) = (read.thread, Call::of(caller).await?) else {
            if self.files.is_surely_far(read.node) {
                return Ok(());
            }
            self.files.prepare_sized_read(caller, &file, None).await?;
            OptionFuture::from(self.files.mappings.evict_all(read.node)).await;
            return Ok(());
        };
        if call.is_plain_read() {
            return Ok(());
        }
        let (is_diverted, kept) = (self.splices.divert_early(caller, call, read.node).await?, read.kept_size);
        match call.number {
            libc::SYS_copy_file_range => {
                let start =
                    blocking_pool::require(caller.uid, JOB_TIMEOUT, move || start_of_copy(thread, call))
                        .await?;
                let start =
                    start.ok_or_else(|| Failure::because("the mount cannot see where a copy starts"))?;
                if call.argument(4) > 0 {
                    self.stop_cut_off_copy((caller, thread), &file, start, kept).await?;
                }
                // The mount gets no request at the end of a copy to another mount.
                if is_diverted && start < kept && start.saturating_add(call.argument(4)) >= kept {
                    self.files.make_way_for_copy(caller, &file).await?;
                }
            }
            libc::SYS_io_submit => {
                let look = move || furthest_read(thread, call);
                let start = blocking_pool::require(caller.uid, JOB_TIMEOUT, look).await?;
                self.files.prepare_sized_read(caller, &file, start).await?;
            }
            _ if is_diverted => {}
            _ => {
                self.files.prepare_sized_read(caller, &file, None).await?;
                OptionFuture::from(self.files.mappings.evict_all(read.node)).await;
            }
        }
        Ok(())
    }

    /// Fails if the kernel may have cut a copy to nothing, though the file has bytes at `start`. `kept` is its size by now.
    /// A caller that can be held does not see the error, because its call starts again.
    async fn stop_cut_off_copy(
        &self,
        (caller, thread): (&Caller, Thread),
        file: &OpenFile,
        start: u64,
        kept: u64,
    ) -> Result<()> {
        let (files, node) = (&self.files, file.node());
        let judge = |it: &mut OpenInode| {
            (it.rises.may_have_missed(thread, start), it.rises.may_have_raced(thread, start))
        };
        let (may_have_missed, may_have_raced) = files.inodes.if_open(node, judge).unwrap_or_default();
        let is_suspect = start >= kept || may_have_missed;
        if is_suspect {
            let size = files.prepare_sized_read(caller, file, None).await?;
            let Some(size) = size.filter(|&size| start < size) else { return Ok(()) };
            files.inodes.note_told(node, caller.thread, size);
        } else if !may_have_raced {
            return Ok(());
        }
        files.inodes.if_open(node, |it| it.rises.note_passed(caller.thread, start));
        let restart = |stopped: Option<&Stopped>| stopped.map_or(Ok(()), |it| it.restart_after(libc::EPERM));
        if hold((caller, files.connection.locate(node)), Call::is_copy, false, restart).await.is_some() {
            return Err(Errno::EPERM.into());
        }
        // Of the errors that the kernel passes on, these make the most programs go on by plain reads.
        let is_copying = matches!(files.trails.last(thread), Some(Step::Copied));
        if is_suspect { Err(if is_copying { Errno::ETXTBSY } else { Errno::EPERM }.into()) } else { Ok(()) }
    }
}
