//! Reads pages for the kernel, again and again until no change has overtaken the read.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use protocol::watch::WATCHER_TERM;
use tokio::time::sleep;

use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::DISPLACED;
use crate::caller::last_request::Caller;
use crate::failure::{Failure, Result};
use crate::kernel::files::Files;
use crate::kernel::ledger::LEDGER;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::{Fault, Mapped, PATIENCE, TRIES};
use crate::kernel::size::bounds::{Bounds, Sweep, Until};

/// A fault fails at its deadline if lapses have overtaken so many of its tries. One pause of the mount overtakes fewer.
const LAPSED_TRIES_MAX: u32 = 3;

/// How the bytes of a read stand to the kernel's size.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fit {
    Whole,
    /// They have been cut off at a sweep that may be waiting for these very pages.
    Clipped,
    /// Such a sweep is in the way of bytes that must not be left out.
    Blocked,
}

impl Fault {
    /// A failure would end a program with `SIGBUS`. So a page that the mount has taken from it is waited for without limit.
    pub(crate) fn must_outwait_deadline(&self) -> bool {
        self.mapped.pages.state.lock().withdrawn.overlaps(&self.range)
    }

    /// The bytes must be given to the kernel at once.
    pub(crate) async fn read(mut self, files: &Arc<Files>, file: &OpenFile) -> Result<Bytes> {
        let (Mapped { watch, pages, .. }, range) = (self.mapped.clone(), self.range.clone());
        if files.may_be_stored_to(pages.node) {
            files.mappings.storable.lock().insert(pages.node);
        }
        let (mut tries, mut lapsed_tries, came) = (0, 0, Instant::now());
        loop {
            tries += 1;
            let lapses = pages.state.lock().lapses;
            while files.must_fault_wait(pages.node) {
                pages.state.lock().reads.entry(self.date).and_modify(|read| read.is_outdated = true);
                sleep(PATIENCE / 20).await;
                let mut state = pages.state.lock();
                state.reads.remove(&self.date);
                self.date = state.begin_read(range.clone());
            }
            Box::pin(files.mappings.drop_spent_stores(pages.node, || files.opens.read_write(pages.node)))
                .await;
            let mut urgency = (tries > 1 && files.may_be_spliced(pages.node))
                .then(|| self.go_before_raises(files))
                .flatten();
            let (began, mut fit) = (Instant::now(), Fit::Whole);
            let mut read = file
                .handle
                .read_watched(watch.clone(), range.start, (range.end - range.start) as usize)
                .await;
            if let Ok(bytes) = &mut read {
                urgency.take_if(|_| !self.clip_at_kernel_size(files, bytes));
                match self.fit(files, file.user, bytes, began).await {
                    Ok(Fit::Blocked) => {
                        return Err(Failure::because(
                            "the kernel may be about to discard the pages of a fault",
                        ));
                    }
                    Ok(found) => fit = found,
                    Err(DISPLACED) => return Err(DISPLACED),
                    Err(_) => read = Err(client::Error::Unavailable),
                }
            }
            if let Ok(bytes) = &read
                && pages.state.lock().unwritten.concerns(&range)
            {
                let mut restored = bytes.to_vec();
                let laid = pages.lay_stores_over(&file.handle, range.clone(), &mut restored).await;
                read = laid.map(|()| restored.into());
            }
            if let Ok(bytes) = &read
                && files.mappings.has_twins
                && files.may_be_stored_to(pages.node)
            {
                files
                    .mappings
                    .keep_twins(pages.node, range.start, bytes, (range.end - range.start) as usize)
                    .await?;
                Box::pin(pages.clone().trim_twins()).await;
            }
            let end = range.start + read.as_ref().map_or(0, Bytes::len) as u64;
            let still_size = match tries > TRIES && files.may_be_spliced(pages.node) {
                true => Box::pin(files.hold_size_at(file.user, pages.node, end)).await,
                false => None,
            };
            let makes_do = still_size.is_some() || tries > TRIES && !files.may_be_spliced(pages.node);
            outlast_lapse().await;
            let mut state = pages.state.lock();
            let is_outdated = state.reads.remove(&self.date).is_none_or(|read| read.is_outdated);
            if state.refused.overlaps(&range) && state.robbed.iter().any(|file| file.strong_count() > 0) {
                return Err(Failure::because(
                    "a mapped page has lost its stores, because a descriptor of the file on this node has been fenced or has lost a lock",
                ));
            }
            if state.unwritten.is_lost(&range) {
                return Err(Failure::because("a mapped page has lost stores that could not be written"));
            }
            lapsed_tries += u32::from(state.lapses != lapses);
            match read {
                Ok(bytes) if !is_outdated && self.admit(files, bytes.len(), fit, makes_do)? => {
                    state.withdrawn.take(&range);
                    state.refused.take(&range);
                    state.served.add(range);
                    if fit == Fit::Clipped {
                        drop(files.clone().follow_end(pages.node));
                    }
                    return Ok(bytes);
                }
                Ok(_)
                    if lapsed_tries > LAPSED_TRIES_MAX
                        && came.elapsed() > files.client.servers().options().deadline
                        && !state.withdrawn.overlaps(&range) =>
                {
                    return Err(Failure::because(
                        "a page cannot be mapped, because the storage servers answer too slowly to keep a lease on it",
                    ));
                }
                Ok(_) => {}
                Err(client::Error::Unavailable) if state.withdrawn.overlaps(&range) => {}
                Err(error) => return Err(error.into()),
            }
            self.date = state.begin_read(range.clone());
        }
    }

