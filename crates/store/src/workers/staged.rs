//! Frees the staged fragments whose records have not come: see [`protocol::store::WriteMode::Stage`].
//!
//! One is of no more use once its record is covered, or once no member knows that record and none can take it from its
//! writer. To free one sooner would be safe too, but the bytes beneath its record might then have to wait for an operator.
//!
//! A member can be silent, or have a former, for days. So the service is then asked to settle the leftovers' files,
//! as for a lock. Afterwards their records can be dropped with no fragments.

use std::collections::BTreeMap;
use std::time::Duration;

use cue::Cue;
use protocol::cluster::SettleFiles;
use protocol::quorum::MemberState;
use protocol::store::{Answer, Vote};
use protocol::{Header, Holding, Seats};
use tokio::time::{Instant, sleep};

use super::ShardContext;
use super::decide::{ask_for_epoch, poll};

/// Between two pages.
const PERIOD: Duration = Duration::from_secs(1);
/// After a page of which most could be freed. Writers that overlap one another can leave thousands of fragments a second.
const BUSY_PERIOD: Duration = Duration::from_millis(20);
/// A staged fragment ends an epoch only once it has been left for this many times `settle_after`, so no user can end
/// epochs more often than that.
const PATIENCE_FACTOR: u32 = 4;

pub(super) async fn run(context: ShardContext) {
    // It fails only when the epoch is over, or the engine has stopped.
    let _ = free_leftovers(&context).await;
}

async fn free_leftovers(context: &ShardContext) -> Answer<()> {
    let tuning = &context.server.config.tuning;
    // One fragment of this epoch at a time is watched, to see whether its writer has given it up.
    let mut watched: Option<(Header, Instant)> = None;
    let (mut after, mut pause) = (None, PERIOD);
    loop {
        sleep(std::mem::replace(&mut pause, PERIOD)).await;
        let page = context.step(|_, shard| shard.staged_page(after.as_ref()))?;
        if page.is_empty() && after.is_none() {
            context.wakers.staged.notified().await;
            continue;
        }
        after = page.last().filter(|_| page.len() == tuning.page_limit).cloned();
        let listed = page.len();
        let (earlier, current): (Vec<_>, Vec<_>) =
            free_needless(context, page)?.into_iter().partition(|header| header.epoch < context.group.epoch);
        if listed - earlier.len() - current.len() > tuning.page_limit / 2 {
            pause = BUSY_PERIOD;
        }
        free_unknown(context, &earlier).await?;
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

/// Frees the fragments of the records that this member holds, is excused from, or knows to be covered. Returns the other records.
fn free_needless(context: &ShardContext, headers: Vec<Header>) -> Answer<Vec<Header>> {
    let first = context.server.host.random() as u32 as usize;
    context.step(|member, shard| {
        let votes = shard.votes(&headers, first, &mut member.term.covered_prefixes)?;
        let mut others = Vec::new();
        for (header, vote) in headers.into_iter().zip(votes) {
            match vote {
                Vote::Covered | Vote::Knows { holding: Holding::Fragment | Holding::Excused, .. } => {
                    shard.free_staged(&header)?
                }
                _ => others.push(header),
            }
        }
        Ok(others)
    })
}

/// Frees the fragments of those records of earlier epochs that every member lacks. A silent member or a former may
/// hold such a record, and a member that has not caught up may yet inherit it. Beside those, their files must be settled.
async fn free_unknown(context: &ShardContext, headers: &[Header]) -> Answer<()> {
    if headers.is_empty() {
        return Ok(());
    }
    let group = &context.group;
    let (answers, vacant) = (poll(context, headers).await, group.vacant_seats());
    let is_unknown = |&nth: &usize| answers.values().all(|polled| polled.votes[nth] == Vote::Lacks);
    let mut unknown = Vec::from_iter((0..headers.len()).filter(is_unknown).map(|nth| &headers[nth]));
    let has_spoken = |seat| answers.get(&seat).is_some_and(|polled| polled.standing == MemberState::CaughtUp);
    if group
        .code
        .seats()
        .all(|seat| group.member(seat).formers.is_empty() && (has_spoken(seat) || vacant.contains(seat)))
    {
        return context.step(|_, shard| unknown.iter().try_for_each(|header| shard.abandon_staged(header)));
    }
    if !unknown.is_empty() && answers.len() > group.code.k() {
        unknown.sort_by_key(|header| header.epoch);
        let latest = BTreeMap::from_iter(unknown.iter().map(|header| (header.file, header.epoch)));
        let request = SettleFiles(latest.into_iter().map(|(file, epoch)| (group.id, file, epoch)).collect());
        let outcome = context.server.config.meta.call(request).await;
        tracing::debug!(rare = Cue::FilesSettledToFreeTheirLeftovers.text(), group = %group.id, ?outcome);
        if !matches!(outcome, Ok(true)) {
            sleep(context.server.config.tuning.settle_after).await;
        }
    }
    Ok(())
}
