//! Makes up for holders that are [absent](Absence), with no new epoch and no change of seats.
//!
//! A member goes through its log, newest first, for the records that it was excused from. If a record has lost a holder and it is
//! this seat's turn, the member wants the fragment again. [Healing](super::heal) then counts the holders, and does the rest.
//!
//! It keeps only a little ahead of healing. So when the absent server returns, little is left to undo.

use std::time::Duration;

use protocol::placing::Absence;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::ShardContext;
use crate::shard;

/// It waits while the member wants this many fragments, or more.
const BACKLOG_MAX: u64 = 256;
const RECHECK: Duration = Duration::from_millis(100);
/// The bytes that it is paced as, to look at one entry of the log.
const COST_OF_LOOKING: usize = 64;

pub(super) async fn run(context: ShardContext) {
    while let Ok(next) = context.step(|member, shard| {
        let is_behind = shard::ledger(shard.tables, member.shard_id)?.wanted >= BACKLOG_MAX;
        Ok(member.recount.before.map(|_| is_behind))
    }) {
        match next {
            None => context.wakers.absence.notified().await,
            Some(true) => sleep(RECHECK).await,
            Some(false) => {
                let page = context.server.config.tuning.page_limit;
                context.server.pace.await_allowance(page * COST_OF_LOOKING).await;
                let _epoch_may_end = context.step(|member, shard| {
                    let Recount { absence, before: Some(before) } = member.recount else { return Ok(()) };
                    member.recount.before = shard.recount_page(before, &member.group, absence)?;
                    Ok(())
                });
                yield_now().await;
            }
        }
    }
}

/// How far a member has got. It outlasts an epoch, so that a long pass ends though epochs are short.
#[derive(Clone, Copy, Default)]
pub(crate) struct Recount {
    pub(crate) absence: Absence,
    /// The entries before this place in the log have yet to be looked at.
    before: Option<protocol::store::Cursor>,
}

impl crate::membership::Member {
    /// Begins a pass if another member has gone missing, and ends it if none is missing any more.
    pub(crate) fn note_absence(&mut self, absence: Absence) {
        let known = std::mem::replace(&mut self.recount.absence, absence);
        if !absence.may_leave_short(self.group.code) {
            self.recount.before = None;
        } else if !(absence.down - known.down).is_empty() || !(absence.overdue - known.overdue).is_empty() {
            self.recount.before = Some(protocol::store::Cursor { epoch: self.group.epoch, count: u64::MAX });
            self.term.wakers.absence.notify_one();
        }
    }
}
