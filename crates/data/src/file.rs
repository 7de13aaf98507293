//! An open file: cuts calls into records, and knows where the file ends. Only its read-ahead holds data.

pub(crate) mod claim;
pub(crate) mod closed;
pub(crate) mod end;
pub(crate) mod filling;
mod lost_end;
mod publish;
pub(crate) mod takeover;
pub(crate) mod thaw;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use cue::Cue;
use futures::future::{OptionFuture, pending};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use layout::{Layout, MAX_FILE_SIZE, Piece, Stripe, Width};
use parking_lot::Mutex;
use protocol::allocation::WriterReport;
use protocol::history::Era;
use protocol::size::{Outline, Reach, Written};
use protocol::users::ROOT;
use protocol::{
    At, Epoch, FencingToken, FileId, Generation, GroupId, Sabotage, Timestamp, Truncation, Version, WriterId,
    sabotaged,
};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};
use tokio::time::{Instant, timeout_at};

use crate::changes::Moment;
use crate::claims_met::{ClaimsMet, LiveClaims};
use crate::fan_out::StatCount;
use crate::guard::{Change, Guard};
use crate::holders::Holders;
use crate::read::{self, Coverage, ReadOptions};
use crate::read_ahead::{ReadAhead, Reader};
use crate::round::Attempts;
use crate::size_query::Surveys;
use crate::watches::Watching;
use crate::width::{Announced, KnownWidth};
use crate::write::{BAR_GRACE, Draft, Pinned, Writer};
use crate::{Error, LayoutCheck, Liveness, Result, Servers, Turn, Watch, WriteOrder};
use link::deadline::timeout_awake;
use link::peer::READER;

/// How many chunks of one large call are under way at a time, and how many bytes at most.
const PIPELINE: usize = 8;
const PIPELINE_BYTES: usize = 64 << 20;

/// How long [`File::outlast_changes`] waits for a write that may never land, or never be settled. A seat that changes
/// hands holds up a live write for about half as long.
const LANDING_TIMEOUT: Duration = Duration::from_secs(5);

/// Gives an empty buffer with room for so many bytes.
type Allocate<'a> = &'a dyn Fn(usize) -> BytesMut;

/// A file's size and the time of its last write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Measure {
    /// Covers every write that had returned when it was asked for.
    pub size: u64,
    /// Its highest stamp, which is zero if it has not been written since its last truncate: see [`protocol::file_time`].
    pub written: Timestamp,
    /// At least the bytes that are not in holes, if that is known.
    pub allocated: Option<u64>,
    /// The last truncate that the servers knew of, if they were asked.
    pub generation: Generation,
}

impl From<Outline> for Measure {
    fn from(outline: Outline) -> Self {
        Self {
            size: outline.reach.end,
            written: outline.written,
            allocated: None,
            generation: outline.reach.generation,
        }
    }
}

/// A cheap handle on an open file. It sends nothing to the metadata service.
#[derive(Clone)]
pub struct File {
    shared: Arc<Shared>,
    guard: Option<Arc<dyn Guard>>,
    /// Only a descriptor reads ahead. A guest has none.
    reader: Option<Arc<Reader>>,
    /// The uid whose share of the servers its calls count against.
    user: u32,
    /// What its reads are made under. It then has no `reader`.
    watch: Option<Arc<Watch>>,
    /// See [`Self::for_sole_writer`].
    sole: Option<Arc<OwnedRwLockWriteGuard<()>>>,
    /// See [`protocol::store::Write::is_write_back`].
    is_write_back: bool,
}

struct Shared {
    servers: Servers,
    id: FileId,
    layout: Layout,
    layout_check: LayoutCheck,
    writer: Writer,
    /// The file's highest [`FencingToken`] that the client's lease is known to have outlasted.
    token: AtomicU64,
    /// How many changes have begun and not succeeded. A guest's never count as succeeded.
    unfinished: AtomicU64,
    /// See [`File::no_room`].
    no_room: Arc<tokio::sync::Notify>,
    width: KnownWidth,
    /// A write-back waits for no watcher, whose eviction may be waiting for it. Other writes cannot rely on what it has
    /// announced, because they may pass the end before that is watched in the new groups.
    write_back_width: KnownWidth,
    /// See [`ReadOptions::expects_small_records`].
    has_small_records: AtomicBool,
    habits: crate::narrow::Habits,
    /// The latest size seen. Within its generation the file never gets shorter.
    reach: Mutex<Reach>,
    /// The reach of the last write that was waited for in vain. Its staged fragments can stay for long.
    unreached: Mutex<Option<Reach>>,
    /// The file's records from before these epochs are decided for good.
    settled_before: Mutex<BTreeMap<GroupId, Epoch>>,
    /// The epochs for which that was last waited for in vain.
    unsettled: Mutex<Vec<At>>,
    /// For each route, so that a read never waits for a proxy.
    surveys: [Surveys<Surveyed>; 2],
    /// The generation in which the file has proved too large for a `stat` to count its data.
    uncountable_in: Mutex<Option<Generation>>,
    /// See [`File::doubtful_data`].
    doubtful_data: Mutex<Option<u64>>,
    read_ahead: Arc<ReadAhead>,
    /// Each record that is under way shares it.
    writing: Arc<RwLock<()>>,
    /// Whether a process has been given a capability to write.
    has_guests: AtomicBool,
    /// See [`File::sync_changes`].
    needed_sync: AtomicU64,
    /// No [merge](File::merge) is tried before then.
    merges_resume: Mutex<Option<Instant>>,
    /// What every survey is made under: see [`Watch::follow_end`].
    end_watch: Mutex<Weak<Watch>>,
}

/// Whether a piece goes on with an append whose earlier pieces, in the same turn, have reached so far.
#[derive(Clone, Copy, Debug)]
pub enum Sequel {
    /// It begins an append, and goes to the end.
    No,
    /// It may. It is written only if the file still ends there, where it belongs in either case.
    IfAtEnd(Reach),
    /// It does, and goes there unless it would replace a write that has come since. A truncate that came between two pieces is
    /// ordered after the whole append. So this would lose the bytes of a call that began after that truncate.
    Surely(Reach),
    /// It may be a plain write at this offset. It is written there if that is the end, or perhaps if it lies in a hole.
    IfVacant {
        /// Where it belongs if it is a plain write.
        offset: u64,
        /// Whether a hole will do.
        is_hole_enough: bool,
    },
}

