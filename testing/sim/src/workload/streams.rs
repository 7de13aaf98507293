//! What workers do differently when clients write behind, and what that excuses.
//!
//! Workers write runs of sequential calls, mostly at the end of the file, so that claims are made, recalled and lost all the
//! time. The judge learns from the client only whether a write was buffered. It knows nothing of the claims themselves, and
//! assumes that a run of writes may have claimed every vacant byte after its start.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use checker::{Call, Event, Leeway, Outcome, Reservation};
use client::namespace::Access;
use client::{Error, Handle};
use protocol::claim::CHUNKS_AHEAD_MAX;
use protocol::overlap;
use protocol::watch::SERVER_TERM;
use simhost::Dice;
use tokio::time::sleep;

use super::{Deed, Ledger, Worker, Workload};
use crate::excuses::{Target, effective_since, opens_of, writes_to};

/// What the history does not say about streams. Writes go by their stamps.
#[derive(Default)]
pub(super) struct Streams {
    /// The writes that began where an earlier one through the same descriptor had ended, or may have skipped bytes from
    /// there, each with that offset. Any other claims its own bytes at most.
    sequels: BTreeMap<u64, u64>,
    /// The writes that returned from memory.
    buffered: BTreeSet<u64>,
    /// What each descriptor has written.
    trails: BTreeMap<u64, Trail>,
    /// The descriptors that only read. Their syncs vouch for every node's writes.
    readers: BTreeSet<u64>,
}

/// One descriptor's writes.
#[derive(Default)]
struct Trail {
    ends: BTreeSet<u64>,
    /// The bytes that it has jumped over, each time that it went beyond its furthest write.
    jumps: Vec<Range<u64>>,
    /// Whether it has written into a jump, or made a tiny one. Only then may its claims cover bytes that it skips.
    skips: bool,
}

impl Trail {
    /// Takes note of a write. If that may go on with a run, returns where its claims begin at the earliest.
    fn note(&mut self, write: Range<u64>, chunk: u64) -> Option<u64> {
        let jump = self.ends.last().map(|&reach| reach..write.start).filter(|jump| !jump.is_empty());
        self.skips |= self.jumps.iter().any(|jump| overlap(jump, &write).is_some())
            || jump.as_ref().is_some_and(|jump| (jump.end - jump.start) * 16 <= write.end - write.start);
        self.jumps.extend(jump);
        let first = write.start.saturating_sub(if self.skips { chunk } else { 0 });
        let earlier = self.ends.range(first..=write.end).next().copied();
        self.ends.insert(write.end);
        earlier.map(|end| end.min(write.start))
    }
}

impl Worker {
    /// Does a deed, and perhaps syncs or closes the file.
    pub(super) async fn perform_behind(&mut self, deed: Deed, dice: &Dice) -> Option<()> {
        match deed {
            Deed::Write if dice.chance(0.25) => self.write_and_revisit(dice).await?,
            Deed::Write if dice.chance(0.8) => self.write_run(dice).await?,
            Deed::Stat if dice.chance(0.3) => self.sync_as_reader().await?,
            // Otherwise a file is soon full, and has no vacant byte to claim.
            Deed::ReadAll if dice.chance(0.4) => self.truncate(0).await?,
            _ => self.perform(deed, dice).await?,
        }
        if dice.chance(0.2) {
            self.sync().await?;
        }
        if dice.chance(0.15) {
            self.close();
        }
        Some(())
    }

    pub(super) async fn write_run(&self, dice: &Dice) -> Option<()> {
        let (span, chunk) = (self.workload.0.plan.span, u64::from(self.workload.0.plan.chunk));
        let mut offset = match dice.range(0..3) {
            0 => self.workload.range().0,
            _ => self.stat().await?,
        };
        if offset >= span {
            (offset, _) = (dice.range(0..span / 2), self.truncate(0).await?);
        }
        let (step, pause) = (dice.spread(chunk.div_ceil(32)..=chunk), dice.pick(&[0, 0, 20, 700, 2500]));
        for _ in 0..dice.range(2..=14) {
            let len = step.min(span.checked_sub(offset).filter(|&room| room > 0)?);
            self.write(offset, len).await?;
            offset += len;
            sleep(dice.millis(0..=pause)).await;
        }
        Some(())
    }

