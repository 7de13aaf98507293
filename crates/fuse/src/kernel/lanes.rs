//! Gives each writer of a file a kernel inode of its own.
//!
//! The kernel holds an inode's lock through the whole of a write that grows the file, and of an fsync. Ranks
//! that shared an inode would take turns, and a node would have one write in flight. So a file may appear
//! under several node ids, its *lanes*, which differ only in their top bits. They all report the same inode
//! number, and the kernel caches nothing, so there is nothing to keep coherent between them.
//!
//! A lookup usually gives the first lane. When a thread opens a lane for writing that another is writing
//! through, the open is answered with `ESTALE`. The kernel then walks the path once more, and this time finds a
//! fresh lane. So does every other lookup, for as long as the file has more writers than one.
//! The kernel retries only once, so a thread that has been told `ESTALE` is always let in.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use protocol::FileId;

use crate::caller::last_request::Thread;

/// A node id has the file id in these bits, and the lane in those above.
const FILE_BITS: u32 = FileId::BITS;
const LAST_LANE: u16 = (u64::MAX >> FILE_BITS) as u16;

/// The most threads of one user that are remembered as retrying. More than that share lanes.
const MAX_RETRIES: usize = 4096;

/// A thread that has not come back after this long never will.
const ABANDONED: Duration = Duration::from_secs(600);

/// The file that a kernel inode stands for.
pub(crate) fn file_of(node: INodeNo) -> FileId {
    FileId(node.0 & ((1 << FILE_BITS) - 1))
}

pub(crate) fn first_lane(file: FileId) -> INodeNo {
    INodeNo(file.0)
}

/// The kernel inodes that are open, and the threads on their way to a new one.
#[derive(Clone, Default)]
pub(crate) struct Lanes(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    opens: HashMap<FileId, Vec<Open>>,
    retries: HashMap<Thread, Retry>,
    last_lane: u16,
}

#[derive(Clone, Copy, PartialEq)]
struct Open {
    node: INodeNo,
    /// The thread that opened it, if that one wants the lane to itself.
    writer: Option<Thread>,
}

/// A thread whose system call has been told `ESTALE`.
struct Retry {
    uid: u32,
    /// The file whose lane was taken, if that was the reason.
    crowded: Option<FileId>,
    since: Instant,
}

/// One open of a kernel inode, until it is dropped.
pub(crate) struct Place {
    lanes: Lanes,
    open: Open,
}

impl Lanes {
    /// The node for a thread's lookup to give, unless the first lane will do.
    pub(crate) fn fresh_lane_if_crowded(&self, file: FileId, thread: Option<Thread>) -> Option<INodeNo> {
        let mut state = self.0.lock();
        let was_sent_round = thread.and_then(|thread| state.retries.get(&thread)?.crowded) == Some(file);
        (was_sent_round || state.has_many_writers(file)).then(|| state.fresh_lane(file))?
    }

    /// A node that nobody has open. None if there is no such.
    pub(crate) fn fresh_lane(&self, file: FileId) -> Option<INodeNo> {
        self.0.lock().fresh_lane(file)
    }

    /// Admits a thread's open, or sends it round to another lane if it wants to be `alone` and would not be.
    pub(crate) fn enter(
        &self,
        node: INodeNo,
        uid: u32,
        thread: Option<Thread>,
        alone: bool,
    ) -> Result<Place, Errno> {
        let mut state = self.0.lock();
        let has_retried = thread.and_then(|thread| state.retries.remove(&thread)).is_some();
        let writer = thread.filter(|_| alone);
        if let Some(writer) = writer
            && !has_retried
            && state.is_taken(node, writer)
            && state.expect_retry(uid, writer, Some(file_of(node)))
        {
            return Err(Errno::ESTALE);
        }
        Ok(self.place(&mut state, Open { node, writer }))
    }

    /// Admits an open that comes with a create, whose reply may name any lane.
    pub(crate) fn enter_any(&self, file: FileId, thread: Option<Thread>, alone: bool) -> Place {
        let mut state = self.0.lock();
        thread.and_then(|thread| state.retries.remove(&thread));
        let writer = thread.filter(|_| alone);
        let is_taken = writer.is_some_and(|writer| state.is_taken(first_lane(file), writer));
        let node = is_taken.then(|| state.fresh_lane(file)).flatten().unwrap_or(first_lane(file));
        self.place(&mut state, Open { node, writer })
    }

    /// Notes that a thread's system call is using up its one retry, for whatever reason.
    pub(crate) fn note_stale(&self, uid: u32, thread: Thread) {
        self.0.lock().expect_retry(uid, thread, None);
    }

    /// Whether any descriptor leads to this node.
    pub(crate) fn is_open(&self, node: INodeNo) -> bool {
        self.0.lock().is_open(node)
    }

    /// Whether any lane of this file is open.
    pub(crate) fn is_file_open(&self, file: FileId) -> bool {
        self.0.lock().opens.contains_key(&file)
    }

    /// Whether a name of this node's file leads to this node, for a thread that is not about to write.
    pub(crate) fn is_found_by_name(&self, node: INodeNo) -> bool {
        node == first_lane(file_of(node)) && !self.0.lock().has_many_writers(file_of(node))
    }

    /// Whether this node has been opened more than once.
    pub(crate) fn is_shared(&self, node: INodeNo) -> bool {
        self.0.lock().opens_of(file_of(node)).filter(|open| open.node == node).count() > 1
    }

