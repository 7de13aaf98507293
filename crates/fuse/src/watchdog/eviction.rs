//! Evicts an inode's pages although some of them stay locked.
//!
//! The kernel evicts a range in order, and waits for each page's lock. A page that is being read is locked until the
//! daemon answers, and a dirty one until it has been written. Nobody can read such a page, but those behind it would stay
//! readable. Nothing says which page is in the way. So an eviction that has gone to sleep is repeated on each half of its
//! range, until only single pages are left waiting.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::kernel::notices::invalidate;
use crate::watchdog::headroom::threads_allowed;

/// How often the evictions are looked at.
const GLANCE: Duration = Duration::from_micros(200);
/// The same while none can be started, and while none is due.
const WAIT_FOR_THREADS: Duration = Duration::from_millis(5);
const WAIT_WHEN_IDLE: Duration = Duration::from_secs(10);
/// How long the step that follows the evictions waits for them.
const HEAD_START: Duration = Duration::from_millis(100);
/// A range of at most this many pages is cut into single ones.
const FEW_PAGES: u64 = 16;
/// For the whole mount. Each locked page takes a thread, and each run of them a few more, until it is unlocked.
const THREADS_MAX: usize = 4608;
const STACK: usize = 64 << 10;

/// An inode, and a range of page numbers.
type Target = (u64, Range<u64>);

/// One thread's eviction.
struct Eviction {
    thread: JoinHandle<()>,
    status_file: Arc<OnceLock<PathBuf>>,
}

/// For each set of inodes that it is sent, sees that each page is evicted, or is locked and will be evicted as it is unlocked.
/// It calls `next` then, or after [`HEAD_START`] if that is sooner.
///
/// An eviction that still sleeps from an earlier set serves again. So a lapse at each of many servers takes no more threads than one.
pub(super) fn evict_around_locks(
    connection: &Arc<OwnedFd>,
    lapses: &Receiver<BTreeSet<u64>>,
    next: impl Fn(),
) {
    let mut evictions = HashMap::<Target, Eviction>::new();
    let (mut due, mut running, mut began) = (VecDeque::new(), Vec::new(), None);
    let mut threads_max = THREADS_MAX;
    loop {
        let pause = match (running.is_empty(), due.is_empty()) {
            (false, _) => GLANCE,
            (true, false) => WAIT_FOR_THREADS,
            (true, true) => WAIT_WHEN_IDLE,
        };
        match lapses.recv_timeout(pause) {
            Ok(nodes) => {
                due = nodes.into_iter().map(|node| (node, all_pages())).collect();
                running.clear();
                threads_max = THREADS_MAX.min(threads_allowed(evictions.len()));
                began.get_or_insert_with(Instant::now);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        evictions.retain(|_, eviction| !eviction.thread.is_finished());
        running.retain(|target| evictions.contains_key(target));
        due.extend(running.extract_if(.., |target| evictions[target].is_asleep()).flat_map(parts));
        let mut postponed = VecDeque::new();
        while let Some(target) = due.pop_front() {
            // One file's locked pages must not keep another file's from going.
            let may_start = evictions.len() < threads_max || target.1 == all_pages();
            let earlier = evictions.get(&target);
            if earlier.is_some_and(Eviction::is_asleep) {
                due.extend(parts(target));
            } else if earlier.is_none()
                && may_start
                && let Ok(eviction) = Eviction::start(connection.clone(), target.clone())
            {
                evictions.insert(target.clone(), eviction);
                running.push(target);
            } else {
                postponed.push_back(target);
            }
            began.take_if(|began| began.elapsed() >= HEAD_START).inspect(|_| next());
        }
        due = postponed;
        let is_done = due.is_empty() && running.is_empty();
        began.take_if(|began| is_done || began.elapsed() >= HEAD_START).inspect(|_| next());
    }
}

impl Eviction {
    fn start(connection: Arc<OwnedFd>, (node, pages): Target) -> io::Result<Self> {
        let status_file = Arc::new(OnceLock::new());
        let own_status_file = status_file.clone();
        let thread = thread::Builder::new().stack_size(STACK).spawn(move || {
            own_status_file.get_or_init(|| fs::canonicalize("/proc/thread-self/status").unwrap_or_default());
            // It fails only if the kernel has forgotten the inode, or the connection has ended.
            let _ = evict(&connection, node, pages);
        })?;
        Ok(Self { thread, status_file })
    }

    fn is_asleep(&self) -> bool {
        let status = self.status_file.get().and_then(|path| fs::read_to_string(path).ok());
        status.is_some_and(|status| status.contains("State:\tD"))
    }
}

/// Most files are small beside the whole range, so a wide one is cut at its geometric mean.
fn parts((node, Range { start, end }): Target) -> Vec<Target> {
    let geometric = (u128::from(start.max(1)) * u128::from(end)).isqrt() as u64;
    let middle = if end / 4 > start { geometric } else { start.midpoint(end) };
    let middle = middle.next_multiple_of(FEW_PAGES);
    match end - start {
        1 => Vec::new(),
        ..=FEW_PAGES => (start..end).map(|page| (node, page..page + 1)).collect(),
        _ => vec![(node, start..middle), (node, middle..end)],
    }
}

fn all_pages() -> Range<u64> {
    0..i64::MAX as u64 / rustix::param::page_size() as u64
}

/// This waits for locked pages.
pub(super) fn evict_whole(connection: &OwnedFd, node: u64) -> io::Result<()> {
    evict(connection, node, all_pages())
}

/// It also expires the inode's attributes.
fn evict(connection: &OwnedFd, node: u64, pages: Range<u64>) -> io::Result<()> {
    let page = rustix::param::page_size() as u64;
    invalidate(connection, node, (pages.start * page).cast_signed(), (pages.end - pages.start) * page)
}

#[test]
fn halving_reaches_any_single_page_in_few_steps() {
    for (page, most) in [(0, 7), (1, 7), (300, 16), (1 << 28, 36), (all_pages().end - 1, 58)] {
        let narrow = |range: &Range<u64>| {
            parts((0, range.clone())).into_iter().map(|(_, part)| part).find(|part| part.contains(&page))
        };
        let steps = Vec::from_iter(std::iter::successors(Some(all_pages()), narrow));
        assert_eq!(steps.last(), Some(&(page..page + 1)));
        assert!(steps.len() <= most + 1, "{page}: {}", steps.len());
    }
}