    /// Writes at the file's end as a library with a block cache does. It also reads and writes a little before and beyond that.
    async fn write_and_revisit(&self, dice: &Dice) -> Option<()> {
        let (span, chunk) = (self.workload.0.plan.span, u64::from(self.workload.0.plan.chunk));
        let (mut end, step) = (self.stat().await?, dice.spread(chunk.div_ceil(32)..=chunk.div_ceil(2)));
        for _ in 0..dice.range(4..=20) {
            let offset =
                if dice.chance(0.5) { end } else { (end + step).saturating_sub(dice.range(0..=3 * step)) };
            let Some(len) = span.checked_sub(offset).filter(|&room| room > 0).map(|room| room.min(step))
            else {
                break;
            };
            if dice.chance(0.3) {
                self.read(offset, len).await?;
            } else {
                self.write(offset, len).await?;
                end = end.max(offset + len);
            }
        }
        Some(())
    }

    /// As `sync FILE` does.
    async fn sync_as_reader(&self) -> Option<()> {
        let mut reader = self.second_descriptor().await?;
        reader.descriptor = {
            let ledger = &mut *self.workload.0.ledger.lock();
            ledger.descriptors += 1;
            ledger.streams.readers.insert(ledger.descriptors);
            ledger.descriptors
        };
        assert_eq!(reader.access, Access::READ);
        reader.sync().await
    }

    /// A write as the mount makes it.
    pub(super) async fn write_behind(
        &self,
        handle: &Handle,
        (offset, bytes): (u64, &[u8]),
        stamp: u64,
    ) -> client::Result<()> {
        let ledger = &self.workload.0.ledger;
        {
            let streams = &mut ledger.lock().streams;
            let (trail, chunk) =
                (streams.trails.entry(self.descriptor).or_default(), self.workload.0.plan.chunk);
            let claimed_from = trail.note(offset..offset + bytes.len() as u64, chunk.into());
            streams.sequels.extend(claimed_from.map(|from| (stamp, from)));
        }
        if !handle.stream(offset, bytes).await? {
            return handle.write_through(offset, bytes).await;
        }
        tracing::debug!(rare = cue::Cue::WriteBufferedUnderAClaim.text());
        ledger.lock().streams.buffered.insert(stamp);
        Ok(())
    }

    /// Whether an error is one that only write-behind gives, and has its cause.
    pub(super) fn is_excused_by_a_stream(
        &self,
        ledger: &Ledger,
        call: Option<&Call>,
        began: Duration,
        error: &Error,
    ) -> bool {
        let (judge, at) = (Judge { workload: &self.workload, ledger }, began.as_nanos() as u64);
        match (error, call) {
            (&Error::ClaimLost(byte), Some(&(Call::Read { file, .. } | Call::Sync { file }))) => {
                judge.may_be_lost(file, byte, at)
            }
            (&Error::ClaimLost(byte), Some(Call::Rename { from, .. })) => {
                opens_of(&ledger.history, from, began).into_iter().any(|open| match open.outcome {
                    Outcome::File(file) => judge.may_be_lost(file, byte, at),
                    _ => false,
                })
            }
            // A silent holder is waited for until its session ends, which is later than a short deadline.
            (Error::Unavailable, Some(call)) if !self.workload.0.plan.is_patient() => {
                let has_waited =
                    self.workload.0.world.elapsed() - began >= self.workload.0.plan.deadline * 9 / 10;
                has_waited && judge.may_await_a_holder(call, began)
            }
            (&Error::ClaimOvertaken(byte), _) => {
                self.file().is_some_and(|(_, file)| judge.may_be_overtaken(self.number, file, byte))
            }
            _ => false,
        }
    }

