//! Memory that the daemon writes and its watchdog reads: a list of inodes, and one deadline.
//!
//! The deadline is the earliest end of any lease. When it passes, the watchdog evicts every leased inode, whichever
//! lease it rests on. That costs only time, and so a renewal changes one word however many inodes there are.
//!
//! Whoever lets the kernel cache something under a lease must:
//!
//! 1. [set that lease's end](Ledger::set_end), and [list the inode](Ledger::list) as [`Use::Leased`];
//! 2. check [`Ledger::is_in_time`] just before it answers the kernel;
//! 3. remove the end only once it has evicted what rested on that lease.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// Only the rows that have been used take memory. So many open files would take tens of GiB in the daemon.
const ROWS: usize = 1 << 24;

/// The daemon's. A process serves one mount.
pub(crate) static LEDGER: LazyLock<Ledger> = LazyLock::new(|| {
    let create = || {
        let memory = memfd_create("stripeline-ledger", MemfdFlags::CLOEXEC)?;
        ftruncate(&memory, size_of::<Shared>() as u64)?;
        io::Result::Ok(Ledger {
            shared: Shared::map(&memory)?,
            memory,
            ends: Mutex::default(),
            free: Mutex::default(),
        })
    };
    create().expect("a daemon that starts has a descriptor and address space to spare")
});

/// What a row's number stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    /// An inode that is open, so its reads must fail if the daemon dies.
    Open = 1,
    /// An inode whose pages and attributes the kernel may cache until the deadline.
    Leased = 2,
    /// The descriptor of the read gate, which the watchdog has inherited.
    Gate = 3,
    /// An event of the gate that the daemon has taken and not yet answered.
    HeldRead = 4,
    /// A mapped inode whose size must become far at the deadline, because other nodes can then make it longer unheard.
    Followed = 5,
}

#[repr(C)]
pub(crate) struct Shared {
    /// In nanoseconds of [`uptime`], or 0 if there is no lease.
    deadline: AtomicU64,
    /// How often the watchdog has begun to evict.
    pub(crate) evictions: AtomicU64,
    /// How often it has begun or finished making sizes far. It writes nothing but these two.
    pub(crate) rises: AtomicU64,
    /// When a guest last put a question to the daemon, in nanoseconds of [`uptime`], or 0 if none has.
    last_guest: AtomicU64,
    /// Not 0 once the daemon has stopped serving the kernel, as after an unmount. It then ends its lease by itself.
    has_stopped_serving: AtomicU64,
    rows_used: AtomicU64,
    /// A [`Use`], or 0 if the row is free, and a number.
    rows: [[AtomicU64; 2]; ROWS],
}

pub(crate) struct Ledger {
    memory: OwnedFd,
    shared: &'static Shared,
    ends: Mutex<HashMap<u64, Duration>>,
    free: Mutex<Vec<usize>>,
}

/// Keeps a number listed until it is dropped.
pub(crate) struct Row(usize);

impl Ledger {
    pub(crate) fn share(&self) -> io::Result<OwnedFd> {
        self.memory.try_clone()
    }

    pub(crate) fn list(&self, number: u64, why: Use) -> Row {
        let index =
            self.free.lock().pop().unwrap_or_else(|| self.shared.rows_used.fetch_add(1, SeqCst) as usize);
        let [used, listed] = &self.shared.rows[index];
        listed.store(number, SeqCst);
        used.store(why as u64, SeqCst);
        Row(index)
    }

    /// `lease` is any number that names it.
    pub(crate) fn set_end(&self, lease: u64, end: Option<Instant>) {
        let mut ends = self.ends.lock();
        // In this order, a pause between the two readings of a clock makes the end earlier.
        let (uptime, now) = (uptime(), Instant::now());
        match end {
            Some(end) => ends.insert(
                lease,
                (uptime + end.saturating_duration_since(now))
                    .saturating_sub(now.saturating_duration_since(end)),
            ),
            None => ends.remove(&lease),
        };
        self.shared.deadline.store(ends.values().min().map_or(0, |end| end.as_nanos() as u64), SeqCst);
    }

    /// Call it before a guest is answered.
    pub(crate) fn note_guest(&self) {
        self.shared.last_guest.fetch_max(uptime().as_nanos() as u64, SeqCst);
    }

    pub(crate) fn note_end_of_serving(&self) {
        self.shared.has_stopped_serving.store(1, SeqCst);
    }

    /// Stores bytes for [`read_appendix`], behind the part that is mapped.
    pub(crate) fn write_appendix(&self, bytes: &[u8]) -> io::Result<()> {
        File::from(self.share()?).write_all_at(bytes, size_of::<Shared>() as u64)
    }

    pub(crate) fn evictions(&self) -> u64 {
        self.shared.evictions.load(SeqCst)
    }

    pub(crate) fn rises(&self) -> u64 {
        self.shared.rises.load(SeqCst)
    }

    /// If not, the watchdog may have evicted already, and would not do so again.
    pub(crate) fn is_in_time(&self) -> bool {
        self.shared.deadline().is_none_or(|deadline| uptime() < deadline)
    }
}

impl Drop for Row {
    fn drop(&mut self) {
        LEDGER.shared.rows[self.0][0].store(0, SeqCst);
        LEDGER.free.lock().push(self.0);
    }
}

impl Shared {
    #[allow(unsafe_code, reason = "two processes share it")]
    pub(crate) fn map(memory: impl AsFd) -> io::Result<&'static Self> {
        if rustix::fs::fstat(&memory)?.st_size < size_of::<Self>() as i64 {
            return Err(io::Error::other("only a mount may start this command"));
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the memory is large enough and is never unmapped, and any bytes are valid as atomic integers.
        Ok(unsafe {
            &*mmap(std::ptr::null_mut(), size_of::<Self>(), access, MapFlags::SHARED, memory, 0)?.cast()
        })
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.deadline.load(SeqCst))).filter(|deadline| !deadline.is_zero())
    }

    /// Whether a guest has put a question to the daemon within this time.
    pub(crate) fn has_had_guest_within(&self, time: Duration) -> bool {
        let last = Duration::from_nanos(self.last_guest.load(SeqCst));
        !last.is_zero() && uptime() < last + time
    }

    pub(crate) fn has_stopped_serving(&self) -> bool {
        self.has_stopped_serving.load(SeqCst) != 0
    }

    pub(crate) fn listed(&self, why: Use) -> BTreeSet<u64> {
        self.each_listed(why).collect()
    }

    /// Each row is read only when its turn comes.
    pub(crate) fn each_listed(&self, why: Use) -> impl Iterator<Item = u64> {
        let rows = self.rows[..self.rows_used.load(SeqCst) as usize].iter();
        rows.filter(move |[used, _]| used.load(SeqCst) == why as u64).map(|[_, number]| number.load(SeqCst))
    }
}

/// What the daemon has stored with [`Ledger::write_appendix`].
pub(crate) fn read_appendix(memory: impl AsFd) -> io::Result<Vec<u8>> {
    let (mut memory, mut bytes) = (File::from(memory.as_fd().try_clone_to_owned()?), Vec::new());
    memory.seek(SeekFrom::Start(size_of::<Shared>() as u64))?;
    memory.read_to_end(&mut bytes).map(|_| bytes)
}

/// This clock counts the time in which the machine was suspended.
pub(crate) fn uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("it is not negative")
}
