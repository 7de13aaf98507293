//! Remembers the few files whose next write needs a rewind: see [`protocol::file_time`].
//!
//! An open asks no storage server, and a write hears only its own group. But a mount measures a file when it looks its
//! name up, just before it opens it. This carries what it found to the open file.

use std::collections::VecDeque;

use parking_lot::Mutex;
use protocol::{FileId, Generation, Timestamp};

/// An entry is needed only from a lookup to the open that follows it.
const FILES_MAX: usize = 1024;

/// The highest stamp of each such file, and its generation. The latest to be measured is last.
#[derive(Default)]
pub struct Rewinds(Mutex<VecDeque<(FileId, (Generation, Timestamp))>>);

impl Rewinds {
    /// Remembers a file's stamp if writes after it must count as a rewind of the clock.
    pub fn note(&self, file: FileId, generation: Generation, stamp: Timestamp, now: Timestamp) {
        if stamp.next_stamp(now).rewinds() > 0 {
            let mut files = self.0.lock();
            files.retain(|&(other, _)| other != file);
            files.push_back((file, (generation, stamp)));
            if files.len() > FILES_MAX {
                files.pop_front();
            }
        }
    }

    pub(crate) fn stamp_of(&self, file: FileId) -> Option<(Generation, Timestamp)> {
        self.0.lock().iter().find_map(|&(other, stamp)| (other == file).then_some(stamp))
    }
}
