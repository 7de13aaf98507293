//! Writes a mapping's dirty pages back, and sees that other nodes' mappings show them.
//!
//! The kernel is answered when both are done, unless an eviction here needs the answer first. That eviction may be for another
//! node's write-back of the same page, which would in turn be waiting for this one. The kernel is then answered once the
//! bytes are on disk, and the next `msync`, `fsync` or `close` waits for the other nodes, with no page locked.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::{Cause, Handle};
use fuser::{Errno, INodeNo};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::failure::{Failure, Result};
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::{Mappings, Pages, WriteBacks, whole_pages};
use crate::kernel::pages::runs::Runs;
use crate::kernel::pages::twins::{TwinFile, Twins};
use crate::kernel::pages::unwritten::Since;

/// The kernel reports a last `close` only after it has returned. An open waits for that, in so many steps of this length.
const CLOSE_WAIT: (usize, Duration) = (200, Duration::from_millis(10));

/// How many bytes of pages are repeated at a time.
const REPEAT_MAX: u64 = 1 << 20;

impl Mappings {
    /// Refuses an `O_RDWR` open of a mapped file while write-backs are refused, since the opener's stores would be lost too.
    pub(crate) async fn admit_storer(
        &self,
        node: INodeNo,
        storers: impl Fn() -> Vec<Arc<OpenFile>>,
    ) -> Result<()> {
        let (steps, step) = CLOSE_WAIT;
        for _ in 0..steps {
            if !self.is_followed(node) || check_each(&storers()).await.iter().all(|it| it.is_ok()) {
                return Ok(());
            }
            sleep(step).await;
        }
        Err(Failure::because(
            "a mapped file cannot be opened with O_RDWR until its descriptors on this node that have been fenced or have lost a lock are closed",
        ))
    }

    /// `storers` are all the open files through which a program may have stored to these pages. The kernel sends every page
    /// through the one that was mapped last, so the write is refused if any of them has been fenced or has lost a lock.
    pub(crate) async fn write_back(
        &self,
        file: &OpenFile,
        storers: impl Fn() -> Vec<Arc<OpenFile>>,
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        let range = offset..offset + pages.len() as u64;
        self.admit_write_back(file.node(), storers(), &range).await?;
        self.pages(file.node()).map_or(Ok(()), |it| it.check_lock_kept(&file.handle, range.clone()))?;
        let state = self.write_backs(file.node()).unwrap_or_default();
        let (turn, others) = (state.turn.read().await, handles(&storers()));
        let written = match self.has_twins {
            true => self.write_differences(file, &others, offset, pages.clone()).await.map(Some),
            false => {
                let written = file.handle.write_back_beside(&others, offset, &pages, None).await;
                written.map(|()| None).map_err(Failure::from)
            }
        };
        let twin = match written {
            Ok(twin) => twin,
            // It may be this write that has found out.
            Err(failure) => {
                return self.admit_write_back(file.node(), storers(), &range).await.and(Err(failure));
            }
        };
        if let Some(cached) = self.pages(file.node()) {
            let now = file.handle.moment();
            cached.state.lock().note_written(range.clone(), |unwritten| match &twin {
                Some(twin) => unwritten.note_written_back(offset, &pages, twin, now),
                None => unwritten.forget(range.clone()),
            });
        }
        drop((twin, pages));
        drop((turn, others));
        let mut evictions = state.evictions.subscribe();
        tokio::select! {
            biased;
            _ = evictions.wait_for(|&count| count > 0) => {}
            told = file.handle.await_mappings(range.clone()) => return Ok(told?),
        }
        state.note_untold(range);
        Ok(())
    }

