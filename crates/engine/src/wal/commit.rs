//! Group commit: the task that appends batches to the log.
//!
//! Recovery leans on two orderings. No byte of a batch is written until the batch before is durable. And
//! the next segment exists, durably, before the batch that points to it is written.
//!
//! So a header shows that the batch before it was synced. When no batch follows soon, an *end marker* is written in
//! its place, which shows that none was begun. A batch takes one sync, unless it needs one of the `receipts`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use host::{BLOCK, DiskFile};
use tokio::time::{Instant, sleep, timeout};

use crate::disk::aligned::AlignedBuffer;
use crate::disk::blocks::{block_floor, read_or_zeros};
use crate::error::{Error, Result};
use crate::signal::Urgency;
use crate::state::Shared;
use crate::wal::batch::{Batch, Header, Rendered, fill};
use crate::wal::buffer::BatchBuffer;
use crate::wal::coalescing::Coalescing;
use crate::wal::ids::Lsn;
use crate::wal::prealloc::Prealloc;
use crate::wal::receipts::{Receipt, Receipts};
use crate::wal::stamps;

/// A blocking job goes on to further batches without a hand-off, up to this many.
const BATCHES_PER_JOB: usize = 64;
/// The buffers are given up after this long without a change.
const BATCH_BUFFER_LIFE: Duration = Duration::from_secs(1);
/// How often, and for how long, a batch that finds no room is tried again.
const FULL_RETRY: Duration = Duration::from_millis(250);
const FULL_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Writer {
    /// The segment that the next batch goes in.
    file: Option<Arc<dyn DiskFile>>,
    /// What the block in which the next batch begins holds before it.
    lead: Vec<u8>,
    buffer: BatchBuffer,
    receipts: Receipts,
    prealloc: Prealloc,
    coalescing: Coalescing,
}

pub(crate) async fn run(shared: Arc<Shared>) {
    let Err(reason) = keep_committing(&shared).await;
    shared.stop(reason);
}

async fn keep_committing(shared: &Arc<Shared>) -> Result<Infallible> {
    let mut writer = Writer::new(shared)?;
    let urgency = || shared.commit_urgency(&shared.state.lock());
    loop {
        let changed = timeout(BATCH_BUFFER_LIFE, shared.commit_due.until(|| urgency() != Urgency::Idle));
        if shared.unless_stopped(changed).await?.is_err() {
            (writer.buffer, writer.prealloc.buffer) = Default::default();
        }
        shared.unless_stopped(shared.commit_due.until_due(shared.options.commit_delay, urgency)).await?;
        while urgency() != Urgency::Idle {
            if writer.commits_in_place(shared) {
                shared.host.pause_thread(writer.coalescing.pause()).await;
            }
            writer = commit_patiently(shared, writer).await?;
            let next = timeout(
                shared.options.end_marker_delay,
                shared.commit_due.until(|| urgency() == Urgency::Now),
            );
            if shared.unless_stopped(next).await?.is_err() {
                let outcome;
                (outcome, writer) = writer.run(shared, Writer::mark_end).await;
                outcome?;
                break;
            }
        }
    }
}

