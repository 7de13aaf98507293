//! Reports opens for reading in the background, so that they set access times: see [`NoteReads`].

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{Attributes, Body, Credentials, Inode, NoteReads, Read, Time};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Session;
use super::keepalive::{FAREWELL, PAUSE};
use crate::{Client, Result};

/// Reads are gathered for this long, so that a stream of small files shares a commit.
const REPORT_DELAY: Duration = Duration::from_millis(250);
/// Only a cached file can be opened while the service is down, and a client caches fewer than this.
const UNREPORTED_MAX: usize = 1 << 18;

#[derive(Default)]
pub(super) struct Atimes {
    /// Each stays until the service has answered.
    unreported: Mutex<BTreeMap<FileId, Read>>,
    due: Notify,
}

/// An inode's attributes, with the times of its last write if those are known without asking the storage servers.
pub(super) fn known_times(inode: &Inode) -> Attributes {
    let Body::File(contents) = &inode.body else { return inode.attributes };
    contents.closed.map_or(inode.attributes, |it| contents.measured(inode.attributes, it.reach.end, it.stamp))
}

impl Client {
    /// Sets an atime soon, if `relatime` would. Call it for a file that is open here for reading, or a directory that is being
    /// listed. It neither waits nor checks permissions.
    pub fn note_read(&self, id: FileId) {
        let session = self.session();
        let as_opened = || session.state.lock().files.get(&id)?.times;
        let Some(file) = session.name_cache.unconfirmed(id, known_times).or_else(as_opened) else { return };
        let at = Time::from(self.servers().now());
        if !file.is_atime_due(at) {
            return;
        }
        session.note_times(Attributes { atime: at, ..file });
        let (unreported, found) = (&mut *session.atimes.unreported.lock(), file.atime);
        if unreported.len() < UNREPORTED_MAX && unreported.get(&id).is_none_or(|read| read.found != found) {
            unreported.insert(id, Read { found, at });
            session.atimes.due.notify_one();
        }
    }
}

impl Session {
    /// Keeps the times of an open file, for when it is not cached.
    pub(super) fn note_times(&self, file: Attributes) {
        self.state.lock().files.entry(file.id).and_modify(|open| open.times = Some(file));
    }

    /// A file's attributes as they will be once this client's read is reported.
    pub fn with_own_read(&self, file: Attributes) -> Attributes {
        let read = self.atimes.unreported.lock().get(&file.id).copied().filter(|read| read.applies_to(&file));
        Attributes { atime: read.map_or(file.atime, |read| read.at), ..file }
    }

    /// For a file whose atime has been set, perhaps back to what the read found, as by `tar --atime-preserve`.
    pub fn forget_read(&self, file: FileId) {
        self.atimes.unreported.lock().remove(&file);
    }

    /// Runs for the life of the client.
    pub(super) async fn send_reads(&self) {
        loop {
            self.atimes.due.notified().await;
            sleep(REPORT_DELAY).await;
            while let Err(error) = self.report_reads().await {
                tracing::debug!(%error, "cannot set access times yet");
                sleep(PAUSE).await;
            }
        }
    }

    /// For a client that is ending.
    pub async fn send_last_reads(&self) {
        if !matches!(timeout(FAREWELL, self.report_reads()).await, Ok(Ok(()))) {
            tracing::warn!("cannot set the access times of the last files that were read");
        }
    }

    async fn report_reads(&self) -> Result<()> {
        let files = Vec::from_iter(self.atimes.unreported.lock().keys().copied());
        for files in files.chunks(NoteReads::MAX) {
            let read = |file: &FileId| Some((*file, *self.atimes.unreported.lock().get(file)?));
            let reads = Vec::from_iter(files.iter().filter_map(read));
            self.call(&Credentials::ROOT, NoteReads(reads.clone())).await??;
            let unreported = &mut *self.atimes.unreported.lock();
            for (file, sent) in reads {
                unreported.extract_if(file..=file, |_, read| *read == sent).next();
            }
        }
        Ok(())
    }
}
