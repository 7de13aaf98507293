//! What a storage server counts, for heartbeats and for `status`.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Room on a server's disk, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What the server has taken.
    pub used: u64,
    /// What it can still take.
    pub free: u64,
    /// The size of the disk.
    pub total: u64,
}

/// Counts since a storage server started. Bytes are those of fragments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Fragments stored for clients.
    pub writes: u64,
    /// Their bytes.
    pub written_bytes: u64,
    /// The time that they took in all, in microseconds.
    pub write_micros: u64,
    /// Reads served to clients.
    pub reads: u64,
    /// Their bytes.
    pub read_bytes: u64,
    /// The time that they took in all, in microseconds.
    pub read_micros: u64,
    /// Fragments healed.
    pub healed: u64,
    /// Their bytes.
    pub healed_bytes: u64,
    /// Fragments found damaged: a block failed its checksum, or could not be read.
    pub rotten: u64,
    /// Those of them that the disk could not read.
    pub unreadable: u64,
    /// Chunks compacted.
    pub compactions: u64,
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        let add = |counter: &mut u64, more| *counter = counter.saturating_add(more);
        add(&mut self.writes, more.writes);
        add(&mut self.written_bytes, more.written_bytes);
        add(&mut self.write_micros, more.write_micros);
        add(&mut self.reads, more.reads);
        add(&mut self.read_bytes, more.read_bytes);
        add(&mut self.read_micros, more.read_micros);
        add(&mut self.healed, more.healed);
        add(&mut self.healed_bytes, more.healed_bytes);
        add(&mut self.rotten, more.rotten);
        add(&mut self.unreadable, more.unreadable);
        add(&mut self.compactions, more.compactions);
    }
}
