//! A write that has passed the gate. In one step, the member admits it, and then stages it, stores it, or declines its offer.
//! It is acknowledged once that step is on disk.

use std::sync::Arc;

use cue::Cue;
use engine::{Growth, Payload, Prefetch};
use futures::future::OptionFuture;
use layout::Seat;
use protocol::position::SignedPosition;
use protocol::quiesce::Stops;
use protocol::quorum::{MemberState, takes_offers};
use protocol::store::{Ack, Answer, Kept, PendingChange, Prime, Primed, Priority, Refusal, Write, WriteMode};
use protocol::users::Limit;
use protocol::{At, FencingToken, FileEvent, FileId, Header, RecordKind, Sabotage, Timestamp, sabotaged};

use crate::bulk::Bulk;
use crate::leases::watches::{Recall, Told};
use crate::membership::Member;
use crate::qos::gate::Admitted;
use crate::qos::shares::Share;
use crate::server::{Seen, Server};
use crate::shard::{Entry, Shard, Supply};

/// Why a write is not acknowledged.
enum Rejection {
    Refused(Refusal),
    /// Its user is at a limit, mostly by this file.
    OverLimit(Limit, FileId),
    Failed(engine::Error),
}

impl From<Refusal> for Rejection {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<engine::Error> for Rejection {
    fn from(error: engine::Error) -> Self {
        Self::Failed(error)
    }
}

impl Server {
    pub(crate) fn prime(&self, Prime(at): Prime) -> Answer<Primed> {
        let mut seats = self.seats.lock();
        if seats.member_at(at)?.fenced {
            return Err(Refusal::NotReady);
        }
        if !self.engine.lock().has_room(Growth::Refusable) {
            return Err(Refusal::Full);
        }
        let entered = seats.members().filter(|member| !member.fenced && !member.group.unconfirmed);
        let entered = entered.map(|member| member.group.at()).collect();
        Ok(Primed {
            cursor: self.frontiers.lock().cursor(),
            clock: Timestamp(self.host.wall_nanos()),
            entered,
        })
    }

    pub(crate) fn write(self: &Arc<Self>, call: Admitted, write: Write, fragment: Bulk) {
        let recall = match write.mode {
            WriteMode::Stage => None,
            _ => self.recall_record(&write.header, Some(write.header.version)),
        };
        let cold = self.cold_rows(write.group, write.header.file, write.header.chunk(), Some(&write.header));
        if cold.is_none() && recall.as_ref().is_none_or(Recall::is_finished) {
            return self.write_now(call, write, fragment);
        }
        let server = self.clone();
        call.later(async move |call| {
            let _recall = server.finish_recall(recall).await;
            OptionFuture::from(cold.map(Prefetch::finish)).await;
            server.write_now(call, write, fragment);
        });
    }

    fn write_now(self: &Arc<Self>, call: Admitted, write: Write, fragment: Bulk) {
        let bytes = fragment.bytes.len();
        timing::Stage::StoreAdmit.record(call.began.elapsed());
        let timer = timing::Stage::StoreApply.begin();
        match self.apply_write(&call.share, call.caller().claim.is_some(), &write, fragment) {
            Ok(seen) => {
                let timer = timer.then(timing::Stage::StoreCommit);
                self.when_durable(seen, move |server, taken| {
                    let micros = |time: std::time::Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
                    let (server_micros, disk_micros) =
                        (micros(call.began.elapsed()), micros(timer.elapsed()));
                    drop(timer);
                    match taken.flatten() {
                        Ok((ack, told)) => server.acknowledge(
                            call,
                            &write,
                            bytes,
                            Ack { server_micros, disk_micros, ..ack },
                            told,
                        ),
                        Err(refusal) => call.reply::<Ack>(server, Err(refusal)),
                    }
                })
            }
            Err(refusal) => call.reply::<Ack>(self, Err(refusal)),
        }
    }

    fn acknowledge(self: &Arc<Self>, call: Admitted, write: &Write, bytes: usize, mut ack: Ack, told: Told) {
        if ack.kept != Kept::Nothing {
            call.note_durable();
        }
        ack.clock = Timestamp(self.host.wall_nanos());
        let (config, position) = (&self.config, self.durable_position());
        ack.position = match call.caller().claim {
            Some(_) => {
                SignedPosition::new(config.server, position, |context, it| config.key.mac(context, it))
            }
            None => position.into(),
        };
        if write.priority == Priority::Client && write.mode.has_bulk() {
            self.count_write(call.caller(), &call.share, bytes, call.began);
        }
        if told.is_empty() {
            return call.reply(self, Ok(ack));
        }
        let server = self.clone();
        call.later(async move |call| {
            server.await_watchers(told).await;
            call.reply(&server, Ok(ack));
        });
    }

