//! The bytes of all cached files, within one bound.
//!
//! An *extent* is one fetch: some whole blocks of one chunk. It is listed from the moment that its fetch begins, so all the reads that
//! want it share that fetch, however long it takes.
//!
//! Eviction is by a segmented LRU. An extent is *protected* once a second descriptor has read it, and the others go first. So files
//! that are read once, as by a backup, do not push out the modules that every Python start reads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use cue::Cue;
use data::Origins;
use futures::FutureExt;
use futures::future::Shared;
use host::{Task, expendable};
use parking_lot::{Mutex, MutexGuard};
use protocol::size::Reach;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::costs::Costs;
use crate::File;
use crate::session::SharedCalls;

/// The length of a block, unless the cache is too small for [`BLOCKS_MIN`] of them.
const BLOCK_MAX: u64 = 1 << 20;
const BLOCKS_MIN: u64 = 64;
/// The most blocks that are on their way ahead of all readers together. Each takes twice its length until it has arrived.
const BLOCKS_AHEAD_MAX: u64 = 64;
/// The most blocks in a file that is kept when it is read in sequence.
const KEPT_FILE_BLOCKS_MAX: u64 = 256;
/// About the memory that an extent takes beside its bytes, as a fraction of a block.
const OVERHEAD_DIVISOR: u64 = 1024;

/// One client's cache.
pub(in crate::session) struct ReadCache {
    sizes: Sizes,
    costs: Costs,
    state: Mutex<State>,
    /// In bytes: see [`BLOCKS_AHEAD_MAX`].
    room_ahead: Arc<Semaphore>,
}

/// The lengths by which the cache decides, in bytes. They shrink with a small cache, so that tests with tiny files meet them all.
pub(super) struct Sizes {
    capacity: u64,
    pub block: u64,
    /// A read of this length is mostly bytes. No shorter one costs more than so many bytes of a block.
    pub large_call: u64,
    /// See [`super::Pattern::advance`].
    pub near: u64,
    /// With no term, a shorter read does not use the cache.
    pub confirmed_call_min: u64,
    /// A longer read fetches nothing into the cache.
    pub call_max: u64,
    pub kept_file_max: u64,
}

/// A closed file, for as long as one lease shows that it has not changed. Dropping it frees its bytes.
pub(in crate::session) struct CachedFile {
    cache: Arc<ReadCache>,
    /// It is never used again, so nothing that was fetched under an earlier lease can be found under this one.
    id: u64,
    pub(super) size: Reach,
    /// The lookups of headers that are under way, by user and range.
    pub(super) confirmations: SharedCalls<(u32, u64, u64), Option<Origins>>,
}

/// A [`CachedFile`]'s id, and an offset.
type Key = (u64, u64);

#[derive(Default)]
struct State {
    /// Those of one file do not overlap.
    extents: BTreeMap<Key, Extent>,
    /// The unprotected extents, and the protected ones.
    segments: [Segment; 2],
    /// For each block that has been missed lately: see [`super::policy`].
    heat: BTreeMap<Key, u64>,
    /// The source of ids and of the times of use.
    clock: u64,
}

#[derive(Default)]
struct Segment {
    by_use: BTreeMap<u64, Key>,
    bytes: u64,
}

/// `None` if the fetch failed, or the bytes are not final. Dropping the last clone cancels the fetch.
type Fetch = Shared<Task<Option<Arc<Fetched>>>>;

struct Extent {
    end: u64,
    fetch: Fetch,
    /// The memory that it is charged.
    weight: u64,
    /// By [`State::clock`].
    begun: u64,
    used: u64,
    /// The descriptor for which it was fetched.
    first_reader: u64,
    is_protected: bool,
}

/// An extent's bytes.
pub(super) struct Fetched {
    start: u64,
    bytes: Bytes,
    pub origins: Origins,
}

/// An extent that a read needs. The read can still use it after its eviction.
pub(super) struct Part {
    pub range: Range<u64>,
    /// Whether this read began the fetch.
    pub is_new: bool,
    fetch: Fetch,
}

/// One file's extents, with the cache locked.
pub(super) struct Extents<'a> {
    file: &'a CachedFile,
    state: MutexGuard<'a, State>,
}

