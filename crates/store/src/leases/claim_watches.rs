//! The watches of the holders of [claims](protocol::claim), indexed by their bytes.
//!
//! A checkpoint has a few claims for each rank, all on one file, and every write to that file looks for those on its bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use layout::MAX_CHUNK;
use protocol::watch::{HolderId, WatchId};
use protocol::{FileId, overlap};

#[derive(Default)]
pub(super) struct ClaimWatches {
    /// By file, first byte, session and the watch's serial number. The value is where the bytes end.
    by_start: BTreeMap<(FileId, u64, HolderId, u64), u64>,
    /// The first byte of each.
    by_session: BTreeMap<(HolderId, WatchId), u64>,
}

impl ClaimWatches {
    /// The range must lie in one chunk. It replaces any that the watch had.
    pub(super) fn insert(&mut self, session: HolderId, watch: WatchId, range: Range<u64>) {
        self.remove(session, watch);
        self.by_session.insert((session, watch), range.start);
        self.by_start.insert((watch.file, range.start, session, watch.serial), range.end);
    }

    pub(super) fn remove(&mut self, session: HolderId, watch: WatchId) {
        if let Some(start) = self.by_session.remove(&(session, watch)) {
            self.by_start.remove(&(watch.file, start, session, watch.serial));
        }
    }

    pub(super) fn remove_session(&mut self, session: HolderId) {
        let key = |bound| (session, WatchId { file: FileId(bound), serial: bound });
        for ((_, watch), start) in self.by_session.extract_if(key(0)..=key(u64::MAX), |_, _| true) {
            self.by_start.remove(&(watch.file, start, session, watch.serial));
        }
    }

    /// The watches on any of these bytes, each with all its own.
    pub(super) fn overlapping(
        &self,
        file: FileId,
        range: Range<u64>,
    ) -> impl Iterator<Item = (HolderId, WatchId, Range<u64>)> {
        let key = |start| (file, start, HolderId(0), 0);
        let first = range.start.saturating_sub(MAX_CHUNK.into());
        let near = self.by_start.range(key(first)..key(range.end.max(first)));
        near.map(|(&(file, start, session, serial), &end)| (session, WatchId { file, serial }, start..end))
            .filter(move |(.., claimed)| overlap(claimed, &range).is_some())
    }

    pub(super) fn files(&self) -> impl Iterator<Item = FileId> {
        self.by_start.keys().map(|&(file, ..)| file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_watch_is_found_by_any_of_its_bytes_until_it_or_its_session_ends() {
        let (mut watches, file, chunk) = (ClaimWatches::default(), FileId(7), u64::from(MAX_CHUNK));
        let watch = |serial| WatchId { file, serial };
        watches.insert(HolderId(1), watch(1), 0..5);
        watches.insert(HolderId(1), watch(1), chunk..2 * chunk);
        watches.insert(HolderId(1), watch(2), 5..10);
        watches.insert(HolderId(2), watch(3), 2 * chunk..3 * chunk);
        let found = |watches: &ClaimWatches, range| {
            Vec::from_iter(watches.overlapping(file, range).map(|(_, watch, _)| watch.serial))
        };
        assert_eq!(found(&watches, 0..5), [0; 0]);
        assert_eq!(found(&watches, 2 * chunk - 1..2 * chunk), [1]);
        assert_eq!(found(&watches, 0..u64::MAX), [2, 1, 3]);
        watches.remove(HolderId(2), watch(3));
        assert_eq!(found(&watches, 0..u64::MAX), [2, 1]);
        watches.remove_session(HolderId(1));
        assert_eq!((found(&watches, 0..u64::MAX), watches.by_session.len()), (vec![], 0));
    }
}