    /// Returns the acknowledgement, and the watchers that must drop their pages before it is sent.
    fn apply_write(
        &self,
        share: &Share,
        is_guest: bool,
        write: &Write,
        fragment: Bulk,
    ) -> Answer<Seen<Answer<(Ack, Told)>>> {
        let (at, header) = (At { group: write.group, epoch: write.header.epoch }, &write.header);
        let fragment = self.payload(write, fragment)?;
        self.on_file(at, header.file, |member, shard| {
            let mut ack = match self.take_write(member, shard, write, fragment) {
                Ok(ack) => Ack { cursor: shard.offer_cursor(), ..ack },
                Err(Rejection::Refused(refusal)) => return Ok(Err(refusal)),
                Err(Rejection::Failed(error)) => return Err(error),
                Err(Rejection::OverLimit(limit, file)) => {
                    share.count_refusal(limit, Some(file));
                    share.throttle();
                    return Ok(Err(Refusal::OverLimit(limit)));
                }
            };
            if header.stripe.code != member.group.code && ack.holds(header) {
                self.narrow_room.note_unmarked(header.stripe.sealed_len(member.shard_id.seat));
            }
            ack.prefers_wide = self.narrow_room.is_spent();
            ack.full_percent = self.narrow_room.full_percent();
            ack.needs_wide = header.stripe.code != member.group.code
                && (member.undecided > 0 || member.has_formers())
                && shard.hides_unhealed_wide_record(header)?;
            let mut told = match ack.kept {
                Kept::Intent => self.watches.lock().tell_holders_of(header),
                _ => Told::default(),
            };
            if ack.holds(header) {
                member.term.intents.forget_implied(header);
                let is_chased = self.chased.lock().wants(header);
                if is_chased && let Some(fragment) = shard.entry(header)?.and_then(|entry| entry.fragment) {
                    self.chased.lock().remember(member.shard_id, header, fragment);
                }
                if !sabotaged(Sabotage::NeverTellWatchers) {
                    told = self.watches.lock().tell_of_record(header, Some(header.version));
                }
                if write.is_write_back && !is_guest {
                    told = Told::default();
                }
                if is_guest {
                    ack.receipt =
                        self.receipt(at.group, header, member.shard_id.seat, ack.kept == Kept::Tentative);
                }
            }
            Ok(Ok((ack, told)))
        })
    }

    fn take_write(
        &self,
        member: &mut Member,
        shard: &mut Shard,
        write: &Write,
        fragment: Payload,
    ) -> Result<Ack, Rejection> {
        let (header, token) = (&write.header, self.admit_write(member, shard, write)?);
        let over_limit = |limit| Rejection::OverLimit(limit, header.file);
        let stops = member.term.quiesced.stops(header.file, header.chunk()).unwrap_or(Stops::Nothing);
        let is_overdrawn = self.bloated.is_overdrawn() && shard.is_bloated(header)?;
        // Only staging is refused. An offer or a record that some members took and others refused would stay unmarked.
        let may_wait = write.mode == WriteMode::Stage && !header.is_compaction() && !header.is_under_claim();
        match write.mode {
            _ if may_wait && stops == Stops::Writes => Err(Refusal::Barred.into()),
            _ if may_wait && is_overdrawn => Err(over_limit(Limit::Overlaps)),
            WriteMode::Offer(cursor) => {
                if header.is_compaction() || header.range().is_empty() || !takes_offers(member.group.code) {
                    return Err(Refusal::Invalid("that record cannot be offered".into()).into());
                }
                let ack = member.first_ack(shard, header, Kept::Tentative)?;
                let is_highest = ack.highest <= header.version || sabotaged(Sabotage::OfferBeneathHigher);
                let may_take =
                    is_highest && ack.floor <= header.version && stops == Stops::Nothing && !is_overdrawn;
                let takes = ack.standing == MemberState::CaughtUp
                    && (header.is_under_claim() || may_take && shard.is_vacant_for(header, cursor)?);
                if !takes {
                    if sabotaged(Sabotage::StageDeclinedOffer) {
                        shard.stage(header, fragment)?;
                    }
                    return Ok(Ack { kept: Kept::Nothing, ..ack });
                }
                self.accept_write(member, shard, write, token, false)?;
                shard.write_if_room(header, Supply::Offered(fragment))?.map_err(over_limit)?;
                Ok(ack)
            }
            WriteMode::Stage => {
                let is_own_offer = |it: &Entry| {
                    it.is_tentative()
                        && it.header.version.writer == header.version.writer
                        && it.header.stripe == header.stripe
                };
                let overwrites =
                    member.term.intents.has_rival(header) || shard.is_occupied(header, is_own_offer)?;
                let ack = Ack { overwrites, ..member.first_ack(shard, header, Kept::Intent)? };
                // An intent can arrive after its record, which then stands for it. A claim stands for its whole band.
                if shard.entry(header)?.is_none() && !header.is_under_claim() {
                    member.term.intents.note(header, self.config.tuning.pile_limit).map_err(over_limit)?;
                }
                self.accept_write(member, shard, write, token, false)?;
                // A compactor that hears of a higher floor gives up.
                if !header.is_compaction() || ack.floor <= header.version {
                    shard.stage(header, fragment)?;
                }
                Ok(ack)
            }
            WriteMode::Staged | WriteMode::Unconditional => {
                let is_at_hand = shard.has_fragment(header)?;
                if write.mode == WriteMode::Staged && !is_at_hand {
                    return Err(Refusal::Missing.into());
                }
                self.accept_write(member, shard, write, token, is_at_hand)?;
                let supply = if is_at_hand { Supply::Staged } else { Supply::Sent(fragment) };
                Ok(Ack::new(
                    Kept::Record,
                    member.word(),
                    shard.write_if_room(header, supply)?.map_err(over_limit)?,
                ))
            }
        }
    }

