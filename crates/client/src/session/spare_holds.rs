//! Holds that no descriptor uses, so that an open for reading need commit nothing.
//!
//! A reader's hold on a cached file outlasts its close by a moment. And once files are opened in the order in which they were
//! made, as by `tar` or `cp -r`, one commit takes holds on the next ones. So it does for ranks that each open a file at the same
//! moment, if the service is slow. To the service these are ordinary holds, so every
//! rule that protects an open file applies. A recall of the file's inode ends its spare hold.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use futures::FutureExt;
use protocol::FileId;
use protocol::allocation::WriterReport;
use protocol::namespace::{Hold, HoldId, Retake};
use tokio::time::{Instant, sleep};

use super::{Reservation, Session, State};

/// Spare holds end once none has been added for this long, because the files are then no longer being read.
const LIFETIME: Duration = Duration::from_secs(1);
/// Otherwise each lasts this long.
const LIFETIME_MAX: Duration = Duration::from_secs(10);
const SPARES_MAX: usize = 1024;
/// The most holds that one commit takes ahead.
const AHEAD_MAX: usize = 64;
/// How many readers on one client are followed.
const READERS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct SpareHolds {
    holds: BTreeMap<FileId, (Hold, Instant)>,
    /// The last file of each run of opens, and the run's length.
    runs: VecDeque<(FileId, usize)>,
}

impl Session {
    /// Keeps a hold that has never been a writer, or else closes it.
    pub(super) fn keep_spare(&self, state: &mut State, file: FileId, hold: Hold) {
        let spares = &mut state.spares.holds;
        if spares.len() < SPARES_MAX && !spares.contains_key(&file) && self.name_cache.has_closed_file(file) {
            spares.insert(file, (hold, Instant::now()));
            self.spares_due.notify_one();
        } else {
            self.close_later(state, hold.id, Some(WriterReport::default()));
        }
    }

    pub fn spare_hold(&self, file: FileId) -> Option<Hold> {
        let state = self.state.lock();
        state.spares.holds.get(&file).map(|&(hold, _)| hold).filter(|hold| Some(hold.lease) == state.lease)
    }

    /// None if that hold has been used or closed meanwhile.
    pub fn use_spare(&self, file: FileId, hold: Hold) -> Option<Reservation<'_>> {
        self.state.lock().spares.holds.extract_if(file..=file, |_, spare| spare.0 == hold).next()?;
        Some(Reservation { session: self, hold, in_doubt: true })
    }

    /// Closes those on these files.
    pub(super) fn close_spares_of(&self, files: &[FileId]) {
        for file in files {
            let state = &mut *self.state.lock();
            if let Some((hold, _)) = state.spares.holds.remove(file) {
                self.close_later(state, hold.id, Some(WriterReport::default()));
            }
        }
    }

    /// Closes those that have had their time, or all, and returns whether any are left.
    fn close_old_spares(&self, all: bool) -> bool {
        let state = &mut *self.state.lock();
        let is_busy = state.spares.holds.values().any(|(_, since)| since.elapsed() < LIFETIME);
        let lifetime = if is_busy && !all { LIFETIME_MAX } else { Duration::ZERO };
        let old =
            Vec::from_iter(state.spares.holds.extract_if(.., |_, (_, since)| since.elapsed() >= lifetime));
        old.into_iter()
            .for_each(|(_, (hold, _))| self.close_later(state, hold.id, Some(WriterReport::default())));
        !state.spares.holds.is_empty()
    }

    /// Call it for an open for reading that has found no spare hold. It fails silently, because that open would fail too.
    pub async fn hold_ahead_of(&self, file: FileId) {
        let cache = &self.name_cache;
        let files = {
            let runs = &mut self.state.lock().spares.runs;
            let run = runs.iter().position(|&(last, _)| cache.closed_files_after(last, 1) == [file]);
            let length = run.and_then(|run| runs.remove(run)).map_or(0, |(_, length)| length);
            let files = cache.closed_files_after(file, (length / 2 * 16).min(AHEAD_MAX));
            runs.push_front((files.last().copied().unwrap_or(file), length + 1 + files.len()));
            runs.truncate(READERS_MAX);
            files
        };
        self.take_spares(files).await;
    }

    /// Tries to take a spare hold on a file in a batch, if other opens for reading are waiting for a slow service.
    pub async fn hold_with_others(&self, file: FileId) {
        let cache = &self.name_cache;
        if self.reading_opens.has_company()
            && cache.slow_round_trip().is_some()
            && cache.has_closed_file(file)
        {
            let batch = self.reading_opens.join(file, AHEAD_MAX, |files| self.take_spares(files).map(Ok));
            let Ok::<(), Infallible>(()) = Box::pin(batch).await;
        }
    }

    /// Commits an open for reading by itself.
    pub async fn open_alone<T>(&self, open: impl Future<Output = T>) -> T {
        self.reading_opens.alone(open).await
    }

    async fn take_spares(&self, files: Vec<FileId>) {
        let mut ahead = Vec::new();
        {
            let state = &mut *self.state.lock();
            let Some(lease) = state.lease else { return };
            for file in files {
                if state.files.contains_key(&file) || state.spares.holds.contains_key(&file) {
                    continue;
                }
                let hold = Hold { lease, id: HoldId(state.next()) };
                ahead.push((file, Reservation { session: self, hold, in_doubt: true }));
            }
        }
        let Some(lease) = ahead.first().map(|(_, it)| it.hold.lease) else { return };
        let holds = ahead.iter().map(|(file, it)| (it.hold.id, *file)).collect();
        if let Ok(Ok(())) = self.meta.call(Retake { lease, holds }).await {
            for (file, mut reservation) in ahead {
                reservation.in_doubt = false;
                self.keep_spare(&mut self.state.lock(), file, reservation.hold);
            }
        }
    }

    /// Closes them all, because full voters limit a client's holds. Returns whether there were any.
    pub async fn outlast_spares(&self) -> bool {
        let has_any = !self.state.lock().spares.holds.is_empty();
        if has_any {
            self.close_old_spares(true);
            sleep(LIFETIME).await;
        }
        has_any
    }

    /// Runs for the life of the client.
    pub(super) async fn expire_spares(&self) {
        loop {
            self.spares_due.notified().await;
            while self.close_old_spares(false) {
                sleep(LIFETIME).await;
            }
        }
    }
}
