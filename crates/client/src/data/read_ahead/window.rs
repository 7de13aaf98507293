//! The blocks that one run of sequential reads has fetched ahead, and the leases on them.
//!
//! The leases are released when the last [`Block`] and the [`Window`] have been dropped. So ownership ensures the rule
//! that a client drops its bytes, fetched or on their way, before it gives their leases back.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Shared, join, join_all};
use host::Task;
use layout::Layout;
use parking_lot::Mutex;
use protocol::read_lease::{HolderId, READER_TERM, SERVER_TERM};
use protocol::store::Release;
use protocol::{GroupId, Sabotage, sabotaged};
use tokio::time::timeout;

use super::memory::Charge;
use super::timekeeper::{Reading, Timekeeper, is_within_term};
use crate::{Error, File, Servers};

/// A fetch is given up after this long, when its lease is long over. A read that waits for it then starts afresh, so
/// this is the most that read-ahead adds to a call's deadline.
const FETCH_TIME_MAX: Duration = Duration::from_secs(5);

pub(super) struct Window {
    /// Consecutive, from the one that the reader is in.
    blocks: VecDeque<Block>,
    holder: Arc<Holder>,
    charge: Charge,
    /// The reader's position when [`Self::is_idle`] was last asked.
    last_position: u64,
    _idle_check: Task,
}

/// How much a run would like to fetch, memory permitting.
#[derive(Clone, Copy)]
pub(super) struct Sizes {
    /// Beyond the reader's position.
    pub ahead: u64,
    /// At a time.
    pub block: u64,
}

/// A range of the file, fetched or on its way.
#[derive(Clone)]
pub(super) struct Block {
    range: Range<u64>,
    /// When its lease ends, by [`host::Host::uptime`].
    expires: Duration,
    /// `None` if the fetch failed or found a hole. Dropping the last clone cancels the fetch.
    bytes: Shared<Task<Option<Fetched>>>,
    /// One for each group that it is in. It is empty if this machine's own clock is enough.
    timekeepers: Arc<[Arc<Timekeeper>]>,
    _charge: Arc<Charge>,
    _holder: Arc<Holder>,
}

#[derive(Clone)]
struct Fetched {
    bytes: Bytes,
    /// Each timekeeper's clocks before the lease was asked for.
    began: Arc<[Reading]>,
}

/// Releases the leases when it is dropped.
struct Holder {
    id: HolderId,
    servers: Servers,
    /// The groups that have been asked for a lease.
    groups: Mutex<BTreeSet<GroupId>>,
    timekeepers: Mutex<BTreeMap<GroupId, Arc<Timekeeper>>>,
}

impl Window {
    pub(super) fn new(file: &File, idle_check: Task) -> Self {
        let servers = file.servers().clone();
        let charge = servers.read_ahead_memory().add_window(file.user());
        let (id, (groups, timekeepers)) = (HolderId(servers.host().random()), Default::default());
        let holder = Arc::new(Holder { id, servers, groups, timekeepers });
        Self { blocks: VecDeque::new(), holder, charge, last_position: 0, _idle_check: idle_check }
    }

    pub(super) fn contains(&self, offset: u64) -> bool {
        let ends = self.blocks.front().zip(self.blocks.back());
        ends.is_some_and(|(first, last)| (first.range.start..last.range.end).contains(&offset))
    }

    /// Whether the reader has neither moved since the last check, nor has a block to wait for.
    pub(super) fn is_idle(&mut self, position: u64) -> bool {
        let is_fetching = |block: &Block| block.bytes.clone().now_or_never().is_none();
        std::mem::replace(&mut self.last_position, position) == position
            && !self.blocks.front().is_some_and(is_fetching)
    }

    /// Fetches the bytes of a read that are not here yet, and those ahead of it, but none beyond `size`.
    pub(super) fn extend(&mut self, file: &File, read: &Range<u64>, sizes: Sizes, size: u64) {
        self.drop_before(read.start);
        // A block on its way is charged twice, so the window must stay under half of its share.
        let room = self.charge.window_share() as u64 * 2 / 5;
        let ahead = sizes.ahead.min(room);
        // A power of two divides the usual chunk, which then leaves no short block at its end.
        let length = (1 << sizes.block.min(room).max(1).ilog2()).max(read.end - read.start);
        let mut start = self.blocks.back().map_or(read.start, |last| last.range.end);
        while start < size && start + length.min(ahead) / 2 < read.end + ahead {
            let end = block_end(file.layout(), start, length).min(size);
            let Some(block) = self.fetch(file, start..end) else { break };
            start = block.range.end;
            self.blocks.push_back(block);
        }
    }

    /// The blocks that make up a read, if they are all here or on their way.
    pub(super) fn blocks_for(&mut self, read: &Range<u64>) -> Option<Vec<Block>> {
        let is_covered = self.contains(read.start) && self.contains(read.end - 1);
        let blocks = self.blocks.iter().take_while(|block| block.range.start < read.end);
        let blocks = is_covered.then(|| blocks.cloned().collect());
        self.drop_before(read.end);
        blocks
    }

    /// Whether any lease has run out. A read checks this once, as it begins, because it need only see the writes that
    /// had completed by then. The first block's lease is the oldest.
    pub(super) fn has_expired(&self, now: Duration) -> bool {
        self.blocks.front().is_some_and(|block| now >= block.expires) && !sabotaged(Sabotage::ReadAfterLease)
    }

