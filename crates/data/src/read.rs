//! Reading a range of one chunk: find the records that cover it, then put their bytes together.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::{StreamExt, stream};
use layout::{Blocks, Corrupt, Piece, Stripe};
use protocol::quorum::Doubt;
use protocol::resolve::{Plan, Resolver, Source};
use protocol::size::Reach;
use protocol::store::{Found, Lookup};
use protocol::{FileId, Generation, Ranges, Sabotage, Seat, Seats, Timestamp, Version, sabotaged};
use tokio::time::Instant;

use crate::degraded_read::{Batch, Gathering};
use crate::holders::{Holders, live_hull};
use crate::narrow::Kinds;
use crate::round::{Attempts, Event, Round, Stop};
use crate::senders::Senders;
use crate::servers::GroupConns;
use crate::spares::Spares;
use crate::watches::Watching;
use crate::{Error, Servers};
use link::health::Threshold;

/// How many fragments one read fetches or decodes at a time, when they did not come with the headers.
const FETCHES: usize = 16;

/// What a read found, apart from the bytes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Coverage {
    /// The generation of the newest cut that any member knew.
    pub(crate) generation: Generation,
    /// The least that this was in any one lookup, if the range took several.
    pub(crate) oldest_generation: Option<Generation>,
    /// The generation of the newest cut that covers the first byte of some piece.
    pub(crate) cut_off_in: Generation,
    /// The generation of the newest cut that covers any byte.
    pub(crate) cut_into_in: Generation,
    /// From the first hole's file offset to the last one's end. Holes were filled with zeros.
    pub(crate) holes: Option<Range<u64>>,
    /// The file offsets of the first of those holes that must not be given for zeros: see [`protocol::Unwritten`].
    pub(crate) unwritten: Option<Range<u64>>,
    /// The file offsets of the first bytes whose last write may be lost: see [`protocol::suspicion`].
    pub(crate) suspect: Option<Range<u64>>,
    /// From the first byte that a record covers to the last, in the chunk.
    pub(crate) live: Option<Range<u32>>,
    /// For a compaction: the highest stamp among the records that it repeats, leaving out those from before a truncate.
    pub(crate) written: Timestamp,
    /// How many records supplied bytes.
    pub(crate) records: usize,
    pub(crate) kinds: Kinds,
    /// Whether any record was [displaced](crate::holders::Displacement).
    pub(crate) has_displaced: bool,
    /// If [`ReadOptions::lists_origins`], the file offsets that came from writes, each with its write's version. A
    /// compaction's bytes are left out, because its version says nothing of when they were written.
    pub(crate) origins: Vec<(Range<u64>, Version)>,
    /// With the same option, the file offsets of each hole, in order.
    pub(crate) each_hole: Vec<Range<u64>>,
    /// With the same option, the file offsets that came from any record, each with its header.
    pub(crate) sources: Vec<(Range<u64>, protocol::Header)>,
    /// With the same option, the cuts that cover any byte.
    pub(crate) cuts: Vec<protocol::Truncation>,
    /// The claims that the read has [stopped at](ReadOptions::stops_at_claims) or [listed](ReadOptions::lists_claims). The bytes
    /// are then not all there.
    pub(crate) claimed: Vec<Source>,
}

/// How a read is made.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadOptions<'a> {
    /// Every answer comes with this watch, or else its bytes are evicted from the cache.
    pub(crate) watch: Option<Watching<'a>>,
    /// Whether the file's last read met records that were shorter than a row of units, on average.
    pub(crate) expects_small_records: bool,
    /// What the file's last read met.
    pub(crate) expects: Kinds,
    /// Where the records were a short while ago. Only a read with a watch goes by that.
    pub(crate) holders: Option<&'a Holders>,
    /// See [`Coverage::origins`].
    pub(crate) lists_origins: bool,
    /// Whether to stop at a claim with open bytes, and not recall it.
    pub(crate) stops_at_claims: bool,
    /// Whether to go on past such a claim instead, as if it were a hole. It goes with `skips_bytes`.
    pub(crate) lists_claims: bool,
    /// Whether to ask only for headers. The read then gives its [`Coverage`], and leaves the memory alone.
    pub(crate) skips_bytes: bool,
    /// See [`Resolver::new`].
    pub(crate) needs_complete_releases: bool,
}

