//! Answers requests. Each is checked, takes one step in a shard, and waits for the disk.
//!
//! A handler is dropped, at any `await`, when its connection closes. So all that a change owes to anyone but the caller,
//! such as a notice to a watcher or a wake-up for a worker, is queued in the step that makes the change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cue::Cue;
use engine::Growth;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, ready};
use layout::{MAX_CHUNK, MAX_FILE_SIZE};
use protocol::guest::{Need, Visit};
use protocol::history::Stamp;
use protocol::position::Position;
use protocol::quorum::{MemberState, takes_offers};
use protocol::size::Reach;
use protocol::store::{
    Announce, Answer, Chunks, Clock, Deliver, Envelope, Extent, Fetch, FindCut, FindFrontier, Follow, Found,
    Frontier, HandOver, Learn, ListChunks, Lookup, MAX_ITEMS, Marks, Measure, Noted, Poll, Polled, Priority,
    RecordColumns, Refusal, Release, Request, Start, WatchedLookup, WatchedMeasure,
};
use protocol::users::Limit;
use protocol::watch::Wanted;
use protocol::{
    At, ClientId, FileEvent, FileId, Header, Mark, Sabotage, Seat, Timestamp, Truncation, sabotaged, wire,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use transport::{Caller, Endpoint, Message, Progress, Responder};

use crate::bulk::Bulk;
use crate::fragments::READ_COST_MIN;
use crate::leases::serving;
use crate::membership::Member;
use crate::qos::line::Queued;
use crate::qos::shares::Share;
use crate::server::{Seen, Server};
use crate::shard::{self, Shard, SizeBudget};

/// The memory that each fragment takes in a lookup's answer, besides its bytes.
const PART_OVERHEAD: usize = 128;

/// How many marks are applied before the user's turn is checked again.
pub(crate) const MARKS_PER_TURN: usize = 16;
/// An answer with more records than this waits for its user's turn again before it is encoded, because one sync
/// releases all the answers that were waiting for it.
const LONG_ANSWER: usize = 1024;
/// A `stat` reads about this many chunks and records for `st_blocks`, over all its groups. A larger file gets no map.
const STAT_MAP_ROWS: usize = 256;

impl Endpoint for Server {
    /// Runs on a lane. Decoding and checking change nothing, so lanes do those side by side.
    fn receive(self: Arc<Self>, message: Message, responder: Responder) {
        // A request would only wait for the disk, and hold its memory and its caller meanwhile.
        if self.engine.is_hung() {
            return responder.send(refuse(Refusal::NotReady));
        }
        let bytes = message.head.len() + message.bulk_len();
        if let Some(user) = responder.caller().user() {
            // Even decoding and checking a guest's request wait for its turn, because a hostile one can make those costly.
            let server = self.clone();
            let start = |share, responder| server.serve_guest(share, message, responder);
            let arrived = Box::new(Arrived { bytes, file: None, responder, start });
            let server = self.clone();
            return self
                .host
                .serially_soon(move || server.shares.of_guest(user).start_in_turn(&server.host, arrived));
        }
        match self.open(&message.head) {
            // Each read call of a virtual machine waits for this, so it does not queue for the state lock.
            Ok(Envelope { mount, body: Request::ReadClock(_), .. }) => {
                responder.send(reply(self.check_mount(mount).map(|()| self.clock())))
            }
            Ok(envelope) => {
                let bulk = self.check_on_arrival(&envelope.body, message.into_bulk());
                let server = self.clone();
                self.host.serially_soon(move || server.serve_key_holder(envelope, bulk, bytes, responder))
            }
            Err(refusal) => responder.send(refuse(refusal)),
        }
    }

    fn permit_tunnel(&self, caller: &Caller, target: &str) -> Option<Arc<dyn transport::TunnelPermit>> {
        self.admit_tunnel(caller, target)
    }

    fn over_limit(&self, user: u32, limit: transport::Limit) {
        let limit = match limit {
            transport::Limit::Connections => Limit::Connections,
            transport::Limit::SlowPeer => Limit::SlowPeer,
        };
        self.shares.of(user).count_refusal(limit, None);
    }
}

/// A user's request, and the first step that it takes in the user's turn.
struct Arrived<F> {
    bytes: usize,
    file: Option<FileId>,
    responder: Responder,
    start: F,
}

impl<F: FnOnce(Arc<Share>, Responder) + Send + 'static> Queued<Share> for Arrived<F> {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn is_abandoned(&self) -> bool {
        self.responder.is_abandoned()
    }

    fn start(self: Box<Self>, share: Arc<Share>) {
        (self.start)(share, self.responder)
    }

    fn refuse(self: Box<Self>, share: &Share) {
        share.count_refusal(Limit::Backlog, self.file);
        self.responder.send(refuse(Refusal::OverLimit(Limit::Backlog)))
    }
}