    /// For a read that may be [padded](super::padding) only at the kernel's very size, which a busy writer keeps raising.
    /// Raises wait until the result is dropped.
    fn go_before_raises(&self, files: &Files) -> Option<Arc<()>> {
        let (node, urgency) = (self.mapped.pages.node, Arc::new(()));
        files.inodes.bounds(node, |bounds| bounds.given()).filter(|&given| given < self.range.end)?;
        files.inodes.if_open(node, |open| open.urgent_read = Arc::downgrade(&urgency))?;
        Some(urgency)
    }

    /// Leaves out the bytes that would need a raise, if their writes are still waiting for this mount. Returns whether they are.
    fn clip_at_kernel_size(&self, files: &Files, bytes: &mut Bytes) -> bool {
        let node = self.mapped.pages.node;
        let given = files.inodes.bounds(node, |bounds| bounds.given());
        let given =
            given.filter(|&given| LEDGER.is_in_time() && files.mappings.is_watched_beyond(node, given));
        given.map(|given| bytes.truncate(given.saturating_sub(self.range.start) as usize)).is_some()
    }

    /// Moves the kernel's size to suit the bytes of a read that began at `began`.
    async fn fit(&self, files: &Arc<Files>, user: u32, bytes: &mut Bytes, began: Instant) -> Result<Fit> {
        let (node, end) = (self.mapped.pages.node, self.range.start + bytes.len() as u64);
        let is_followed = self.mapped.pages.follower.get().is_some();
        // The bytes beyond such a sweep are from writes that have not returned, or that this mapping need not follow.
        let may_clip_at = |sweep: &Sweep| match is_followed {
            true => {
                let is_still_watched = || match files.mappings.was_end_watched(node, sweep.came) {
                    true => sweep.is_watched,
                    false => files.mappings.is_watched_beyond(node, sweep.size),
                };
                sweep.is_watched && sweep.came.elapsed() < WATCHER_TERM
                    || LEDGER.is_in_time() && is_still_watched()
            }
            false => matches!(sweep.until, Until::StatEnds(_)),
        };
        let mut left = JOB_TIMEOUT;
        while !bytes.is_empty() && !files.covers(node, end) {
            let sweep = files.sweep_below(node, end);
            let size = sweep.as_ref().map_or(end, |sweep| sweep.size);
            if !files.covers(node, size) {
                files.store_size(&Caller::on_account_of(user), node, size, None).await?;
            }
            // Counted in steps, so that a pause of the mount uses up only one.
            if files.outlast_sweeps(user, node, end, PATIENCE / 2).await {
                continue;
            }
            if sweep.is_some_and(|sweep| may_clip_at(&sweep)) {
                bytes.truncate(size.saturating_sub(self.range.start) as usize);
                return Ok(Fit::Clipped);
            }
            left = left.saturating_sub(PATIENCE / 2);
            if left.is_zero() {
                return Ok(Fit::Blocked);
            }
        }
        // The kernel lowers its size at a short read, but not if an eviction has come between. It would then show zeros
        // up to the old size. If the file has grown since the read, it is enough to read again.
        let is_too_large = |bounds: &mut Bounds| end < bounds.most() && bounds.marked_since(began) <= end;
        let is_exact =
            || files.may_be_spliced(node) && files.inodes.bounds(node, |bounds| bounds.given()) <= Some(end);
        if end < self.range.end && !is_exact() && files.inodes.bounds(node, is_too_large) == Some(true) {
            self.await_watch(files).await;
            files.lower_guarded(user, node, end).await?;
        }
        Ok(Fit::Whole)
    }

    /// Before a `stat` whose sweep will wait for these pages. Unless the end is watched first, a write could return meanwhile.
    pub(crate) async fn await_watch(&self, files: &Arc<Files>) {
        let node = self.mapped.pages.node;
        outlast_lapse().await;
        if files.mappings.is_followed(node) && !files.mappings.was_end_watched(node, Instant::now()) {
            files.clone().follow_end(node).await;
        }
    }

    /// Applies the rule of [`crate::kernel::size::bounds`], in the step that counts the pages as served. A file's end may never
    /// stand still, so in the end the read `makes_do` with a size that may be too large.
    fn admit(&self, files: &Files, length: usize, fit: Fit, makes_do: bool) -> Result<bool> {
        let (node, end) = (self.mapped.pages.node, self.range.start + length as u64);
        let may_be_spliced = files.may_be_spliced(node);
        let (is_short, is_inexact) = (end < self.range.end, makes_do || fit == Fit::Clipped);
        if is_short && is_inexact {
            // The short read must not take back a raise.
            files.connection.void_replies(node)?;
        }
        let admit = |bounds: &mut Bounds| {
            let is_end_right = match fit {
                Fit::Clipped => bounds.sweeps().iter().any(|sweep| sweep.size <= end),
                _ => {
                    !is_short
                        || makes_do
                        || end >= if may_be_spliced { bounds.given() } else { bounds.most() }
                }
            };
            let is_admitted = is_end_right && (length == 0 || end <= bounds.least());
            if is_admitted && length > 0 {
                bounds.mark(end);
            }
            if is_admitted && is_short {
                bounds.pad(end);
            }
            is_admitted
        };
        Ok(files.inodes.bounds(node, admit) != Some(false))
    }
}

/// A lapse that is overdue will soon mark the reads that rest on its session.
async fn outlast_lapse() {
    while !LEDGER.is_in_time() {
        sleep(PATIENCE / 10).await;
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        self.mapped.pages.state.lock().reads.remove(&self.date);
        self.mapped.pages.read_ended.notify_waiters();
    }
}