impl Coverage {
    /// Takes in another piece's records, holes and generations.
    pub(crate) fn include(&mut self, other: Self) {
        self.records += other.records;
        self.claimed.extend(other.claimed);
        self.kinds.include(other.kinds);
        self.has_displaced |= other.has_displaced;
        self.cut_off_in = self.cut_off_in.max(other.cut_off_in);
        self.cut_into_in = self.cut_into_in.max(other.cut_into_in);
        other.holes.into_iter().for_each(|holes| self.note_holes(holes));
        other.unwritten.into_iter().for_each(|span| self.note_unwritten(span));
        other.suspect.into_iter().for_each(|span| self.note_suspect(span));
        self.note_generation(other.generation);
        other.oldest_generation.into_iter().for_each(|oldest| self.note_generation(oldest));
    }

    /// Whether records covered all that was read below the end of the file, and no truncate came between
    /// any lookup and this measure, which was made during the read. No hole is then given for data.
    pub(crate) fn reaches(&self, size: Reach) -> bool {
        self.oldest_generation == Some(size.generation)
            && self.generation == size.generation
            && self.holes.as_ref().is_some_and(|holes| holes.start == size.end)
    }

    /// Whether its holes are zeros, which they are only below a size that was `known` before the lookup. Otherwise a write
    /// could fill one and a later write extend the file, both between the lookup and the size.
    pub(crate) fn is_inside(&self, known: Reach) -> bool {
        self.holes.as_ref().is_none_or(|holes| holes.end <= known.end && self.generation <= known.generation)
    }

    /// The same for a size that was measured during this read. A later truncate that ends beyond the range has changed nothing
    /// in it, so a file that keeps being lengthened can be read.
    pub(crate) fn is_still_inside(&self, measured: Reach) -> bool {
        self.cut_into_in <= measured.generation && self.holes.iter().all(|holes| holes.end <= measured.end)
    }

    fn note_holes(&mut self, more: Range<u64>) {
        let holes = self.holes.get_or_insert(more.clone());
        *holes = holes.start.min(more.start)..holes.end.max(more.end);
    }

    fn note_unwritten(&mut self, span: Range<u64>) {
        self.unwritten = self.unwritten.take().filter(|first| first.start < span.start).or(Some(span));
    }

    fn note_suspect(&mut self, span: Range<u64>) {
        self.suspect = self.suspect.take().filter(|first| first.start < span.start).or(Some(span));
    }

    fn note_generation(&mut self, generation: Generation) {
        self.generation = self.generation.max(generation);
        self.oldest_generation = Some(self.oldest_generation.unwrap_or(generation).min(generation));
    }
}

/// Reads a piece of a file into `out`, which is as long as the piece. Many small records take many lookups, so each
/// page of them has a deadline of its own. It asks `out` for its memory only once there are bytes for it.
pub(crate) async fn read(
    servers: &Servers,
    file: FileId,
    piece: &Piece,
    options: ReadOptions<'_>,
    out: &mut (impl AsMut<[u8]> + ?Sized),
) -> Result<Coverage, Error> {
    let (mut coverage, mut start) = (Coverage::default(), piece.range.start);
    while start < piece.range.end {
        start = servers.in_time(read_page(servers, file, piece, options, start, out, &mut coverage)).await?;
    }
    Ok(coverage)
}

/// Tries [`Reading::read_page`] until it succeeds.
async fn read_page(
    servers: &Servers,
    file: FileId,
    piece: &Piece,
    mut options: ReadOptions<'_>,
    start: u32,
    out: &mut (impl AsMut<[u8]> + ?Sized),
    coverage: &mut Coverage,
) -> Result<u32, Error> {
    let (mut attempts, mut resolver) = (Attempts::default(), Resolver::new(options.needs_complete_releases));
    let mut stall = None;
    loop {
        let roster = servers.roster(piece.group)?;
        if attempts.keep_failing() || roster.group.is_deserted() {
            stall.get_or_insert_with(|| servers.stalls().begin(file, piece.in_file()));
        }
        let reading = Reading {
            servers,
            roster: &roster,
            file,
            piece,
            floor: None,
            options,
            patience: attempts.patience(),
        };
        match reading.read_page(start, &mut resolver, out, coverage).await {
            Ok(end) => return Ok(end),
            Err(_) if options.stops_at_claims && !coverage.claimed.is_empty() => return Ok(piece.range.end),
            Err(stop) => {
                options.holders = None;
                let met =
                    if options.lists_claims { Vec::new() } else { std::mem::take(&mut coverage.claimed) };
                for Source { header, spans, .. } in met {
                    if Box::pin(servers.recall(piece.group, &header)).await {
                        return Err(Error::ClaimLost(header.chunk() + u64::from(spans[0].start)));
                    }
                }
                attempts.after(stop, servers, &roster).await?
            }
        }
    }
}