/// The file that a request reads, writes or measures for a user. The servers' own traffic is paced instead.
fn file_of_user_request(request: &Request) -> Option<FileId> {
    match (request, Need::of(request)) {
        (Request::WatchedLookup(call), _) => Some(call.lookup.file),
        (Request::WatchedMeasure(call), _) => Some(call.measure.file),
        (Request::ListRecords(call), _) => Some(call.file),
        (Request::Reserve(call), _) => Some(call.header.file),
        (Request::ListData(call), _) => call.items.first().map(|(_, file, _)| *file),
        (_, Need::Any(file) | Need::Right(file, _)) => Some(file),
        (_, Need::Nothing | Need::Key) => None,
    }
}

/// Each of these items is a few bytes, and its answer may be a whole group.
fn within_limits(request: Request) -> Answer<Request> {
    let items = match &request {
        Request::Measure(call) => call.groups.len(),
        Request::Survey(call) => call.groups.len(),
        Request::WatchedLookup(call) => call.known.len(),
        Request::Announce(call) => call.0.len(),
        Request::CheckSettled(call) => call.items.len(),
        Request::ListMarks(call) => call.0.len(),
        Request::StoreMarks(call) => call.0.len(),
        Request::Deliver(call) => call.facts.0.len(),
        Request::Screen(call) => call.chunks.len(),
        Request::FindCut(call) => call.groups.len(),
        Request::ListData(call) => call.items.len(),
        Request::TellWatchers(call) => call.groups.len(),
        Request::FindFrontier(call) => call.groups.len(),
        _ => 0,
    };
    if items <= MAX_ITEMS { Ok(request) } else { Err(Refusal::Invalid("too many items".into())) }
}

pub(crate) fn check_range(chunk: u64, range: &std::ops::Range<u32>) -> Answer<()> {
    let is_possible = !range.is_empty() && range.end <= MAX_CHUNK && chunk <= MAX_FILE_SIZE;
    if is_possible { Ok(()) } else { Err(Refusal::Invalid("no chunk has that range".into())) }
}

pub(crate) fn reply<T: Serialize>(answer: Answer<T>) -> Message {
    Message::new(wire::encode(&answer))
}

pub(crate) fn refuse(refusal: Refusal) -> Message {
    reply::<()>(Err(refusal))
}

fn reply_with_bulk<T: Serialize>(answer: Answer<(T, Vec<Bytes>)>) -> Message {
    answer.map_or_else(refuse, |(value, bulk)| Message { bulk, ..reply(Ok(value)) })
}

impl Server {
    fn open<T: DeserializeOwned>(&self, head: &[u8]) -> Answer<Envelope<T>> {
        let envelope: Envelope<T> =
            wire::decode(head).map_err(|error| Refusal::Invalid(error.to_string()))?;
        if envelope.to == self.config.server { Ok(envelope) } else { Err(Refusal::Stranger) }
    }

    fn clock(&self) -> Clock {
        let micros = self.host.uptime().as_micros() as u64;
        Clock { boot: self.boot, micros, wall: Timestamp(self.host.wall_nanos()) }
    }

    /// For a request of so many `bytes` from a mount or a daemon.
    fn serve_key_holder(
        self: Arc<Self>,
        envelope: Envelope<Request>,
        bulk: Bulk,
        bytes: usize,
        responder: Responder,
    ) {
        let Envelope { user, mount, body, .. } = envelope;
        let (user, request) = match self.check_mount(mount).and_then(|()| within_limits(body)) {
            Ok(Request::Write(write)) => (write.header.user, Request::Write(write)),
            Ok(Request::Reserve(claim)) => (claim.header.user, Request::Reserve(claim)),
            Ok(request) => (user, request),
            Err(refusal) => return responder.send(refuse(refusal)),
        };
        let (share, file) = (self.shares.of(user), file_of_user_request(&request));
        share.note_file(file);
        if file.is_none() {
            return self.dispatch(share, mount, false, request, bulk, responder);
        }
        let server = self.clone();
        let start = move |share, responder| server.dispatch(share, mount, true, request, bulk, responder);
        share.start_in_turn(&self.host, Box::new(Arrived { bytes, file, responder, start }))
    }

