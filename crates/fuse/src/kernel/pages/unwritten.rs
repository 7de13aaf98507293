//! Keeps the stores that a failed write-back has left unwritten. Nothing here does I/O.
//!
//! The kernel counts such a page as clean, and may drop it at any time. If the next fault gave the servers' bytes, a program's
//! memory would go back under it. SQLite never calls `msync` on its index, and would then overwrite its own commits.
//!
//! So the mount lays those stores over the page whenever it is read in. It writes them at the file's next `fsync`, or with the page's
//! next write-back unless an eviction has set that off. If they cannot be kept, or somebody else may have written the same bytes,
//! the page is *lost*: it gives `SIGBUS`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use client::{LockTurn, Moment};
use rustix::param::page_size;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::failure::{Failure, Result};
use crate::kernel::pages::mappings::whole_pages;
use crate::kernel::pages::runs::Runs;

/// Bytes of pages that one file may have here. Each takes three of memory.
const FILE_MAX: usize = 32 << 20;
/// The same for the mount.
static ROOM: Semaphore = Semaphore::const_new(2 * FILE_MAX);

#[derive(Default)]
pub(super) struct Unwritten {
    pages: BTreeMap<u64, Page>,
    pub(super) lost: Runs,
    /// When the last write-back that failed began. No lost page has a later store.
    pub(super) last_failure: Moment,
    /// The same for the first, since all stores were last accounted for.
    pub(super) first_failure: Moment,
    cause: Option<Failure>,
    /// Whether a truncate may have dropped some stores, and the open files have not been told.
    pub(super) was_cut: bool,
    /// Whether a write-back has left some stores out, and no `close` has repeated them since.
    pub(super) were_left_out: bool,
}

/// When a page's last write-back failed.
#[derive(Clone, Default)]
pub(super) struct Since {
    pub(super) moment: Moment,
    /// See [`client::Handle::lock_turns`].
    pub(super) lock_turns: BTreeSet<LockTurn>,
}

struct Page {
    stores: Vec<Option<Store>>,
    since: Since,
    _room: SemaphorePermit<'static>,
}

#[derive(Clone, Copy)]
struct Store {
    /// What the servers have unless the store has landed. Unknown once an earlier store may have.
    old: Option<u8>,
    new: u8,
}

impl Unwritten {
    /// Call it before a failed write-back's stores are kept or lost.
    pub(super) fn note_failure(&mut self, began: Moment) {
        let is_first = self.check().is_ok() && !self.was_cut;
        self.first_failure = if is_first { began } else { self.first_failure.or_earlier(began) };
        self.last_failure = began;
    }

    /// Keeps the bytes that differ from their twin, or all if they have none.
    pub(super) fn keep(
        &mut self,
        offset: u64,
        pages: &[u8],
        twin: Option<&[u8]>,
        since: Since,
        cause: Failure,
    ) {
        self.cause = Some(cause);
        for (first, bytes) in (0..).step_by(page_size()).zip(pages.chunks(page_size())) {
            let (start, twin) = (offset + first as u64, twin.map(|twin| &twin[first..][..bytes.len()]));
            let has_room = self.pages.len() < FILE_MAX / page_size();
            let page = match (self.pages.entry(start), ROOM.try_acquire_many(page_size() as u32)) {
                _ if twin == Some(bytes) => continue,
                (Entry::Occupied(page), _) => page.into_mut(),
                (Entry::Vacant(place), Ok(_room)) if has_room => {
                    place.insert(Page { stores: vec![None; page_size()], since: Since::default(), _room })
                }
                _ => {
                    self.lose(start..start + 1, cause);
                    continue;
                }
            };
            page.since.moment = since.moment;
            page.since.lock_turns.extend(&since.lock_turns);
            for ((store, &new), &old) in page.stores.iter_mut().zip(bytes).zip(twin.unwrap_or(bytes)) {
                if new != old || twin.is_none() {
                    *store = Some(Store { old: (store.is_none() && twin.is_some()).then_some(old), new });
                }
            }
        }
    }

    pub(super) fn lose(&mut self, range: Range<u64>, cause: Failure) {
        self.cause = Some(cause);
        self.forget(whole_pages(range.clone()));
        self.lost.add(whole_pages(range));
    }