/// One attempt, in one epoch.
pub(crate) struct Reading<'a> {
    pub(crate) servers: &'a Servers,
    pub(crate) roster: &'a Arc<GroupConns>,
    pub(crate) file: FileId,
    pub(crate) piece: &'a Piece,
    /// A compaction reads only what lies below its floor.
    pub(crate) floor: Option<Version>,
    pub(crate) options: ReadOptions<'a>,
    /// See [`Attempts::patience`].
    pub(crate) patience: u32,
}

/// The members' answers to one lookup.
type Answers = BTreeMap<Seat, (Found, Bytes)>;

impl Reading<'_> {
    pub(crate) async fn read(&self, out: &mut [u8]) -> Result<Coverage, Stop> {
        let (mut coverage, mut start) = (Coverage::default(), self.piece.range.start);
        while start < self.piece.range.end {
            start = self.read_page(start, &mut Resolver::default(), out, &mut coverage).await?;
        }
        Ok(coverage)
    }

    /// Reads on from `start` as far as one lookup reaches, and says how far that was.
    async fn read_page(
        &self,
        start: u32,
        resolver: &mut Resolver,
        out: &mut (impl AsMut<[u8]> + ?Sized),
        coverage: &mut Coverage,
    ) -> Result<u32, Stop> {
        let timer = timing::Stage::ChunkLookup.begin();
        let (plan, answers) = self.look_up(start..self.piece.range.end, resolver).await?;
        if self.options.lists_claims {
            coverage.claimed.extend_from_slice(&plan.claimed);
        } else if !plan.claimed.is_empty() && !sabotaged(Sabotage::ReadClaimAsHole) {
            // A compaction gives up here, because it would store zeros above the claim's flushes.
            coverage.claimed = plan.claimed;
            return Err(Stop::Again);
        }
        let _timer = timer.then(timing::Stage::ChunkAssemble);
        let skipped = (start - self.piece.range.start) as usize;
        let mut out = (!self.options.skips_bytes).then(|| &mut out.as_mut()[skipped..]);
        if let Some(out) = &mut out {
            self.assemble(&plan, &answers, start, out).await?;
        }
        self.note_coverage(&plan, start, out, coverage);
        coverage.has_displaced |= plan.sources.iter().any(|source| self.is_displaced(source, &answers));
        if let Some(suspicion) = &self.roster.group.suspicion {
            let (chunk, cuts) = (self.piece.chunk.start, answers.values().flat_map(|(found, _)| &found.cuts));
            let spans = suspicion.spans((self.file, chunk, start), &plan, cuts);
            spans
                .iter()
                .for_each(|it| coverage.note_suspect(chunk + u64::from(it.start)..chunk + u64::from(it.end)));
        }
        let first_byte = self.piece.in_file().start;
        for cut in answers.values().flat_map(|(found, _)| &found.cuts) {
            coverage.cut_into_in = coverage.cut_into_in.max(cut.generation);
            coverage.cuts.extend(self.options.lists_origins.then_some(*cut));
            if cut.from <= first_byte {
                coverage.cut_off_in = coverage.cut_off_in.max(cut.generation);
            }
        }
        Ok(plan.end)
    }

    /// Asks the fewest members that could be enough, and the rest if they are not.
    async fn look_up(&self, range: Range<u32>, resolver: &mut Resolver) -> Result<(Plan, Answers), Stop> {
        let began = Instant::now();
        let code = self.roster.group.code;
        if usize::from(self.piece.chunk.rotation) >= code.n() {
            tracing::warn!(file = %self.file, %code, "a file's layout does not fit the code of its group");
            return Err(Error::Refused(protocol::namespace::Refusal::Invalid).into());
        }
        let mut avoided = self.roster.outliers(Threshold::TO_AVOID);
        let holders = self.options.holders.filter(|it| self.options.watch.is_some() && range.end <= it.end());
        let lists = holders.map_or_else(BTreeMap::new, |it| self.senders(avoided).of_known(it, &range));
        let is_guess = lists.is_empty();
        let mut asked = match holders.filter(|_| !is_guess) {
            None if self.options.skips_bytes => BTreeMap::new(),
            None => self.guess_senders(range.clone(), avoided),
            Some(holders) => {
                // An outlier is on a list only if the read cannot do without it.
                avoided = (avoided | (Seats::all(code) - holders.heard)) - lists.keys().copied().collect();
                // For a record that has come since, the best guess is that each member has its own column.
                lists.keys().map(|&seat| (seat, Seats::from_iter([seat]))).collect()
            }
        };
        self.add_witnesses(&mut asked, avoided);
        let mut round = Round::new(self.servers, self.roster, self.servers.hedge());
        let ask = |round: &mut Round<Lookup>, seat, columns| {
            let (at, chunk) = (self.roster.group.at(), self.piece.chunk.start);
            let lookup =
                Lookup { at, file: self.file, chunk, range: range.clone(), columns, floor: self.floor };
            match self.options.watch {
                None => round.ask(seat, lookup, Bytes::new()),
                Some(watch) => {
                    let known = lists.get(&seat).cloned().unwrap_or_default();
                    round.expect(seat, watch.look_up(self.servers, self.roster.peer(seat), lookup, known))
                }
            }
        };
        asked.iter().for_each(|(&seat, &columns)| ask(&mut round, seat, columns));

        // The code cannot do without more than m, and asking them twice would only lengthen their queues.
        let mut late = if avoided.len() > code.m() { Seats::default() } else { avoided };
        let mut answers = Answers::new();
        let expected = self.options.expects.codes(code).next().unwrap_or(code);
        let mut spares = Spares::beside(expected, &asked, avoided, self.servers.hedge()).filter(|_| is_guess);
        let outcome = loop {
            let event = round.next().await?;
            let impatient = matches!(event, Event::Tick) && round.is_overdue();
            match event {
                Event::Answer(seat, found, bulk) if found.fits(code, range.start) => {
                    drop(answers.insert(seat, (found, bulk)))
                }
                Event::Told(seat) => ask(&mut round, seat, asked[&seat]),
                Event::Answer(..) | Event::Missed | Event::Tick => {}
            }
            if let Some(reserve) = &mut spares {
                let heard = answers.keys().copied().collect();
                for (seat, columns) in reserve.call_up(heard, round.waiting(), impatient) {
                    asked.insert(seat, columns);
                    ask(&mut round, seat, columns);
                }
                if reserve.is_worth_waiting(heard, round.waiting()) {
                    continue;
                }
                (late, spares) = (late | round.waiting(), None);
            }
            let waiting = round.waiting();
            if impatient {
                late = waiting;
            } else if !(waiting - late - if answers.len() > code.k() { avoided } else { Seats::default() })
                .is_empty()
            {
                continue;
            }
            answers
                .iter_mut()
                .for_each(|(&seat, (found, _))| found.is_unsure &= !round.proven().contains(seat));
            let found: Vec<_> = answers.iter().map(|(&seat, (found, _))| (seat, found)).collect();
            self.servers.note_unsure(found.iter().any(|(_, found)| found.is_unsure));
            let all_asked = asked.len() == code.n();
            match resolver.resolve(code, self.piece.chunk.start, range.clone(), &found) {
                Ok(plan) => {
                    let is_unasked =
                        |seat: &Seat| asked.get(seat).is_none_or(|columns| !columns.contains(*seat));
                    let unasked: Seats = (self.unexpected_owners(&plan) - avoided - waiting)
                        .iter()
                        .filter(is_unasked)
                        .collect();
                    if unasked.is_empty() || !is_guess || self.options.skips_bytes {
                        break Ok(plan);
                    }
                    for seat in unasked.iter() {
                        asked.entry(seat).or_default().insert(seat);
                        ask(&mut round, seat, asked[&seat]);
                    }
                    continue;
                }
                Err(Doubt::Undecided(header))
                    if all_asked && (impatient || self.patience == 0 || waiting.is_empty()) =>
                {
                    break Err(Stop::Undecided(header));
                }
                // Enough have answered, but too few of them had caught up.
                Err(Doubt::TooFew)
                    if impatient && all_asked && answers.len() >= self.servers.read_width(code) =>
                {
                    break Err(Stop::Again);
                }
                Err(Doubt::TooFew) if all_asked => round.ask_for_proofs(answers.keys().copied().collect()),
                Err(_) => {}
            }
            for seat in code.seats().filter(|&seat| !answers.contains_key(&seat) && !waiting.contains(seat)) {
                if impatient || !asked.contains_key(&seat) {
                    ask(&mut round, seat, *asked.entry(seat).or_default());
                }
            }
        };
        self.servers.abandon(round.into_stragglers());
        let plan = outcome?;
        // One that came to nothing lasted as long as the hedge, which would so feed on itself.
        self.servers.note_read(began.elapsed());
        Ok((plan, answers))
    }

    /// The seats with bytes of records whose code the first wave did not allow for. One more lookup at each is far cheaper
    /// than to decode or fetch those fragments one by one.
    fn unexpected_owners(&self, plan: &Plan) -> Seats {
        let is_expected = |code| self.options.expects.codes(self.roster.group.code).any(|it| it == code);
        let unexpected = plan.sources.iter().filter(|source| !is_expected(source.header.stripe.code));
        unexpected.flat_map(|source| source.header.stripe.seats_for(live_hull(source))).collect()
    }

    fn senders(&self, avoided: Seats) -> Senders<impl Fn(Seat) -> Duration> {
        let now = Instant::now();
        let read_time = move |seat| self.roster.peer(seat).reading(now).read_time;
        Senders { read_time, avoided, expects_small_records: self.options.expects_small_records }
    }

    /// Whom to ask for which columns, for each kind of record that the read expects.
    fn guess_senders(&self, range: Range<u32>, avoided: Seats) -> BTreeMap<Seat, Seats> {
        let mut wave = BTreeMap::<Seat, Seats>::new();
        for code in self.options.expects.codes(self.roster.group.code) {
            let stripe = Stripe { code, chunk: self.piece.chunk, range: range.clone(), salt: 0 };
            for (seat, columns) in self.senders(avoided).of_record(&stripe, range.clone(), None) {
                wave.entry(seat).and_modify(|asked| *asked = *asked | columns).or_insert(columns);
            }
        }
        wave
    }

    /// Adds to the members that are asked for bytes as many more as a read must hear.
    fn add_witnesses(&self, wave: &mut BTreeMap<Seat, Seats>, avoided: Seats) {
        let code = self.roster.group.code;
        let mut others = Vec::from_iter(code.core_first(self.piece.chunk.rotation.into()));
        others.retain(|seat| !wave.contains_key(seat));
        others.sort_by_key(|&seat| avoided.contains(seat));
        let is_in_core = |seat: &&Seat| code.core().has_seat(**seat);
        let lacking =
            protocol::quorum::read_quorum(code.core()).saturating_sub(wave.keys().filter(is_in_core).count());
        wave.extend(others.iter().filter(is_in_core).take(lacking).map(|&seat| (seat, Seats::default())));
        for seat in others {
            if wave.len() < self.servers.read_width(code) {
                wave.entry(seat).or_default();
            }
        }
    }

    /// The members that have answered this read or the one that learnt the holders, and those of them that hold a record.
    fn heard_and_holders(&self, source: &Source, answers: &Answers) -> (Seats, Seats) {
        let heard: Seats = answers.keys().copied().collect();
        match self.options.holders.and_then(|it| Some((it.heard, it.of(source.header.version)?))) {
            Some((heard_then, holders)) => (heard | heard_then, source.holders | (holders - heard)),
            None => (heard, source.holders),
        }
    }

    fn is_displaced(&self, source: &Source, answers: &Answers) -> bool {
        let code = source.header.stripe.code;
        code.spares() > 0 && {
            let (heard, holders) = self.heard_and_holders(source, answers);
            heard.iter().any(|seat| holders.contains(seat) == code.is_spare(seat))
        }
    }

    /// Copies each source's live bytes to `out`, whose first byte is byte `start` of the chunk.
    async fn assemble(&self, plan: &Plan, answers: &Answers, start: u32, out: &mut [u8]) -> Result<(), Stop> {
        let mut at_hand = sent_blocks(plan, answers);
        let heard: Seats = answers.keys().copied().collect();
        let mut needs = Vec::new();
        for (source, at_hand) in plan.sources.iter().zip(&mut at_hand) {
            let missing = assemble_at_hand(source, at_hand, start, out);
            if missing.is_empty() {
                continue;
            }
            at_hand.retain(|blocks| is_sound(&source.header, blocks));
            let (heard_of_record, holders) = self.heard_and_holders(source, answers);
            let gathering = Gathering {
                servers: self.servers,
                roster: self.roster,
                header: &source.header,
                at_hand,
                heard,
                lacking: heard_of_record - holders,
                patience: self.patience,
                priority: self.servers.options().priority,
            };
            let batches = gathering.batches(missing).into_iter();
            needs.extend(batches.map(|batch| async move { (source, gathering.all_blocks(batch).await) }));
        }
        let mut gathered = stream::iter(needs).buffer_unordered(FETCHES);
        while let Some((source, blocks)) = gathered.next().await {
            // The record may have been reclaimed, so the next attempt looks it up afresh.
            for Blocks { seat, blocks, sealed } in blocks.ok_or(Stop::Again)? {
                for span in &source.spans {
                    let out = &mut out[(span.start - start) as usize..];
                    source.header.stripe.scatter(seat, blocks.clone(), &sealed, span.clone(), out);
                }
            }
        }
        Ok(())
    }

    /// Fills the holes with zeros, and notes where they and the records are.
    fn note_coverage(&self, plan: &Plan, start: u32, mut out: Option<&mut [u8]>, coverage: &mut Coverage) {
        let mut holes = Ranges::new(start..plan.end);
        let in_file = |offset| self.piece.chunk.start + u64::from(offset);
        for source in &plan.sources {
            source.spans.iter().for_each(|span| drop(holes.take(span)));
            let (own, code) = (source.header.stripe.code, self.roster.group.code);
            coverage.kinds.include(Kinds { narrow: own != code, wide: own != code.core() });
            let live = coverage.live.get_or_insert(live_hull(source));
            *live = live.start.min(live_hull(source).start)..live.end.max(live_hull(source).end);
            if self.floor.is_some_and(|floor| floor.generation == source.header.version.generation) {
                coverage.written = coverage.written.max(source.header.time);
            }
            if self.options.lists_origins {
                let spans = source.spans.iter().map(|span| in_file(span.start)..in_file(span.end));
                coverage.sources.extend(spans.clone().map(|span| (span, source.header.clone())));
                let written = spans.filter(|_| !source.header.is_compaction());
                coverage.origins.extend(written.map(|span| (span, source.header.version)));
            }
        }
        for hole in holes.take(&(start..plan.end)) {
            out.iter_mut()
                .for_each(|out| out[(hole.start - start) as usize..(hole.end - start) as usize].fill(0));
            coverage.note_holes(in_file(hole.start)..in_file(hole.end));
            coverage
                .each_hole
                .extend(self.options.lists_origins.then(|| in_file(hole.start)..in_file(hole.end)));
        }
        plan.unwritten
            .iter()
            .for_each(|span| coverage.note_unwritten(in_file(span.start)..in_file(span.end)));
        coverage.records += plan.sources.len();
        coverage.note_generation(plan.generation);
    }
}

