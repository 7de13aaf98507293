//! Notices a disk that has stopped answering.
//!
//! Every call to the disk is timed, and the disk is *hung* while any one call has been under way for
//! [`HUNG_AFTER`]. Time spent queueing for a thread does not count, so load alone cannot make a disk look hung,
//! however long the backlog. An idle engine makes no calls, so its owner runs a probe that makes a few.

use std::io::{self, IoSlice};
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::BoxFuture;
use host::{Access, Disk, DiskFile, Host, Space};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// The largest call writes one batch of 16 MiB, so a disk that manages 1 MiB a second is about the slowest that is
/// never taken for hung. A server is replaced only if its disk then stays hung for the grace as well.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// How often a change of the disk's state is looked for, to be logged.
const LOG_PERIOD: Duration = Duration::from_secs(2);
/// A read without a thread that takes this long is repeated on a thread. Only there can it be timed, because the
/// age of a future also includes the time for which nobody polled it.
const THREADLESS_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// The calls to one directory that are under way.
pub(crate) struct Watchdog {
    path: PathBuf,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    begun: u64,
    /// Each call's number, name and start, oldest first. Each has a thread, so they are few.
    under_way: Vec<(u64, &'static str, Instant)>,
}

/// A call is under way until this is dropped.
pub(super) struct Call<'a> {
    watchdog: &'a Watchdog,
    number: u64,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.watchdog.calls.lock().under_way.retain(|&(number, ..)| number != self.number);
    }
}

impl Watchdog {
    pub(crate) fn new(path: &Path) -> Arc<Self> {
        Arc::new(Self { path: path.to_owned(), calls: Mutex::default() })
    }

    /// The same disk, with every call timed.
    pub(crate) fn wrap(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Timed { inner: disk, watchdog: self.clone() })
    }

    /// The name of the call that has hung, if one has.
    pub(crate) fn hung_call(&self) -> Option<&'static str> {
        let &(_, name, began) = self.calls.lock().under_way.first()?;
        (began.elapsed() >= HUNG_AFTER).then_some(name)
    }

    pub(super) fn begin(&self, name: &'static str) -> Call<'_> {
        let mut calls = self.calls.lock();
        calls.begun += 1;
        let number = calls.begun;
        calls.under_way.push((number, name, Instant::now()));
        Call { watchdog: self, number }
    }

    fn time<T>(&self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let _under_way = self.begin(name);
        call()
    }

    /// Tasks read the index directly, so a hung disk can stop them all. That is why this is not a task.
    pub(super) fn log_changes(self: &Arc<Self>, host: &Host) {
        let (watchdog, mut was_hung) = (Arc::downgrade(self), false);
        host.repeat(LOG_PERIOD, move || {
            let Some(watchdog) = watchdog.upgrade() else { return ControlFlow::Break(()) };
            let (hung_call, dir) = (watchdog.hung_call(), watchdog.path.display());
            match hung_call {
                Some(call) if !was_hung => tracing::error!(
                    rare = Cue::HungDisk.text(), %dir,
                    "the disk hangs: a {call} has not returned for {HUNG_AFTER:?}, and this node counts as down until it does"
                ),
                None if was_hung => tracing::warn!(%dir, "the disk answers again"),
                _ => {}
            }
            was_hung = hung_call.is_some();
            ControlFlow::Continue(())
        });
    }
}

struct Timed<T: ?Sized> {
    inner: Arc<T>,
    watchdog: Arc<Watchdog>,
}

impl Disk for Timed<dyn Disk> {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(self.watchdog.wrap(self.watchdog.time("directory open", || self.inner.folder(name))?))
    }

    fn open_unsynced(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        let inner = self.watchdog.time("file open", || self.inner.open_unsynced(name, access))?;
        Ok(Arc::new(Timed { inner, watchdog: self.watchdog.clone() }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.watchdog.time("listing", || self.inner.list())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.watchdog.time("rename", || self.inner.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.watchdog.time("removal", || self.inner.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.watchdog.time("sync", || self.inner.sync())
    }

    fn space(&self) -> io::Result<Space> {
        self.watchdog.time("statfs", || self.inner.space())
    }
}

impl DiskFile for Timed<dyn DiskFile> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.watchdog.time("read", || self.inner.read_at(offset, buffer))
    }

    fn try_read(&self, offset: u64, length: usize) -> BoxFuture<'_, Option<Bytes>> {
        let read = timeout(THREADLESS_READ_TIMEOUT, self.inner.try_read(offset, length));
        Box::pin(async { read.await.ok().flatten() })
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.watchdog.time("write", || self.inner.write_at(offset, bytes))
    }

    fn write_gathered(&self, offset: u64, parts: &[IoSlice<'_>]) -> io::Result<()> {
        self.watchdog.time("write", || self.inner.write_gathered(offset, parts))
    }

    fn alignment(&self) -> usize {
        self.watchdog.time("stat", || self.inner.alignment())
    }

    fn sync(&self) -> io::Result<()> {
        self.watchdog.time("sync", || self.inner.sync())
    }

    fn length(&self) -> io::Result<u64> {
        self.watchdog.time("stat", || self.inner.length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.watchdog.time("truncate", || self.inner.set_length(length))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.watchdog.time("hole punch", || self.inner.punch(range))
    }

    fn allocated(&self) -> io::Result<u64> {
        self.watchdog.time("stat", || self.inner.allocated())
    }

    fn stores_data_before_length(&self) -> bool {
        self.watchdog.time("statfs", || self.inner.stores_data_before_length())
    }

    fn born(&self) -> Option<u64> {
        self.watchdog.time("stat", || self.inner.born())
    }
}