/// What a survey has found.
#[derive(Clone, Copy, Default)]
struct Surveyed {
    stored: Outline,
    /// See [`Measure::allocated`].
    allocated: Option<u64>,
    /// How far open claims take the size, if that is further: see [`Servers::survey_past_claims`]. It is never remembered.
    claimed: Option<Reach>,
}

/// How a survey reaches the groups.
#[derive(Clone, Copy)]
enum Route {
    Direct,
    /// For `stat`. It goes through a proxy if the file is very wide, and otherwise counts the data of a small one.
    ByProxy,
}

impl File {
    /// Opens a file whose groups `servers` has learnt. Its writes will be dated later than `after`.
    pub fn new(
        servers: &Servers,
        id: FileId,
        layout: Layout,
        layout_check: LayoutCheck,
        generation: Generation,
        after: Timestamp,
    ) -> Self {
        let shared = Shared {
            servers: servers.clone(),
            id,
            layout,
            layout_check,
            writer: Writer::new(id, WriterId(servers.host().random().into()), generation, after),
            token: AtomicU64::default(),
            unfinished: AtomicU64::default(),
            no_room: Arc::default(),
            width: KnownWidth::default(),
            write_back_width: KnownWidth::default(),
            has_small_records: AtomicBool::new(false),
            habits: Default::default(),
            reach: Mutex::default(),
            unreached: Mutex::default(),
            settled_before: Mutex::default(),
            unsettled: Mutex::default(),
            surveys: Default::default(),
            uncountable_in: Mutex::default(),
            doubtful_data: Mutex::default(),
            read_ahead: Arc::default(),
            writing: Arc::default(),
            needed_sync: 0.into(),
            has_guests: AtomicBool::new(false),
            merges_resume: Mutex::default(),
            end_watch: Mutex::default(),
        };
        if let Some((generation, stamp)) = servers.rewinds().stamp_of(id) {
            shared.writer.note_stamp(generation, stamp);
        }
        Self {
            shared: Arc::new(shared),
            guard: None,
            reader: None,
            user: ROOT,
            watch: None,
            sole: None,
            is_write_back: false,
        }
    }

    /// The same file, with its calls counted against this user's share of the servers.
    pub fn for_user(self, user: u32) -> Self {
        Self { user, ..self }
    }

    /// The same file, for a descriptor whose I/O must stop when its locks are lost.
    pub fn guarded(&self, guard: Arc<dyn Guard>) -> Self {
        let reader = Some(Arc::new(self.shared.read_ahead.new_reader()));
        Self {
            shared: self.shared.clone(),
            guard: Some(guard),
            reader,
            user: self.user,
            watch: None,
            sole: None,
            is_write_back: false,
        }
    }