impl ReadCache {
    pub(in crate::session) fn new(capacity: usize) -> Arc<Self> {
        let capacity = capacity as u64;
        let block = (capacity / BLOCKS_MIN).clamp(1, BLOCK_MAX);
        let sizes = Sizes {
            capacity,
            block,
            large_call: (block * 3).div_ceil(8),
            near: block / 64,
            confirmed_call_min: block / 16,
            call_max: block * 16,
            kept_file_max: (capacity / 8).min(KEPT_FILE_BLOCKS_MAX * block),
        };
        let room_ahead = Arc::new(Semaphore::new((BLOCKS_AHEAD_MAX * block).min(capacity / 4) as usize));
        Arc::new(Self { sizes, costs: Costs::default(), state: Mutex::default(), room_ahead })
    }

    /// Begins to cache a file that is closed at this size.
    pub(in crate::session) fn add_file(self: &Arc<Self>, size: Reach) -> Arc<CachedFile> {
        let id = self.state.lock().tick();
        Arc::new(CachedFile { cache: self.clone(), id, size, confirmations: SharedCalls::default() })
    }

    /// Brings the charge for an extent into line with what its fetch has found, unless it has been evicted.
    fn note_outcome(&self, key: Key, begun: u64, outcome: &crate::Result<Option<(Bytes, Origins)>>) {
        let state = &mut *self.state.lock();
        if state.extents.get(&key).is_none_or(|extent| extent.begun != begun) {
            return;
        }
        let extent = state.remove(key);
        let bytes = match outcome {
            // The next read tries again.
            Err(_) => return,
            // It stays, so that reads of these bytes go straight to the servers.
            Ok(None) => 0,
            Ok(Some((bytes, origins))) => bytes.len() + origins.footprint(),
        };
        state.insert(key, Extent { weight: self.sizes.weight_of(bytes as u64), ..extent });
        state.shrink_to(self.sizes.capacity);
    }
}

impl Sizes {
    fn weight_of(&self, bytes: u64) -> u64 {
        bytes + self.block.div_ceil(OVERHEAD_DIVISOR)
    }
}

impl CachedFile {
    pub(super) fn sizes(&self) -> &Sizes {
        &self.cache.sizes
    }

    pub(super) fn costs(&self) -> &Costs {
        &self.cache.costs
    }

    pub(super) fn extents(&self) -> Extents<'_> {
        Extents { file: self, state: self.cache.state.lock() }
    }
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        let mut state = self.cache.state.lock();
        let keys = Vec::from_iter(state.extents.range((self.id, 0)..(self.id + 1, 0)).map(|(&key, _)| key));
        let extents = Vec::from_iter(keys.into_iter().map(|key| state.remove(key)));
        // To free much memory takes long.
        drop(state);
        drop(extents);
    }
}

impl State {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn insert(&mut self, key: Key, extent: Extent) {
        let segment = &mut self.segments[usize::from(extent.is_protected)];
        segment.by_use.insert(extent.used, key);
        segment.bytes += extent.weight;
        assert!(self.extents.insert(key, extent).is_none(), "extents do not overlap");
    }

    fn remove(&mut self, key: Key) -> Extent {
        let extent = self.extents.remove(&key).expect("the caller has just found it");
        let segment = &mut self.segments[usize::from(extent.is_protected)];
        segment.by_use.remove(&extent.used);
        segment.bytes -= extent.weight;
        extent
    }

    /// Protected extents may keep three quarters of the room, so that new ones can stay until their second reader comes.
    fn shrink_to(&mut self, capacity: u64) {
        while let [unprotected, protected] = &self.segments
            && unprotected.bytes + protected.bytes > capacity
        {
            let segment = if protected.bytes > capacity / 4 * 3 { protected } else { unprotected };
            self.remove(*segment.by_use.values().next().expect("a segment with bytes has an extent"));
        }
    }

    fn note_use(&mut self, key: Key, reader: u64) {
        let (extent, used) = (self.remove(key), self.tick());
        let is_protected = extent.is_protected || extent.first_reader != reader;
        self.insert(key, Extent { used, is_protected, ..extent });
    }
}

