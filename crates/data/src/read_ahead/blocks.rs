//! The blocks of one file that have been fetched ahead or are on their way. All of a node's descriptors share them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, Shared, join_all};
use host::{Task, expendable};
use protocol::watch::READER_TERM;
use protocol::{GroupId, Sabotage, sabotaged};
use timing::Stage;
use tokio::time::timeout;

use super::memory::Charge;
use super::scouts::Scouts;
use super::timekeeper::{Reading, Timekeeper};
use crate::{Error, File, Servers, Watch};

/// A fetch is given up after this long, when its lease is long over. A read that waits for it then starts afresh, so
/// this is the most that read-ahead adds to a call's deadline.
const FETCH_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Blocks {
    /// By where they start. They do not overlap.
    parts: BTreeMap<u64, Part>,
    timekeepers: BTreeMap<GroupId, Arc<Timekeeper>>,
    pub(super) scouts: Scouts,
}

/// The bytes of a block that have not been recalled. A recall can leave a part on each side.
#[derive(Clone)]
pub(super) struct Part {
    range: Range<u64>,
    block: Arc<Block>,
    /// How many of its bytes readers have yet to take. With none it is *consumed*, and is kept only in case another reader
    /// wants it too. This is an estimate, which decides only when memory is given back.
    unread: u64,
}

struct Block {
    start: u64,
    /// Whether it is a [band](super::bands). Several ranks take a band's bytes in any order, so its end may be read first.
    is_band: bool,
    /// When its lease ends, by [`host::Host::uptime`].
    expires: Duration,
    /// `None` if the fetch failed. Dropping the last clone cancels the fetch.
    fetched: Shared<Task<Option<Fetched>>>,
    /// Its group's. `None` if this machine's own clock is enough.
    timekeeper: Option<Arc<Timekeeper>>,
    watch: Arc<Watch>,
    /// The first descriptor that waited for it, and whether another has too.
    first_waiter: OnceLock<u64>,
    is_hot: AtomicBool,
    _charge: Charge,
}

#[derive(Clone)]
struct Fetched {
    bytes: Bytes,
    /// The timekeeper's clocks before the lease was asked for.
    began: Option<Reading>,
}

/// Why a read cannot use its blocks.
pub(super) enum Miss {
    Unfetched,
    /// A timekeeper is silent, or says that a lease has run out.
    Untimed,
}

impl Blocks {
    pub(super) fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// The watch that they share. It ends with the last of them.
    pub(super) fn watch(&self) -> Option<Arc<Watch>> {
        self.parts.values().next().map(|part| part.block.watch.clone())
    }

    /// The first bytes from `start` on that no block has.
    pub(super) fn next_gap(&self, mut start: u64) -> Range<u64> {
        while let Some(part) = self.part_at(start) {
            start = part.range.end;
        }
        start..self.parts.range(start..).next().map_or(u64::MAX, |(&next, _)| next)
    }

    /// The end of the last block that starts before `offset`.
    pub(super) fn end_before(&self, offset: u64) -> u64 {
        self.parts.range(..offset).next_back().map_or(0, |(_, part)| part.range.end)
    }

    /// The parts that make up a read, if they are all here or on their way. A read checks the leases once, as it begins,
    /// because it need only see the writes that had completed by then.
    pub(super) fn take(&mut self, read: &Range<u64>, now: Duration) -> Option<Vec<Part>> {
        let (mut parts, mut next) = (Vec::new(), read.start);
        while next < read.end {
            let part = self.part_at(next).filter(|part| !part.has_expired(now))?;
            next = part.range.end;
            parts.push(part.clone());
        }
        // Not before all are found: a read that must fetch its second part still needs its first.
        for part in &mut parts {
            part.count_as_read(read);
            self.parts.get_mut(&part.range.start).expect("it has just been found").unread = part.unread;
        }
        Some(parts)
    }

    /// The part that holds all of a read, if its lease still runs.
    pub(super) fn holding(&self, read: &Range<u64>, now: Duration) -> Option<&Part> {
        self.part_at(read.start).filter(|part| read.end <= part.range.end && !part.has_expired(now))
    }

