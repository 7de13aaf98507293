//! Gives each writer of a file a kernel inode of its own.
//!
//! The kernel holds an inode's lock through the whole of a write that grows the file, and of an fsync. Ranks
//! that shared an inode would take turns, and a node would have one write in flight. So a file may appear
//! under several node ids, its *lanes*, which differ only in their top bits. They all report the same inode
//! number, and the kernel caches nothing, so there is nothing to keep coherent between them.
//!
//! A lookup gives lane 0. When a thread opens a lane for writing that another is writing through, the open is
//! answered with `ESTALE`. The kernel then walks the path once more, and that thread's lookups give it a
//! fresh lane. The kernel retries only once, so a thread that has been told `ESTALE` is always let in.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use protocol::FileId;

use crate::trails::Thread;

/// File ids are counted from 1, so they never reach the bits above these.
const FILE_BITS: u32 = 48;

/// The most threads that are remembered as retrying. More than that share lanes.
const MAX_RETRIES: usize = 65_536;

/// A thread that has not come back after this long never will.
const ABANDONED: Duration = Duration::from_secs(600);

/// The file that a kernel inode stands for.
pub(crate) fn file_of(node: INodeNo) -> FileId {
    FileId(node.0 & ((1 << FILE_BITS) - 1))
}

/// The kernel inodes that are open, and the threads on their way to a new one.
#[derive(Clone, Default)]
pub(crate) struct Lanes(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// For each open of a node, the thread that opened it, if that one wants the lane to itself.
    opens: HashMap<INodeNo, Vec<Option<Thread>>>,
    retries: HashMap<Thread, Retry>,
    /// Wraps around: writers that meet in a lane lose only speed.
    last_lane: u16,
}

/// A thread whose system call has been told `ESTALE`.
struct Retry {
    /// The lane that it is to find, if that was the reason.
    node: Option<INodeNo>,
    since: Instant,
}

/// One open of a kernel inode, until it is dropped.
pub(crate) struct Place {
    lanes: Lanes,
    node: INodeNo,
    writer: Option<Thread>,
}

impl Lanes {
    /// The node that a thread's lookup of a file is to give.
    pub(crate) fn node_for(&self, file: FileId, thread: Option<Thread>) -> INodeNo {
        let offered = thread.and_then(|thread| self.0.lock().retries.get(&thread)?.node);
        offered.filter(|&node| file_of(node) == file).unwrap_or(INodeNo(file.0))
    }

    /// Admits a thread's open, or sends it round to another lane if it wants to be `alone` and would not be.
    pub(crate) fn enter(&self, node: INodeNo, thread: Option<Thread>, alone: bool) -> Result<Place, Errno> {
        let mut state = self.0.lock();
        let retried = thread.and_then(|thread| state.retries.remove(&thread)).is_some();
        let writer = thread.filter(|_| alone);
        if let Some(writer) = writer.filter(|&writer| !retried && state.is_taken(node, writer)) {
            let lane = state.fresh_lane(file_of(node));
            if state.expect_retry(writer, Some(lane)) {
                return Err(Errno::ESTALE);
            }
        }
        Ok(self.place(&mut state, node, writer))
    }

    /// Admits an open that comes with a create, whose reply may name any lane.
    pub(crate) fn enter_any(&self, file: FileId, thread: Option<Thread>, alone: bool) -> Place {
        let mut state = self.0.lock();
        thread.and_then(|thread| state.retries.remove(&thread));
        let writer = thread.filter(|_| alone);
        let first = INodeNo(file.0);
        let is_taken = writer.is_some_and(|writer| state.is_taken(first, writer));
        let node = if is_taken { state.fresh_lane(file) } else { first };
        self.place(&mut state, node, writer)
    }

    /// Notes that a thread's system call is using up its one retry, for whatever reason.
    pub(crate) fn note_stale(&self, thread: Thread) {
        self.0.lock().expect_retry(thread, None);
    }

    /// Whether any descriptor leads to this node.
    pub(crate) fn is_open(&self, node: INodeNo) -> bool {
        self.0.lock().opens.contains_key(&node)
    }

    fn place(&self, state: &mut State, node: INodeNo, writer: Option<Thread>) -> Place {
        state.opens.entry(node).or_default().push(writer);
        Place { lanes: self.clone(), node, writer }
    }
}

impl State {
    fn is_taken(&self, node: INodeNo, writer: Thread) -> bool {
        self.opens.get(&node).is_some_and(|opens| opens.iter().flatten().any(|&other| other != writer))
    }

    fn fresh_lane(&mut self, file: FileId) -> INodeNo {
        self.last_lane = self.last_lane.checked_add(1).unwrap_or(1);
        INodeNo(u64::from(self.last_lane) << FILE_BITS | file.0)
    }

    /// Returns false if there is no room to remember it.
    fn expect_retry(&mut self, thread: Thread, node: Option<INodeNo>) -> bool {
        if self.retries.len() >= MAX_RETRIES {
            self.retries.retain(|_, retry| retry.since.elapsed() < ABANDONED);
        }
        let has_room = self.retries.len() < MAX_RETRIES;
        if has_room {
            self.retries.entry(thread).or_insert(Retry { node, since: Instant::now() });
        }
        has_room
    }
}

impl Place {
    pub(crate) fn node(&self) -> INodeNo {
        self.node
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.lanes.0.lock();
        let Entry::Occupied(mut opens) = state.opens.entry(self.node) else { return };
        if let Some(index) = opens.get().iter().position(|&writer| writer == self.writer) {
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
        let _ann = lanes.enter(FIRST, ANN, true).unwrap();
        assert_eq!(lanes.enter(FIRST, BOB, true).err(), Some(Errno::ESTALE));
        lanes.note_stale(Thread(200));

        let lane = lanes.node_for(FILE, BOB);
        assert_ne!(lane, FIRST);
        assert_eq!(file_of(lane), FILE);
        assert_eq!(lanes.node_for(FILE, ANN), FIRST);
        assert_eq!(lanes.node_for(FileId(8), BOB), INodeNo(8));

        let _bob = lanes.enter(lane, BOB, true).unwrap();
        assert_eq!(lanes.node_for(FILE, BOB), FIRST);
    }

    #[test]
    fn a_thread_that_has_used_its_retry_is_let_in() {
        let lanes = Lanes::default();
        let _ann = lanes.enter(FIRST, ANN, true).unwrap();
        lanes.note_stale(Thread(200));
        assert!(lanes.enter(FIRST, BOB, true).is_ok());
    }

    #[test]
    fn readers_and_one_thread_share_a_lane_and_a_close_frees_it() {
        let lanes = Lanes::default();
        let places = [(ANN, true), (ANN, true), (BOB, false)]
            .map(|(thread, alone)| lanes.enter(FIRST, thread, alone).unwrap());
        drop(places);
        assert!(!lanes.is_open(FIRST));
        assert_eq!(lanes.enter_any(FILE, BOB, true).node(), FIRST);
    }
}