    /// The same file and user, for background work that must not keep the descriptor open.
    pub fn without_descriptor(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            guard: None,
            reader: None,
            user: self.user,
            watch: None,
            sole: None,
            is_write_back: false,
        }
    }

    /// The same descriptor, with every read made at the servers and under this watch.
    pub fn watched(&self, watch: Arc<Watch>) -> Self {
        Self { reader: None, watch: Some(watch), ..self.clone() }
    }

    /// The same descriptor, with writes that do not wait for other nodes' mappings.
    pub fn for_write_back(&self, guard: Arc<dyn Guard>) -> Self {
        Self { is_write_back: true, guard: Some(guard), ..self.clone() }
    }

    /// The same descriptor, beside which this client makes no other write to the file. `None` if one is stuck, or a guest may
    /// be making one.
    pub async fn for_sole_writer(&self, patience: Duration) -> Option<Self> {
        let sole =
            timeout_at(Instant::now() + patience, self.shared.writing.clone().write_owned()).await.ok()?;
        (!self.shared.has_guests.load(SeqCst)).then(|| Self {
            reader: None,
            sole: Some(Arc::new(sole)),
            ..self.clone()
        })
    }

    pub(crate) fn merges_resume(&self) -> &Mutex<Option<Instant>> {
        &self.shared.merges_resume
    }

    pub(crate) fn versions(&self) -> &Writer {
        &self.shared.writer
    }

    /// The servers that hold it.
    pub fn servers(&self) -> &Servers {
        &self.shared.servers
    }

    /// The uid whose share of the servers its calls count against.
    pub fn user(&self) -> u32 {
        self.user
    }

    /// See [`ReadOptions::expects_small_records`].
    pub(crate) fn has_small_records(&self) -> bool {
        self.shared.has_small_records.load(SeqCst)
    }

    /// The latest size seen, which may be out of date.
    pub(crate) fn known_size(&self) -> u64 {
        self.shared.reach.lock().end
    }

    /// The file reaches at least this far, unless it has been truncated since. This counts its own writes too.
    pub fn known_reach(&self) -> Reach {
        let (reach, (generation, _)) = (self.shared.writer.reach(), self.learnt());
        reach.max(Reach { generation, end: 0 })
    }

    /// Now. It counts every truncate that a read has met.
    pub fn moment(&self) -> Moment {
        let generation = self.shared.reach.lock().generation.max(self.known_reach().generation);
        let servers = self.servers();
        let (time, uptime) = (servers.is_clock_checked().then(|| servers.now()), servers.host().uptime());
        Moment { generation, counter: self.shared.writer.counter(servers), time, uptime }
    }

    /// Takes note of a truncate or a new mtime, which spares the next write its second round.
    pub fn learn(&self, generation: Generation, after: Timestamp) {
        self.shared.writer.learn(generation, after);
    }

    /// What it has learnt so far: see [`Self::learn`].
    pub fn learnt(&self) -> (Generation, Timestamp) {
        self.shared.writer.learnt()
    }

    /// The stamp for a write that is buffered now. Only this client's `stat` shows it, and the record gets one of its own.
    pub fn draw_stamp(&self) -> Timestamp {
        let (writer, (generation, _)) = (&self.shared.writer, self.learnt());
        writer.next_stamp(self.servers(), generation)
    }

    /// Takes note of a fencing token that its writes are allowed to carry.
    pub fn learn_token(&self, token: FencingToken) {
        self.shared.token.fetch_max(token.0, SeqCst);
    }

    /// The fencing token that its writes carry.
    pub fn token(&self) -> FencingToken {
        FencingToken(self.shared.token.load(SeqCst))
    }

    /// The token for the next attempt at a record, whose members may have `named` a higher one than the last attempt had.
    async fn admit_token(&self, named: Option<FencingToken>) -> Result<FencingToken> {
        let known = self.token();
        let token = known.max(named.unwrap_or_default());
        let may_be_fenced = token > FencingToken::default() || self.servers().era() > Era::default();
        match &self.guard {
            Some(guard) if may_be_fenced => guard.admit_token(token).await?,
            // Only its mount can tell whether a guest has been fenced.
            None if token > known && self.servers().cap_cache().is_some() => return Err(Error::Denied),
            _ => {}
        }
        if token > known {
            self.learn_token(token);
        }
        Ok(token)
    }

    /// The latest era in which its layout is known to be right. `None` from a restore until its next use.
    pub fn era(&self) -> Option<Era> {
        self.shared.layout_check.current_era()
    }

    /// Whether the metadata has been restored since it was opened.
    pub fn predates_restore(&self) -> bool {
        self.shared.layout_check.predates_restore()
    }

    /// The bytes of this client's records that have met other records since the last call. It is only for reports.
    pub fn take_overwritten(&self) -> u64 {
        self.shared.writer.overwritten.swap(0, std::sync::atomic::Ordering::Relaxed)
    }

    /// The file's id.
    pub fn id(&self) -> FileId {
        self.shared.id
    }

    /// Where its bytes are.
    pub fn layout(&self) -> &Layout {
        &self.shared.layout
    }

    /// Writes `bytes`. When it returns they are on disk, and survive the loss of any one server.
    ///
    /// The bytes are encoded before this returns its future, which therefore does not borrow them.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> impl Future<Output = Result<()>> + Send + use<> {
        let mut order = WriteOrder::default();
        let draft = |piece: Piece| {
            let turn = order.next(piece.in_file());
            self.draft(&piece, part(bytes, offset, &piece), &BytesMut::with_capacity, turn)
        };
        self.store_all(
            span(offset, bytes.len()).map(|span| self.shared.layout.pieces(span).map(draft).collect()),
        )
    }

    /// Like [`Self::write`], for one record of a larger call, with its fragments in memory of the caller's.
    /// The bytes must lie in one chunk, and there must be some.
    pub fn write_in(
        &self,
        offset: u64,
        bytes: &[u8],
        allocate: Allocate,
        turn: Turn,
    ) -> impl Future<Output = Result<()>> + Send + use<> {
        self.store_all(span(offset, bytes.len()).map(|span| {
            let piece =
                self.shared.layout.pieces(span.clone()).next().filter(|piece| piece.in_file() == span);
            vec![self.draft(&piece.expect("the bytes are one record"), bytes, allocate, turn)]
        }))
    }

    fn store_all(&self, drafts: Result<Vec<Draft>>) -> impl Future<Output = Result<()>> + Send + use<> {
        let (file, change) = (self.clone(), self.begin_change());
        async move {
            let change = change?;
            let stores = drafts?.into_iter().map(|draft| file.store(draft, change.as_ref()));
            FuturesUnordered::from_iter(stores).try_collect::<()>().await?;
            file.conclude(change);
            Ok(())
        }
    }

    /// Like [`Self::write`], for any number of bytes: they are encoded and sent a few chunks at a time.
    pub async fn write_all(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.write_pinned(offset, bytes, None, None).await
    }

    /// The same, but it never makes the file longer than `reach`, which must have just been measured. Like an append, it counts as
    /// earlier than any truncate since then. It stops once the lease of `under` has lapsed.
    pub async fn write_within(
        &self,
        reach: Reach,
        offset: u64,
        bytes: &[u8],
        under: Option<Change>,
    ) -> Result<()> {
        let (generation, length) =
            (reach.generation, reach.end.saturating_sub(offset).min(bytes.len() as u64));
        let pinned = Arc::new(Pinned::to(generation, Instant::now()));
        self.write_pinned(offset, &bytes[..length as usize], Some(&pinned), under).await
    }

    /// Writes at the end of the file, and returns that offset. The caller must keep other appends out.
    ///
    /// The records stay in the generation that was measured. So a truncate that comes between the two steps is ordered
    /// after the append, and cuts it off. If they moved on, they would lie beyond the new end, after a hole.
    ///
    /// If only a silent holder's claim takes the file so far, it waits: see [`lost_end`].
    ///
    /// `None` if nothing was written, because the end is not where [`Sequel::IfAtEnd`] has it, or because another's bytes are
    /// where [`Sequel::Surely`] would put these.
    pub async fn write_at_end(&self, bytes: &[u8], sequel: Sequel, began: Instant) -> Result<Option<Reach>> {
        loop {
            let now = self.reach_past_bars().await?;
            let start @ Reach { generation, end } = match sequel {
                Sequel::No => now,
                Sequel::IfAtEnd(start) if start == now => start,
                Sequel::Surely(start) if now.end <= start.end => start,
                Sequel::Surely(start) if Box::pin(self.is_vacant(start, bytes.len())).await? => start,
                Sequel::IfVacant { offset, .. } if offset == now.end => now,
                Sequel::IfVacant { offset: end, is_hole_enough: true }
                    if end < now.end
                        && Box::pin(self.is_vacant(Reach { end, ..now }, bytes.len())).await? =>
                {
                    Reach { end, ..now }
                }
                Sequel::IfAtEnd(_) | Sequel::Surely(_) | Sequel::IfVacant { .. } => return Ok(None),
            };
            if start == now && self.known_reach() < now && !Box::pin(self.give_up_on_holders(now)).await? {
                continue;
            }
            let sent_records = usize::from(matches!(sequel, Sequel::Surely(_))).into();
            let pinned = Arc::new(Pinned { sent_records, ..Pinned::to(generation, began) });
            match self.write_pinned(end, bytes, Some(&pinned), None).await {
                Err(Error::Overtaken) if Box::pin(self.cut_off_in(end)).await? > generation => {
                    return Ok(Some(start));
                }
                // What no member has stored as a record never takes effect, so the append can start over.
                Err(Error::Overtaken) if pinned.sent_records.load(SeqCst) == 0 => {}
                outcome => return outcome.map(|()| Some(start)),
            }
        }
    }

    /// Whether this many bytes, written at `start` and in its generation, would replace none.
    async fn is_vacant(&self, start: Reach, length: usize) -> Result<bool> {
        let found = self.without_descriptor().read_pieces(start.end, &mut vec![0; length]).await?;
        Ok(found.records == 0 || self.cut_off_in(start.end).await? > start.generation)
    }

    pub(crate) async fn write_pinned(
        &self,
        offset: u64,
        bytes: &[u8],
        pinned: Option<&Arc<Pinned>>,
        under: Option<Change>,
    ) -> Result<()> {
        let span = span(offset, bytes.len())?;
        let change = match (self.begin_change()?, under) {
            (Some(own), Some(under)) if own.lease() != under.lease() => {
                return Err(protocol::namespace::Refusal::Lapsed.into());
            }
            (own, under) => own.or(under),
        };
        let pieces = Vec::from_iter(self.shared.layout.pieces(span)).into_iter();
        let turns = stream::unfold((pieces, WriteOrder::default()), |(mut pieces, mut order)| async move {
            let piece = pieces.next()?;
            order.look(self, piece.in_file().start, pieces.len() + 1).await;
            let turn = order.next(piece.in_file());
            Some((Ok((piece, turn)), (pieces, order)))
        });
        turns
            .try_for_each_concurrent(self.pipeline(offset + bytes.len() as u64), |(piece, turn)| {
                let draft = self.draft(&piece, part(bytes, offset, &piece), &BytesMut::with_capacity, turn);
                self.store(Draft { pinned: pinned.cloned(), ..draft }, change.as_ref())
            })
            .await?;
        self.conclude(change);
        Ok(())
    }

    /// Makes the file at least `size` long, and changes no byte.
    pub async fn extend(&self, size: u64) -> Result<()> {
        self.extend_from(size).await.map(drop)
    }

    /// The same, and returns how far the file reached before.
    pub async fn extend_from(&self, size: u64) -> Result<Reach> {
        if size > MAX_FILE_SIZE {
            return Err(Error::TooLarge);
        }
        let change = self.begin_change()?;
        let before = self.reach_past_bars().await?;
        // A size that only a silent holder's claim gives may shrink again.
        if before.end >= size && self.known_reach().end >= size {
            self.conclude(change);
            return Ok(before);
        }
        let mut piece = self.shared.layout.piece_at(size - 1);
        piece.range = piece.range.end + 1..piece.range.end + 1;
        let turn = WriteOrder::default().next(size..size);
        self.store(self.draft(&piece, &[], &BytesMut::with_capacity, turn), change.as_ref()).await?;
        self.conclude(change);
        Ok(before)
    }

    /// The size, for a change that depends on it. No truncate whose caller had gone before this call can still alter it.
    async fn reach_past_bars(&self) -> Result<Reach> {
        let Shared { servers, id, layout, .. } = &*self.shared;
        let unbarred = READER.scope(self.user, servers.outlast_bars(*id, layout.first_group())).boxed();
        let (generation, mut outline) = futures::try_join!(unbarred, self.survey().boxed())?;
        let catch_up = async {
            let mut attempts = Attempts::default();
            while outline.generation < generation {
                attempts.pause(&self.shared.servers).await;
                outline = self.survey().await?;
            }
            Ok(outline.reach)
        };
        servers.in_time(catch_up.boxed()).await
    }

    /// Waits for the changes that are under way, and could alter the size. If it returns true, the file has no bytes to
    /// gain or lose beyond its end from any change that had failed, or whose caller had died, before this call.
    pub async fn outlast_changes(&self) -> Result<bool> {
        let Shared { servers, unreached, .. } = &*self.shared;
        let finding = servers.in_time(READER.scope(self.user, self.settled_frontier()).boxed());
        let (frontier, mut reach) = futures::try_join!(finding, self.reach_past_bars().boxed())?;
        let Some(frontier) = frontier else { return Ok(false) };
        let (began, mut attempts) = (Instant::now(), Attempts::default());
        while reach < frontier {
            if began.elapsed() > LANDING_TIMEOUT || *unreached.lock() == Some(frontier) {
                *unreached.lock() = Some(frontier);
                return Ok(false);
            }
            attempts.pause(&self.shared.servers).await;
            reach = self.survey().await?.reach;
        }
        Ok(true)
    }

    /// No write whose caller had gone before this call takes the file beyond the result. `None` if that cannot be told.
    ///
    /// A record of an earlier epoch may have left no trace on the members that answer, and yet be filled in later. So those
    /// epochs are settled first, as in a fence. That ends no epoch, and holds up no writer.
    async fn settled_frontier(&self) -> Result<Option<Reach>> {
        let Shared { servers, id, layout, settled_before, unsettled, .. } = &*self.shared;
        let mut limit = None;
        loop {
            let settled = settled_before.lock().clone();
            let (frontier, mut epochs) = servers.frontier(*id, layout).await?;
            epochs.retain(|at| at.epoch > settled.get(&at.group).copied().unwrap_or(Epoch::FIRST));
            if epochs.is_empty() {
                return Ok(frontier);
            }
            let earlier = Vec::from_iter(epochs.iter().map(|at| (at.group, *id, Epoch(at.epoch.0 - 1))));
            let limit = *limit.get_or_insert_with(|| Instant::now() + LANDING_TIMEOUT);
            if *unsettled.lock() == epochs
                || !matches!(timeout_at(limit, servers.await_settled(&earlier).boxed()).await, Ok(Ok(_)))
            {
                *unsettled.lock() = epochs;
                return Ok(None);
            }
            settled_before.lock().extend(epochs.iter().map(|at| (at.group, at.epoch)));
        }
    }

    /// Every write that has returned is on disk already. See [`Servers::sync`] for what this adds.
    pub async fn sync(&self) -> Result<()> {
        self.shared.servers.sync().boxed().await;
        Ok(())
    }

    /// Reads up to `len` bytes. Fewer come only at the end of the file.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.read_parts(offset, len).await.map(concat)
    }

    /// The same bytes in consecutive parts, which spares a copy if they lie in several blocks of read-ahead.
    pub async fn read_parts(&self, offset: u64, len: usize) -> Result<Vec<Bytes>> {
        if let Some(parts) = self.read_prefetched(offset, len).await? {
            return Ok(parts);
        }
        let mut bytes = vec![0; len];
        let read = Box::pin(self.read_from_servers(offset, &mut bytes)).await?;
        bytes.truncate(read);
        Ok(vec![bytes.into()])
    }

    /// Fills `out`, unless the file ends first. Returns how much was read.
    pub async fn read_into(&self, offset: u64, out: &mut [u8]) -> Result<usize> {
        let Some(parts) = self.read_prefetched(offset, out.len()).await? else {
            return self.read_from_servers(offset, out).await;
        };
        let mut rest = &mut *out;
        parts.iter().for_each(|part| rest.put_slice(part));
        Ok(out.len())
    }

    /// The bytes of a small read, if read-ahead has them and nothing must be waited for.
    pub fn read_at_once(&self, range: &Range<u64>) -> Option<Bytes> {
        let bytes = self.reader.as_ref()?.read_at_once(self, range)?;
        self.check_layout().now_or_never()?.ok()?;
        self.guard.as_ref()?.admit_read().now_or_never()?.ok().map(|()| bytes)
    }

    /// Exactly `len` bytes, if read-ahead has them.
    async fn read_prefetched(&self, offset: u64, len: usize) -> Result<Option<Vec<Bytes>>> {
        let Some(reader) = &self.reader else { return Ok(None) };
        let parts = reader.read(self, offset, len).await.transpose()?;
        if parts.is_some() {
            self.check_layout().await?;
        }
        if let (Some(_), Some(guard)) = (&parts, &self.guard) {
            guard.admit_read().await?;
        }
        Ok(parts)
    }

    /// Whether read-ahead should [learn the holders](Self::learn_holders) of the chunks that it comes to.
    pub(crate) fn has_displaced_records(&self) -> bool {
        self.shared.habits.displacement.is_likely() && !self.has_small_records()
    }

    /// See [`Servers::learn_holders`].
    pub(crate) async fn learn_holders(self, chunks: Vec<Piece>) -> BTreeMap<u64, Holders> {
        READER.scope(self.user, self.servers().learn_holders(self.id(), &chunks)).await
    }

    /// Reads a range of one chunk for read-ahead. Returns false if a read of it might fail, or find the end of the file.
    pub(crate) async fn read_block(
        &self,
        range: Range<u64>,
        holders: Option<&Holders>,
        out: &mut impl AsMut<[u8]>,
    ) -> Result<bool> {
        let known = *self.shared.reach.lock();
        let piece = self.layout().pieces(range.clone()).next().filter(|piece| piece.in_file() == range);
        let pieces = vec![(piece.expect("a block lies in one chunk"), out)];
        // Nobody has asked for these bytes yet, so they must not end another node's stream.
        let coverage = self.read_each(range, pieces, true, holders).await?;
        // A truncate need not reach a group that has no record of the file, so nothing would recall a hole there.
        let is_final = coverage.holes.is_none() || coverage.records > 0 && coverage.is_inside(known);
        Ok(is_final
            && coverage.claimed.is_empty()
            && coverage.unwritten.is_none()
            && coverage.suspect.is_none())
    }

    async fn read_from_servers(&self, offset: u64, out: &mut [u8]) -> Result<usize> {
        let mut end = offset.saturating_add(out.len() as u64).min(MAX_FILE_SIZE).max(offset);
        let mut known = *self.shared.reach.lock();
        let (mut attempts, mut has_measured) = (Attempts::default(), false);
        loop {
            let len = (end - offset) as usize;
            let survey = self.survey().shared();
            let reading = self.read_pieces(offset, &mut out[..len]);
            // A read that runs past the end of a small file will need its size, so it asks for both at once.
            let overruns = (1..end).contains(&known.end) && self.shared.width.seen() == Width::First;
            let coverage = if overruns { alongside(reading, survey.clone()).await? } else { reading.await? };
            if coverage.is_inside(known) || has_measured && coverage.is_still_inside(known) {
                self.refuse_suspect(&coverage, offset..end, out.len(), known)?;
                return coverage.unwritten.map_or(Ok(len), |span| Err(Error::Unwritten(span)));
            }
            attempts.pause(&self.shared.servers).await;
            (known, has_measured) = (survey.await?.reach, true);
            end = known.end.clamp(offset, end);
            if coverage.reaches(known) || sabotaged(Sabotage::SizeAfterLookup) {
                self.refuse_suspect(&coverage, offset..end, out.len(), known)?;
                return Ok((end - offset) as usize);
            }
        }
    }

    /// Fails a read of `wanted` bytes that has found `found`, if a write to them may be lost. A lost write may also have
    /// made the file longer, in any of its groups, so a read that runs past the end of the file fails too.
    fn refuse_suspect(
        &self,
        coverage: &Coverage,
        found: Range<u64>,
        wanted: usize,
        size: Reach,
    ) -> Result<()> {
        if let Some(span) = coverage.suspect.clone().filter(|span| span.start < found.end) {
            return Err(Error::Suspect(span.start));
        }
        match found.end - found.start < wanted as u64 && self.is_suspect_in(size.generation) {
            true => Err(Error::Suspect(found.end)),
            false => Ok(()),
        }
    }

    /// The size that `stat` shows for one that has just been measured. If that is suspect, it shows one byte more, which
    /// cannot be read. So a program that reads only as far as `stat` says, or does not open an empty file, gets the error.
    pub fn shown_size(&self, size: u64) -> u64 {
        size + u64::from(size < MAX_FILE_SIZE && self.is_suspect_in(self.shared.reach.lock().generation))
    }

    /// Fails a write that takes a [shown size](Self::shown_size) for the end of the file, and would leave a gap.
    async fn refuse_write_at_suspect_end(&self, offset: u64) -> Result<()> {
        let size = self.measure().await?.size;
        if offset > size && offset == self.shown_size(size) { Err(Error::Suspect(size)) } else { Ok(()) }
    }

    /// Whether a write must be [checked](Self::refuse_write_at_suspect_end) against the size.
    pub fn has_suspect_end(&self) -> bool {
        self.servers().suspects_size(&self.layout().groups, self.id(), self.learnt().0)
    }

    /// Whether any of its bytes, or its size, may be [suspect](protocol::suspicion).
    pub fn may_be_suspect(&self) -> bool {
        self.is_suspect_in(Generation::default())
    }

    fn is_suspect_in(&self, generation: Generation) -> bool {
        let Shared { servers, id, layout, width, .. } = &*self.shared;
        servers.suspects_size(&layout.groups, *id, generation)
            && servers.suspects_size(&layout.groups_within(width.seen()), *id, generation)
    }

    /// The generation that was begun by the last truncate to `offset` bytes or fewer.
    pub async fn cut_off_in(&self, offset: u64) -> Result<Generation> {
        Ok(self.without_descriptor().read_pieces(offset, &mut [0]).await?.cut_off_in)
    }

    /// Which writes a piece's bytes are from: see [`Coverage::origins`].
    pub async fn origins(&self, piece: &Piece) -> Result<Vec<(Range<u64>, Version)>> {
        Ok(self.read_with_origins(piece).await?.1.origins)
    }

    /// A piece's bytes, and the file offsets of its holes. It must lie within the size of a file that nobody changes.
    pub async fn read_with_holes(&self, piece: &Piece) -> Result<(Vec<u8>, Vec<Range<u64>>)> {
        match self.read_with_origins(piece).await? {
            (_, Coverage { suspect: Some(span), .. }) => Err(Error::Suspect(span.start)),
            (_, Coverage { unwritten: Some(span), .. }) => Err(Error::Unwritten(span)),
            (bytes, coverage) => Ok((bytes, coverage.each_hole)),
        }
    }

    pub(crate) async fn read_with_origins(&self, piece: &Piece) -> Result<(Vec<u8>, Coverage)> {
        let options = ReadOptions { lists_origins: true, ..ReadOptions::default() };
        let mut bytes = vec![0; piece.range.len()];
        let reading = read::read(self.servers(), self.id(), piece, options, &mut bytes);
        let coverage = READER.scope(self.user, reading).await?;
        self.check_layout().await.map(|()| (bytes, coverage))
    }

    /// Where the last `SEEK_DATA` has found data that another read quorum may take for a hole.
    pub(crate) fn doubtful_data(&self) -> &Mutex<Option<u64>> {
        &self.shared.doubtful_data
    }

    /// Whether this client is known to have stored this byte since the last truncate.
    pub fn has_written(&self, byte: u64) -> bool {
        let generation = self.learnt().0;
        self.shared.writer.runs.lock().overlaps(generation, byte..byte + 1)
    }

    /// What the versions of its records name as their writer.
    pub fn writer(&self) -> WriterId {
        self.shared.writer.id()
    }

    /// Takes note of a write that was dropped while its messages may still be on their way.
    pub fn note_abandoned(&self) {
        self.shared.writer.note_abandoned();
    }

    pub(crate) fn own_writes(&self) -> protocol::watch::OwnWrites {
        self.shared.writer.own_writes()
    }

    /// The size, as the storage servers have it now.
    pub async fn measure(&self) -> Result<Measure> {
        Ok(self.measure_of(self.survey().await?))
    }

    /// The same, with its generation.
    pub async fn measure_reach(&self) -> Result<Reach> {
        Ok(self.survey().await?.reach)
    }

    /// The same, but cheaper when many nodes ask at once. It is not for reads and writes: a proxy may have to ask
    /// the metadata service where the groups are.
    pub async fn measure_by_proxy(&self) -> Result<Measure> {
        let (outline, allocated) = self.survey_by(Route::ByProxy).await?;
        Ok(Measure { allocated, ..self.measure_of(outline) })
    }

    /// Takes what a survey has just returned.
    fn measure_of(&self, outline: Outline) -> Measure {
        // A survey asks only about the claims past the end, and this client's may lie before it.
        let written = outline.written.max(self.versions().last_buffered_in(outline.reach.generation));
        Measure { written, ..outline.into() }
    }

    /// The reach, under a watch that every later survey is made under too. An unwatched one could find a record absent
    /// after the last notice of it, and so take the cache's size back.
    pub(crate) async fn measure_watched(&self, watch: &Arc<Watch>) -> Result<Reach> {
        *self.shared.end_watch.lock() = Arc::downgrade(watch);
        Ok(self.survey().await?.reach)
    }

    /// The size. The watch is told of every later write and truncate.
    pub async fn size_under(&self, watch: &Watch) -> Result<u64> {
        let asking = READER.scope(self.user, self.ask_groups(Route::Direct, Some(watch), None));
        let (outline, claimed) = self.servers().in_time(asking).await?;
        Ok(claimed.unwrap_or(outline.reach).end)
    }

    fn pipeline(&self, call_end: u64) -> usize {
        let last = self.shared.layout.chunk_at(call_end.saturating_sub(1));
        PIPELINE.min(PIPELINE_BYTES / (last.end - last.start) as usize)
    }

    fn draft(&self, piece: &Piece, bytes: &[u8], allocate: Allocate, turn: Turn) -> Draft {
        let salt = self.shared.servers.host().random() as u32;
        let code = self.shared.habits.code_for(&self.shared.servers, &self.shared.layout, piece);
        let stripe = Stripe { code, chunk: piece.chunk, range: piece.range.clone(), salt };
        let _timer = timing::Stage::RecordEncode.begin();
        let fragments = stripe.encode_in(bytes, allocate);
        Draft {
            user: self.user,
            group: piece.group,
            fragments,
            stripe,
            held_back: Default::default(),
            pinned: None,
            needs_wide: false.into(),
            turn,
        }
    }

    /// Has the first group note that the file may reach as far as `end`, unless this client has done so already.
    pub async fn widen(&self, end: u64) -> Result<()> {
        let Shared { servers, id, layout, .. } = &*self.shared;
        let (wanted, width) = (layout.width_for(end), self.own_width());
        let announce = async {
            let _turn = width.turn.lock().await;
            if wanted > width.announced().0 {
                let known = servers.widen(*id, layout.first_group(), wanted, self.is_write_back).await?;
                // The new groups may not have been sent the token either.
                self.admit_token(Some(known.token)).await?;
                self.learn_width(wanted, known.cut.filter(|_| !sabotaged(Sabotage::WidenPastCut)));
            }
            Ok(())
        };
        timeout_awake(servers.options().deadline + BAR_GRACE, announce)
            .await
            .unwrap_or(Err(Error::Unavailable))
    }

    /// Takes note of a width that this client, or a guest's mount, has announced, and of the cut that it then heard of.
    pub fn learn_width(&self, width: Width, cut: Option<Truncation>) {
        cut.into_iter().for_each(|cut| self.learn(cut.generation, Timestamp::default()));
        self.shared.width.note_seen(width);
        self.shared.write_back_width.note_announced((width, cut));
        self.own_width().note_announced((width, cut));
    }

    fn own_width(&self) -> &KnownWidth {
        if self.is_write_back { &self.shared.write_back_width } else { &self.shared.width }
    }

    /// Whether an append's record has been cut off by a truncate that came before the file was widened over it.
    ///
    /// The record's group gets only the newest of those cuts. For example, the file is emptied and then lengthened, and
    /// the second cut alone would leave the record standing. The first group has them all.
    async fn is_under_missed_cut(&self, draft: &Draft) -> Result<bool> {
        let Some((pinned, cut)) = draft.pinned.as_ref().zip(self.announced_width().1) else {
            return Ok(false);
        };
        let first = self.layout().piece_at(0);
        if cut.generation <= pinned.generation || draft.group == first.group {
            return Ok(false);
        }
        let chunk = layout::Chunk { start: draft.stripe.chunk.start, ..first.chunk };
        let (piece, byte) = (Piece { chunk, range: 0..1, ..first }, &mut [0]);
        let reading = read::read(self.servers(), self.id(), &piece, ReadOptions::default(), byte);
        Ok(READER.scope(self.user, reading).await?.cut_off_in > pinned.generation)
    }

    /// The width that this client's writes may rely on, and the newest cut when that was announced.
    pub fn announced_width(&self) -> Announced {
        self.own_width().announced()
    }

    fn begin_change(&self) -> Result<Option<Change>> {
        self.shared.unfinished.fetch_add(1, SeqCst);
        self.guard.as_ref().map_or(Ok(None), |guard| guard.begin_change())
    }

    fn conclude(&self, change: Option<Change>) {
        change.into_iter().for_each(|change| change.conclude());
        self.shared.unfinished.fetch_sub(1, SeqCst);
    }

    /// Takes note that a guest may write the file, unseen by this client.
    pub fn note_guest(&self) {
        self.shared.has_guests.store(true, SeqCst);
        self.shared.unfinished.fetch_add(1, SeqCst);
    }

    /// Covers all that this client has written. `None` if a write has failed or is under way, and so may still land.
    pub fn all_written(&self) -> Option<WriterReport> {
        let is_at_rest = self.shared.unfinished.load(SeqCst) == 0;
        is_at_rest.then(|| {
            let written = Written { reach: self.known_reach(), stamp: self.learnt().1 };
            WriterReport {
                written,
                footprint: self.shared.writer.runs.lock().footprint(written.reach.generation),
            }
        })
    }

    /// Takes note of a size and a stamp that the file has had.
    pub fn note_size(&self, Written { reach, stamp }: Written) {
        self.shared.writer.note_reach(reach);
        self.shared.writer.note_stamp(reach.generation, stamp);
        let mut known = self.shared.reach.lock();
        *known = reach.max(*known);
    }

    async fn store(&self, draft: Draft, change: Option<&Change>) -> Result<()> {
        let Shared { servers, id, layout, layout_check, writer, read_ahead, .. } = &*self.shared;
        let (draft, Stripe { chunk, range, .. }) = (&draft, &draft.stripe);
        let _writing =
            read_ahead.begin_write(chunk.start + u64::from(range.start)..chunk.start + u64::from(range.end));
        let timer = timing::Stage::RecordTurn.begin();
        // Each record has a deadline of its own, which begins with its turn.
        draft.turn.wait(writer.learnt().0, writer.reach()).await;
        let end = draft.stripe.chunk.start + u64::from(draft.stripe.range.end);
        if layout.width_for(end) > self.announced_width().0 {
            Box::pin(self.widen(end)).await?;
        }
        draft.held_back.lock().cut = self.announced_width().1;
        draft.held_back.lock().is_write_back = self.is_write_back;
        if draft.pinned.is_some() && Box::pin(self.is_under_missed_cut(draft)).await? {
            draft.turn.pass_on();
            return Ok(());
        }
        let write = async {
            let _writing = OptionFuture::from(self.sole.is_none().then(|| self.shared.writing.read())).await;
            // A buffered write has returned, so to refuse it would lose it. None is buffered while the end is suspect.
            if !draft.stripe.range.is_empty() && self.has_suspect_end() && !Liveness::current().has_returned()
            {
                let offset = draft.stripe.chunk.start + u64::from(draft.stripe.range.start);
                Box::pin(self.refuse_write_at_suspect_end(offset)).await?;
            }
            let admit = |epoch| async move {
                layout_check.admit(*id, layout, epoch).await?;
                let named = draft.held_back.lock().token;
                let token = self.admit_token(named).await?;
                draft.held_back.lock().token = Some(token);
                match change {
                    Some(change) => change.admit(draft.group).await,
                    None => Ok(()),
                }
            };
            writer.write(servers, draft, admit).await
        };
        let _timer = timer.then(timing::Stage::RecordQuorum);
        draft.in_time(servers, write).await.inspect(|()| self.note_change_returned())
    }

    /// Takes note of a change that may be [exposed](super::exposure).
    pub fn note_change_returned(&self) {
        self.shared.needed_sync.fetch_max(self.servers().exposure().next_sync(), SeqCst);
    }

    /// Does [`Servers::sync`], unless one has followed this client's last change to the file.
    pub async fn sync_changes(&self) {
        if !self.servers().exposure().has_synced(self.shared.needed_sync.load(SeqCst)) {
            self.servers().sync().await;
        }
    }

    async fn read_pieces(&self, offset: u64, mut out: &mut [u8]) -> Result<Coverage> {
        let range = offset..offset + out.len() as u64;
        let pieces = self.layout().pieces(range.clone()).map(|piece| {
            let out = out.split_off_mut(..piece.range.len()).expect("the pieces make up the range");
            (piece, out)
        });
        self.read_each(range, pieces.collect(), false, None).await
    }

    /// Reads each piece of a range into its own memory.
    async fn read_each(
        &self,
        range: Range<u64>,
        pieces: Vec<(Piece, &mut (impl AsMut<[u8]> + ?Sized))>,
        stops_at_claims: bool,
        holders: Option<&Holders>,
    ) -> Result<Coverage> {
        let Shared { servers, id, layout, has_small_records, .. } = &*self.shared;
        let expects_small_records = has_small_records.load(SeqCst);
        let watch = self.watch.as_ref().map(|watch| watch.for_read(self));
        let options = ReadOptions {
            watch,
            expects_small_records,
            expects: *self.shared.habits.last_read.lock(),
            holders,
            lists_origins: false,
            stops_at_claims,
            lists_claims: false,
            skips_bytes: false,
            needs_complete_releases: false,
        };
        let rows = (range.end - range.start) as usize / (layout.code.k() * layout.unit as usize);
        let (mut reads, pipeline) = (Vec::with_capacity(pieces.len()), self.pipeline(range.end));
        for (piece, out) in pieces {
            reads.push(Box::pin(
                READER.scope(self.user, async move { read::read(servers, *id, &piece, options, out).await }),
            ));
        }
        let mut reads = stream::iter(reads).buffer_unordered(pipeline);
        let mut all = Coverage::default();
        while let Some(coverage) = reads.try_next().await? {
            all.include(coverage);
        }
        // Any read may straddle two records, however large they are.
        has_small_records.store(all.records > rows + 2, SeqCst);
        *self.shared.habits.last_read.lock() = all.kinds;
        self.shared.habits.displacement.note_read(all.has_displaced);
        self.check_layout().await?;
        if let Some(guard) = &self.guard {
            guard.admit_read().await?;
        }
        Ok(all)
    }

    /// Fails if the answers that have just come may be from the wrong groups.
    pub(crate) async fn check_layout(&self) -> Result<()> {
        let Shared { servers, id, layout, layout_check, .. } = &*self.shared;
        layout_check.admit_answer(*id, layout, servers.era()).await
    }

    async fn survey(&self) -> Result<Outline> {
        Ok(self.survey_by(Route::Direct).await?.0)
    }

    async fn survey_by(&self, route: Route) -> Result<(Outline, Option<u64>)> {
        let Shared { servers, layout, surveys, uncountable_in, .. } = &*self.shared;
        let asking = READER.scope(self.user, async {
            let watch = self.shared.end_watch.lock().upgrade();
            let counts = matches!(route, Route::ByProxy) && *uncountable_in.lock() != Some(self.learnt().0);
            let count = counts.then(StatCount::default);
            let (outline, claimed) = self.ask_groups(route, watch.as_deref(), count.as_ref()).await?;
            let allocated = count.and_then(|count| count.total(&layout.groups_within(outline.width)));
            if counts && allocated.is_none() {
                *uncountable_in.lock() = Some(outline.generation);
            }
            Ok(Surveyed { stored: outline, allocated, claimed })
        });
        let Surveyed { stored: outline, allocated, claimed } =
            servers.in_time(surveys[route as usize].share(asking)).await?;
        self.check_layout().await?;
        self.note_size(outline.into());
        servers.rewinds().note(self.id(), outline.reach.generation, outline.written, servers.now());
        // Buffered bytes are not counted, and `tar -S` or `cp` would take a file with too few blocks for a sparse one.
        let allocated = allocated.filter(|_| claimed.is_none());
        Ok((Outline { reach: claimed.unwrap_or(outline.reach), ..outline }, allocated))
    }

    /// See [`Servers::survey_past_claims`].
    async fn ask_groups(
        &self,
        route: Route,
        watch: Option<&Watch>,
        count: Option<&StatCount>,
    ) -> Result<(Outline, Option<Reach>)> {
        let claims = ClaimsMet::default();
        let is_stat = matches!((route, watch), (Route::ByProxy, None));
        let live = if is_stat { LiveClaims::AreAskedAbout } else { LiveClaims::AreRecalled };
        let ask = || self.ask_within_width(route, watch, count, &claims);
        let (outline, beyond) = self.servers().survey_past_claims((&claims, live), ask).await?;
        Ok((outline, beyond.max(claims.reach_by_proxy()).filter(|&beyond| beyond > outline.reach)))
    }

    /// Asks the groups within the file's width, until the first names no greater one.
    async fn ask_within_width(
        &self,
        route: Route,
        watch: Option<&Watch>,
        count: Option<&StatCount>,
        claims: &ClaimsMet,
    ) -> Result<Outline> {
        let Shared { layout, width, .. } = &*self.shared;
        let mut attempts = Attempts::default();
        let watch = watch.as_ref().map(|watch| watch.for_read(self));
        loop {
            let asked = width.seen();
            let outline = match asked {
                Width::First => {
                    self.servers()
                        .outline_if_small(self.id(), layout.first_group(), watch, count, claims)
                        .await?
                }
                _ => self.ask_all(route, &layout.groups_within(asked), watch, count, claims).await?,
            };
            match outline.size() {
                _ if outline.width > asked => width.note_seen(outline.width),
                Some(_) => return Ok(outline),
                None => attempts.pause(&self.shared.servers).await,
            }
        }
    }

    async fn ask_all(
        &self,
        route: Route,
        groups: &[GroupId],
        watch: Option<Watching<'_>>,
        count: Option<&StatCount>,
        claims: &ClaimsMet,
    ) -> Result<Outline> {
        let Shared { servers, id, .. } = &*self.shared;
        if matches!((route, watch), (Route::ByProxy, None)) && groups.len() > servers.options().proxy_above {
            match servers.outline_by_proxy(*id, groups).await {
                Some((outline, beyond)) => {
                    claims.note_reach_by_proxy(beyond);
                    return Ok(outline);
                }
                None => tracing::debug!(rare = Cue::NoProxyAnswered.text(), file = %id),
            }
        }
        servers.outline_under(*id, groups, watch, count, claims).await
    }
}

/// The result of `work`. Until there is one, `other` runs too.
async fn alongside<T>(work: impl Future<Output = T>, other: impl Future) -> T {
    tokio::select! {
        biased;
        result = work => result,
        never = other.then(|_| pending()) => never,
    }
}

/// The parts in one piece. A single part is not copied.
pub fn concat(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
}

/// The file offsets of `len` bytes at `offset`.
fn span(offset: u64, len: usize) -> Result<Range<u64>> {
    let end = offset.checked_add(len as u64).filter(|&end| end <= MAX_FILE_SIZE);
    Ok(offset..end.ok_or(Error::TooLarge)?)
}

/// A piece's share of the bytes that start at `offset`.
fn part<'a>(bytes: &'a [u8], offset: u64, piece: &Piece) -> &'a [u8] {
    &bytes[(piece.in_file().start - offset) as usize..][..piece.range.len()]
}
