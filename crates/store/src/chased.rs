//! Lets a slow reader fetch a fragment that an overwrite has just freed.
//!
//! Members answer a lookup at different moments, so beside a fast overwriter each sends blocks of another version. The reader
//! picks the highest complete one, and fetches the rest of it. By then that is covered and freed, and so is the next one that
//! it picks.
//!
//! So a chunk in which a reader's fetch has come too late is *chased* for a while. The server remembers where its new
//! fragments lie, and has the engine leave freed bytes in place for some seconds. Those bytes may still be gone, but then they
//! fail their checksums. They are served to readers only, and are evidence for nothing.

use std::collections::{BTreeMap, VecDeque};

use engine::Blob;
use protocol::{FileId, Header};
use tokio::time::{Duration, Instant};

use crate::shard::{RecordKey, ShardId};

/// A chunk is chased for this long after the last late fetch.
const CHASE_TERM: Duration = Duration::from_secs(20);
const CHUNKS_MAX: usize = 1024;
const FRAGMENTS_MAX: usize = 65_536;

#[derive(Default)]
pub(crate) struct Chased {
    /// With the time of each one's last late fetch.
    chunks: BTreeMap<(FileId, u64), Instant>,
    fragments: BTreeMap<RecordKey, (Header, Blob)>,
    /// Their keys, oldest first.
    order: VecDeque<RecordKey>,
}

impl Chased {
    /// Whether a new record's fragment should be [remembered](Self::remember).
    pub(crate) fn wants(&mut self, header: &Header) -> bool {
        if let Some(first) = self.chunks.first_entry().filter(|it| it.get().elapsed() >= CHASE_TERM) {
            first.remove();
            if self.chunks.is_empty() {
                *self = Self::default();
            }
        }
        self.chunks.get(&(header.file, header.chunk())).is_some_and(|late| late.elapsed() < CHASE_TERM)
    }

    pub(crate) fn remember(&mut self, shard_id: ShardId, header: &Header, fragment: Blob) {
        let key = RecordKey::of(shard_id, header);
        if self.fragments.insert(key, (header.clone(), fragment)).is_none() {
            self.order.push_back(key);
        }
        if self.order.len() > FRAGMENTS_MAX
            && let Some(oldest) = self.order.pop_front()
        {
            self.fragments.remove(&oldest);
        }
    }

    /// Notes that a reader wants a fragment which the shard does not have. Returns where that was, if it is remembered.
    pub(crate) fn chase(&mut self, shard_id: ShardId, header: &Header) -> Option<Blob> {
        if self.chunks.len() >= CHUNKS_MAX
            && let Some(oldest) = self.chunks.values().min().copied()
        {
            self.chunks.retain(|_, late| *late > oldest);
        }
        self.chunks.insert((header.file, header.chunk()), Instant::now());
        let (known, fragment) = self.fragments.get(&RecordKey::of(shard_id, header))?;
        (known == header).then_some(*fragment)
    }
}