    /// Reads the file up to each lost byte, and then does as a rerun would: it writes there, and syncs.
    pub(crate) async fn rerun_over_lost_claims(&self) -> Option<()> {
        // Each of the workers' streams has lost one extent in each chunk at most.
        for _ in 0..RERUNS_MAX {
            let size = self.stat().await?;
            let Some(lost) = self.first_lost_byte(size).await else { return Some(()) };
            tracing::debug!(rare = cue::Cue::RerunOverALostClaim.text(), lost);
            self.read(lost, 1).await;
            self.read(0, lost).await?;
            self.write(lost, self.rerun_end(lost) - lost).await?;
            self.sync().await?;
        }
        None
    }

    /// A rerun makes the lost call again, and those that follow it with no gap. If no call had this byte, writing it must be enough to end all that was claimed after it.
    fn rerun_end(&self, lost: u64) -> u64 {
        let ledger = &*self.workload.0.ledger.lock();
        let (judge, file) = (Judge { workload: &self.workload, ledger }, self.file().map(|(_, file)| file));
        let may_be_lost = |it: &Claimer| it.is_buffered || !it.event.is_definite();
        let calls = judge.events().filter_map(|it| judge.claimer(it)).filter(may_be_lost);
        let mut calls =
            Vec::from_iter(calls.filter(|it| Some(it.file) == file).map(|it| (it.offset, it.end)));
        calls.sort();
        let written = calls
            .into_iter()
            .fold(lost, |so_far, (offset, end)| if offset <= so_far { so_far.max(end) } else { so_far });
        written.max(lost + 1)
    }

    async fn first_lost_byte(&self, mut end: u64) -> Option<u64> {
        let mut first = None;
        // A read's chunks fail in any order.
        while let Err(Error::ClaimLost(byte)) = self.file()?.0.read(0, end as usize).await {
            (first, end) = (Some(byte), byte);
        }
        first
    }
}

/// More than the extents that all the streams of one run can leave lost.
const RERUNS_MAX: usize = 60;

/// A write that may have made claims.
struct Claimer<'a> {
    event: &'a Event,
    file: u64,
    offset: u64,
    end: u64,
    is_buffered: bool,
    /// Where its claims begin at the earliest. That is its own start, unless it may have skipped bytes.
    claimed_from: u64,
    /// Where its claims end at the latest. That is its own end, unless it goes on with a run.
    claimed_until: u64,
}

/// Judges one ledger's streams.
pub(super) struct Judge<'a> {
    pub(super) workload: &'a Workload,
    pub(super) ledger: &'a Ledger,
}

impl<'a> Judge<'a> {
    /// One for each event of the history.
    pub(super) fn leeways(&self) -> Vec<Leeway> {
        let of = |claimer: Claimer| {
            let synced = self.own_sync(&claimer);
            let until = synced.map_or(u64::MAX, |sync| sync.end);
            let has_no_claim =
                claimer.event.is_definite() && !claimer.is_buffered && claimer.claimed_until == claimer.end;
            let is_harmed = self.may_be_abandoned(&claimer, until)
                || self.may_seem_dead(claimer.event.client, claimer.event.start..until);
            if has_no_claim || !is_harmed {
                return Leeway::default();
            }
            let made_by = until.min(self.ledger.death_of(claimer.event.client).unwrap_or(u64::MAX));
            let thawed = self.may_follow_a_thaw(&claimer).then_some(claimer.event.start);
            let may_vanish = claimer.is_buffered && synced.is_none();
            Leeway {
                may_vanish_from: may_vanish.then(|| thawed.or_else(|| self.takeover(&claimer))).flatten(),
                reservation: Some(Reservation {
                    end: claimer.claimed_until,
                    made_by,
                    released_by: synced.map(|sync| sync.end),
                }),
            }
        };
        self.events().map(|event| self.claimer(event).map(of).unwrap_or_default()).collect()
    }

