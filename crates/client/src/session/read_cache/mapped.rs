//! Serves a mapping's page faults from the cache.
//!
//! The kernel keeps a mapped page without asking again, so the storage servers must [watch](data::Watch) its bytes. A fault
//! usually sets that watch with the lookup that fetches them. Here one lookup of headers sets it on a whole chunk. Faults in that
//! chunk then send nothing, for as long as both of these hold:
//!
//! - The file keeps its place in the cache. So it has had no writer since before the lookup, and any later one meets the watch.
//! - The watch has evicted nothing. So its sessions stand, and no server has let a change through.

use std::sync::Arc;

use bytes::Bytes;
use data::Watch;
use layout::MAX_FILE_SIZE;

use crate::Result;
use crate::session::Handle;

impl Handle {
    /// The bytes of a fault, if the cache has them or finds them worth fetching. The watch is told of any later change to them.
    pub(in crate::session) async fn read_cached_under(
        &self,
        watch: &Arc<Watch>,
        offset: u64,
        len: usize,
    ) -> Result<Option<Bytes>> {
        let Some((cached, true)) = self.cached_file() else { return Ok(None) };
        let read = self.describe_read(&cached, offset, len, true);
        let Some(parts) = read.take_or_fetch() else { return Ok(None) };
        read.fetch_ahead();
        self.0.client.name_cache().note_use();

        let (file, evictions) = (self.file().watched(watch.clone()), watch.evictions());
        // What lies beyond the end is watched too, because the kernel keeps zeros for it.
        for piece in self.file().layout().pieces(offset..offset.saturating_add(len as u64).min(MAX_FILE_SIZE))
        {
            let chunk = file.layout().chunk_at(piece.chunk.start);
            let known =
                self.0.watched_chunks.lock().resting_on(watch, evictions, &cached).get(&chunk.start).copied();
            let is_final = match known {
                Some(is_final) => is_final,
                None => file.final_origins(chunk.clone(), cached.size).await?.is_some(),
            };
            self.0.watched_chunks.lock().resting_on(watch, evictions, &cached).insert(chunk.start, is_final);
            if !is_final {
                return Ok(None);
            }
        }
        let Some(bytes) = self.read_from(&read, &parts).await? else { return Ok(None) };
        if watch.evictions() != evictions {
            return Ok(None);
        }
        Ok(Some(bytes.concat().into()))
    }
}
