//! The fragments that are on their way to the disk, so that a question about a size need not wait for them.
//!
//! A member must not pass for the holder of an unmarked record that a power cut could take from it. So it leaves
//! out a write that it has yet to acknowledge, as if that were still on the wire. All else that it says of a size
//! is true whatever its own disk holds: marks and cuts were made elsewhere, and a restart begins a new epoch.

use std::collections::{BTreeSet, VecDeque};

use protocol::quorum::Standing;
use vault::Lsn;

use crate::book::{Arrival, RecordKey, Tenure};

/// Holds no more than the vault has left uncommitted.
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
    pub(crate) fn note(&mut self, arrival: Arrival, standing: Standing, lsn: Lsn, on_disk: Lsn) {
        self.forget(on_disk);
        match arrival {
            Arrival::New(key) if standing == Standing::CaughtUp => self.new.push_back((lsn, key)),
            Arrival::New(_) | Arrival::Supplied => self.supplied = lsn,
        }
    }

    /// The records of one book to leave out.
    pub(crate) fn unacknowledged(&mut self, tenure: Tenure, on_disk: Lsn) -> BTreeSet<RecordKey> {
        self.forget(on_disk);
        self.new.iter().map(|(_, key)| *key).filter(|key| key.tenure() == tenure).collect()
    }

    /// What must be on disk before the others are spoken of.
    pub(crate) fn supplied(&self) -> Lsn {
        self.supplied
    }

    fn forget(&mut self, on_disk: Lsn) {
        self.new.drain(..self.new.partition_point(|(lsn, _)| *lsn <= on_disk));
    }
}