    /// Whether a call that `began` then may find this byte of a file lost. That takes an unsynced stream which began before
    /// the byte, on a node that has abandoned it, or seems dead during this very call. And nobody may have been told that the byte is stored.
    pub(super) fn may_be_lost(&self, file: u64, byte: u64, began: u64) -> bool {
        let is_cut_off = |claimer: &Claimer| {
            self.done_between(claimer.event.end, began).any(|it| {
                // A stream that is just beginning makes its claims before its write returns.
                matches!(it.call, Call::Truncate { file: cut, size } if cut == file && size <= byte)
                    && claimer.event.is_definite()
            })
        };
        let may_hold_it = |claimer: Claimer| {
            let until = self.own_sync(&claimer).map_or(u64::MAX, |sync| sync.end);
            (claimer.file, until >= began, is_cut_off(&claimer)) == (file, true, false)
                && (claimer.claimed_from..claimer.claimed_until).contains(&byte)
                && (self.may_be_abandoned(&claimer, until)
                    || self.may_seem_dead(claimer.event.client, began..until))
        };
        self.events().filter_map(|it| self.claimer(it)).any(may_hold_it) && !self.is_stored(file, byte, began)
    }

    /// Whether a call's file may have had the claims of a node that was silent during the call.
    fn may_await_a_holder(&self, call: &Call, began: Duration) -> bool {
        let is_its_file = |file: u64| match call {
            Call::Create { name, .. } | Call::Rename { from: name, .. } => {
                opens_of(&self.ledger.history, name, began).iter().any(|it| it.outcome == Outcome::File(file))
            }
            Call::Write { file: its, .. }
            | Call::Read { file: its, .. }
            | Call::Sync { file: its }
            | Call::Stat { file: its }
            | Call::Truncate { file: its, .. }
            | Call::Allocate { file: its, .. } => *its == file,
            Call::Lookup { .. } | Call::Unlink { .. } => false,
        };
        let is_silent = |client: u32| {
            let machine = Target::Client(self.ledger.clients[client as usize].clone());
            let has_just_died = |death| Duration::from_nanos(death) + SERVER_TERM >= began;
            self.ledger.death_of(client).is_some_and(has_just_died)
                || self.workload.excuses().was_disturbed(&machine, began..Duration::MAX)
        };
        self.events().filter_map(|it| self.claimer(it)).any(|it| {
            let is_open = self.own_sync(&it).is_none_or(|sync| Duration::from_nanos(sync.end) >= began);
            is_its_file(it.file) && is_open && is_silent(it.event.client) && self.may_meet(call, began, &it)
        })
    }

    /// Whether a call wants claimed bytes, or the file's end. A write needs only its own bytes, and so does a read of stored ones.
    fn may_meet(&self, call: &Call, began: Duration, claimer: &Claimer) -> bool {
        let meets =
            |offset: u64, len: u64| offset < claimer.claimed_until && claimer.claimed_from < offset + len;
        match *call {
            Call::Write { offset, len, .. } => meets(offset, len),
            Call::Read { file, offset, len } => {
                meets(offset, len)
                    || !self.is_stored(file, (offset + len).saturating_sub(1), began.as_nanos() as u64)
            }
            _ => true,
        }
    }

    /// Whether a client may be told that its buffered write of this byte lies beneath another's change. It must have had a
    /// reason to fear a freeze, before it had synced the write.
    fn may_be_overtaken(&self, client: u32, file: u64, byte: u64) -> bool {
        let changes_it = |it: &Event| match it.call {
            Call::Truncate { file: cut, size } => cut == file && size <= byte,
            _ => writes_to(it, file, byte),
        };
        let (own, plan) =
            (Target::Client(self.ledger.clients[client as usize].clone()), &self.workload.0.plan);
        let is_in_doubt = |write: Claimer| {
            let until = self.own_sync(&write).map_or(u64::MAX, |sync| sync.end);
            let span = Duration::from_nanos(write.event.start)..Duration::from_nanos(until);
            let was_felt = |target| self.workload.excuses().disturbed_in(target, span.clone()).is_some();
            write.is_buffered && (was_felt(&own) || was_felt(&Target::Daemons))
        };
        let writes = self.events().filter(|it| it.client == client && writes_to(it, file, byte));
        !plan.trusts_clocks
            && writes.filter_map(|it| self.claimer(it)).any(is_in_doubt)
            && self.events().any(|it| it.client != client && changes_it(it))
    }