    fn place(&self, state: &mut State, open: Open) -> Place {
        state.opens.entry(file_of(open.node)).or_default().push(open);
        Place { lanes: self.clone(), open }
    }
}

impl State {
    fn opens_of(&self, file: FileId) -> impl Iterator<Item = &Open> {
        self.opens.get(&file).into_iter().flatten()
    }

    fn is_open(&self, node: INodeNo) -> bool {
        self.opens_of(file_of(node)).any(|open| open.node == node)
    }

    /// One that is on its way to a lane counts, for it may stand behind all the others at the directory's lock.
    fn has_many_writers(&self, file: FileId) -> bool {
        let is_expected = || self.retries.values().any(|retry| retry.crowded == Some(file));
        let mut writers = self.opens_of(file).filter(|open| open.writer.is_some());
        writers.any(|open| open.node != first_lane(file) || is_expected())
    }

    fn is_taken(&self, node: INodeNo, writer: Thread) -> bool {
        let mut others = self.opens_of(file_of(node)).filter(|open| open.writer != Some(writer));
        others.any(|open| open.node == node && open.writer.is_some())
    }

    /// Lanes are used in rotation. None if every one is open.
    fn fresh_lane(&mut self, file: FileId) -> Option<INodeNo> {
        let open: HashSet<_> = self.opens_of(file).map(|open| open.node).collect();
        (0..LAST_LANE).find_map(|_| {
            self.last_lane = self.last_lane % LAST_LANE + 1;
            Some(INodeNo(u64::from(self.last_lane) << FILE_BITS | file.0)).filter(|node| !open.contains(node))
        })
    }

    /// Returns false if there is no room to remember it.
    fn expect_retry(&mut self, uid: u32, thread: Thread, crowded: Option<FileId>) -> bool {
        if self.retries.len() >= MAX_RETRIES {
            self.retries.retain(|_, retry| retry.since.elapsed() < ABANDONED);
        }
        let has_room = self.retries.values().filter(|retry| retry.uid == uid).count() < MAX_RETRIES;
        if has_room {
            self.retries.entry(thread).or_insert(Retry { uid, crowded, since: Instant::now() });
        }
        has_room
    }
}

impl Place {
    pub(crate) fn node(&self) -> INodeNo {
        self.open.node
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.lanes.0.lock();
        let Entry::Occupied(mut opens) = state.opens.entry(file_of(self.open.node)) else { return };
        if let Some(index) = opens.get().iter().position(|&open| open == self.open) {
            opens.get_mut().swap_remove(index);
        }
        if opens.get().is_empty() {
            opens.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileId = FileId(7);
    const FIRST: INodeNo = INodeNo(7);
    const ANN: Option<Thread> = Some(Thread(100));
    const BOB: Option<Thread> = Some(Thread(200));

    #[test]
    fn a_second_writer_is_sent_round_to_a_lane_of_its_own() {
        let lanes = Lanes::default();
        let _ann = lanes.enter(FIRST, 0, ANN, true).unwrap();
        assert_eq!(lanes.enter(FIRST, 0, BOB, true).err(), Some(Errno::ESTALE));
        lanes.note_stale(0, Thread(200));

        let lane = lanes.fresh_lane_if_crowded(FILE, BOB).unwrap();
        assert_ne!(lane, FIRST);
        assert_eq!(file_of(lane), FILE);
        assert!(lanes.fresh_lane_if_crowded(FILE, None).is_some_and(|other| other != lane));
        assert_eq!(lanes.fresh_lane_if_crowded(FileId(8), BOB), None);
        assert!(lanes.enter(lane, 0, BOB, true).is_ok());
        assert_eq!(lanes.fresh_lane_if_crowded(FILE, ANN), None);
    }

    #[test]
    fn a_file_with_many_writers_gives_every_lookup_a_lane_that_is_not_open() {
        let lanes = Lanes::default();
        let (_ann, bob) = (lanes.enter_any(FILE, ANN, true), lanes.enter_any(FILE, BOB, true));
        for _ in 0..100_000 {
            assert!(!lanes.is_open(lanes.fresh_lane_if_crowded(FILE, None).unwrap()));
        }
        drop(bob);
        assert_eq!(lanes.fresh_lane_if_crowded(FILE, None), None);
    }

    #[test]
    fn a_thread_that_has_used_its_retry_is_let_in() {
        let lanes = Lanes::default();
        let _ann = lanes.enter(FIRST, 0, ANN, true).unwrap();
        lanes.note_stale(0, Thread(200));
        assert!(lanes.enter(FIRST, 0, BOB, true).is_ok());
    }

    #[test]
    fn one_users_abandoned_retries_do_not_make_anothers_writers_share_a_lane() {
        let lanes = Lanes::default();
        (0..=MAX_RETRIES as u32).for_each(|thread| lanes.note_stale(1, Thread(1000 + thread)));
        let _ann = lanes.enter(FIRST, 0, ANN, true).unwrap();
        assert_eq!(lanes.enter(FIRST, 0, BOB, true).err(), Some(Errno::ESTALE));
    }

    #[test]
    fn readers_and_one_thread_share_a_lane_and_a_close_frees_it() {
        let lanes = Lanes::default();
        let places = [(ANN, true), (ANN, true), (BOB, false)]
            .map(|(thread, alone)| lanes.enter(FIRST, 0, thread, alone).unwrap());
        drop(places);
        assert!(!lanes.is_open(FIRST));
        assert_eq!(lanes.enter_any(FILE, BOB, true).node(), FIRST);
    }
}
