//! Reading the peers' header logs: first to join, and then to hear of whatever this member missed.
//!
//! A joiner surveys each peer: its unmarked records, and then its log to the end. In that order, a record
//! that is marked meanwhile is not missed. It is caught up once it has surveyed a witness set in one epoch.

use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::{join_all, join3};
use protocol::cluster::TombstoneCursor;
use protocol::quorum::{MemberState, Tally, awaits_acceptance, lifts_fence};
use protocol::store::{Answer, Cursor, Follow, Learn, LogEntry, Page, Refusal, Start};
use protocol::{Sabotage, Seat, Seats, sabotaged};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::ShardContext;
use crate::membership::Member;
use crate::server::Server;
use crate::shard;
use crate::shard::{Result, Shard, ShardFlags};
use crate::workers::{handoff, lingering_bars};

/// How long a question for news waits for some. Its answer moves the cursor on even if there is none, so
/// this bounds what a restart has to read. The next question also shows whether the peer can still be reached.
/// All of a server's waits end together, so that their answers share packets.
const LONG_POLL: Duration = Duration::from_secs(20);
/// A server that is busy with clients gives all its news together, this often. Whatever is missing would hardly be healed sooner.
const BUSY_NEWS_PERIOD: Duration = Duration::from_secs(2);
/// Between two questions to one peer, so that news comes in batches.
const PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Requests get a turn after this many entries of a page, because each may take an overlap scan.
const NEWS_PER_STEP: usize = 32;

pub(super) async fn run(context: ShardContext) {
    // After a forced removal, there may be no peer left to hear from.
    let _ = context.step(|member, shard| {
        member.try_unfence(shard);
        member.try_catch_up(shard)
    });
    let following = join_all(context.others().map(|peer| follow(&context, peer)));
    join3(following, handoff::run(&context), lingering_bars::run(&context)).await;
}

async fn follow(context: &ShardContext, peer: Seat) {
    let mut pause = PAUSE;
    while let Ok((standing, fenced)) = context.step(|member, _| Ok((member.standing, member.fenced))) {
        let joining = standing != MemberState::CaughtUp || fenced;
        let heard = if joining {
            survey(context, peer, standing).await
        } else {
            read_log(context, peer, Start::LogEntry).await.map(drop)
        };
        pause = if heard.is_some() || joining { PAUSE } else { (pause * 2).min(LONGEST_PAUSE) };
        sleep(pause).await;
    }
}

/// Inherits all that a peer knows, and counts it as a witness.
async fn survey(context: &ShardContext, peer: Seat, own_standing: MemberState) -> Option<()> {
    let mut page = read_page(context, peer, Start::Unmarked(None)).await?;
    let standing = page.standing;
    while let Some(LogEntry::Unmarked(last, _)) = page.news.pop().filter(|_| !page.last) {
        page = read_page(context, peer, Start::Unmarked(Some(last))).await?;
    }
    await_tombstones(context, read_log(context, peer, Start::Log).await?).await?;
    let counted = context.step(|member, shard| {
        if member.standing == own_standing {
            member.term.witnesses.insert(peer, standing);
        }
        member.try_catch_up(shard)
    });
    counted.ok()
}

/// A peer has forgotten the records of deleted files, so its silence on those needs their tombstones.
pub(super) async fn await_tombstones(context: &ShardContext, tombstones: TombstoneCursor) -> Option<()> {
    while context.step(|_, shard| shard::tombstones(shard.tables)).ok()?.complete < tombstones {
        sleep(PAUSE).await;
    }
    Some(())
}

/// Reads a peer's log to its end. Returns the tombstones that the peer had then.
pub(super) async fn read_log(
    context: &ShardContext,
    peer: Seat,
    start: fn(Cursor) -> Start,
) -> Option<TombstoneCursor> {
    loop {
        let page = read_page(context, peer, start(context.step(|_, shard| shard.cursor(peer)).ok()?)).await?;
        context.step(|_, shard| shard.advance(peer, page.next)).ok()?;
        if page.last {
            return Some(page.tombstones);
        }
    }
}

async fn read_page(context: &ShardContext, peer: Seat, from: Start) -> Option<Page> {
    hail_if_silent(context, peer).await?;
    let answer =
        context.ask(peer, Follow { at: context.group.at(), seat: context.seat, from }, Bytes::new()).await;
    let Some((page, _)) = answer.filter(|(page, _)| page.fits(context.group.code)) else {
        context.update(|member| member.term.silent.insert(peer));
        return None;
    };
    context.server.engine.room().await;
    let learnt = context.step(|member, shard| {
        member.learn_from(peer, &page, shard);
        member.note_peer_stamp(&page, shard)
    });
    learnt.ok()?;
    let mut has_heard_all = true;
    for (nth, some) in page.news.chunks(NEWS_PER_STEP).enumerate() {
        if nth > 0 {
            yield_now().await;
        }
        let hear = |member: &mut Member, shard: &mut Shard| {
            member.hear_what_fits(some, page.holders, member.standing == MemberState::Blank, shard)
        };
        has_heard_all &= context.step(hear).ok()?;
    }
    if !has_heard_all {
        tracing::debug!(group = %context.group.id, %peer, "no room for a peer's news, which will be read again");
        sleep(LONGEST_PAUSE).await;
    }
    has_heard_all.then_some(page)
}

