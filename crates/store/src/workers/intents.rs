//! Asks for a new epoch when a user's intents pile up, because nothing else lets a member forget them.

use protocol::Seats;
use tokio::time::sleep;

use super::ShardContext;
use super::decide::ask_for_epoch;

/// It looks once in this many times `settle_after`, so no user can end epochs more often than that.
const PERIOD_FACTOR: u32 = 4;

pub(super) async fn run(context: ShardContext) {
    let tuning = &context.server.config.tuning;
    loop {
        sleep(tuning.settle_after * PERIOD_FACTOR).await;
        let mut is_piling_up = false;
        // At half of the limit, so that an honest user does not reach it.
        context
            .update(|member| is_piling_up = member.term.intents.most_of_one_user() > tuning.pile_limit / 2);
        if is_piling_up {
            ask_for_epoch(&context, Seats::default(), false).await;
        }
    }
}
