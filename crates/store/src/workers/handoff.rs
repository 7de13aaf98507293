//! A replacement takes over from the servers that had its seat, if they live on.
//!
//! Its own shard and its former's together are all that the seat ever knew. So once it has read the former's it
//! is no longer blank, but like a member that has restarted; and the former, being of the old list, counts
//! toward its fence. Without this, a move or a needless replacement that met one real loss would leave a group
//! with two blank members and no witness set, for good.
//!
//! If the former was caught up when it left, and neither has restarted since, no old disk can be involved, and the
//! replacement is caught up too. At 1+2 that is what leaves a witness set when another member dies during a move.
//!
//! Until then it is *waiting*, and no witness: a move is no loss, so another member's disk may be old. It counts as
//! blank only on evidence of a loss. Each former either [is lost](Former::is_lost) or has handed over
//! all that it has, and something is still missing. A former that is merely silent is awaited for ever.
//!
//! It also copies their fragments of unmarked records, staged ones too, each with its mark if the former has one. So they can be let go, and take another seat, before those
//! records are decided.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use link::RpcError;
use protocol::quorum::{MemberState, takes_offers};
use protocol::store::{Answer, Cursor, Follow, HandOver, LogEntry, Page, Refusal, Start};
use protocol::{FormerMember, Header, Holding, Sabotage, Version, sabotaged};
use tokio::time::{sleep, timeout};

use super::ShardContext;
use crate::membership::Member;
use crate::server::{Server, refusal};
use crate::shard;
use crate::shard::{Entry, Result, Shard};
use crate::workers::anti_entropy::{await_tombstones, page_of};

/// The members usually suffice, so they get this long first.
const PAUSE: Duration = Duration::from_secs(1);
/// How many fragments are asked of a former at a time.
const COPIES: usize = 4;
/// How long taking over waits for a former's staged fragments. Safety needs none of them.
const STAGED_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn run(context: &ShardContext) {
    let formers = &context.group.member(context.seat).formers;
    if !formers.is_empty() {
        sleep(PAUSE).await;
        let copying = join_all(formers.iter().map(|former| copy_unmarked(context, former)));
        join(take_over(context, formers), copying).await;
    }
}

/// Asks a former, for as long as the epoch lasts, for each fragment that it may have acknowledged.
async fn copy_unmarked(context: &ShardContext, former: &FormerMember) {
    let look = |member: &mut Member, shard: &mut Shard| {
        Ok((member.has_read_formers(), shard::inherited_blank(shard.tables, member.shard_id)?))
    };
    while let Ok((has_read_formers, entries)) = context.step(look) {
        let copies =
            entries.into_iter().map(async |entry| copy(context, former, &entry.header).await.is_some());
        let answered: Vec<bool> = stream::iter(copies).buffer_unordered(COPIES).collect().await;
        if has_read_formers && !answered.contains(&false) {
            context.update(|member| _ = member.formers_copied.insert(former.server));
        }
        sleep(PAUSE).await;
    }
}

/// Asks a former for its staged and tentative fragments. Once this member has taken over, it no
/// longer asks for those, and the former may be let go.
async fn copy_unconfirmed(
    context: &ShardContext,
    former: &FormerMember,
    firm: &BTreeSet<Version>,
) -> Option<()> {
    let mut entries =
        context.step(|member, shard| shard::inherited_blank(shard.tables, member.shard_id)).ok()?;
    entries.retain(|entry| !firm.contains(&entry.header.version));
    let copies = entries.into_iter().map(async |entry| copy(context, former, &entry.header).await);
    if timeout(STAGED_PATIENCE, stream::iter(copies).buffer_unordered(COPIES).count()).await.is_err() {
        tracing::debug!(group = %context.group.id, former = %former.server, "goes on without a former's staged fragments");
    }
    Some(())
}

