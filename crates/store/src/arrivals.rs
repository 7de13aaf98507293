//! The fragments that are on their way to the disk, so that a question about a size need not wait for them.
//!
//! A member must not pass for the holder of an unmarked record that a power cut could take from it. So it leaves
//! out a write that it has yet to acknowledge, as if that were still on the wire. All else that it says of a size
//! is true whatever its own disk holds: marks and cuts were made elsewhere, and a restart begins a new epoch.

use std::collections::{BTreeSet, VecDeque};

use engine::Lsn;
use protocol::quorum::MemberState;

use crate::shard::{Arrival, RecordKey, ShardId};

/// Holds no more than the engine has left uncommitted.
#[derive(Default)]
pub(crate) struct Arrivals {
    /// Oldest first.
    new: VecDeque<(Lsn, RecordKey)>,
    supplied: Lsn,
}

impl Arrivals {
    /// Notes the step that ended at `lsn`, before any other can see what it did.
    ///
    /// A member that has yet to catch up leaves nothing out. It inherits no header that it holds, so it could
    /// otherwise become a witness against a complete record that it had lost, and been sent again.
    pub(crate) fn note(&mut self, arrival: Arrival, standing: MemberState, lsn: Lsn, on_disk: Lsn) {
        self.forget(on_disk);
        match arrival {
            Arrival::New(key) if standing == MemberState::CaughtUp => self.new.push_back((lsn, key)),
            Arrival::New(_) | Arrival::Supplied => self.supplied = lsn,
        }
    }

    /// The records of one shard to leave out.
    pub(crate) fn unacknowledged(&mut self, shard_id: ShardId, on_disk: Lsn) -> BTreeSet<RecordKey> {
        self.forget(on_disk);
        self.new.iter().map(|(_, key)| *key).filter(|key| key.shard_id() == shard_id).collect()
    }

    /// What must be on disk before the others are spoken of.
    pub(crate) fn supplied(&self) -> Lsn {
        self.supplied
    }

    fn forget(&mut self, on_disk: Lsn) {
        self.new.drain(..self.new.partition_point(|(lsn, _)| *lsn <= on_disk));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use engine::Engine;
    use protocol::{Epoch, GroupId, Seat};

    use super::*;

    const TENURE: ShardId = ShardId { group: GroupId(0), since: Epoch::FIRST, seat: Seat(0) };

    /// How many records a size leaves out before and after a write's sync, and whether it waits for that.
    fn after_a_write(standing: MemberState) -> ([usize; 2], bool) {
        let run = simhost::run(0, simhost::Tracing::Off, async |world| {
            let host = world.node("a").boot();
            let engine = Engine::open(&host, "d".as_ref(), engine::Options::tiny()).await.unwrap();
            engine.lock().append_blob(Bytes::from_static(b"data")).unwrap();
            let (lsn, on_disk, mut arrivals) = (engine.lock().lsn(), engine.on_disk(), Arrivals::default());
            arrivals.note(Arrival::New(RecordKey::first(((TENURE, 5), 0))), standing, lsn, on_disk);
            let left_out = [on_disk, lsn].map(|on_disk| arrivals.unacknowledged(TENURE, on_disk).len());
            (left_out, arrivals.supplied() > on_disk)
        });
        run.outcome.unwrap()
    }

    #[test]
    fn only_a_member_that_is_caught_up_leaves_a_write_out_and_the_others_wait_for_it() {
        assert_eq!(after_a_write(MemberState::CaughtUp), ([1, 0], false));
        assert_eq!(after_a_write(MemberState::Joining), ([0, 0], true));
        assert_eq!(after_a_write(MemberState::Blank), ([0, 0], true));
    }
}
