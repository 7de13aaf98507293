//! Bounds the unmarked and staged records that one user has in one group, and remembers who keeps abandoning them.
//!
//! Counting must add no table operation to a write. So a member keeps, in memory, an upper bound for each user: the
//! last exact count, plus the writes admitted since. Only when that passes the limit does it count the table again.
//! An honest writer's marks follow its writes closely, so that count is short, and comes once in thousands of writes.
//! The first write after a start also counts, which is how the limit holds through restarts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::users::{Limit, ROOT};
use protocol::{Epoch, FileId, Header};
use tokio::time::{Instant, sleep};

use crate::server::Server;
use crate::shard;
use crate::shard::{Result, Shard};

/// A user who stays at the limit has the table counted this often.
const RECOUNT_PERIOD: Duration = Duration::from_secs(1);
/// A user who has abandoned records in this many epochs, each within [`FORGIVEN_AFTER`] of the last, is a repeat offender.
const EPOCHS_TOLERATED: u32 = 3;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// One member's view of its users' unmarked records.
#[derive(Default)]
pub(crate) struct Unfinished {
    counted_at: Option<Instant>,
    counts: BTreeMap<u32, Count>,
    offences: BTreeMap<u32, Offences>,
}

#[derive(Clone, Copy, Default)]
struct Count {
    counted: usize,
    admitted_since: usize,
    /// How many of those that were counted are in the file that has most, and that file.
    worst: (usize, FileId),
}

struct Offences {
    epochs: u32,
    last: (Epoch, Instant),
}

impl Unfinished {
    /// Counts a write against its user. If the user has more than `limit`, it returns the file that has most of them.
    pub(crate) fn admit(&mut self, shard: &Shard, header: &Header, limit: usize) -> Result<Option<FileId>> {
        let is_over = |count: &Count| count.counted + count.admitted_since > limit;
        let count = self.counts.get(&header.user).copied().unwrap_or_default();
        let is_due = |at: Instant| count.admitted_since > limit / 8 || at.elapsed() >= RECOUNT_PERIOD;
        if self.counted_at.is_none_or(|at| is_over(&count) && is_due(at)) {
            self.recount(shard)?;
        }
        let count = self.counts.entry(header.user).or_default();
        if !is_over(count) {
            count.admitted_since += 1;
            return Ok(None);
        }
        // A record that is staged or sent again adds nothing, and its writer may need this answer to finish it.
        Ok((shard.entry(header)?.is_none() && shard.staged(header)?.is_none()).then_some(count.worst.1))
    }

    /// Notes that a user left a record unfinished in this epoch. Root is trusted, because root holds the key.
    pub(crate) fn note_abandoned(&mut self, user: u32, epoch: Epoch) {
        self.offences.retain(|_, offences| offences.last.1.elapsed() < FORGIVEN_AFTER);
        if user != ROOT {
            let last = (epoch, Instant::now());
            let offences = self.offences.entry(user).or_insert(Offences { epochs: 1, last });
            offences.epochs += u32::from(offences.last.0 != epoch);
            offences.last = last;
        }
    }

    pub(crate) fn is_repeat_offender(&self, user: u32) -> bool {
        let offences = self.offences.get(&user);
        offences.is_some_and(|it| it.epochs >= EPOCHS_TOLERATED && it.last.1.elapsed() < FORGIVEN_AFTER)
    }

    fn recount(&mut self, shard: &Shard) -> Result<()> {
        self.counts = by_user(shard.count_unmarked()?);
        self.counted_at = Some(Instant::now());
        Ok(())
    }
}

/// Throttles each user who has more than `pile_limit` unmarked records in all of the server's groups together. Such a user
/// can be below the limit in every group, and still keep the index busy. It counts only while users compete.
pub(crate) async fn throttle_hoarders(server: Arc<Server>) {
    let limit = server.config.tuning.pile_limit;
    loop {
        sleep(RECOUNT_PERIOD).await;
        server.shares.await_contention().await;
        let counts = match shard::count_unmarked(&server.engine.lock(), 2 * limit) {
            Ok(counts) => by_user(counts),
            // The engine has stopped, and the server will be opened again.
            Err(error) => return tracing::debug!(%error, "stopped counting unmarked records"),
        };
        for (user, count) in counts.into_iter().filter(|(_, count)| count.counted > limit) {
            let share = server.shares.of(user);
            share.throttle();
            share.note_limit(Limit::Unfinished, Some(count.worst.1));
        }
    }
}

fn by_user(by_file: BTreeMap<(u32, FileId), usize>) -> BTreeMap<u32, Count> {
    let mut counts = BTreeMap::<u32, Count>::new();
    for ((user, file), records) in by_file {
        let count = counts.entry(user).or_default();
        count.counted += records;
        count.worst = count.worst.max((records, file));
    }
    counts
}
