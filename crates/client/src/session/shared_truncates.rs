//! Lets one truncate stand for the same truncate by a node's other ranks.
//!
//! A rank shares a neighbour's truncate only if that *began* after the rank's own call, and has succeeded. The rank's truncate then
//! counts as made just after it, where it changes nothing. So it sends no message, and nothing of it can land late. A writer that had
//! died before the rank's call had also died before the shared cut, which therefore covers that writer's delayed writes.
//!
//! The two callers must be alike in all that the service judges: see [`TruncateKey`]. `testing/model/shared_truncates.cc` checks the rule.

use bytes::Bytes;
use protocol::namespace::{Changes, Credentials, JobRun, SetTime};
use protocol::{FileId, wire};
use tokio::time::Instant;

use super::{Change, Handle, Session};
use crate::Result;

/// Equal for two truncates of one file to one length, with the same credentials, from the same step of a job or else the same session.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TruncateKey(Bytes);

/// An open file's last truncate by this client.
pub(super) struct LastTruncate {
    key: TruncateKey,
    began: Instant,
}

impl Session {
    /// None if the current caller's change cannot be shared. A lock's release must be able to cancel a truncate that is made under it,
    /// and a session that has slept through a lapse must be judged by itself.
    pub(crate) async fn truncate_key(
        &self,
        user: &Credentials,
        id: FileId,
        changes: Changes,
        is_through_descriptor: bool,
    ) -> Result<Option<TruncateKey>> {
        let Changes { size: Some(size), mode: None, uid: None, gid: None, atime: None, mtime } = changes
        else {
            return Ok(None);
        };
        if matches!(mtime, Some(SetTime::At(_))) || self.is_locked(id) {
            return Ok(None);
        }
        let author = Box::pin(self.origin(None, None)).await?.author;
        let job = author.process.job.map(|job| JobRun { age: Default::default(), ..job });
        let group = job.ok_or(author.process.session);
        let key = || TruncateKey(wire::encode(&(id, size, is_through_descriptor, user, group)));
        Ok(author.gaps.is_empty().then(key))
    }

    /// Runs a truncate, and remembers it for [`Self::was_truncated_since`].
    pub(crate) async fn remember_truncate<T>(
        &self,
        id: FileId,
        key: Option<TruncateKey>,
        truncate: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let began = Instant::now();
        let outcome = truncate.await?;
        self.note_takeover(id);
        let last = key.map(|key| LastTruncate { key, began });
        self.state.lock().files.entry(id).and_modify(|open| open.last_truncate = last);
        Ok(outcome)
    }

    /// Takes note that this client has made or truncated a file that it has open.
    pub(crate) fn note_takeover(&self, id: FileId) {
        self.state.lock().files.entry(id).and_modify(|open| open.has_taken_over = true);
    }

    /// Whether it is worth making a key for [`Self::was_truncated_since`].
    pub(crate) fn has_truncate_since(&self, id: FileId, since: Instant) -> bool {
        let state = self.state.lock();
        state
            .files
            .get(&id)
            .and_then(|open| open.last_truncate.as_ref())
            .is_some_and(|last| last.began > since)
    }

    /// Whether the file's last truncate has this key, and began after `since`.
    ///
    /// The neighbour may have written the file by now, beyond that length too. Those writes count as made after both truncates.
    pub(crate) fn was_truncated_since(&self, id: FileId, key: &TruncateKey, since: Instant) -> bool {
        let state = self.state.lock();
        let last = state.files.get(&id).and_then(|open| open.last_truncate.as_ref());
        last.is_some_and(|last| last.key == *key && last.began > since)
    }
}

impl Handle {
    /// False if a change through this descriptor would be under a lock, or fail because it has been fenced or has lost a lock.
    pub(crate) async fn may_change_unlocked(&self) -> bool {
        let is_unlocked =
            self.0.watch.begin_change().is_ok_and(|change| change.map(Change::conclude).is_none());
        is_unlocked && self.check_not_fenced().await.is_ok()
    }
}