/// A question for news may rightly go unanswered for a long time, so it cannot show that a peer is back.
async fn hail_if_silent(context: &ShardContext, peer: Seat) -> Option<()> {
    if context.step(|member, _| Ok(member.term.silent.contains(peer))).ok()? {
        context.ask(peer, Learn((*context.group).clone()), Bytes::new()).await?;
        context.update(|member| member.term.silent.remove(peer));
    }
    Some(())
}

impl Member {
    /// Acts on those entries that the disk has room for. Returns whether that was all of them.
    pub(super) fn hear_what_fits(
        &self,
        entries: &[LogEntry],
        holders: Seats,
        blank: bool,
        shard: &mut Shard,
    ) -> Result<bool> {
        let mut has_heard_all = true;
        for news in entries {
            match shard.has_room_to_hear(news)? {
                true => self.hear(news, holders, blank, shard)?,
                false => has_heard_all = false,
            }
        }
        Ok(has_heard_all)
    }

    /// Acts on an entry of a peer's or a former's shard.
    ///
    /// A member that has caught up knows every complete record, so an unmarked one that is new to it never was. If it
    /// took that header, it could have the record filled in after it had told the service that the file was settled.
    fn hear(&self, news: &LogEntry, holders: Seats, blank: bool, shard: &mut Shard) -> Result<()> {
        match news {
            LogEntry::Unmarked(header, _)
                if self.standing == MemberState::CaughtUp && shard.entry(header)?.is_none() =>
            {
                Ok(())
            }
            LogEntry::Placed(header, holders) => {
                let kept =
                    (*holders & self.group.unbroken_since(header.epoch)) - self.recount.absence.overdue;
                shard.hear(&LogEntry::Placed(header.clone(), kept), kept, blank)
            }
            _ => shard.hear(news, holders, blank),
        }
    }

    /// Takes from a page what it says about this member itself.
    fn learn_from(&mut self, peer: Seat, page: &Page, shard: &mut Shard) {
        let (first_epoch, head) = self.started;
        let went_back =
            page.followed > head && (self.shard_id.since..first_epoch).contains(&page.followed.epoch);
        if went_back
            && (self.standing == MemberState::Joining || self.standing == MemberState::Blank && self.heir)
        {
            tracing::warn!(rare = Cue::DiskWentBack.text(), group = %self.group.id, "this disk is older than it was");
            (self.standing, self.heir) = (MemberState::Blank, false);
            self.term.witnesses.clear();
            shard.set_trust(self.trust());
        }
        if page.formers_left {
            self.note_unfenced(peer, shard);
        }
    }

    fn note_peer_stamp(&mut self, page: &Page, shard: &Shard) -> Result<()> {
        let Some(heard) = page.stamp.filter(|_| self.standing != MemberState::CaughtUp) else {
            return Ok(());
        };
        // Its own leader has forgotten none of the stamps that it gave out itself.
        if shard::stamp(shard.tables)?.is_none_or(|own| !own.has_leader_of(&heard)) {
            self.peer_stamps.retain(|it| !it.has_leader_of(&heard) || it.position > heard.position);
            if !self.peer_stamps.iter().any(|it| it.has_leader_of(&heard)) {
                self.peer_stamps.push(heard);
            }
        }
        Ok(())
    }

    /// Notes that whoever could serve a read from this seat in an earlier epoch has left it.
    pub(super) fn note_unfenced(&mut self, seat: Seat, shard: &mut Shard) {
        self.term.unfenced.insert(seat);
        self.try_unfence(shard);
    }

    fn try_unfence(&mut self, shard: &mut Shard) {
        if self.fenced && lifts_fence(self.group.code, self.term.unfenced) {
            tracing::debug!(rare = Cue::FenceLifted.text(), group = %self.group.id);
            self.fenced = false;
            self.earlier_leases_end =
                (!sabotaged(Sabotage::ForgetLeasesAtFence)).then(|| self.lease_horizon.extend());
            shard.set_trust(self.trust());
        }
    }