    /// The kernel keeps a refused page with its stores, and would send them again once anybody had dirtied it. So it is evicted,
    /// and stays refused until it has been read in again. If that may undo a healthy program's stores, the page gives `SIGBUS`
    /// until these `storers` are closed. A program that never calls `msync`, such as SQLite, would otherwise go on without them.
    async fn admit_write_back(
        &self,
        node: INodeNo,
        storers: Vec<Arc<OpenFile>>,
        range: &Range<u64>,
    ) -> Result<()> {
        let checked: client::Result<()> = check_each(&storers).await.into_iter().collect();
        let Some(pages) = self.pages(node) else { return Ok(checked?) };
        if checked.is_ok() && !pages.state.lock().refused.overlaps(range) {
            return Ok(());
        }
        if !are_spent(&storers).await {
            pages.state.lock().robbed = storers.iter().map(Arc::downgrade).collect();
        }
        pages.state.lock().refused.add(whole_pages(range.clone()));
        pages.state.lock().unwritten.forget(whole_pages(range.clone()));
        drop(pages.evict_pages(range.clone(), Cause::Write));
        Err(Failure::because(
            "mapped pages were not written, because a descriptor of the file on this node has been fenced or has lost a lock",
        ))
    }

    /// Runs a write-back of these bytes, and keeps their stores as [unwritten](super::unwritten) if it fails, wherever that is.
    /// `users` may have made those stores.
    pub(crate) async fn keep_on_failure(
        &self,
        file: &OpenFile,
        users: BTreeSet<u32>,
        (offset, bytes): (u64, Bytes),
        write_back: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let node = file.node();
        let Some(pages) = self.pages(node) else { return write_back.await };
        let (range, began) = (offset..offset + bytes.len() as u64, file.handle.moment());
        let lock_turns = file.handle.lock_turns(|user| users.contains(&user));
        let Err(failure) = write_back.await else { return Ok(()) };
        let since = Since { moment: began.until(file.handle.moment()), lock_turns };
        if pages.state.lock().refused.overlaps(&range) {
            return Err(failure);
        }
        let (write_backs, new) = (self.write_backs(node).unwrap_or_default(), bytes.clone());
        let _turn = write_backs.turn.read().await;
        let swap = self.with_twins(node, move |twins, home| {
            twins.of(offset, &new).and_then(|old| twins.set(home, offset, &new).map(|()| old))
        });
        let twin = if self.has_twins { swap.await.map(Some) } else { Ok(None) };
        let mut state = pages.state.lock();
        state.unwritten.note_failure(began);
        match twin {
            Ok(twin) => state.unwritten.keep(offset, &bytes, twin.as_deref(), since, failure),
            Err(_) => state.unwritten.lose(range.clone(), failure),
        }
        if state.unwritten.is_lost(&range) {
            drop(state);
            drop(pages.clone().evict_pages(range, Cause::Write));
        }
        Err(failure)
    }

    /// For an `msync` or `fsync`, which must not vouch for stores that an earlier write-back has left unwritten.
    pub(crate) async fn repeat_write_backs(
        &self,
        node: INodeNo,
        storers: impl Fn() -> Vec<Arc<OpenFile>>,
    ) -> Result<()> {
        let (Some(pages), Some(state)) = (self.pages(node), self.write_backs(node)) else { return Ok(()) };
        let last_lost = pages.state.lock().unwritten.lost.iter().last();
        if let Some((lost, file)) = last_lost.zip(storers().pop()) {
            pages.lay_stores_over(&file.handle, lost.end - 1..lost.end, &mut []).await?;
        }
        let due = pages.state.lock().unwritten.pages_in(0..u64::MAX);
        for (start, end) in due.0 {
            for offset in (start..end).step_by(REPEAT_MAX as usize) {
                let (range, _turn) = (offset..end.min(offset + REPEAT_MAX), state.turn.write().await);
                let Some(file) = storers().pop() else { return Ok(()) };
                self.admit_write_back(node, storers(), &range).await?;
                let mut bytes = file.handle.read_parts(offset, (range.end - offset) as usize).await?.concat();
                pages.lay_stores_over(&file.handle, range.clone(), &mut bytes).await?;
                pages.check_lock_kept(&file.handle, range.clone())?;
                let mut twin = bytes.clone();
                pages.state.lock().unwritten.mark_in(offset, &bytes, &mut twin);
                file.handle.write_back_beside(&handles(&storers()), offset, &bytes, Some(&twin)).await?;
                pages.state.lock().note_written(range.clone(), |it| it.forget(range.clone()));
                state.note_untold(range);
            }
        }
        Ok(())
    }