    /// Whether a write to the byte was known to be on the servers by time `at`, and no truncate can have cut it off.
    fn is_stored(&self, file: u64, byte: u64, at: u64) -> bool {
        self.done_between(0, at).any(|write| {
            let Call::Write { file: written, offset, len, .. } = write.call else { return false };
            let is_vouched_for = |claimer: Claimer| {
                let by_anyone = |it: &Event| self.publishes(it, file);
                self.own_sync(&claimer).is_some_and(|sync| sync.end < at)
                    || self.takeover(&claimer).is_none() && self.done_between(write.end, at).any(by_anyone)
            };
            let cuts_it = |it: &Event| matches!(it.call, Call::Truncate { file: cut, size } if cut == file && size <= byte);
            written == file
                && (offset..offset + len).contains(&byte)
                && !effective_since(&self.ledger.history, Duration::from_nanos(write.start)).any(cuts_it)
                && self.claimer(write).filter(|it| it.is_buffered).is_none_or(is_vouched_for)
        })
    }

    /// Whether a call is a reader's sync of the file, or a rename that has surely moved it.
    fn publishes(&self, event: &Event, file: u64) -> bool {
        let Call::Rename { from, to } = &event.call else {
            return event.call == Call::Sync { file } && self.is_by_reader(event);
        };
        let names_it = |it: &&Event| {
            matches!(&it.call, Call::Create { name, .. } | Call::Lookup { name } if name == from)
                && it.outcome == Outcome::File(file)
                && it.end < event.start
        };
        let may_rebind = |it: &Event| match &it.call {
            _ if std::ptr::eq(it, event) || it.start > event.end => false,
            Call::Unlink { name } => name == from,
            Call::Rename { from: one, to: other } => one == from || other == from,
            _ => false,
        };
        let is_still_so = |found: &Event| {
            !effective_since(&self.ledger.history, Duration::from_nanos(found.start)).any(may_rebind)
        };
        from != to && self.events().rfind(names_it).is_some_and(is_still_so)
    }

