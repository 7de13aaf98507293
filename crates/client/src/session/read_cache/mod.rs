//! The read cache: a node keeps the bytes that it has read of files that nobody writes, across closes and opens.
//!
//! It adds no lease. The [name cache](super::name_cache) already holds one on a closed file's inode, which the metadata service
//! recalls before it admits a writer or a truncate. The name cache keeps a [`CachedFile`] beside that inode, and drops it with the
//! lease, or when this client begins a change of its own. The bytes go with it. A read may use them in either of two ways:
//!
//! | The name cache has | The read |
//! |---|---|
//! | a term | checks, once it has the bytes, that the file's `CachedFile` is still the same. It sends nothing. |
//! | none, as with untrusted clocks | asks the storage servers for record headers, and compares those with the bytes' [`Origins`]. |
//!
//! So no read waits for the metadata service. Only an open descriptor can read, so the cache needs no permissions of its own.
//!
//! `pattern` follows a descriptor's reads, `policy` decides by `costs` what to fetch, and `store` bounds the memory. `mapped` serves page faults. A read that the cache
//! declines goes to read-ahead and the servers. See `journal/read-cache.md`.

mod costs;
mod mapped;
mod pattern;
mod policy;
mod store;
mod watched_chunks;

use std::sync::Arc;

use bytes::Bytes;
use cue::Cue;
use data::{Guard, Origins};
use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all};
use protocol::{Sabotage, sabotaged};
use tokio::time::Instant;

pub(super) use self::pattern::Pattern;
use self::policy::Read;
pub(super) use self::store::{CachedFile, ReadCache};
use self::store::{Fetched, Part};
pub(super) use self::watched_chunks::WatchedChunks;
use super::Handle;
use crate::Result;

/// A longer read is not answered on the caller's thread, which takes the kernel's other requests too.
const AT_ONCE_MAX: usize = 256 << 10;
/// An extent with no more records than this is confirmed whole, so that all reads of it can share the lookup.
const SHARED_HEADERS_MAX: usize = 16;

impl Handle {
    /// The bytes of a small read, if the cache has them and nothing must be waited for. Fewer come only at the end of the file.
    pub(super) fn read_cached_at_once(&self, offset: u64, len: usize) -> Option<Bytes> {
        let (cached, has_term) = self.cached_file().filter(|_| len <= AT_ONCE_MAX)?;
        let read = self.describe_read(&cached, offset, len, has_term);
        let bytes = match has_term {
            true if read.range.is_empty() => Bytes::new(),
            true => read.take_if_ready()?,
            false => return None,
        };
        self.0.watch.admit_read().now_or_never()?.ok()?;
        read.fetch_ahead();
        self.0.client.name_cache().note_use();
        tracing::debug!(rare = Cue::ReadFromCache.text());
        Some(bytes)
    }

    /// The bytes of any read, in consecutive parts: from the cache, or else from `uncached`.
    pub(super) async fn read_through_cache(
        &self,
        offset: u64,
        len: usize,
        uncached: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        let Some((cached, has_term)) = self.cached_file() else { return uncached.await };
        let read = self.describe_read(&cached, offset, len, has_term);
        let is_declined = read.is_cheaper_in_step() && self.has_neighbours();
        if let Some(parts) = (!is_declined).then(|| read.take_or_fetch()).flatten() {
            read.fetch_ahead();
            self.0.client.name_cache().note_use();
            if let Some(bytes) = Box::pin(self.read_from(&read, &parts)).await? {
                return Ok(bytes);
            }
        }
        let began = Instant::now();
        uncached.await.inspect(|_| read.note_miss(began.elapsed()))
    }