    /// For a writer's `close`. It repeats only after a write-back has got through, so that it does not wait out an outage again.
    pub(crate) async fn repeat_left_out(
        &self,
        node: INodeNo,
        storers: impl Fn() -> Vec<Arc<OpenFile>>,
    ) -> Result<()> {
        let is_due = |it: Arc<Pages>| std::mem::take(&mut it.state.lock().unwritten.were_left_out);
        if self.pages(node).is_some_and(is_due) {
            Box::pin(self.repeat_write_backs(node, storers)).await?;
        }
        Ok(())
    }

    /// Fails while any store is unwritten or lost.
    pub(crate) fn check_written(&self, node: INodeNo) -> Result<()> {
        self.pages(node).map_or(Ok(()), |pages| pages.state.lock().unwritten.check())
    }

    /// Fails if this open file's stores may have been dropped by a truncate whose caller had gone before they were made.
    pub(crate) async fn check_cut_stores(
        &self,
        file: &OpenFile,
        storers: impl FnOnce() -> Vec<Arc<OpenFile>>,
    ) -> Result<()> {
        if let Some(pages) = self.pages(file.node()) {
            let (storers, mut state) = (storers(), pages.state.lock());
            if std::mem::take(&mut state.unwritten.was_cut) {
                storers
                    .iter()
                    .for_each(|storer| storer.handle.note_stores_cut_off(state.unwritten.first_failure));
            }
        }
        Ok(file.handle.check_cut_stores().await?)
    }

    /// Unwritten stores end once nobody is left who could write them.
    pub(super) async fn drop_spent_stores(
        &self,
        node: INodeNo,
        storers: impl FnOnce() -> Vec<Arc<OpenFile>>,
    ) {
        if self.check_written(node).is_err() && are_spent(&storers()).await {
            self.drop_unwritten(node);
        }
    }

    pub(crate) fn drop_unwritten(&self, node: INodeNo) {
        let had_any = |pages: &Arc<Pages>| std::mem::take(&mut pages.state.lock().unwritten).check().is_err();
        drop(self.pages(node).filter(had_any).map(|pages| pages.evict_pages(0..u64::MAX, Cause::Write)));
    }

    /// Returns once other nodes' mappings show every write-back that has been answered.
    pub(crate) async fn finish_write_backs(&self, file: &OpenFile) -> Result<()> {
        let Some(state) = self.write_backs(file.node()) else { return Ok(()) };
        let (count, untold) = state.untold.lock().clone();
        try_join_all(untold.iter().map(|range| Box::pin(file.handle.await_mappings(range)))).await?;
        let mut now = state.untold.lock();
        if now.0 == count {
            now.1 = Runs::default();
        }
        Ok(())
    }

    /// Returns a twin that differs from the pages at each byte that was written.
    async fn write_differences(
        &self,
        file: &OpenFile,
        others: &[Handle],
        offset: u64,
        pages: Bytes,
    ) -> Result<Vec<u8>> {
        let asked = pages.clone();
        let mut twin = self.with_twins(file.node(), move |twins, _| twins.of(offset, &asked)).await?;
        let range = offset..offset + pages.len() as u64;
        if let Some(cached) = self.pages(file.node()).filter(|it| it.state.lock().unwritten.concerns(&range))
        {
            // The write that is evicting a page may be on too few members to be found.
            let is_evicting =
                || cached.state.lock().evicting.iter().any(|it| it.start < range.end && range.start < it.end);
            if !is_evicting() {
                cached.lay_stores_over(&file.handle, range.clone(), &mut []).await?;
            }
            if cached.state.lock().unwritten.is_lost(&range) {
                return Err(Failure::because(
                    "a mapped page that has lost some stores is not written in part",
                ));
            }
            match is_evicting() {
                true => cached.state.lock().unwritten.were_left_out = true,
                false => cached.state.lock().unwritten.mark_in(offset, &pages, &mut twin),
            }
        }
        file.handle.write_back_beside(others, offset, &pages, Some(&twin)).await?;
        self.with_twins(file.node(), move |twins, home| twins.set(home, offset, &pages)).await?;
        Ok(twin)
    }