/// Succeeds if the fragment is copied, or the former says that it has no sound one.
async fn copy(context: &ShardContext, former: &FormerMember, header: &Header) -> Option<()> {
    let call = HandOver { at: context.group.at(), seat: context.seat, header: header.clone() };
    let (is_marked, fragment) =
        match context.server.peers.ask_at(&context.group, &former.address, call, Bytes::new()).await {
            Ok((is_marked, fragment)) if super::is_sound(context, header, &fragment) => (is_marked, fragment),
            Ok(_) | Err(RpcError::Refused(Refusal::Missing)) => return Some(()),
            Err(_) => return None,
        };
    context.server.engine.room().await;
    if context.server.engine.space().free < fragment.len() as u64 {
        return None;
    }
    context.step(|_, shard| shard.entrust(header, fragment, is_marked)).ok()
}

/// Goes back through the formers. One that was itself still blank or fenced passes the question on.
async fn take_over(context: &ShardContext, formers: &[FormerMember]) -> Option<()> {
    // Taking over counts this seat toward its own fence. But a copy of this server may have lifted that, and be serving.
    while !context.server.seats.lock().has_outlived_copies() && is_fenced(context)? {
        sleep(PAUSE).await;
    }
    let (mut held, mut firm) = (BTreeSet::new(), BTreeSet::new());
    // What a former has lost of its own, those before it never knew. They can then vouch for nothing.
    let mut unbroken = true;
    // A former that was removed without force has not said that it has left, and nobody has said so for it.
    let mut have_all_left = true;
    for (nth, former) in formers.iter().rev().enumerate() {
        if former.is_lost() {
            (unbroken, have_all_left) = (false, have_all_left && former.forced);
            context.update(|member| member.formers_read = member.formers_read.max(nth + 1));
            continue;
        }
        let (Page { standing, fenced, heir, .. }, unmarked) = await_shard(context, former).await?;
        let those = |holding| unmarked.iter().filter(move |it| it.1 == holding).map(|it| it.0.version);
        let may_be_firm =
            [Holding::Fragment, Holding::TentativeOnceBlank, Holding::Inherited(MemberState::Blank)];
        firm.extend(may_be_firm.into_iter().flat_map(those));
        held.extend(firm.iter().copied().chain(those(Holding::Tentative)));
        // An earlier former may have held these.
        let perhaps_firm: BTreeSet<_> = those(Holding::Inherited(MemberState::Waiting)).collect();
        let doubtful: BTreeSet<_> =
            perhaps_firm.iter().copied().chain(those(Holding::EntrustedTentative)).collect();
        copy_unconfirmed(context, former, &firm).await?;
        let is_last = standing != MemberState::Blank && !fenced && doubtful.is_empty();
        let step = context.step(|member, shard| {
            member.formers_read = member.formers_read.max(if is_last { formers.len() } else { nth + 1 });
            if !fenced && have_all_left {
                member.note_unfenced(context.seat, shard);
            }
            if standing != MemberState::Blank && member.heir && unbroken {
                tracing::debug!(rare = Cue::TookOverFromAFormer.text(), group = %context.group.id, former = %former.server);
                shard.clear_blanks_but(&(&held | &doubtful))?;
                if takes_offers(context.group.code) && !sabotaged(Sabotage::HandOverAsFirm) {
                    shard.note_never_firm_but(&(&firm | &perhaps_firm))?;
                }
                member.standing = member.standing.max(MemberState::Joining);
                shard.set_trust(member.trust());
                let has_restarted = member.started.0 != member.shard_id.since;
                let is_vouched_for = standing == MemberState::CaughtUp && nth == 0 && !has_restarted;
                if is_vouched_for && member.standing != MemberState::CaughtUp {
                    member.catch_up(shard)?;
                }
            }
            Ok(())
        });
        step.ok()?;
        unbroken &= heir;
        if is_last {
            return Some(());
        }
    }
    // Every former has left the earlier epochs, and those before them were let go only after a fence.
    context
        .step(|member, shard| {
            if have_all_left {
                member.note_unfenced(context.seat, shard);
            }
            Ok(())
        })
        .ok()
}

