//! The chunks of one file whose [`Holders`] have been learnt ahead, or are being learnt. All of a node's descriptors share them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use host::{Task, expendable};

use crate::File;
use crate::holders::Holders;

/// Holders are forgotten after this long, so that a reader does not go on avoiding a member that was late once.
const KEPT_FOR: Duration = Duration::from_secs(4);

/// Gives one chunk's holders, or `None` if they could not be learnt.
pub(super) type Scout = Shared<Task<Option<Arc<Holders>>>>;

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
    /// Starts to learn the holders of the chunk with this byte, unless that has been done or its group has no spare seats.
    pub(super) fn send_to(&mut self, file: &File, offset: u64) {
        let chunk = file.layout().chunk_at(offset);
        if self.0.contains_key(&chunk.start) || file.layout().code_at(chunk.start).spares() == 0 {
            return;
        }
        let (host, file, whole) = (file.servers().host(), file.without_descriptor(), chunk.clone());
        let learning = Box::pin(async move { file.learn_holders(whole).await.map(Arc::new) });
        let scout = host.spawn(expendable::run(learning).map(Option::flatten)).shared();
        self.0.insert(chunk.start, Entry { chunk_end: chunk.end, expires: host.uptime() + KEPT_FOR, scout });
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