    /// Whether the file may be written at all just now. Returns its token.
    fn admit_write(
        &self,
        member: &mut Member,
        shard: &Shard,
        Write { header, token: carried, .. }: &Write,
    ) -> Result<FencingToken, Rejection> {
        member.check_own(header)?;
        member.admit_record()?;
        let token = shard.token(header.file)?;
        if carried.is_some_and(|carried| carried < token) {
            return Err(Refusal::Fenced(token).into());
        }
        // A compaction changes no byte, so it passes. So do writes that returned before the bar, under a claim.
        let passes_bars =
            header.is_compaction() || header.is_under_claim() && !sabotaged(Sabotage::FlushUnderBar);
        if !passes_bars && shard.is_barred(header.file)? && !sabotaged(Sabotage::WriteUnderBar) {
            tracing::debug!(rare = Cue::WriteHeldBackByABar.text(), file = %header.file);
            return Err(Refusal::Barred.into());
        }
        Ok(token)
    }

    /// A flush uses up the room that was promised to its claim, and any other record must leave that alone.
    fn heed_promises(&self, shard: &Shard, header: &Header, seat: Seat) -> Result<(), Refusal> {
        let (promises, bytes) = (&mut *self.promises.lock(), || header.stripe.sealed_len(seat) as u64);
        match promises.kept() {
            0 => {}
            _ if header.is_under_claim() => promises.redeem(header, bytes()),
            kept if !shard.tables.has_room_for_blobs(kept + bytes()) => return Err(Refusal::Full),
            _ => {}
        }
        Ok(())
    }

    /// Counts a write that is about to be kept against its user and the disk, and raises the file's `token` to its own. If its
    /// fragment `is_at_hand`, it has been counted already, and been promised its room.
    fn accept_write(
        &self,
        member: &mut Member,
        shard: &mut Shard,
        write: &Write,
        token: FencingToken,
        is_at_hand: bool,
    ) -> Result<(), Rejection> {
        if !write.header.is_compaction()
            && !write.header.is_under_claim()
            && !is_at_hand
            && let Some(file) =
                member.unfinished.admit(shard, &write.header, self.config.tuning.pile_limit)?
        {
            return Err(Rejection::OverLimit(Limit::Unfinished, file));
        }
        // A record takes rows, even if its fragment is empty. The servers' own must pass: they compact, or extend a file over
        // a write in doubt.
        let growth =
            if is_at_hand || write.header.is_under_claim() { Growth::Owed } else { Growth::Refusable };
        if write.priority == Priority::Client && !shard.has_room_for(&write.header, growth)? {
            return Err(Refusal::Full.into());
        }
        if write.priority == Priority::Client && !is_at_hand {
            self.heed_promises(shard, &write.header, member.shard_id.seat)?;
        }
        if let Some(carried) = write.token.filter(|&carried| carried > token) {
            shard.note(write.header.file, FileEvent::Fenced(carried))?;
        }
        if let Some(cut) = write.cut {
            shard.note(write.header.file, FileEvent::Truncation(cut))?;
        }
        Ok(())
    }
}

impl Member {
    /// What the writer must hear in its first round.
    pub(crate) fn first_ack(
        &self,
        shard: &mut Shard,
        header: &Header,
        kept: Kept,
    ) -> Result<Ack, engine::Error> {
        let rival = self.term.intents.highest_beside(header).filter(|_| !sabotaged(Sabotage::ForgetIntents));
        let (highest, floor) = shard.versions_around(header)?;
        let highest = header.version.highest_of(rival.into_iter().chain([highest]));
        let (written, reach) = (shard.highest_stamp(header)?, shard.reach(header.file)?);
        let pending = match header.kind {
            RecordKind::Flush if shard.is_barred(header.file)? => Some(PendingChange::Truncate),
            RecordKind::Flush => rival.filter(|it| it.claim() > header.version).map(PendingChange::Write),
            _ => None,
        };
        Ok(Ack { written, reach, pending, ..Ack::new(kept, self.word(), (highest, floor)) })
    }
}
