//! The chunks of one file whose [`Holders`] have been learnt ahead, or are being learnt. All of a node's descriptors share them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use host::{Host, Task, expendable};
use layout::{Layout, Piece};
use protocol::store::MAX_LISTED_CHUNKS;

use crate::holders::Holders;

/// Holders are forgotten after this long, so that a reader does not go on avoiding a member that was late once.
const KEPT_FOR: Duration = Duration::from_secs(8);

/// One scout covers at most this many bytes.
const SPAN_MAX: u64 = 128 << 20;

/// Gives the holders of some consecutive chunks, by file offset. A chunk is left out if they could not be learnt.
pub(super) type Scout = Shared<Task<Arc<BTreeMap<u64, Holders>>>>;

/// By the file offset of their chunk.
#[derive(Default)]
pub(super) struct Scouts(BTreeMap<u64, Entry>);

struct Entry {
    chunk_end: u64,
    /// By [`host::Host::uptime`].
    expires: Duration,
    scout: Scout,
}

impl Scouts {
    /// Starts to learn the holders of the chunks in `likely`, unless that has been done for the first or its group has no spare seats.
    pub(super) fn send_to<F>(
        &mut self,
        host: &Host,
        layout: &Layout,
        likely: Range<u64>,
        learn: impl FnOnce(Vec<Piece>) -> F,
    ) where
        F: Future<Output = BTreeMap<u64, Holders>> + Send + 'static,
    {
        let last = layout.chunk_at(likely.end.clamp(likely.start + 1, likely.start + SPAN_MAX) - 1);
        let is_new =
            |it: &Piece| !self.0.contains_key(&it.chunk.start) && layout.code_at(it.chunk.start).spares() > 0;
        let chunks = layout.pieces(layout.chunk_at(likely.start).start..last.end);
        let chunks = Vec::from_iter(chunks.take_while(is_new).take(MAX_LISTED_CHUNKS));
        if chunks.is_empty() {
            return;
        }
        let ranges = Vec::from_iter(chunks.iter().map(Piece::in_file));
        let learning = Box::pin(learn(chunks).map(Arc::new));
        let scout = host.spawn(expendable::run(learning).map(Option::unwrap_or_default)).shared();
        let expires = host.uptime() + KEPT_FOR;
        for Range { start, end } in ranges {
            self.0.insert(start, Entry { chunk_end: end, expires, scout: scout.clone() });
        }
    }

    /// The scout of the chunk at this file offset, if one has been sent.
    pub(super) fn of(&self, chunk: u64) -> Option<Scout> {
        self.0.get(&chunk).map(|it| it.scout.clone())
    }

    /// Forgets the chunks that these bytes lie in, because they are being changed.
    pub(super) fn forget(&mut self, range: &Range<u64>) {
        self.0.retain(|&start, it| it.chunk_end <= range.start || range.end <= start);
    }

    pub(super) fn tidy(&mut self, now: Duration) {
        self.0.retain(|_, it| now < it.expires);
    }
}