    /// For pages that the kernel is about to be given. It fills them up to `length` with zeros.
    pub(super) async fn keep_twins(
        &self,
        node: INodeNo,
        offset: u64,
        bytes: &[u8],
        length: usize,
    ) -> Result<()> {
        let mut pages = bytes.to_vec();
        pages.resize(length, 0);
        self.with_twins(node, move |twins, home| twins.set(home, offset, &pages)).await
    }

    async fn with_twins<T: Send + 'static>(
        &self,
        node: INodeNo,
        work: impl FnOnce(&mut Twins, &Arc<TwinFile>) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let run = async {
            let open = async || self.parking.park(&[]).map(|file| Arc::new(TwinFile::new(file)));
            let home = self.twin_file.get_or_try_init(open).await?.clone();
            let twins = self.twins(node).ok_or(io::ErrorKind::NotFound)?;
            tokio::task::spawn_blocking(move || work(&mut twins.blocking_lock(), &home)).await?
        };
        run.await.map_err(|error: io::Error| {
            tracing::warn!(
                "a mapping has failed, because its pages cannot be kept in a temporary file: {error}"
            );
            Errno::EIO.into()
        })
    }
}

impl Pages {
    fn check_lock_kept(&self, handle: &Handle, range: Range<u64>) -> Result<()> {
        let held = handle.lock_turns(|_| true);
        if self.state.lock().unwritten.has_outlived_lock(range, &held) {
            return Err(Failure::because(
                "a page whose msync failed under a lock is not written after the unlock",
            ));
        }
        Ok(())
    }

    /// For the bytes of `range` that have just been read. It first asks what has happened to the stores' bytes, because no notice
    /// comes during a lapse or for an own write, and that of another node's write-back names whole pages.
    pub(super) async fn lay_stores_over(
        &self,
        handle: &Handle,
        range: Range<u64>,
        bytes: &mut [u8],
    ) -> client::Result<()> {
        let changes = Box::pin(handle.changes_in(range.clone())).await?;
        let unwritten = &mut self.state.lock().unwritten;
        for (page, since) in unwritten.moments_in(range.clone()) {
            let inside =
                |it: Range<u64>| it.start.clamp(page.start, page.end)..it.end.clamp(page.start, page.end);
            unwritten.was_cut |= changes.cut_off_since(since).any(|it| it.start < page.end);
            changes.replaced_since(since).map(inside).for_each(|it| unwritten.forget(it));
            changes.written_by_others_since(since).map(inside).for_each(|it| unwritten.note_write(it));
        }
        changes.cut_off_since(unwritten.last_failure).for_each(|cut| unwritten.cut(cut.start));
        unwritten.lay_over(range.start, bytes);
        Ok(())
    }
}

impl WriteBacks {
    fn note_untold(&self, range: Range<u64>) {
        let (count, untold) = &mut *self.untold.lock();
        *count += 1;
        untold.add(range);
    }
}

fn handles(storers: &[Arc<OpenFile>]) -> Vec<Handle> {
    storers.iter().map(|file| file.handle.clone()).collect()
}

async fn are_spent(storers: &[Arc<OpenFile>]) -> bool {
    !join_all(storers.iter().map(|file| file.handle.is_spent())).await.contains(&false)
}

async fn check_each(storers: &[Arc<OpenFile>]) -> Vec<client::Result<()>> {
    join_all(storers.iter().map(|file| file.handle.check_may_change())).await
}