    /// Drops these bytes, whether they are here or on their way.
    pub(super) fn evict(&mut self, range: &Range<u64>) {
        self.scouts.forget(range);
        while !range.is_empty()
            && let Some((&start, _)) =
                self.parts.range(..range.end).next_back().filter(|it| it.1.range.end > range.start)
        {
            let part = self.parts.remove(&start).expect("it has just been found");
            for rest in
                [start..range.start, range.end..part.range.end].into_iter().filter(|it| !it.is_empty())
            {
                let unread = part.unread.min(rest.end - rest.start);
                self.parts.insert(rest.start, Part { range: rest, unread, ..part.clone() });
            }
        }
    }

    /// Drops the blocks whose leases have run out, and the consumed ones, except for the newest `spare` bytes of those.
    pub(super) fn tidy(&mut self, now: Duration, mut spare: u64) {
        self.scouts.tidy(now);
        self.parts.retain(|_, part| !part.has_expired(now));
        let consumed = self.parts.values().filter(|part| part.is_consumed());
        let mut consumed =
            Vec::from_iter(consumed.map(|part| (part.block.expires, part.range.start, part.range.end)));
        consumed.sort_unstable();
        for (_, start, end) in consumed.into_iter().rev() {
            spare = spare.saturating_sub(end - start);
            if spare == 0 {
                self.parts.remove(&start);
            }
        }
    }

    /// Drops these parts' timekeepers, and every block that rests on one of them.
    pub(super) fn dismiss_timekeepers_of(&mut self, failed: &[Part]) {
        let has_failed = |keeper: &Arc<Timekeeper>| {
            failed.iter().flat_map(|part| &part.block.timekeeper).any(|it| Arc::ptr_eq(it, keeper))
        };
        self.timekeepers.retain(|_, keeper| !has_failed(keeper));
        self.parts.retain(|_, part| !part.block.timekeeper.iter().any(has_failed));
    }

    /// Starts to fetch bytes of one chunk that no block has. `None` if there is no memory, or too few servers to keep the time.
    pub(super) fn fetch(
        &mut self,
        file: &File,
        watch: Arc<Watch>,
        window: &Charge,
        range: Range<u64>,
        is_band: bool,
        has_large_calls: bool,
    ) -> Option<()> {
        let (servers, start, length) = (file.servers(), range.start, (range.end - range.start) as usize);
        let charge = window.try_add(length)?;
        let mut buffer = charge.buffer();
        let timekeeper = match servers.options().trusts_clocks {
            true => None,
            false => {
                Some(self.timekeeper_of(servers, file.layout().piece_at(start).group, has_large_calls)?)
            }
        };
        let chunk = file.layout().chunk_at(start).start;
        let scout = self.scouts.of(chunk);
        let expires = servers.host().uptime() + READER_TERM;
        let (file, keeper) = (file.without_descriptor().watched(watch.clone()), timekeeper.clone());
        let fetch = Box::pin(async move {
            let began =
                if let Some(keeper) = &keeper { Some(Box::pin(keeper.lately()).await?) } else { None };
            let reading = async {
                let learnt = OptionFuture::from(scout).await;
                file.read_block(start..range.end, learnt.as_ref().and_then(|it| it.get(&chunk)), &mut buffer)
                    .await
            };
            let is_whole = timeout(FETCH_TIME_MAX, reading).await;
            let log = |error: &Error| tracing::debug!(%error, file = %file.id(), "cannot read ahead");
            let is_whole = is_whole.unwrap_or(Err(Error::Unavailable)).inspect_err(log).ok()?;
            let is_timed = keeper.iter().all(|it| it.is_seated(file.servers()));
            (is_whole && is_timed).then(|| Fetched { bytes: Bytes::from_owner(buffer), began })
        });
        let fetch = servers.host().spawn(expendable::run(fetch).map(Option::flatten));
        let block = Arc::new(Block {
            start,
            is_band,
            expires,
            fetched: fetch.shared(),
            timekeeper,
            watch,
            first_waiter: OnceLock::new(),
            is_hot: false.into(),
            _charge: charge,
        });
        self.parts.insert(start, Part { range, block, unread: length as u64 });
        Some(())
    }