    async fn read_from(&self, read: &Read<'_>, parts: &[Part]) -> Result<Option<Vec<Bytes>>> {
        let fetched = tokio::select! {
            biased;
            fetched = join_all(parts.iter().map(Part::fetched)) => fetched,
            // The fetch may be stuck on bytes that this read does not need.
            () = self.servers().await_stall(self.id(), parts[0].range.start..parts[parts.len() - 1].range.end) => {
                return Ok(None);
            }
        };
        let Some(fetched) = fetched.into_iter().collect::<Option<Vec<_>>>() else { return Ok(None) };
        let is_current = match self.cached_file() {
            Some((cached, true)) => Arc::ptr_eq(&cached, read.cached),
            _ => self.confirm(read, &fetched, parts.iter().all(|part| part.is_new)).await?,
        };
        if !is_current {
            return Ok(None);
        }
        self.0.watch.admit_read().await?;
        tracing::debug!(rare = Cue::ReadFromCache.text());
        Ok(Some(fetched.iter().map(|it| it.slice(&read.range)).collect()))
    }

    /// Asks the storage servers whether a read would give these bytes. Reads of one extent that wait together ask once.
    ///
    /// Records that were fetched after the read began, as `is_new` says, need no second look. A hole, or the end of the file, does:
    /// a write elsewhere in the file, or a truncate, changes what they mean and leaves no trace in this range.
    async fn confirm(&self, read: &Read<'_>, fetched: &[Arc<Fetched>], is_new: bool) -> Result<bool> {
        let (range, size, file) = (&read.range, read.cached.size, self.file());
        let origins_within = |range| Origins::concat(fetched.iter().map(|it| it.origins.within(range)));
        let asked = match fetched {
            [only] if only.origins.stretches() <= SHARED_HEADERS_MAX => only.range(),
            _ => range.clone(),
        };
        let (kept, key) = (origins_within(&asked), (self.user(), asked.start, asked.end));
        let origins = (!is_new && !sabotaged(Sabotage::CachedBytesUnconfirmed))
            .then(|| read.cached.confirmations.share(key, file.final_origins(asked.clone(), size)));
        let has_hole = origins_within(range).covered() < range.end - range.start;
        let reach = (read.passes_end || has_hole).then(|| file.measure_reach());
        let (origins, reach) = join(OptionFuture::from(origins), OptionFuture::from(reach)).await;
        let is_current = origins.transpose()?.is_none_or(|origins| origins == Some(kept))
            && reach.transpose()?.is_none_or(|reach| reach == size)
            && !file.may_be_suspect();
        if is_current {
            tracing::debug!(rare = Cue::CachedBytesConfirmed.text());
        } else {
            // The file has a writer that the name cache has yet to hear of, or a compaction has replaced the records.
            self.0.client.name_cache().forget(self.id());
        }
        Ok(is_current)
    }

    /// Whether the cache would keep the whole file, and answer from it with no question. A process gains nothing by going around it.
    pub(super) fn is_kept_when_read(&self) -> bool {
        self.cached_file()
            .is_some_and(|(cached, has_term)| has_term && cached.size.end <= cached.sizes().kept_file_max)
    }

    /// Whether this node has other descriptors on the file.
    fn has_neighbours(&self) -> bool {
        self.0.watch.session.state.lock().files.get(&self.id()).is_some_and(|open| open.descriptors.len() > 1)
    }

    /// The file's place in the cache, if it is closed, and whether the name cache has a term.
    fn cached_file(&self) -> Option<(Arc<CachedFile>, bool)> {
        let cache = self.0.watch.session.read_cache.as_ref()?;
        if self.predates_restore() || self.may_be_suspect() {
            return None;
        }
        self.0.client.name_cache().cached_file(self.id(), cache)
    }

    fn describe_read<'a>(
        &'a self,
        cached: &'a Arc<CachedFile>,
        offset: u64,
        len: usize,
        has_term: bool,
    ) -> Read<'a> {
        let (end, size) = (offset.saturating_add(len as u64), cached.size.end);
        let range = offset.min(size)..end.min(size);
        let manner = self.0.pattern.lock().advance(&range, cached.sizes().near);
        Read {
            file: self.file(),
            cached,
            reader: self.0.watch.descriptor.0,
            range,
            manner,
            passes_end: end > size,
            has_term,
        }
    }
}
