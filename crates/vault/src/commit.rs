//! Group commit: the task that appends batches to the log.
//!
//! Recovery leans on two orderings. No byte of a batch is written until the batch before is durable. And
//! the next segment exists, durably, before the batch that points to it is written.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use host::DiskFile;
use tokio::time::{Instant, sleep, timeout};

use crate::batch::Batch;
use crate::error::{Error, Result};
use crate::runway::Runway;
use crate::signal::Urgency;
use crate::state::Shared;

/// A blocking job goes on to further batches without a hand-off, up to this many.
const BATCHES_PER_JOB: usize = 64;
/// Slates are given up after this long without a change.
const SLATE_LIFE: Duration = Duration::from_secs(1);
/// How often, and for how long, a batch that finds no room is tried again.
const FULL_RETRY: Duration = Duration::from_millis(250);
const FULL_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Writer {
    /// The segment that the next batch goes in.
    file: Option<Arc<dyn DiskFile>>,
    runway: Runway,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let Err(reason) = keep_committing(&shared).await;
    shared.stop(reason);
}

async fn keep_committing(shared: &Arc<Shared>) -> Result<Infallible> {
    let mut writer = Writer::default();
    let urgency = || shared.commit_urgency(&shared.state.lock());
    loop {
        let changed = timeout(SLATE_LIFE, shared.commit_due.until(|| urgency() != Urgency::Idle));
        if shared.unless_stopped(changed).await?.is_err() {
            shared.state.lock().drop_slates();
        }
        shared.unless_stopped(shared.commit_due.until_due(shared.options.commit_delay, urgency)).await?;
        writer = commit_patiently(shared, writer).await?;
    }
}

/// A full disk may have room again soon, from our own sweep or from whoever else filled it.
async fn commit_patiently(shared: &Arc<Shared>, mut writer: Writer) -> Result<Writer> {
    let mut stalled = (shared.committed().lsn, Instant::now());
    loop {
        let job = shared.clone();
        let outcome;
        (outcome, writer) = shared.host.unblock(move || (writer.commit(&job), writer)).await;
        if shared.committed().lsn != stalled.0 {
            stalled = (shared.committed().lsn, Instant::now());
        }
        match outcome {
            Err(Error::Full) if stalled.1.elapsed() < FULL_PATIENCE => {
                shared.unless_stopped(sleep(FULL_RETRY)).await?;
            }
            outcome => return outcome.map(|()| writer),
        }
    }
}

impl Writer {
    /// Commits one batch, and more for as long as they are urgent.
    fn commit(&mut self, shared: &Shared) -> Result<()> {
        for round in 0..BATCHES_PER_JOB {
            let Some(mut batch) = next_batch(shared, round == 0) else { break };
            if let Err(error) = self.append(shared, &mut batch) {
                shared.state.lock().sealed.push_front(batch);
                return Err(error);
            }
            shared.directory.measure();
            shared.note_committed(batch.outline.end());
            let _unmapped_after_the_lock = std::mem::replace(&mut shared.state.lock().spare, batch.slate);
        }
        Ok(())
    }

    fn append(&mut self, shared: &Shared, batch: &mut Batch) -> Result<()> {
        shared.directory.check()?;
        let outline = batch.outline;
        let file = match self.file.take() {
            Some(file) => file,
            None => shared.segments.writer(outline.segment())?,
        };
        if outline.ends_segment {
            shared.segments.create(outline.segment().next())?;
        }
        let bytes = batch.render(shared.identity);
        shared.directory.with_room(|| file.write_at(outline.start.next.offset, bytes))?;
        self.runway.extend(shared, &*file, &outline)?;
        file.sync().map_err(Error::failed_sync)?;
        self.file = (!outline.ends_segment).then_some(file);
        shared.directory.check()
    }
}

fn next_batch(shared: &Shared, is_due: bool) -> Option<Batch> {
    let mut state = shared.state.lock();
    if state.sealed.is_empty() && (is_due || shared.commit_urgency(&state) == Urgency::Now) {
        state.seal(&shared.options);
    }
    state.sealed.pop_front()
}
