//! Has the kernel hold each read of the mount's files until it is allowed: `fanotify`'s permission events.
//!
//! The kernel opens the file for the thread that takes an event, so that thread is a caller of the mount. Like all such
//! (see [`crate::caller::apart`]), the *listeners* have none of the mount's descriptors. They share a table of their own,
//! because a verdict names its event by descriptor number. They wake no task, and talk to the rest through channels.

#![allow(unsafe_code, reason = "no library of ours wraps these calls")]

use std::collections::{BTreeSet, HashMap};
use std::ffi::CString;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, StatxFlags};

use crate::caller::apart::{apart_with, finish};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::kernel::ledger::{LEDGER, Row, Use};

/// How many listeners wait for events. One that has taken an event is replaced if it was the last, because its look at
/// the caller can block (see [`crate::caller::blocking_pool`]). To block one, a user must leave a process of their own stuck.
const IDLE_LISTENERS: usize = 4;

/// A read that is held, and may not be a plain one.
pub(crate) struct HeldRead {
    /// None if it is outside the mount's process namespace.
    pub thread: Option<Thread>,
    pub node: INodeNo,
    /// The kernel's size for the node, just after the read began.
    pub kept_size: u64,
    event: i32,
    _row: Row,
    verdicts: mpsc::Sender<(i32, Result<(), Errno>)>,
    verdict: Result<(), Errno>,
}

impl HeldRead {
    pub(crate) fn decide(mut self, verdict: Result<(), Errno>) {
        self.verdict = verdict;
    }
}

impl Drop for HeldRead {
    fn drop(&mut self) {
        // The receiver lasts as long as the process.
        let _ = self.verdicts.send((self.event, self.verdict));
    }
}

/// Each listener, with the node that the kernel last opened for it.
#[derive(Clone, Default)]
pub(crate) struct Listeners(Arc<Mutex<HashMap<Thread, INodeNo>>>);

impl Listeners {
    /// Returns whether this open is an event's.
    pub(crate) fn note_open(&self, thread: Option<Thread>, node: INodeNo) -> bool {
        thread.is_some_and(|thread| self.0.lock().get_mut(&thread).map(|last| *last = node).is_some())
    }
}

/// An `fanotify` group. Only threads with the listeners' table of descriptors may touch it.
pub(crate) struct Group {
    events: OwnedFd,
    /// Takes the place of an event's file, so that the number stays taken until the verdict.
    filler: File,
    idle: AtomicUsize,
}

/// Where the listeners send what they cannot decide.
#[derive(Clone)]
struct Outlets {
    listeners: Listeners,
    held: mpsc::Sender<HeldRead>,
    verdicts: mpsc::Sender<(i32, Result<(), Errno>)>,
}

/// Makes a group that lasts as long as the daemon or its watchdog, which inherits it. Returns its descriptor.
///
/// This takes `CAP_SYS_ADMIN` in the first user namespace.
pub(crate) fn new_group() -> io::Result<RawFd> {
    let flags = libc::FAN_CLASS_PRE_CONTENT | libc::FAN_REPORT_TID | libc::FAN_UNLIMITED_QUEUE;
    // Without `O_NONBLOCK`, an event's open would wait for a write lease to end, on a listener that counts as idle.
    let opens = (libc::O_RDONLY | libc::O_NONBLOCK) as u32;
    // SAFETY: no memory is involved.
    let group = check(unsafe { libc::fanotify_init(flags, opens) })?;
    std::mem::forget(LEDGER.list(group as u64, Use::Gate));
    Ok(group)
}

/// For the watchdog of a dead daemon: refuses the events that it had `taken`, and those that are still queued.
pub(crate) fn refuse_all(group: RawFd, taken: BTreeSet<u64>) -> io::Result<()> {
    finish(apart_with(group, move || {
        let group = Group::adopt(group)?;
        taken.into_iter().for_each(|event| group.answer(event as RawFd, Err(Errno::EIO)));
        let queued =
            rustix::io::ioctl_fionread(&group.events)? as usize / size_of::<libc::fanotify_event_metadata>();
        rustix::io::ioctl_fionbio(&group.events, true)?;
        // The kernel refuses each by itself, because it cannot open the event's file.
        (0..queued).for_each(|_| drop(next_event(&group.events)));
        Ok(())
    })?)
}