/// Writes what it can of a source's bytes to `out`, and returns the blocks that it still needs. It drops what proves damaged.
fn assemble_at_hand(source: &Source, at_hand: &mut Vec<Blocks>, start: u32, out: &mut [u8]) -> Batch {
    let (header, stripe) = (&source.header, &source.header.stripe);
    loop {
        match stripe.assemble(at_hand, &source.spans, start, out) {
            Ok(missing) => {
                if missing.is_empty() && at_hand.iter().any(|it| stripe.is_parity(it.seat)) {
                    tracing::debug!(rare = Cue::Decode.text(), ?header, sources = at_hand.len());
                }
                return missing;
            }
            Err((seat, error)) => {
                log_damage(header, seat, &error);
                at_hand.retain(|it| it.seat != seat);
            }
        }
    }
}

/// The blocks that came with the answers, for each of the plan's sources. They have yet to be verified.
fn sent_blocks(plan: &Plan, answers: &Answers) -> Vec<Vec<Blocks>> {
    let mut sent = vec![Vec::new(); plan.sources.len()];
    for (&seat, (found, bulk)) in answers {
        let mut bulk = bulk.clone();
        for (index, blocks) in &found.sent {
            let Some(header) = found.records.get(*index as usize).map(|record| &record.header) else { break };
            let sealed =
                bulk.split_to(header.stripe.sealed_range(seat, blocks.clone()).len().min(bulk.len()));
            let nth = plan.sources.binary_search_by(|source| header.version.cmp(&source.header.version));
            if let Some(nth) = nth.ok().filter(|&nth| plan.sources[nth].header == *header) {
                sent[nth].push(Blocks { seat, blocks: blocks.clone(), sealed });
            }
        }
    }
    sent
}

fn is_sound(header: &protocol::Header, Blocks { seat, blocks, sealed }: &Blocks) -> bool {
    let verdict = header.stripe.verify(*seat, blocks.clone(), sealed);
    verdict.inspect_err(|error| log_damage(header, *seat, error)).is_ok()
}

fn log_damage(header: &protocol::Header, seat: Seat, error: &Corrupt) {
    tracing::warn!(%seat, file = %header.file, %error, "blocks were damaged on their way here");
}