impl Extents<'_> {
    /// Whether this byte is here or on its way.
    pub(super) fn has(&self, offset: u64) -> bool {
        self.holding(offset).is_some()
    }

    /// Any fetch that begins from now on has a later time.
    pub(super) fn clock(&self) -> u64 {
        self.state.clock
    }

    /// Returns the block's heat.
    pub(super) fn add_heat(&mut self, block: u64, cost: u64) -> u64 {
        let Sizes { capacity, block: length, .. } = *self.file.sizes();
        // If more blocks are being missed than the cache holds, most would be evicted before they had paid for themselves.
        if self.state.heat.len() as u64 >= capacity / length {
            self.state.heat.clear();
        }
        let heat = self.state.heat.entry((self.file.id, block)).or_default();
        *heat += cost;
        *heat
    }

    /// The bytes of a read that lies in one extent, if that has arrived.
    pub(super) fn take_if_ready(&mut self, read: &Range<u64>, reader: u64) -> Option<Bytes> {
        let (key, extent) = self.holding(read.start).filter(|(_, extent)| read.end <= extent.end)?;
        let bytes = extent.fetch.clone().now_or_never()??.slice(read);
        self.state.note_use(key, reader);
        Some(bytes)
    }

    /// The extents of a read, if none is missing. The read began at `clock`.
    pub(super) fn take(&mut self, read: &Range<u64>, reader: u64, clock: u64) -> Option<Vec<Part>> {
        let (mut parts, mut next) = (Vec::new(), read.start);
        while next < read.end {
            let (key, extent) = self.holding(next)?;
            parts.push(Part {
                range: key.1..extent.end,
                is_new: extent.begun > clock,
                fetch: extent.fetch.clone(),
            });
            next = extent.end;
            self.state.note_use(key, reader);
        }
        Some(parts)
    }

    /// Starts to fetch whole blocks of one chunk, which must all be missing.
    pub(super) fn fetch(&mut self, file: &File, range: Range<u64>, reader: u64) {
        self.begin_fetch(file, range, reader, None);
    }

    /// The same for bytes that nobody waits for yet. Returns false if too many such are on their way.
    pub(super) fn fetch_ahead(&mut self, file: &File, range: Range<u64>, reader: u64) -> bool {
        let room =
            self.file.cache.room_ahead.clone().try_acquire_many_owned((range.end - range.start) as u32);
        room.map(|room| self.begin_fetch(file, range, reader, Some(room))).is_ok()
    }

    fn begin_fetch(
        &mut self,
        file: &File,
        range: Range<u64>,
        reader: u64,
        room: Option<OwnedSemaphorePermit>,
    ) {
        let CachedFile { cache, id, size, .. } = self.file;
        let (key, end, begun) = ((*id, range.start), range.end, self.state.tick());
        self.state.heat.extract_if(key..(*id, end), |_, _| true).for_each(drop);
        let weight = cache.sizes.weight_of(end - range.start);
        let fetch = fetch(file.without_descriptor(), range, *size, (Arc::downgrade(cache), key, begun));
        let fetch = expendable::run(Box::pin(fetch)).map(|fetched| (drop(room), fetched.flatten()).1);
        let fetch = file.servers().host().spawn(fetch).shared();
        let extent =
            Extent { end, fetch, weight, begun, used: begun, first_reader: reader, is_protected: false };
        self.state.insert(key, extent);
        self.state.shrink_to(cache.sizes.capacity);
    }

    fn holding(&self, offset: u64) -> Option<(Key, &Extent)> {
        let (&key, extent) =
            self.state.extents.range((self.file.id, 0)..=(self.file.id, offset)).next_back()?;
        (offset < extent.end).then_some((key, extent))
    }
}

async fn fetch(
    file: File,
    range: Range<u64>,
    size: Reach,
    (cache, key, begun): (Weak<ReadCache>, Key, u64),
) -> Option<Arc<Fetched>> {
    tracing::debug!(rare = Cue::FetchedForCache.text(), file = %file.id(), ?range);
    let began = Instant::now();
    let outcome = file.read_final(range.clone(), size).await;
    let cache = cache.upgrade()?;
    cache.note_outcome(key, begun, &outcome);
    if range.end - range.start >= cache.sizes.large_call && outcome.is_ok() {
        cache.costs.note_fetch(range.end - range.start, began.elapsed());
    }
    let log = |error: &_| tracing::debug!(%error, file = %file.id(), "cannot read into the cache");
    let (bytes, origins) = outcome.inspect_err(log).ok()??;
    Some(Arc::new(Fetched { start: range.start, bytes, origins }))
}

impl Part {
    pub(super) fn fetched(&self) -> impl Future<Output = Option<Arc<Fetched>>> + use<> {
        self.fetch.clone()
    }
}

impl Fetched {
    pub(super) fn range(&self) -> Range<u64> {
        self.start..self.start + self.bytes.len() as u64
    }

    /// Its share of a read.
    pub(super) fn slice(&self, read: &Range<u64>) -> Bytes {
        let within = |offset: u64| offset.saturating_sub(self.start).min(self.bytes.len() as u64) as usize;
        self.bytes.slice(within(read.start)..within(read.end))
    }
}
