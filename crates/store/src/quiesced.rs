//! The chunks that a compactor has asked this member to keep quiet: see [`protocol::quiesce`].

use std::collections::BTreeMap;

use protocol::quiesce::{QUIESCE_TERM, Quiesce, Stops};
use protocol::store::{Answer, Priority};
use protocol::{At, FileId};
use tokio::time::Instant;

use crate::server::Server;

/// By file and chunk, with when each was last asked for.
#[derive(Default)]
pub(crate) struct Quiesced(BTreeMap<(FileId, u64), (Stops, Instant)>);

fn in_force(&(stops, asked): &(Stops, Instant)) -> Option<Stops> {
    (asked.elapsed() < QUIESCE_TERM).then_some(stops)
}

impl Quiesced {
    /// `None` unless an urgent compaction of the chunk is under way, or has just ended.
    pub(crate) fn stops(&self, file: FileId, chunk: u64) -> Option<Stops> {
        self.0.get(&(file, chunk)).and_then(in_force)
    }

    pub(crate) fn stops_truncates(&self, file: FileId) -> bool {
        self.0.range((file, 0)..=(file, u64::MAX)).any(|(_, asked)| in_force(asked) >= Some(Stops::Offers))
    }
}

impl Server {
    /// Nothing rests on the answer, so it need not wait for the disk.
    pub(crate) fn quiesce(&self, Quiesce { at, file, chunk, stops }: Quiesce) -> Answer<bool> {
        let seen = self.on_file(at, file, |member, shard| {
            let Quiesced(chunks) = &mut member.term.quiesced;
            chunks.retain(|_, asked| in_force(asked).is_some());
            chunks.insert((file, chunk), (stops, Instant::now()));
            shard.has_marked_all(file, chunk).map(Ok)
        });
        seen?.value
    }

    /// Waits until this many bytes of a chunk may be moved. A compaction that writers wait for does not yield to them.
    pub(crate) async fn pace_chunk(
        &self,
        (at, file, chunk): (At, FileId, u64),
        priority: Priority,
        bytes: usize,
    ) {
        let is_urgent = priority == Priority::Background
            && self.seats.lock().member_at(at).is_ok_and(|it| it.term.quiesced.stops(file, chunk).is_some());
        if !is_urgent {
            self.pace.admit(priority, bytes).await;
        }
    }
}