    /// Its own disk counts among the witnesses, for what it is worth.
    fn try_catch_up(&mut self, shard: &mut Shard) -> Result<()> {
        let peers = self.term.witnesses.iter().map(|(&seat, &standing)| (seat, standing));
        let standings = Vec::from_iter(peers.chain([(self.shard_id.seat, self.word())]));
        let witnesses: Tally = standings.iter().copied().collect();
        let has_heard_enough = witnesses.lets_catch_up(&self.group)
            && !awaits_acceptance(&self.group, &standings)
            || self.has_accepted_old_disks() && witnesses.is_whole_group(&self.group);
        if self.standing == MemberState::CaughtUp || !has_heard_enough {
            return Ok(());
        }
        tracing::debug!(group = %self.group.id, witnesses = ?self.term.witnesses, "caught up");
        self.catch_up(shard)
    }

    pub(super) fn catch_up(&mut self, shard: &mut Shard) -> Result<()> {
        if self.standing == MemberState::Blank {
            shard.note_once_blank()?;
        }
        self.standing = MemberState::CaughtUp;
        self.undecided = shard::inherited(shard.tables, self.shard_id)?.len() as u64;
        shard.set_trust(self.trust());
        shard.outrun_cursors()
    }
}

impl Server {
    /// Waits of this length end at the same moment, whenever they begin.
    fn until_next(&self, period: Duration) -> Duration {
        period - Duration::from_nanos((self.host.uptime().as_nanos() % period.as_nanos()) as u64)
    }

    /// The other side: answers a peer that follows this member.
    pub(crate) async fn inform(&self, Follow { at, seat, from }: Follow) -> Answer<Page> {
        if self.seats.lock().former_shard_id(at, seat, self.config.server).is_ok() {
            return self.bequeath(Follow { at, seat, from }).await;
        }
        if let Start::LogEntry(cursor) = from {
            let mut news = self.seats.lock().member_at(at)?.note_collected(seat, cursor)?.subscribe();
            let has_news = timeout(self.until_next(LONG_POLL), news.wait_for(|&latest| latest > cursor))
                .await
                .is_ok_and(|it| it.is_ok());
            let unread = news.borrow().count.saturating_sub(cursor.count);
            if has_news && unread < self.config.tuning.page_limit as u64 && self.pace.is_busy() {
                sleep(self.until_next(BUSY_NEWS_PERIOD)).await;
            }
        }
        let has_outlived_copies = self.seats.lock().has_outlived_copies();
        let page = self.in_epoch(at, |member, shard| {
            let page = match &from {
                Start::LogEntry(cursor) if member.term.news[seat.index()] <= *cursor => {
                    page_of(shard, seat, &Start::Log(shard.head()?), member.word(), member.trust())
                }
                Start::Unmarked(Some(after)) if member.check(after).is_err() => {
                    page_of(shard, seat, &Start::Unmarked(None), member.word(), member.trust())
                }
                _ => page_of(shard, seat, &from, member.word(), member.trust()),
            };
            let own = member.shard_id.seat;
            let have_formers_left = !member.fenced
                || member.term.unfenced.contains(own)
                || member.group.member(own).follows_forced_removal();
            Ok(Page { formers_left: have_formers_left && has_outlived_copies, ..page? })
        });
        self.durable(page?).await
    }
}

/// A page of a shard, for the peer in `seat`.
pub(super) fn page_of(
    shard: &Shard,
    seat: Seat,
    from: &Start,
    standing: MemberState,
    ShardFlags { fenced, heir, .. }: ShardFlags,
) -> Result<Page> {
    let (news, next, last, holders) = match from {
        Start::Unmarked(after) => {
            let unmarked = shard.unmarked(after.as_ref())?;
            let last = !shard.is_full_page(&unmarked);
            (
                unmarked
                    .into_iter()
                    .map(|entry| LogEntry::Unmarked(entry.header.clone(), shard.holding(&entry)))
                    .collect(),
                Cursor::default(),
                last,
                Seats::default(),
            )
        }
        Start::LogEntry(cursor) => shard.excerpt(*cursor, Some(seat))?,
        Start::Log(cursor) => shard.excerpt(*cursor, None)?,
    };
    let (followed, tombstones) = (shard.cursor(seat)?, shard::tombstones(shard.tables)?.read);
    let stamp = shard::stamp(shard.tables)?;
    Ok(Page {
        standing,
        fenced,
        heir,
        formers_left: false,
        news,
        holders,
        next,
        last,
        followed,
        tombstones,
        stamp,
    })
}

impl Member {
    /// Notes how far a peer has read, and returns the place to watch for more.
    fn note_collected(&mut self, peer: Seat, cursor: Cursor) -> Answer<&tokio::sync::watch::Sender<Cursor>> {
        *self.term.collected.get_mut(peer.index()).ok_or(Refusal::Invalid("no such seat".into()))? = cursor;
        Ok(&self.term.urgent_news[peer.index()])
    }
}