/// A full disk may have room again soon, from our own sweep or from whoever else filled it.
async fn commit_patiently(shared: &Arc<Shared>, mut writer: Writer) -> Result<Writer> {
    let mut stalled = (shared.committed().lsn, Instant::now());
    loop {
        let began = Instant::now();
        let outcome;
        (outcome, writer) = writer.run(shared, Writer::commit).await;
        if let batches @ 1.. = shared.committed().lsn.0 - stalled.0.0 {
            writer.coalescing.note_commit_time(began.elapsed() / batches as u32);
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
    /// For an engine that has just opened. The last batch's second copy is of no more use once it is checkpointed, so only
    /// a starved engine reads the disk.
    pub(crate) fn new(shared: &Shared) -> Result<Self> {
        let (end, indexed) = (shared.committed(), shared.state.lock().index.summary.boundary);
        let (segment, before) = (end.next.segment, block_floor(end.next.offset)..end.next.offset);
        let lead = match end == indexed {
            true => vec![0; (before.end - before.start) as usize],
            false => read_or_zeros(&*shared.segments.reader(segment)?, &segment.name(), before)?.0.to_vec(),
        };
        let receipts = Receipts::open(&shared.directory, shared.identity, end.lsn)?;
        Ok(Self {
            file: None,
            lead,
            buffer: BatchBuffer::default(),
            receipts,
            prealloc: Prealloc::default(),
            coalescing: Coalescing::default(),
        })
    }

    /// Marks where opening has found the log to end, durably.
    pub(crate) fn resume(mut self, shared: &Shared) -> Result<()> {
        self.mark_end(shared)?;
        self.file.iter().try_for_each(|file| file.sync().map_err(Error::failed_sync))?;
        self.receipts.reset(&shared.directory)
    }

    /// Writes an end marker and a receipt, and returns without a sync: nothing is promised on the strength of them.
    fn mark_end(&mut self, shared: &Shared) -> Result<()> {
        shared.directory.check()?;
        let (end, indexed) = (shared.committed(), shared.state.lock().index.summary.boundary.lsn);
        let marker = Header::end_marker(end, indexed).encode(shared.identity);
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get((self.lead.len() + marker.len()).next_multiple_of(BLOCK));
        fill(bytes, &[&self.lead, &marker]);
        stamps::apply(&mut bytes[self.lead.len()..], shared.identity, end.next, end.lsn);
        let file = self.file.take().map_or_else(|| shared.segments.writer(end.next.segment), Ok)?;
        match self.file.insert(file).write_at(block_floor(end.next.offset), bytes).map_err(Error::from) {
            Err(Error::Full) => tracing::debug!("no room for the log's end marker"),
            written => written?,
        }
        if self.receipts.latest.lsn < end.lsn {
            self.receipts.issue(&shared.directory, Receipt { lsn: end.lsn, ..self.receipts.latest })?;
        }
        Ok(())
    }

    fn commits_in_place(&self, shared: &Shared) -> bool {
        shared.options.commits_in_place && self.coalescing.are_commits_brief() && shared.may_coalesce()
    }

    async fn run(
        mut self,
        shared: &Arc<Shared>,
        act: fn(&mut Self, &Shared) -> Result<()>,
    ) -> (Result<()>, Self) {
        let (in_place, engine) = (self.commits_in_place(shared), shared.clone());
        let job = move || (act(&mut self, &engine), self);
        if in_place { shared.host.block_briefly(job).await } else { shared.host.unblock(job).await }
    }

    /// Commits one batch, and more for as long as they are urgent.
    fn commit(&mut self, shared: &Shared) -> Result<()> {
        let in_place = self.commits_in_place(shared);
        for round in 0..BATCHES_PER_JOB {
            let Some((batch, indexed)) = next_batch(shared, round == 0) else { break };
            self.coalescing.note_batch(shared.take_waiters(), batch.outline.length());
            if let Err(error) = self.append(shared, &batch, indexed) {
                shared.state.lock().sealed.push_front(batch);
                return Err(error);
            }
            shared.directory.measure();
            shared.note_committed(batch.outline.end());
            if in_place {
                // The writes that have arrived meanwhile are still in their sockets, and belong in the next batch.
                break;
            }
        }
        Ok(())
    }

    fn append(&mut self, shared: &Shared, batch: &Batch, indexed: Lsn) -> Result<()> {
        shared.directory.check()?;
        let outline = batch.outline;
        assert_eq!(outline.start, shared.committed(), "batches are written in order");
        let file = match self.file.take() {
            Some(file) => file,
            None => shared.segments.writer(outline.segment())?,
        };
        if outline.ends_segment {
            shared.segments.create(outline.segment().next())?;
        }
        let Rendered { parts, next_lead } =
            batch.render((shared.identity, indexed), &self.lead, shared.alignment, &mut self.buffer);
        let start = block_floor(outline.start.next.offset);
        shared.directory.with_last_room(|| file.write_gathered(start, &parts))?;
        let written_until = self.prealloc.extend(shared, &*file, &outline)?;
        file.sync().map_err(Error::failed_sync)?;
        if written_until > self.receipts.latest.exempt_until {
            self.receipts
                .issue(&shared.directory, Receipt { lsn: outline.end().lsn, exempt_until: written_until })?;
            self.receipts.sync()?;
        }
        next_lead.clone_into(&mut self.lead);
        self.file = (!outline.ends_segment).then_some(file);
        shared.directory.check()
    }
}

/// Also says where the last checkpoint is.
fn next_batch(shared: &Shared, is_due: bool) -> Option<(Batch, Lsn)> {
    let mut state = shared.state.lock();
    if state.sealed.is_empty() && (is_due || shared.commit_urgency(&state) == Urgency::Now) {
        state.seal(&shared.options);
    }
    Some((state.sealed.pop_front()?, state.index.summary.boundary.lsn))
}
