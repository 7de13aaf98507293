//! Frees the staged fragments whose records have not come: see [`protocol::store::WriteMode::Stage`].
//!
//! One is of no more use once its record is covered, or once no member knows that record and none can take it from its
//! writer. To free one sooner would be safe too, but the bytes beneath its record might then have to wait for an operator.
//!
//! A member can be silent, or have a former, for days. So the leftovers of a user who has many wait for neither.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::quorum::{MemberState, Tally};
use protocol::store::{Answer, Vote};
use protocol::{Header, Holding, Seats};
use tokio::time::{Instant, sleep};

use super::ShardContext;
use super::decide::{ask_for_epoch, poll};

/// Between two pages.
const PERIOD: Duration = Duration::from_secs(1);
/// A staged fragment ends an epoch only once it has been left for this many times `settle_after`, so no user can end
/// epochs more often than that.
const PATIENCE_FACTOR: u32 = 4;
/// So many of one user's leftovers in a group are a pile. Writes that keep meeting full disks leave one.
const PILE: usize = 256;

/// How many leftovers of earlier epochs each user has. Those of other users can spread them over any number of pages.
#[derive(Default)]
struct Piles {
    last_pass: BTreeMap<u32, usize>,
    this_pass: BTreeMap<u32, usize>,
}

impl Piles {
    fn count(&mut self, headers: &[Header]) {
        headers.iter().for_each(|header| *self.this_pass.entry(header.user).or_default() += 1);
    }

    fn end_pass(&mut self) {
        self.last_pass = std::mem::take(&mut self.this_pass);
    }

    fn of(&self, user: u32) -> usize {
        self.last_pass.get(&user).max(self.this_pass.get(&user)).copied().unwrap_or_default()
    }
}

pub(super) async fn run(context: ShardContext) {
    // It fails only when the epoch is over, or the engine has stopped.
    let _ = free_leftovers(&context).await;
}

async fn free_leftovers(context: &ShardContext) -> Answer<()> {
    let tuning = &context.server.config.tuning;
    // One fragment of this epoch at a time is watched, to see whether its writer has given it up.
    let mut watched: Option<(Header, Instant)> = None;
    let (mut after, mut piles) = (None, Piles::default());
    loop {
        sleep(PERIOD).await;
        let page = context.step(|_, shard| shard.staged_page(after.as_ref()))?;
        if page.is_empty() && after.is_none() {
            context.wakers.staged.notified().await;
            continue;
        }
        after = page.last().filter(|_| page.len() == tuning.page_limit).cloned();
        let (earlier, current): (Vec<_>, Vec<_>) =
            free_needless(context, page)?.into_iter().partition(|header| header.epoch < context.group.epoch);
        piles.count(&earlier);
        free_unknown(context, &earlier, &piles).await?;
        if after.is_none() {
            piles.end_pass();
        }
        match &watched {
            Some((header, since)) if context.step(|_, shard| shard.staged(header))?.is_some() => {
                if since.elapsed() >= tuning.settle_after * PATIENCE_FACTOR {
                    ask_for_epoch(context, Seats::default(), false).await;
                }
            }
            _ => watched = current.into_iter().next().map(|header| (header, Instant::now())),
        }
    }
}

/// Frees the fragments of the records that this member holds or knows to be covered. Returns the other records.
fn free_needless(context: &ShardContext, headers: Vec<Header>) -> Answer<Vec<Header>> {
    let first = context.server.host.random() as u32 as usize;
    context.step(|member, shard| {
        let votes = shard.votes(&headers, first, &mut member.term.covered_prefixes)?;
        let mut others = Vec::new();
        for (header, vote) in headers.into_iter().zip(votes) {
            match vote {
                Vote::Covered | Vote::Knows { holding: Holding::Fragment, .. } => {
                    shard.free_staged(&header)?
                }
                _ => others.push(header),
            }
        }
        Ok(others)
    })
}

/// Frees the fragments of those records of earlier epochs that every member lacks. A silent member or a former may
/// hold such a record, and a member that has not caught up may yet inherit it. For a pile, a witness set is enough.
async fn free_unknown(context: &ShardContext, headers: &[Header], piles: &Piles) -> Answer<()> {
    let is_piled =
        |header: &Header| piles.of(header.user) >= PILE.min(context.server.config.tuning.pile_limit / 4);
    let has_formers = context.group.members.iter().any(|member| !member.formers.is_empty());
    if !headers.iter().any(|header| !has_formers || is_piled(header)) {
        return Ok(());
    }
    let (answers, vacant) = (poll(context, headers).await, context.group.vacant_seats());
    let has_spoken = |seat| answers.get(&seat).is_some_and(|polled| polled.standing == MemberState::CaughtUp);
    let is_unanimous =
        !has_formers && context.group.code.seats().all(|seat| has_spoken(seat) || vacant.contains(seat));
    let is_witnessed = Tally::from_iter(answers.iter().map(|(&seat, it)| (seat, it.standing)))
        .has_witness_set(context.group.code);
    context.step(|_, shard| {
        for (nth, header) in headers.iter().enumerate() {
            if (is_unanimous || is_witnessed && is_piled(header))
                && answers.values().all(|polled| polled.votes[nth] == Vote::Lacks)
            {
                shard.abandon_staged(header)?;
            }
        }
        Ok(())
    })
}