/// Has the group hold no more of a file's reads. The kernel first asks the mount for the file's mode.
pub(crate) fn exempt(group: RawFd, file: &Path) -> io::Result<()> {
    let how = libc::FAN_MARK_ADD | libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
    let file = CString::new(file.as_os_str().as_encoded_bytes())?;
    // SAFETY: the path is a C string.
    check(unsafe { libc::fanotify_mark(group, how, libc::FAN_ACCESS_PERM, libc::AT_FDCWD, file.as_ptr()) })
        .map(drop)
}

/// Has it hold the reads of all files again, including those that are open. This never waits for the mount.
pub(crate) fn end_exemptions(group: RawFd) {
    // SAFETY: no memory is involved.
    let flushed = check(unsafe {
        libc::fanotify_mark(group, libc::FAN_MARK_FLUSH, 0, libc::AT_FDCWD, std::ptr::null())
    });
    flushed.expect("it fails only for a descriptor that is no group");
}

/// Opens a file for writing so that no watcher hears of its close, because it is an event's file. This waits for the mount,
/// fails if the file has a lease, and takes the same right as [`new_group`].
pub(crate) fn open_unreported(file: &Path) -> io::Result<OwnedFd> {
    /// A user may have only a few groups, and other mounts need theirs.
    static TURN: Mutex<()> = Mutex::new(());
    let (flags, opens) = (libc::FAN_CLASS_NOTIF | libc::FAN_NONBLOCK, libc::O_WRONLY | libc::O_NONBLOCK);
    let (name, _turn) = (CString::new(file.as_os_str().as_encoded_bytes())?, TURN.lock());
    // SAFETY: the new descriptor is nobody else's, and the path is a C string.
    let group = unsafe {
        let group = check(libc::fanotify_init(flags | libc::FAN_REPORT_TID, opens as u32))?;
        let owned = OwnedFd::from_raw_fd(group);
        check(libc::fanotify_mark(group, libc::FAN_MARK_ADD, libc::FAN_OPEN, libc::AT_FDCWD, name.as_ptr()))?;
        owned
    };
    File::open(file)?;
    // The file of another thread's event would keep that thread's mount point busy.
    let own =
        std::iter::from_fn(|| next_event(&group)).find(|(_, thread)| *thread == Some(Thread::current()));
    own.map(|(opened, _)| opened).ok_or(io::ErrorKind::WouldBlock.into())
}

impl Group {
    /// Call it once, on a thread that is [`apart_with`] this descriptor.
    pub(crate) fn adopt(group: RawFd) -> io::Result<Self> {
        // SAFETY: this thread's copy of the descriptor is nobody else's.
        let events = unsafe { OwnedFd::from_raw_fd(group) };
        Ok(Self { events, filler: File::open("/dev/null")?, idle: AtomicUsize::new(0) })
    }

    /// Holds the reads of every file that is opened from now on, in the file system of this directory.
    pub(crate) fn watch(&self, directory: &OwnedFd) -> io::Result<()> {
        let (group, how) = (self.events.as_raw_fd(), libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM);
        // SAFETY: the path is a C string.
        check(unsafe {
            libc::fanotify_mark(group, how, libc::FAN_ACCESS_PERM, directory.as_raw_fd(), c".".as_ptr())
        })
        .map(drop)
    }

    /// Allows plain reads, and sends the others to `held`. It returns only if it cannot start.
    pub(crate) fn serve(self, listeners: Listeners, held: mpsc::Sender<HeldRead>) -> io::Result<()> {
        let (group, (verdicts, decided)) = (Arc::new(self), mpsc::channel());
        let outlets = Outlets { listeners, held, verdicts };
        (0..IDLE_LISTENERS).try_for_each(|_| group.add_listener(&outlets))?;
        for (event, verdict) in decided {
            group.answer(event, verdict);
            // SAFETY: a listener has given the descriptor up.
            drop(unsafe { OwnedFd::from_raw_fd(event) });
        }
        Ok(())
    }

