//! Evicts an inode's pages although some of them stay locked.
//!
//! The kernel evicts a range in order, and waits for each page's lock. A page that is being read is locked until the
//! daemon answers, and a dirty one until it has been written. Nobody can read such a page, but those behind it would stay
//! readable. Nothing says which page is in the way. So an eviction that has gone to sleep is repeated on each half of its
//! range, until only single pages are left waiting.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::kernel::notices::invalidate;

/// How often the evictions are looked at.
const GLANCE: Duration = Duration::from_micros(200);
/// How long the step that follows the evictions waits for them.
const HEAD_START: Duration = Duration::from_millis(100);
/// Each locked page takes about two threads, until it is unlocked.
const THREADS_MAX: usize = 8192;
const STACK: usize = 64 << 10;

/// One thread's eviction of a range of page numbers.
struct Eviction {
    node: u64,
    pages: Range<u64>,
    thread: JoinHandle<()>,
    status_file: Arc<OnceLock<PathBuf>>,
}

/// Returns once each page of these inodes has been evicted, or is locked and will be evicted as it is unlocked.
/// It calls `next` then, or after [`HEAD_START`] if that is sooner.
pub(super) fn evict_around_locks(
    connection: &Arc<OwnedFd>,
    nodes: impl IntoIterator<Item = u64>,
    next: impl FnOnce(),
) {
    let (began, mut next) = (Instant::now(), Some(next));
    let mut go_on_if = |is_time: bool| next.take_if(|_| is_time).map_or((), |next| next());
    let mut due = VecDeque::from_iter(nodes.into_iter().map(|node| (node, all_pages())));
    let (mut running, mut asleep) = (Vec::new(), Vec::<Eviction>::new());
    while !due.is_empty() || !running.is_empty() {
        asleep.retain(|eviction| !eviction.thread.is_finished());
        while running.len() + asleep.len() < THREADS_MAX
            && let Some((node, pages)) = due.front()
            && let Ok(eviction) = Eviction::start(connection.clone(), *node, pages.clone())
        {
            running.push(eviction);
            due.pop_front();
            go_on_if(began.elapsed() >= HEAD_START);
        }
        thread::sleep(GLANCE);
        go_on_if(began.elapsed() >= HEAD_START);
        running.retain(|eviction| !eviction.thread.is_finished());
        for eviction in running.extract_if(.., |eviction| eviction.is_asleep()) {
            due.extend(halves(&eviction.pages).into_iter().flatten().map(|half| (eviction.node, half)));
            asleep.push(eviction);
        }
    }
    go_on_if(true);
}

impl Eviction {
    fn start(connection: Arc<OwnedFd>, node: u64, pages: Range<u64>) -> io::Result<Self> {
        let status_file = Arc::new(OnceLock::new());
        let (own_status_file, own_pages) = (status_file.clone(), pages.clone());
        let thread = thread::Builder::new().stack_size(STACK).spawn(move || {
            own_status_file.get_or_init(|| fs::canonicalize("/proc/thread-self/status").unwrap_or_default());
            // It fails only if the kernel has forgotten the inode, or the connection has ended.
            let _ = evict(&connection, node, own_pages);
        })?;
        Ok(Self { node, pages, thread, status_file })
    }

    fn is_asleep(&self) -> bool {
        let status = self.status_file.get().and_then(|path| fs::read_to_string(path).ok());
        status.is_some_and(|status| status.contains("State:\tD"))
    }
}

/// Most files are small beside the whole range, so a wide one is cut at its geometric mean.
fn halves(&Range { start, end }: &Range<u64>) -> Option<[Range<u64>; 2]> {
    let geometric = (u128::from(start.max(1)) * u128::from(end)).isqrt() as u64;
    let middle = if end / 4 > start { geometric } else { start.midpoint(end) };
    (middle > start).then_some([start..middle, middle..end])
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
        let narrow = |range: &Range<u64>| halves(range)?.into_iter().find(|half| half.contains(&page));
        let steps = Vec::from_iter(std::iter::successors(Some(all_pages()), narrow));
        assert_eq!(steps.last(), Some(&(page..page + 1)));
        assert!(steps.len() <= most + 1, "{page}: {}", steps.len());
    }
}
