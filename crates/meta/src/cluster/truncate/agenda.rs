//! Which files the delivery of truncates must look at, and who waits for each.
//!
//! A job may overwrite thousands of files at once. If each step woke every caller and reread every pending truncate, the
//! leader's work would grow with the square of that number.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use protocol::FileId;
use tokio::sync::{Notify, watch};

#[derive(Default)]
pub struct Agenda {
    due: Mutex<BTreeSet<FileId>>,
    bell: Notify,
    /// Nothing is sent. Each wakes its callers by closing.
    awaited: Mutex<BTreeMap<FileId, watch::Sender<()>>>,
}

impl Agenda {
    /// For a file that has a new step in the tables.
    pub fn add(&self, file: FileId) {
        self.due.lock().insert(file);
        self.bell.notify_one();
    }

    pub async fn until_added(&self) {
        self.bell.notified().await;
    }

    pub fn take(&self) -> BTreeSet<FileId> {
        std::mem::take(&mut self.due.lock())
    }

    /// Resolves at the file's next [`Self::note_attempt`]. Call it before checking whether to wait.
    pub fn next_attempt(&self, file: FileId) -> impl Future<Output = ()> + use<> {
        let mut attempt = self.awaited.lock().entry(file).or_default().subscribe();
        async move { _ = attempt.changed().await }
    }

    /// An attempt to deliver or lift the file's step has ended.
    pub fn note_attempt(&self, file: FileId) {
        self.due.lock().insert(file);
        self.awaited.lock().remove(&file);
    }

    pub fn forget_unawaited(&self) {
        self.awaited.lock().retain(|_, callers| callers.receiver_count() > 0);
    }
}