    /// The first sync that has closed the claims of this write.
    ///
    /// Any sync on its node waits for those. But once a sync there has failed, or the file has been emptied, a descriptor that
    /// is opened later is not told of the loss. Nor is one that was opened after its node had abandoned them.
    fn own_sync(&self, claimer: &Claimer) -> Option<&'a Event> {
        let (write, file) = (claimer.event, claimer.file);
        let is_own_sync = |it: &Event| it.call == Call::Sync { file } && it.client == write.client;
        let forgets = |it: &&Event| {
            it.end > write.start
                && (is_own_sync(it) && !it.is_definite() || it.call == Call::Truncate { file, size: 0 })
        };
        let forgotten = self.events().find(forgets).map_or(u64::MAX, |it| it.start);
        let would_be_told = |sync: &Event| {
            let opened = self.opened(sync).unwrap_or(sync.start);
            sync.end < forgotten && (opened < write.start || !self.may_be_abandoned(claimer, opened))
        };
        self.done_between(write.end, u64::MAX).find(|it| {
            is_own_sync(it) && (self.descriptor(it) == self.descriptor(write) || would_be_told(it))
        })
    }

    /// When a rerun may first have turned this write into a hole. That takes the sync of a descriptor that was opened after
    /// the write, and has itself written before its end.
    fn takeover(&self, lost: &Claimer) -> Option<u64> {
        let is_rerun = |sync: &&Event| {
            let leads_up_to_it = |it: &Event| {
                matches!(it.call, Call::Write { file, offset, .. } if file == lost.file && offset < lost.end)
                    && self.descriptor(it) == self.descriptor(sync)
                    && it.start < sync.end
            };
            sync.call == Call::Sync { file: lost.file }
                && self.opened(sync).is_some_and(|opened| opened > lost.event.start)
                && self.events().any(leads_up_to_it)
        };
        self.events().filter(|_| lost.claimed_until > lost.end).find(is_rerun).map(|sync| sync.start)
    }

    /// Whether its node may have given up its claims for good before `until`. A live node does so only if it has been fenced,
    /// or if its servers have stayed full for a whole deadline. It outwaits any outage.
    fn may_be_abandoned(&self, claimer: &Claimer, until: u64) -> bool {
        let (client, excuses) = (claimer.event.client, self.workload.excuses());
        let span = Duration::from_nanos(claimer.event.start)..Duration::from_nanos(until);
        self.ledger.death_of(client).is_some_and(|death| death < until)
            || excuses.may_have_lapsed_in(&self.ledger.clients[client as usize], span.clone())
            || excuses.disturbed_in(&Target::Space, span) >= Some(self.workload.0.plan.deadline * 9 / 10)
    }

    /// Whether a live node may have been taken for dead at some time in this span.
    ///
    /// With the shipped deadline that takes a fault of its own, which outlasts its sessions. A client with a short deadline
    /// gives a holder only a part of that to flush, so there any delay is enough.
    fn may_seem_dead(&self, client: u32, span: Range<u64>) -> bool {
        let (plan, own) =
            (&self.workload.0.plan, Target::Client(self.ledger.clients[client as usize].clone()));
        let span = Duration::from_nanos(span.start)..Duration::from_nanos(span.end);
        let lasted = |target| self.workload.excuses().disturbed_in(target, span.clone());
        match plan.is_patient() {
            true => lasted(&own) >= Some(SERVER_TERM),
            false => lasted(&own).or(lasted(&Target::Daemons)).is_some() || plan.is_sluggish(),
        }
    }

    fn may_follow_a_thaw(&self, claimer: &Claimer) -> bool {
        let frozen = Target::Frozen(self.ledger.clients[claimer.event.client as usize].clone());
        let [start, end] = [claimer.event.start, claimer.event.end].map(Duration::from_nanos);
        self.workload.excuses().was_disturbed(&frozen, start..end)
    }

    fn claimer(&self, event: &'a Event) -> Option<Claimer<'a>> {
        let Call::Write { file, offset, len, stamp } = event.call else { return None };
        let Streams { sequels, buffered, .. } = &self.ledger.streams;
        let (is_buffered, end) = (buffered.contains(&stamp.0), offset + len);
        let chunks = (CHUNKS_AHEAD_MAX as u64 + 1) * u64::from(self.workload.0.plan.chunk);
        let claimed_until = if sequels.contains_key(&stamp.0) { end + chunks } else { end };
        let claimed_from = sequels.get(&stamp.0).copied().unwrap_or(offset);
        Some(Claimer { event, file, offset, end, is_buffered, claimed_from, claimed_until })
    }

    fn events(&self) -> std::slice::Iter<'a, Event> {
        self.ledger.history.events().iter()
    }

    /// The calls that began after one time, and had succeeded before another.
    fn done_between(&self, after: u64, before: u64) -> impl Iterator<Item = &'a Event> + use<'a> {
        self.events().filter(move |it| it.outcome == Outcome::Done && after < it.start && it.end < before)
    }

    fn descriptor(&self, event: &Event) -> u64 {
        let nth = self.ledger.history.events().partition_point(|it| it.start < event.start);
        self.ledger.callers[nth].descriptor
    }

    /// When the open of a call's descriptor returned. `None` for a second descriptor that only reads.
    fn opened(&self, event: &Event) -> Option<u64> {
        self.ledger.opens.get(&self.descriptor(event)).map(|&nth| self.ledger.history.events()[nth].end)
    }

    fn is_by_reader(&self, event: &Event) -> bool {
        self.ledger.streams.readers.contains(&self.descriptor(event))
    }
}