    fn serve_guest(self: Arc<Self>, share: Arc<Share>, message: Message, responder: Responder) {
        let claim = responder.caller().claim.as_deref().unwrap_or_default();
        let mount = ClientId::of_claim(claim);
        let visit =
            self.check_mount(mount).and_then(|()| self.open::<Visit>(&message.head)).map(|it| it.body);
        let file = visit.as_ref().ok().and_then(|visit| Some(visit.capability.as_ref()?.terms.file));
        share.note_file(file);
        match visit.and_then(|visit| self.admit(claim, visit)).and_then(within_limits) {
            Ok(request) => self.dispatch(share, mount, true, request, message.into_bulk().into(), responder),
            Err(refusal) => {
                if refusal == Refusal::Denied && self.takes_capabilities() {
                    share.count_refusal(Limit::Denied, file);
                }
                responder.send(refuse(refusal))
            }
        }
    }

    /// Takes a request's first step at once, so that it is charged before the next asks for the turn.
    fn dispatch(
        self: Arc<Self>,
        share: Arc<Share>,
        mount: Option<ClientId>,
        is_charged: bool,
        request: Request,
        bulk: Bulk,
        responder: Responder,
    ) {
        // A client's read needs no commit, and users who compete take turns in rounds that are shorter than one.
        let is_read = match &request {
            Request::Lookup(lookup) => lookup.floor.is_none(),
            Request::Fetch(fetch) => fetch.priority != Priority::Background,
            request => matches!(request, Request::WatchedLookup(_) | Request::Measure(_)),
        };
        if is_read || self.shares.is_contended() {
            self.engine.stay_responsive();
        }
        if let Request::Write(write) = request {
            return self.gate(share, mount, write, bulk, responder);
        }
        self.apply_queued_marks();
        let is_long_poll = matches!(request, Request::Follow(Follow { from: Start::LogEntry(_), .. }));
        let needs_lease = serving::is_needed_for(&request);
        let mut serve = self.clone().route(responder.caller().clone(), share.clone(), request, bulk.bytes);
        if needs_lease {
            serve = async move { self.under_lease(serve).await.unwrap_or_else(refuse) }.boxed();
        }
        match (&mut serve).now_or_never() {
            Some(reply) => responder.send(reply),
            None if is_long_poll => responder.answer(ready(Progress::LongPoll(serve)).boxed()),
            None if is_charged => {
                responder.answer(async move { Progress::Replied(share.run_charged(serve).await) }.boxed())
            }
            None => responder.answer(serve.map(Progress::Replied).boxed()),
        }
    }