    fn add_listener(self: &Arc<Self>, outlets: &Outlets) -> io::Result<()> {
        let (group, outlets) = (self.clone(), outlets.clone());
        self.idle.fetch_add(1, SeqCst);
        let spawned = thread::Builder::new().name("fanotify".into()).spawn(move || group.listen(&outlets));
        spawned.map(drop).inspect_err(|_| _ = self.idle.fetch_sub(1, SeqCst))
    }

    fn listen(self: &Arc<Self>, outlets: &Outlets) {
        let own = Thread::current();
        outlets.listeners.0.lock().insert(own, INodeNo::ROOT);
        loop {
            // If the kernel cannot open an event's file, it refuses that read by itself.
            let Some((file, thread)) = next_event(&self.events) else { continue };
            if self.idle.fetch_sub(1, SeqCst) == 1 {
                // Failing that, reads wait for this one.
                let _ = self.add_listener(outlets);
            }
            let node = outlets.listeners.0.lock()[&own];
            self.take(file, thread, node, outlets);
            if self
                .idle
                .fetch_update(SeqCst, SeqCst, |idle| (idle < IDLE_LISTENERS).then_some(idle + 1))
                .is_err()
            {
                break;
            }
        }
        outlets.listeners.0.lock().remove(&own);
    }

    fn take(&self, mut file: OwnedFd, thread: Option<Thread>, node: INodeNo, outlets: &Outlets) {
        let wanted = StatxFlags::TYPE | StatxFlags::SIZE;
        let kept = rustix::fs::statx(&file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted);
        // If the file were still open here after the caller's call, an unmount could find the mount busy.
        let (Ok(kept), Ok(())) = (kept, rustix::io::dup2(&self.filler, &mut file)) else {
            return self.answer(file.as_raw_fd(), Err(Errno::EIO));
        };
        // A kernel may hold the reads of a FIFO too, whose open the mount does not see.
        let is_file = FileType::from_raw_mode(kept.stx_mode.into()).is_file();
        if !is_file || thread.is_some_and(Call::is_in_plain_read) {
            return self.answer(file.as_raw_fd(), Ok(()));
        }
        let (event, verdicts) = (std::os::fd::IntoRawFd::into_raw_fd(file), outlets.verdicts.clone());
        let read = HeldRead {
            thread,
            node,
            kept_size: kept.stx_size,
            event,
            _row: LEDGER.list(event as u64, Use::HeldRead),
            verdicts,
            verdict: Err(Errno::EIO),
        };
        // If nobody takes it, it is refused.
        let _ = outlets.held.send(read);
    }

    /// Before Linux 6.14, every refusal is `EPERM`. An event whose caller has been killed needs no answer.
    fn answer(&self, event: RawFd, verdict: Result<(), Errno>) {
        const ERRNO_SHIFT: u32 = 24;
        let say = |response: u32| {
            rustix::io::write(&self.events, [event.to_ne_bytes(), response.to_ne_bytes()].as_flattened())
        };
        let response = verdict
            .map_or_else(|errno| libc::FAN_DENY | (errno.code() as u32) << ERRNO_SHIFT, |()| libc::FAN_ALLOW);
        if say(response) == Err(rustix::io::Errno::INVAL) {
            let _ = say(libc::FAN_DENY);
        }
    }
}

fn next_event(group: &OwnedFd) -> Option<(OwnedFd, Option<Thread>)> {
    let mut bytes = [0; size_of::<libc::fanotify_event_metadata>()];
    rustix::io::read(group, &mut bytes).ok()?;
    // SAFETY: an event is plain integers, and its descriptor is nobody else's.
    unsafe {
        let event = bytes.as_ptr().cast::<libc::fanotify_event_metadata>().read_unaligned();
        (event.fd >= 0)
            .then(|| (OwnedFd::from_raw_fd(event.fd), (event.pid > 0).then_some(Thread(event.pid as u32))))
    }
}

fn check(result: i32) -> io::Result<i32> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