    fn part_at(&self, offset: u64) -> Option<&Part> {
        self.parts.range(..=offset).next_back().map(|(_, part)| part).filter(|part| part.range.end > offset)
    }

    fn timekeeper_of(
        &mut self,
        servers: &Servers,
        group: GroupId,
        has_large_calls: bool,
    ) -> Option<Arc<Timekeeper>> {
        match self.timekeepers.entry(group) {
            Entry::Occupied(known) => Some(known.get().clone()),
            Entry::Vacant(new) => {
                Some(new.insert(Arc::new(Timekeeper::choose(servers, group, has_large_calls)?)).clone())
            }
        }
    }
}

impl Part {
    pub(super) fn is_consumed(&self) -> bool {
        self.unread == 0
    }

    pub(super) fn is_band(&self) -> bool {
        self.block.is_band
    }

    /// Notes that a descriptor is about to take its bytes.
    pub(super) fn note_waiter(&self, descriptor: u64) {
        if !self.is_band() && *self.block.first_waiter.get_or_init(|| descriptor) != descriptor {
            self.block.is_hot.store(true, Relaxed);
        }
    }

    /// Whether several descriptors have wanted its block, as when every rank reads one input file.
    pub(super) fn is_hot(&self) -> bool {
        self.block.is_hot.load(Relaxed)
    }

    pub(super) fn end(&self) -> u64 {
        self.range.end
    }

    fn count_as_read(&mut self, read: &Range<u64>) {
        if self.is_band() {
            let taken = self.range.end.min(read.end) - self.range.start.max(read.start);
            self.unread = self.unread.saturating_sub(taken);
        } else if self.range.end <= read.end {
            self.unread = 0;
        }
    }

    fn has_expired(&self, now: Duration) -> bool {
        now >= self.block.expires && !sabotaged(Sabotage::ReadAfterLease)
    }

    /// Its share of a read, if that needs no wait.
    pub(super) fn at_once(&self, read: &Range<u64>) -> Option<Bytes> {
        Some(self.share_of(read, self.block.fetched.peek()?.as_ref().filter(|it| it.began.is_none())?))
    }

    fn share_of(&self, read: &Range<u64>, fetched: &Fetched) -> Bytes {
        let within =
            |offset: u64| (offset.clamp(self.range.start, self.range.end) - self.block.start) as usize;
        fetched.bytes.slice(within(read.start)..within(read.end))
    }
}

/// The bytes of a read, from [`Blocks::take`].
pub(super) async fn bytes(parts: &[Part], read: &Range<u64>) -> Result<Vec<Bytes>, Miss> {
    match parts.iter().map(|part| part.at_once(read)).collect() {
        None => Box::pin(await_bytes(parts, read)).await,
        Some(bytes) => Ok(bytes),
    }
}

async fn await_bytes(parts: &[Part], read: &Range<u64>) -> Result<Vec<Bytes>, Miss> {
    let keepers = || parts.iter().flat_map(|part| &part.block.timekeeper);
    let asked = BTreeMap::from_iter(keepers().map(|it| (it.group(), it)));
    let fetches = || join_all(parts.iter().map(|part| part.block.fetched.clone()));
    let now =
        join_all(asked.into_iter().map(|(group, it)| it.now(fetches()).map(move |now| Some((group, now?)))));
    let timer = keepers().next().map(|_| Stage::ReadConfirm.begin());
    let now = now.await;
    drop(timer);
    let fetched = match fetches().now_or_never() {
        Some(fetched) => fetched,
        None => {
            let _timer = Stage::BlockWait.begin();
            fetches().await
        }
    };
    let now = now.into_iter().collect::<Option<BTreeMap<_, _>>>().ok_or(Miss::Untimed)?;
    let mut shares = Vec::with_capacity(parts.len());
    for (part, fetched) in parts.iter().zip(fetched) {
        let fetched = fetched.ok_or(Miss::Unfetched)?;
        if let Some((keeper, began)) = part.block.timekeeper.as_ref().zip(fetched.began.as_ref())
            && !keeper.confirms(began, &now[&keeper.group()]).await
        {
            return Err(Miss::Untimed);
        }
        shares.push(part.share_of(read, &fetched));
    }
    Ok(shares)
}
