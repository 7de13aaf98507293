//! The scrubber reads everything slowly, so that rot is healed before it meets a second fault.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use host::BLOCK;
use protocol::store::Priority;
use tokio::time::{Instant, sleep, sleep_until};

use crate::server::Server;
use crate::shard::{Entry, Result};
use crate::{Tuning, shard};

/// How many records it lists at a time.
const PAGE: usize = 512;
/// Its place is written to the disk at most this often, because that costs an idle server a commit and a checkpoint.
const SAVE_PERIOD: Duration = Duration::from_secs(60);
/// The bytes that it reads between two sleeps, and how many reads it has under way.
const BATCH: usize = 2 << 20;
const READS: usize = 16;

pub(super) async fn run(server: Arc<Server>) {
    loop {
        sleep(server.config.tuning.scrub_rest).await;
        // Damage to the index stops the engine. The server then opens it again, which rebuilds the index.
        if let Err(error) = server.engine.scrub().and_then(|()| pass(&server)).await {
            return super::log_end("scrub", &error);
        }
    }
}

async fn pass(server: &Server) -> Result<()> {
    let mut schedule = Schedule { due: Instant::now() };
    let (mut last, mut saved) = (shard::last_scrubbed(&server.engine.lock())?, Instant::now());
    loop {
        let page = shard::next_to_scrub(&server.engine.lock(), last, PAGE)?;
        let (mut batch, mut cost) = (Vec::new(), 0);
        for (key, Entry { header, fragment, .. }) in &page {
            let Some(fragment) = *fragment else { continue };
            let shard_id = key.shard_id();
            batch.push(
                server
                    .read_blocks(shard_id, header, fragment, header.stripe.all_blocks(shard_id.seat))
                    .map(drop),
            );
            cost += fragment.len() + BLOCK;
            if cost >= BATCH {
                read(server, &mut schedule, take(&mut batch), take(&mut cost)).await;
            }
        }
        read(server, &mut schedule, batch, cost).await;
        last = page.last().map(|(key, _)| *key);
        if page.is_empty() || saved.elapsed() >= SAVE_PERIOD {
            shard::note_scrubbed(&mut server.engine.lock(), last)?;
            saved = Instant::now();
        }
        if page.is_empty() {
            return Ok(());
        }
    }
}

/// Reads a batch at once, and sleeps it off. Waking for each fragment would cost more than checking it.
async fn read(server: &Server, schedule: &mut Schedule, batch: Vec<impl Future<Output = ()>>, cost: usize) {
    let (began, bytes) = (Instant::now(), cost - batch.len() * BLOCK);
    server.pace.admit(Priority::Background, cost).await;
    stream::iter(batch).for_each_concurrent(READS, |read| read).await;
    let time = time_for(&server.config.tuning, cost, bytes, server.engine.space().used);
    sleep_until(schedule.after(began, time)).await;
}

/// How long a batch may take that costs so much, and has so many of the `stored` bytes.
fn time_for(tuning: &Tuning, cost: usize, bytes: usize, stored: u64) -> Duration {
    let share = bytes as f64 / stored.max(bytes as u64).max(1) as f64;
    Duration::from_secs_f64(cost as f64 / tuning.scrub_rate as f64).min(tuning.scrub_period.mul_f64(share))
}

/// The scrubber yields to checkpoints, and makes up for that at twice its usual rate.
struct Schedule {
    due: Instant,
}

impl Schedule {
    /// When the next batch begins, after one that `began` then and may take this `time`.
    fn after(&mut self, began: Instant, time: Duration) -> Instant {
        self.due += time;
        self.due.max(began + time / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hours that a pass takes, if checkpoints hold the scrubber up for so many minutes in every 20.
    fn hours_for(tib: u64, busy_minutes: u64) -> u64 {
        const GIB: usize = 1 << 30;
        let start = Instant::now();
        let (mut schedule, mut now) = (Schedule { due: start }, start);
        for _ in 0..tib << 10 {
            let held_up = (busy_minutes * 60).saturating_sub((now - start).as_secs() % 1200);
            let next = schedule.after(now, time_for(&Tuning::default(), GIB, GIB, tib << 40));
            now = next.max(now + Duration::from_secs(held_up));
        }
        ((now - start).as_secs() + 1800) / 3600
    }

    #[test]
    fn a_pass_takes_a_week_at_most_whatever_the_disk_and_beside_checkpoints() {
        assert_eq!([hours_for(1, 0), hours_for(30, 0), hours_for(30, 5)], [73, 168, 168]);
    }
}