    fn route(
        self: Arc<Self>,
        caller: Arc<Caller>,
        share: Arc<Share>,
        request: Request,
        bulk: Bytes,
    ) -> BoxFuture<'static, Message> {
        match request {
            Request::Write(_) => unreachable!("a write goes through the gate"),
            Request::Marks(Marks(marks)) => {
                async move { self.mark(&share, &marks).map(Ok).map(reply).await }.boxed()
            }
            Request::SyncMarks(call) => async move { reply(self.sync_marks(&share, &call.0).await) }.boxed(),
            Request::Lookup(call) => {
                async move { reply_with_bulk(self.look_up(&caller, &share, call, None, &[]).await) }.boxed()
            }
            Request::WatchedLookup(WatchedLookup { lookup, watch, known }) => async move {
                reply_with_bulk(self.look_up(&caller, &share, lookup, Some(watch), &known).await)
            }
            .boxed(),
            Request::WatchedMeasure(WatchedMeasure { measure, watch, known }) => {
                async move { reply(Ok(self.measure(&share, measure, Some((watch, known))).await)) }.boxed()
            }
            Request::TellWatchers(call) => async move { reply(Ok(self.tell_watchers(call).await)) }.boxed(),
            Request::Reserve(call) => ready(reply(self.reserve(call))).boxed(),
            Request::Recall(call) => ready(reply(Ok(self.watches.lock().recall_claims(call)))).boxed(),
            Request::AskHolder(call) => async move { reply(Ok(self.ask_holder(call).await)) }.boxed(),
            Request::Renew(call) => async move { reply(self.renew(call).await) }.boxed(),
            // At once, so that a write behind it does not find the leases.
            Request::Release(Release(holder)) => {
                let has_stood = self.watches.lock().release(holder);
                ready(reply(Ok(has_stood))).boxed()
            }
            Request::Echo(call) => ready(reply(Ok(call.0))).boxed(),
            Request::ReadClock(_) => ready(reply(Ok(self.clock()))).boxed(),
            Request::Fetch(call) => {
                async move { reply_with_bulk(self.fetch(&caller, &share, call).await) }.boxed()
            }
            Request::HandOver(call) => {
                async move { reply_with_bulk(self.hand_over(&caller, &share, call).await) }.boxed()
            }
            Request::Measure(call) => {
                async move { reply(Ok(self.measure(&share, call, None).await)) }.boxed()
            }
            Request::FindFrontier(call) => async move { reply(Ok(self.find_frontier(call).await)) }.boxed(),
            Request::Survey(call) => {
                async move { reply(self.proxy.survey(call).await.map_err(|_| Refusal::NotReady)) }.boxed()
            }
            Request::Announce(call) => {
                async move { reply(Ok(self.announce(call, None, false).await)) }.boxed()
            }
            Request::Deliver(Deliver { stamp, facts, is_optional }) => {
                async move { reply(Ok(self.announce(facts, Some(stamp), is_optional).await)) }.boxed()
            }
            Request::FindCut(call) => async move { reply(Ok(self.find_cut(call).await)) }.boxed(),
            // At once, so that the requests behind it find the member in the new epoch.
            Request::Learn(Learn(group)) => ready(reply(self.learn(group))).boxed(),
            Request::Prime(call) => ready(reply(self.prime(call))).boxed(),
            Request::ProveLease(call) => async move { reply(self.prove_lease(call).await) }.boxed(),
            Request::PromiseRoom(call) => ready(reply(Ok(self.promise_room(call)))).boxed(),
            Request::AskRoom(call) => ready(reply(Ok(self.room_for(call)))).boxed(),
            Request::Quiesce(call) => ready(reply(self.quiesce(call))).boxed(),
            Request::Vouch(call) => ready(reply(self.serving.lock().vouch(call))).boxed(),
            Request::KeepNotes(call) => async move { reply(self.keep_notes(call).await) }.boxed(),
            Request::KeepStamp(call) => async move { reply(self.keep_stamp(call).await) }.boxed(),
            Request::Decide(call) => ready(reply(self.demand(call))).boxed(),
            Request::Follow(call) => async move { reply(self.inform(call).await) }.boxed(),
            Request::Poll(call) => async move { reply(self.vote(call).await) }.boxed(),
            Request::CheckSettled(call) => async move { reply(Ok(self.check_settled(call).await)) }.boxed(),
            Request::ListMarks(call) => async move { reply(Ok(self.list_marks(call).await)) }.boxed(),
            Request::StoreMarks(call) => async move { reply(Ok(self.store_marks(call).await)) }.boxed(),
            Request::FetchRun(call) => {
                async move { reply_with_bulk(self.fetch_run(&caller, call).await) }.boxed()
            }
            Request::RebuildRun(call) => {
                async move { reply_with_bulk(self.rebuild(&caller, call).await) }.boxed()
            }
            Request::Settle(call) => async move { reply(self.settle(call).await) }.boxed(),
            Request::Fill(call) => async move { reply(self.fill(call, bulk).await) }.boxed(),
            Request::CountStored(call) => {
                let counted = self.in_group(call.group, |_, shard| shard.count_stored(call.file, call.range));
                ready(reply(counted.map(|seen| seen.value))).boxed()
            }
            Request::ListData(call) => async move { reply(Ok(self.list_data(&share, call).await)) }.boxed(),
            Request::ListRecords(call) => {
                async move { reply(self.list_records(&caller, &share, call).await) }.boxed()
            }
            Request::Screen(call) => async move { reply(self.screen(call).await) }.boxed(),
            Request::ListChunks(call) => ready(reply(self.list_chunks(call))).boxed(),
            Request::Discard(call) => async move { reply(self.discard(call).await) }.boxed(),
        }
    }

    pub(crate) async fn mark(&self, share: &Share, marks: &[Mark]) {
        self.engine.room().await;
        for (nth, some) in marks.chunks(MARKS_PER_TURN).enumerate() {
            if nth > 0 {
                share.pause().await;
            }
            self.apply_marks(some);
        }
    }

    async fn sync_marks(&self, share: &Share, marks: &[Mark]) -> Answer<Position> {
        self.mark(share, marks).await;
        let lsn = self.engine.lock().lsn();
        self.durable(Seen { value: (), lsn }).await.map(|()| self.durable_position())
    }

    /// Marks hold in any epoch, and only `fsync` waits for them to reach the disk.
    ///
    /// A compaction's mark is the exception, and holds only in the compaction's own epoch. The settler of a later one
    /// may drop a compaction that no member has marked, and a late mark would then reclaim the only other copy.
    pub(crate) fn apply_marks(&self, marks: &[Mark]) {
        for Mark { group, header, holders, .. } in marks {
            let _not_our_group = self.in_group(*group, |member, shard| {
                let is_late = header.is_compaction() && header.epoch != member.group.epoch;
                // Its holders' logs keep a mark that there is no room for.
                let is_taken =
                    member.check(header).is_ok() && !is_late && shard.has_room_for(header, Growth::Owed)?;
                if is_taken { shard.mark(header, *holders) } else { Ok(()) }
            });
        }
    }

    async fn look_up(
        &self,
        caller: &Caller,
        share: &Share,
        lookup: Lookup,
        watch: Option<Wanted>,
        known: &[RecordColumns],
    ) -> Answer<(Found, Vec<Bytes>)> {
        check_range(lookup.chunk, &lookup.range)?;
        let began = Instant::now();
        if lookup.floor.is_none() {
            share.note_active();
        }
        if let Some(rows) = self.cold_rows(lookup.at.group, lookup.file, lookup.chunk, None) {
            rows.finish().await;
        }
        let read_shard = || {
            self.on_file(lookup.at, lookup.file, |member, shard| {
                if let Some(watch) = watch
                    && let Err(refusal) = self.watches.lock().extend(watch, &lookup)
                {
                    return Ok(Err(refusal));
                }
                Ok(shard.look_up(&lookup, known, member.word())?.map(|found| (member.shard_id, found)))
            })
        };
        let listed = share.list(|| {
            let seen = read_shard();
            let records = match &seen {
                // A compaction's lookups wait for the pace, and are few.
                Ok(Seen { value: Ok((_, (found, _))), .. }) if lookup.floor.is_none() => {
                    found.records.len() + found.cuts.len() + found.unwritten.len()
                }
                _ => 0,
            };
            (seen, records)
        });
        let (seen, _listed) = listed.await;
        let (shard_id, (mut found, wanted)) = self.answer(seen).await?;
        if found.records.len() > LONG_ANSWER {
            share.await_turn().await;
        }
        let bytes = wanted.iter().map(|blocks| blocks.bytes).sum();
        let priority = if lookup.floor.is_some() { Priority::Background } else { Priority::Client };
        self.pace_chunk((lookup.at, lookup.file, lookup.chunk), priority, bytes).await;
        let room = caller.reserve(bytes + wanted.len() * PART_OVERHEAD).await;

        let headers = Vec::from_iter(found.records.iter().map(|it| &it.header));
        let sound = self.read_wanted(Some(share), shard_id, &headers, &wanted).await;
        let parts = wanted
            .into_iter()
            .zip(sound)
            .filter_map(|(it, sealed)| Some(((it.index as u32, it.blocks), sealed?)));
        let (sent, mut bulk): (_, Vec<Bytes>) = parts.unzip();
        (found.sent, found.is_unsure) = (sent, self.is_unsure());
        let last = bulk.pop().map(|last| room.attach(last));
        bulk.extend(last);
        if lookup.floor.is_none() {
            self.count_read(caller, share, bytes, began);
        }
        Ok((found, bulk))
    }

    async fn fetch(&self, caller: &Caller, share: &Share, fetch: Fetch) -> Answer<((), Vec<Bytes>)> {
        let began = Instant::now();
        let shard_id = self.seats.lock().shard_id(fetch.group).filter(|shard_id| shard_id.seat == fetch.seat);
        let shard_id = shard_id.ok_or(Refusal::Missing)?;
        // This also shows that the header is one that was checked.
        let find = |tables: &engine::Tables| match shard::entry(tables, shard_id, &fetch.header)?
            .and_then(|it| it.blob())
        {
            None => shard::staged(tables, shard_id, &fetch.header),
            stored => Ok(stored),
        };
        let find_anywhere = |tables: &engine::Tables| match find(tables)? {
            Some(fragment) => Ok(Some((shard_id, fragment))),
            None => shard::earlier_fragment(tables, shard_id, &fetch.header),
        };
        let mut found = find_anywhere(&self.engine.lock()).map_err(crate::server::refusal)?;
        if found.is_none() && fetch.priority == Priority::Client {
            self.engine.spare_freed();
            found = self.chased.lock().chase(shard_id, &fetch.header).map(|fragment| (shard_id, fragment));
        }
        let (shard_id, fragment) = found.ok_or(Refusal::Missing)?;
        let bytes = fetch.header.stripe.sealed_range(fetch.seat, fetch.blocks.clone()).len();
        self.pace.admit(fetch.priority, bytes).await;
        let room = caller.reserve(bytes).await;
        let mut _disk_permit = None;
        if fetch.priority == Priority::Client {
            share.note_active();
            _disk_permit = share.await_disk(bytes.max(READ_COST_MIN)).await;
        }
        let sealed = self.read_sound_part(shard_id, &fetch.header, fragment, fetch.blocks).await?;
        if fetch.priority == Priority::Client {
            self.count_read(caller, share, bytes, began);
        }
        Ok(((), vec![room.attach(sealed)]))
    }

    /// A former's shard no longer changes, so what it says of the mark stays true.
    async fn hand_over(&self, caller: &Caller, share: &Share, call: HandOver) -> Answer<(bool, Vec<Bytes>)> {
        let HandOver { at, seat, header } = call;
        let shard_id = self.seats.lock().former_shard_id(at, seat, self.config.server)?;
        let entry = shard::entry(&self.engine.lock(), shard_id, &header).map_err(crate::server::refusal)?;
        let is_marked = entry.is_some_and(|entry| entry.is_marked());
        let blocks = header.stripe.all_blocks(seat);
        let fetch = Fetch { group: at.group, header, seat, blocks, priority: Priority::Rescue };
        self.fetch(caller, share, fetch).await.map(|((), fragment)| (is_marked, fragment))
    }

    async fn measure(
        &self,
        share: &Share,
        Measure { file, groups, wants_data, wants_open_claims }: Measure,
        watch: Option<(Wanted, Reach)>,
    ) -> Vec<Answer<Extent>> {
        let mut room = SizeBudget::new(self.config.tuning.pile_limit);
        room.lists_open_claims = wants_open_claims;
        room.map_rows = if wants_data { STAT_MAP_ROWS } else { 0 };
        let listed = share.list(|| {
            let seen = Vec::from_iter(groups.iter().map(|&at| self.extent(at, file, watch, &mut room)));
            let beyond = seen
                .iter()
                .flatten()
                .flat_map(|seen| &seen.value)
                .map(|it| it.beyond.len() + it.claims.len());
            // Each group's answer takes memory too.
            let records = beyond.sum::<usize>() + 4 * seen.len();
            (seen, records)
        });
        let (seen, _listed) = listed.await;
        let mut extents = join_all(seen.into_iter().map(|seen| self.answer(seen))).await;
        let is_unsure = self.is_unsure();
        extents.iter_mut().flatten().for_each(|extent| extent.is_unsure = is_unsure);
        if extents.iter().flatten().map(|extent| extent.beyond.len()).sum::<usize>() > LONG_ANSWER {
            share.await_turn().await;
        }
        extents
    }

    /// Waits for no write to reach the disk: see [`crate::arrivals`]. For a watch it does, because a record that it left out
    /// would be acknowledged with no notice.
    fn extent(
        &self,
        at: At,
        file: FileId,
        watch: Option<(Wanted, Reach)>,
        room: &mut SizeBudget,
    ) -> Answer<Seen<Answer<Extent>>> {
        if let Some(watch) = watch {
            return self.on_file(at, file, |member, shard| {
                match self.watches.lock().watch_end(watch, at, file) {
                    Ok(()) => shard.extent(file, member.word(), &BTreeSet::new(), room),
                    Err(refusal) => Ok(Err(refusal)),
                }
            });
        }
        let seen = self.on_file(at, file, |member, shard| {
            let left_out = self.arrivals.lock().unacknowledged(member.shard_id, self.engine.on_disk());
            shard.extent(file, member.word(), &left_out, room)
        })?;
        let supplied = self.arrivals.lock().supplied();
        Ok(seen.resting_on(supplied))
    }

    async fn find_frontier(&self, FindFrontier { file, groups }: FindFrontier) -> Vec<Answer<Frontier>> {
        let mut room = SizeBudget::new(self.config.tuning.pile_limit);
        let find = |at| {
            self.on_file(at, file, |member, shard| {
                shard.note_frontier(file);
                shard.frontier(file, member.word(), &mut room).map(Ok)
            })
        };
        let mut frontiers = join_all(groups.into_iter().map(find).map(|seen| self.answer(seen))).await;
        let is_unsure = self.is_unsure();
        frontiers.iter_mut().flatten().for_each(|frontier| frontier.is_unsure = is_unsure);
        frontiers
    }

    async fn announce(
        &self,
        Announce(facts, is_write_back): Announce,
        stamp: Option<Stamp>,
        is_optional: bool,
    ) -> Vec<Answer<Noted>> {
        let recalled =
            join_all(facts.iter().map(|(_, file, fact)| self.finish_recall(self.recall_event(*file, fact))))
                .await;
        self.engine.room().await;
        let note = |(at, file, fact)| {
            self.in_epoch(at, |member, shard| {
                if member.fenced {
                    return Ok(Err(Refusal::NotReady));
                }
                let admitted = match (stamp, fact) {
                    (Some(stamp), _)
                        if !member.peer_stamps.is_empty() || !self.follow_leader(shard, stamp)? =>
                    {
                        Err(Refusal::NotReady)
                    }
                    (Some(_), FileEvent::WriteBarrier(_))
                        if member.term.quiesced.stops_truncates(file) && !shard.is_barred(file)? =>
                    {
                        Err(Refusal::NotReady)
                    }
                    (Some(_), FileEvent::WriteBarrier(bar)) => shard.admit_bar(file, bar)?,
                    (None, FileEvent::WriteBarrier(_) | FileEvent::Lift(..)) => Err(Refusal::Denied),
                    (None, FileEvent::Widened(_))
                        if shard.is_barred(file)? && !sabotaged(Sabotage::WidenUnderBar) =>
                    {
                        Err(Refusal::Barred)
                    }
                    _ => Ok(()),
                };
                if let Err(refusal) = admitted {
                    return Ok(Err(refusal));
                }
                if let FileEvent::Truncation(_) | FileEvent::WriteBarrier(_) = fact
                    && let Err(refusal) = member.admit_change()
                {
                    return Ok(Err(refusal));
                }
                // The leader has judged the room for a truncate already.
                if stamp.is_none() && !shard.has_room_to_note(file, fact, Growth::Refusable)? {
                    return Ok(Err(Refusal::Full));
                }
                if is_optional && !shard.has_room_for_truncate(file, fact)? {
                    tracing::debug!(rare = Cue::ExhaustedMemberMissesATruncate.text(), %file);
                    return Ok(Err(Refusal::Full));
                }
                // Any user can have files extended over failed writes, so those rows must not take the room to delete.
                if matches!(fact, FileEvent::Unwritten(_)) && !shard.tables.has_room(Growth::Last) {
                    return Ok(Err(Refusal::Full));
                }
                shard.hear(&protocol::store::LogEntry::FileEvent(file, fact), Default::default(), false)?;
                if matches!(fact, FileEvent::Settled(_)) && member.word() == MemberState::CaughtUp {
                    shard.clear_settled(file)?;
                }
                let state = shard.state_after(file, fact)?;
                let told = self.watches.lock().tell_of_event(file, &fact);
                // The leader widens a file together with a bar, for which a watcher's write-back may be waiting. Only the
                // cut can then make the file longer, and it waits for the watchers itself.
                let is_beside_bar = stamp.is_some() && matches!(fact, FileEvent::Widened(_));
                Ok(Ok((member.word(), file, state, if is_beside_bar { Default::default() } else { told })))
            })
        };
        let answer = async |step| {
            let (standing, file, state, told) = self.answer(step).await?;
            if !is_write_back {
                self.await_watchers(told).await;
            }
            Ok(Noted { standing, file, state, position: self.durable_position() })
        };
        let steps = Vec::from_iter(facts.into_iter().map(note));
        drop(recalled);
        join_all(steps.into_iter().map(answer)).await
    }

    async fn find_cut(&self, FindCut { stamp, file, groups }: FindCut) -> Vec<Answer<Option<Truncation>>> {
        let find = |at| {
            self.on_file(at, file, |_, shard| match self.follow_leader(shard, stamp)? {
                true => shard.last_cut(file).map(Ok),
                false => Ok(Err(Refusal::NotReady)),
            })
        };
        join_all(groups.into_iter().map(|at| self.answer(find(at)))).await
    }

    /// Whether a stamp is that of the leader to which this server reports. If so, it is stored in this step.
    fn follow_leader(&self, shard: &mut Shard, stamp: Stamp) -> shard::Result<bool> {
        let is_own_leader = shard::stamp(shard.tables)?.is_some_and(|own| own.has_leader_of(&stamp));
        if is_own_leader {
            self.config.meta.set_stamp(Some(shard::keep_stamp(shard.tables, stamp)?));
        }
        Ok(is_own_leader)
    }

    async fn vote(&self, Poll { at, headers, first, adopts }: Poll) -> Answer<Polled> {
        let room = self.engine.space().free;
        let polled = self.in_epoch(at, |member, shard| {
            if let Err(refusal) = headers.iter().try_for_each(|header| member.check(header)) {
                return Ok(Err(refusal));
            }
            if adopts {
                let is_blank = member.standing == MemberState::Blank
                    && takes_offers(member.group.code)
                    && !sabotaged(Sabotage::AdoptAsSound);
                headers.iter().try_for_each(|header| shard.adopt(header, is_blank))?;
            }
            let votes = shard.votes(&headers, first as usize, &mut member.term.covered_prefixes)?;
            let [mut settled, mut staged, mut entrusted] = [const { BTreeSet::new() }; 3];
            let mut floors = BTreeMap::new();
            for header in &headers {
                floors.extend(shard.floor_above(header)?.map(|floor| (header.version, floor)));
                settled.extend(shard.is_settled(header)?.then_some(header.version));
                staged.extend(shard.staged(header)?.map(|_| header.version));
                entrusted
                    .extend(shard.entry(header)?.filter(shard::Entry::is_entrusted).map(|_| header.version));
            }
            Ok(Ok(Polled { standing: member.word(), votes, settled, staged, room, entrusted, floors }))
        });
        self.answer(polled).await
    }

    /// Nothing rests on the answer, so it need not wait for the disk.
    fn list_chunks(&self, ListChunks { group, from }: ListChunks) -> Answer<Chunks> {
        self.in_group(group, |member, shard| shard.chunks(from, member.word())).map(|seen| seen.value)
    }

    /// A step on a file that has not been deleted.
    pub(crate) fn on_file<T>(
        &self,
        at: At,
        file: FileId,
        act: impl FnOnce(&mut Member, &mut Shard) -> shard::Result<Answer<T>>,
    ) -> Answer<Seen<Answer<T>>> {
        self.in_epoch(
            at,
            |member, shard| {
                if shard.is_buried(file)? { Ok(Err(Refusal::Deleted)) } else { act(member, shard) }
            },
        )
    }

    /// The result of a step that may itself refuse, once it is on disk.
    pub(crate) async fn answer<T>(&self, step: Answer<Seen<Answer<T>>>) -> Answer<T> {
        self.durable(step?).await?
    }

    /// The seat whose fragment of the record this server must have.
    pub(crate) fn own_seat(&self, at: At, header: &Header) -> Answer<Seat> {
        self.seats
            .lock()
            .member_at(at)
            .and_then(|member| member.check_own(header).map(|()| member.shard_id.seat))
    }

    /// Checks that `fragment` is this server's fragment of the record, and returns its CRC-32C.
    pub(crate) fn check_fragment(&self, at: At, header: &Header, fragment: &[u8]) -> Answer<u32> {
        let seat = self.own_seat(at, header)?;
        header.stripe.verify_and_sum(seat, fragment).map_err(|error| {
            tracing::warn!(group = %at.group, file = %header.file, %error, "refused a fragment that arrived damaged");
            Refusal::Damaged
        })
    }
}

impl Member {
    /// Like [`Self::check`], for a record of which this member must have a fragment.
    pub(crate) fn check_own(&self, header: &Header) -> Answer<()> {
        if !header.stripe.code.has_seat(self.shard_id.seat) {
            return Err(Refusal::Invalid("the record has no fragment for this seat".into()));
        }
        self.check(header)
    }

    /// Refuses a header that no writer in this group could have made.
    pub(crate) fn check(&self, header: &Header) -> Answer<()> {
        let fits = header.stripe.fits(self.group.code)
            && header.suits_its_kind()
            && (!header.is_compaction() || header.stripe.code == self.group.code);
        if fits { Ok(()) } else { Err(Refusal::Invalid("the record does not fit its group".into())) }
    }
}