    /// For [`Sabotage::ReleaseBeforeDropping`] alone.
    pub(super) fn release_early(&self) {
        self.holder.release();
    }

    fn drop_before(&mut self, offset: u64) {
        while self.blocks.front().is_some_and(|block| block.range.end <= offset) {
            self.blocks.pop_front();
        }
    }

    /// `None` if there is no memory for the block, or too few servers to keep its time.
    fn fetch(&self, file: &File, range: Range<u64>) -> Option<Block> {
        let length = (range.end - range.start) as usize;
        let (charge, fragments) = (self.charge.try_add(length)?, self.charge.try_add(length)?);
        let groups = BTreeSet::from_iter(file.layout().pieces(range.clone()).map(|piece| piece.group));
        let timekeepers = self.holder.timekeepers_for(&groups)?;
        self.holder.groups.lock().extend(groups);
        let (host, holder, offset) = (self.holder.servers.host(), self.holder.id, range.start);
        let expires = host.uptime() + READER_TERM;
        let (file, keepers) = (file.without_descriptor(), timekeepers.clone());
        let fetch = host.spawn(async move {
            let began =
                join_all(keepers.iter().map(|it| it.lately())).await.into_iter().collect::<Option<_>>()?;
            let (mut buffer, _fragments) = (fragments.buffer(), fragments);
            let fetched =
                timeout(FETCH_TIME_MAX, file.read_pieces(offset, buffer.as_mut(), Some(holder))).await;
            match fetched.unwrap_or(Err(Error::Unavailable)) {
                Ok(coverage) if coverage.holes.is_none() && coverage.suspect.is_none() => {
                    let is_timed = keepers.iter().all(|it| it.is_seated(file.servers()));
                    return is_timed.then(|| Fetched { bytes: Bytes::from_owner(buffer), began });
                }
                // Another rank may be about to fill the hole, and should not have to wait.
                Ok(_) => file.read_ahead().pause(SERVER_TERM),
                Err(Error::OverLimit(_)) => file.read_ahead().pause(SERVER_TERM),
                Err(Error::Denied) => file.read_ahead().yield_to_writer(),
                Err(error) => tracing::debug!(%error, file = %file.id(), "cannot read ahead"),
            }
            None
        });
        Some(Block {
            range,
            expires,
            bytes: fetch.shared(),
            _charge: Arc::new(charge),
            timekeepers,
            _holder: self.holder.clone(),
        })
    }
}

/// Where a block of up to `length` bytes ends. Each chunk that a block touches costs a lookup at k servers, so a block
/// stops at the last edge of a chunk that it would cross.
fn block_end(layout: &Layout, start: u64, length: u64) -> u64 {
    let end = start + length;
    let edge = end - end % u64::from(layout.chunk);
    if edge > start { edge } else { end }
}

/// The bytes of a read, from [`Window::blocks_for`]. `None` if any block could not be fetched, or may be stale.
pub(super) async fn parts(blocks: Vec<Block>, read: &Range<u64>) -> Option<Vec<Bytes>> {
    let keepers = || blocks.iter().flat_map(|block| &*block.timekeepers);
    let asked = BTreeMap::from_iter(keepers().map(|it| (it.group(), it)));
    let now = join_all(asked.into_iter().map(|(group, it)| it.now().map(move |now| Some((group, now?)))));
    let (now, fetched) = join(now, join_all(blocks.iter().map(|block| block.bytes.clone()))).await;
    let now = now.into_iter().collect::<Option<BTreeMap<_, _>>>()?;
    let mut parts = Vec::with_capacity(blocks.len());
    for (Block { range, timekeepers, .. }, fetched) in blocks.iter().zip(fetched) {
        let Fetched { bytes, began } = fetched?;
        if !timekeepers.iter().zip(&*began).all(|(it, began)| is_within_term(began, &now[&it.group()])) {
            return None;
        }
        let within = |offset: u64| (offset.clamp(range.start, range.end) - range.start) as usize;
        parts.push(bytes.slice(within(read.start)..within(read.end)));
    }
    Some(parts)
}

impl Holder {
    fn timekeepers_for(&self, groups: &BTreeSet<GroupId>) -> Option<Arc<[Arc<Timekeeper>]>> {
        let mut chosen = self.timekeepers.lock();
        let of_group = |&group: &GroupId| match chosen.entry(group) {
            Entry::Occupied(known) => Some(known.get().clone()),
            Entry::Vacant(new) => {
                Some(new.insert(Arc::new(Timekeeper::choose(&self.servers, group)?)).clone())
            }
        };
        groups.iter().filter(|_| !self.servers.options().trusts_clocks).map(of_group).collect()
    }

    /// The requests are queued at once, so they are ahead of any write that this client makes next. Nobody waits for
    /// the replies, because a lease that is not released runs out.
    fn release(&self) {
        let mut calls = BTreeMap::new();
        for roster in self.groups.lock().iter().filter_map(|&group| self.servers.roster(group).ok()) {
            for seat in roster.group.code.seats() {
                let call = || roster.peer(seat).call(Release(self.id), Bytes::new());
                calls.entry(roster.group.member(seat).server).or_insert_with(call);
            }
        }
        if !calls.is_empty() {
            self.servers
                .host()
                .detach(async move { drop(timeout(SERVER_TERM, join_all(calls.into_values())).await) });
        }
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.release();
    }
}