    /// For bytes that have been written since, or cut off.
    pub(super) fn forget(&mut self, range: Range<u64>) {
        self.stores_in(range.clone()).for_each(|(_, store)| *store = None);
        self.drop_empty_pages(range);
    }

    fn drop_empty_pages(&mut self, range: Range<u64>) {
        let is_empty = |_: &u64, page: &mut Page| page.stores.iter().all(Option::is_none);
        self.pages.extract_if(whole_pages(range), is_empty).for_each(drop);
    }

    /// For a write-back that has written the bytes that differ from their twin, and has ended by `now`. Its records may repeat
    /// the bytes between those, which replaces no store.
    pub(super) fn note_written_back(&mut self, offset: u64, pages: &[u8], twin: &[u8], now: Moment) {
        let range = offset..offset + pages.len() as u64;
        let is_written = |at: u64| pages[(at - offset) as usize] != twin[(at - offset) as usize];
        self.stores_in(range.clone()).filter(|&(at, _)| is_written(at)).for_each(|(_, store)| *store = None);
        self.drop_empty_pages(range.clone());
        for (_, page) in self.pages.range_mut(whole_pages(range)) {
            page.since.moment = page.since.moment.until(now);
        }
    }

    /// For a truncate, which also ends the loss of the pages that it cuts off.
    pub(super) fn cut(&mut self, from: u64) {
        let pages = whole_pages(from..u64::MAX);
        self.was_cut |= self.is_lost(&pages) || self.pages.range(pages).next().is_some();
        self.forget(from..u64::MAX);
        self.lost.take(&(whole_pages(0..from).end..u64::MAX));
    }

    /// For another node's write. It may be a merge, which repeats bytes that nobody has stored, so it cannot replace a store.
    pub(super) fn note_write(&mut self, range: Range<u64>) {
        let met = self.stores_in(range).filter(|(_, store)| store.is_some());
        let mut met = Vec::from_iter(met.map(|(at, ..)| at - at % page_size() as u64));
        met.dedup();
        met.into_iter().for_each(|start| self.lose(start..start + 1, OVERWRITTEN));
    }

    /// Each page that has stores, and when its last write-back failed.
    pub(super) fn moments_in(&self, range: Range<u64>) -> Vec<(Range<u64>, Moment)> {
        self.pages
            .range(range)
            .map(|(&start, page)| (whole_pages(start..start + 1), page.since.moment))
            .collect()
    }

    /// Lays the stores over bytes that have been read from the servers.
    pub(super) fn lay_over(&mut self, offset: u64, bytes: &mut [u8]) {
        let mut overwritten = Runs::default();
        for (at, store) in self.stores_in(offset..offset + bytes.len() as u64) {
            let Some(store) = store else { continue };
            let found = std::mem::replace(&mut bytes[(at - offset) as usize], store.new);
            if store.old.is_some_and(|old| found != old) && found != store.new {
                overwritten.add(whole_pages(at..at + 1));
            }
            store.old = Some(found);
        }
        overwritten.iter().for_each(|run| self.lose(run, OVERWRITTEN));
    }

    /// Makes a twin differ from its pages at each store, so that a write-back includes those bytes.
    pub(super) fn mark_in(&mut self, offset: u64, pages: &[u8], twin: &mut [u8]) {
        let stores = self.stores_in(offset..offset + pages.len() as u64);
        for (at, ..) in stores.filter(|(_, store)| store.is_some()) {
            twin[(at - offset) as usize] = !pages[(at - offset) as usize];
        }
    }

    /// The pages that have stores.
    pub(super) fn pages_in(&self, range: Range<u64>) -> Runs {
        let mut runs = Runs::default();
        self.pages.range(range).for_each(|(&start, _)| runs.add(whole_pages(start..start + 1)));
        runs
    }

    /// Whether any of these stores was made under a lock that has been given up. Another node may have that lock by now.
    pub(super) fn has_outlived_lock(&self, range: Range<u64>, held: &BTreeSet<LockTurn>) -> bool {
        self.pages.range(range).any(|(_, page)| !page.since.lock_turns.is_subset(held))
    }