fn is_fenced(context: &ShardContext) -> Option<bool> {
    context.step(|member, _| Ok(member.fenced)).ok()
}

/// Tries to read a former's shard for as long as this member needs it.
async fn await_shard(
    context: &ShardContext,
    former: &FormerMember,
) -> Option<(Page, Vec<(Header, Holding)>)> {
    while context.step(|member, shard| member.needs_formers(shard)).ok()? {
        // A copy of the former may still serve, and then this one's word must not lift the fence.
        if let Some(shard) = read_shard(context, former).await
            && (shard.0.formers_left || !is_fenced(context)?)
        {
            return Some(shard);
        }
        sleep(PAUSE).await;
    }
    None
}

/// Inherits all that a former knows. Returns the last page, and what it has of each unmarked record.
async fn read_shard(context: &ShardContext, former: &FormerMember) -> Option<(Page, Vec<(Header, Holding)>)> {
    let (mut from, mut unmarked) = (Start::Unmarked(None), Vec::new());
    loop {
        let follow = Follow { at: context.group.at(), seat: context.seat, from: from.clone() };
        let asked = context.server.peers.ask_at(&context.group, &former.address, follow, Bytes::new());
        let (page, _) = asked.await.ok().filter(|(page, _)| page.fits(context.group.code))?;
        context.server.engine.room().await;
        // The former may have acknowledged these, so for them its successor counts as blank.
        context
            .step(|member, shard| member.hear_what_fits(&page.news, Default::default(), true, shard))
            .ok()?
            .then_some(())?;
        unmarked.extend(page.news.iter().filter_map(|news| match news {
            LogEntry::Unmarked(header, holding) => Some((header.clone(), *holding)),
            _ => None,
        }));
        from = match from {
            Start::Unmarked(_) if page.last => Start::Log(Cursor::default()),
            Start::Unmarked(_) => Start::Unmarked(Some(unmarked.last()?.0.clone())),
            _ if page.last => {
                return await_tombstones(context, page.tombstones).await.map(|()| (page, unmarked));
            }
            _ => Start::Log(page.next),
        };
    }
}

impl Member {
    fn has_read_formers(&self) -> bool {
        self.formers_read >= self.group.member(self.shard_id.seat).formers.len()
    }

    /// To read a shard again would bring back the headers that the settler has dropped since.
    fn needs_formers(&self, shard: &Shard) -> Result<bool> {
        let is_unsure = self.standing != MemberState::CaughtUp
            || shard::inherited(shard.tables, self.shard_id)?.iter().any(Entry::may_be_marked_by_former);
        Ok(self.fenced || self.heir && is_unsure && !self.has_read_formers())
    }
}

impl Server {
    /// The other side: a former answers its successor from the shard that it has kept. That shard may be old.
    pub(crate) async fn bequeath(&self, Follow { at, seat, from }: Follow) -> Answer<Page> {
        let (page, lsn) = {
            let seats = self.seats.lock();
            let shard_id = seats.former_shard_id(at, seat, self.config.server)?;
            let mut tables = self.engine.lock();
            let trust = shard::trust(&tables, shard_id).map_err(refusal)?;
            // With no shard, it never heard of the seat. One whose records were erased has a shard that says so.
            let trust = trust.unwrap_or_else(|| seats.unheard_trust(at.group, seat, self.config.server));
            let standing = match (trust.blank, seats.has_left_caught_up(shard_id)) {
                (true, _) => MemberState::Blank,
                (false, false) => MemberState::Joining,
                (false, true) => MemberState::CaughtUp,
            };
            let mut shard = Shard::new(&mut tables, shard_id, at.epoch, &self.config.tuning);
            shard.awaits_formers = trust.heir;
            let page = page_of(&shard, seat, &from, standing, trust);
            (page.map(|page| Page { formers_left: seats.has_outlived_copies(), ..page }), tables.lsn())
        };
        self.engine.durable(lsn).await.and(page).map_err(refusal)
    }
}
