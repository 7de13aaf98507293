//! The ranges that reads keep failing in, as where too many fragments are lost. Such a read may last its whole deadline, so
//! a caller that bounds its reads in flight must not let it hold up the others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::{FileId, overlap};
use tokio::time::sleep;

use crate::Servers;

const POLL: Duration = Duration::from_millis(50);

/// How many reads are stalled in each range, by file, start and end.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<BTreeMap<(FileId, u64, u64), usize>>);

/// One read's stall, which lasts until this is dropped.
pub(crate) struct Stall<'a> {
    stalls: &'a Stalls,
    key: (FileId, u64, u64),
}

impl Stalls {
    pub(crate) fn begin(&self, file: FileId, range: Range<u64>) -> Stall<'_> {
        let key = (file, range.start, range.end);
        *self.0.lock().entry(key).or_default() += 1;
        Stall { stalls: self, key }
    }

    fn touch(&self, file: FileId, range: &Range<u64>) -> bool {
        let overlaps = |(&(_, start, end), _)| overlap(&(start..end), range).is_some();
        self.0.lock().range((file, 0, 0)..(file, range.end, 0)).any(overlaps)
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let mut counts = self.stalls.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.key) {
            counts.insert(self.key, count - 1);
        }
    }
}

impl Servers {
    /// Returns once some read of these bytes keeps failing. That may be a read-ahead, for which the caller's read waits.
    pub async fn await_stall(&self, file: FileId, range: Range<u64>) {
        loop {
            sleep(POLL).await;
            if self.stalls().touch(file, &range) {
                return;
            }
        }
    }
}