    /// Whether any of these pages has stores, or has lost some.
    pub(super) fn concerns(&self, range: &Range<u64>) -> bool {
        self.is_lost(range) || self.pages.range(range.clone()).next().is_some()
    }

    pub(super) fn is_lost(&self, range: &Range<u64>) -> bool {
        self.lost.overlaps(range)
    }

    /// Fails unless every store has been written.
    pub(super) fn check(&self) -> Result<()> {
        self.cause.filter(|_| !self.pages.is_empty() || !self.lost.0.is_empty()).map_or(Ok(()), Err)
    }

    /// Each place for a store, with its offset.
    fn stores_in(&mut self, range: Range<u64>) -> impl Iterator<Item = (u64, &mut Option<Store>)> {
        let pages = self.pages.range_mut(whole_pages(range.clone()));
        let places = pages.flat_map(|(&start, page)| (start..).zip(&mut page.stores));
        places.filter(move |(at, ..)| range.contains(at))
    }
}

const OVERWRITTEN: Failure = Failure(fuser::Errno::EIO);

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Failure = Failure(fuser::Errno::ENOSPC);

    fn with_stores() -> Unwritten {
        let mut unwritten = Unwritten::default();
        unwritten.keep(0, b"aXYd", Some(b"abcd"), Since::default(), FULL);
        unwritten
    }

    fn fault(unwritten: &mut Unwritten, mut bytes: [u8; 4]) -> Option<[u8; 4]> {
        unwritten.lay_over(0, &mut bytes);
        (!unwritten.is_lost(&(0..4))).then_some(bytes)
    }

    #[test]
    fn stores_stay_beside_other_writes_until_they_are_written() {
        let mut unwritten = with_stores();
        unwritten.note_write(3..4);
        assert_eq!((fault(&mut unwritten, *b"aXcD"), unwritten.check()), (Some(*b"aXYD"), Err(FULL)));
        unwritten.forget(2..u64::MAX);
        assert_eq!(fault(&mut unwritten, *b"aX.."), Some(*b"aX.."));
        unwritten.forget(0..2);
        assert_eq!(unwritten.check(), Ok(()));
    }

    #[test]
    fn a_store_that_is_taken_back_is_written_because_the_first_may_have_landed() {
        let (mut unwritten, mut twin) = (with_stores(), *b"abYd");
        unwritten.keep(0, b"abYd", Some(b"aXYd"), Since::default(), FULL);
        unwritten.mark_in(0, b"abYd", &mut twin);
        assert_eq!(twin, [b'a', !b'b', !b'Y', b'd']);
    }

    /// FB8.
    #[test]
    fn a_value_that_an_earlier_failure_has_landed_is_no_other_nodes() {
        let mut unwritten = with_stores();
        unwritten.keep(0, b"aZZd", Some(b"aXYd"), Since::default(), FULL);
        assert_eq!(fault(&mut unwritten, *b"aXcd"), Some(*b"aZZd"));
    }

    #[test]
    fn a_write_back_ends_only_the_stores_that_it_has_replaced() {
        let mut unwritten = with_stores();
        unwritten.note_written_back(0, b"aXZD", b"aXYd", Moment::default());
        assert_eq!((fault(&mut unwritten, *b"abZD"), unwritten.check()), (Some(*b"aXZD"), Err(FULL)));
    }

    #[test]
    fn a_page_is_lost_if_another_node_may_have_written_the_same_bytes() {
        let (mut told, mut untold) = (with_stores(), with_stores());
        told.note_write(2..3);
        assert_eq!([fault(&mut told, *b"abcd"), fault(&mut untold, *b"ab!d")], [None; 2]);
        assert!(told.check().is_err() && told.pages_in(0..u64::MAX).0.is_empty());
        told.cut(1);
        assert!(told.check().is_err());
        told.cut(0);
        assert_eq!(told.check(), Ok(()));
    }

    #[test]
    fn pages_beyond_the_limit_are_lost() {
        let (mut unwritten, end) = (Unwritten::default(), FILE_MAX as u64);
        unwritten.keep(0, &vec![1; FILE_MAX + 1], None, Since::default(), FULL);
        assert_eq!([0..end, end..end + 1].map(|range| unwritten.is_lost(&range)), [false, true]);
    }
}
