//! The order in which a member heals its missing fragments. Users take turns, so that no backlog starves another's.
//! Each one's newest files go first, because a job restarts from its last checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::{FileId, Header, Timestamp};
use tokio::time::Instant;

use super::schema::HealQueue;
use super::{Result, Shard};

const REVISIT_AFTER: Duration = Duration::from_secs(10);
/// The most files of one queue that are sorted in memory. With more, the queue is listed again for the next newest.
const FILES_LISTED_MAX: usize = 1 << 15;

/// How far a pass has got in each [`HealQueue`]. The queues take turns, a page at a time.
///
/// A user who adds records faster than they are healed makes the pass endless. So a queue that has been read to its end
/// starts again after [`REVISIT_AFTER`], if the pass is still going on.
#[derive(Default)]
pub(crate) struct HealTurns {
    /// The queues that have yet to have their turn in this round.
    round: Vec<HealQueue>,
    walks: BTreeMap<HealQueue, Walk>,
    /// When each queue was last read to its end.
    finished: BTreeMap<HealQueue, Instant>,
}

/// A file, by the time of its first missing record. File ids say nothing of age.
type Dated = (Timestamp, FileId);

/// One way through a queue: it lists the files, and then gives their records, newest file first.
#[derive(Default)]
struct Walk {
    /// The file from which the listing goes on.
    unlisted: FileId,
    is_listed: bool,
    files: BTreeSet<Dated>,
    has_left_some_out: bool,
    /// The last file that was finished, and the last record that the next has given.
    last_file: Option<Dated>,
    last_record: Option<Header>,
}

impl HealTurns {
    /// `None` once every queue has been read to its end, or is of a user who `is_held`. A page may be empty.
    pub(crate) fn next_page(
        &mut self,
        shard: &Shard,
        is_held: impl Fn(u32) -> bool,
    ) -> Result<Option<Vec<Header>>> {
        loop {
            let Some(queue) = self.round.pop() else {
                self.round = shard.heal_queues()?;
                if self.round.iter().all(|queue| self.finished.contains_key(queue)) {
                    return Ok(None);
                }
                continue;
            };
            if self.finished.get(&queue).is_some_and(|when| when.elapsed() < REVISIT_AFTER) {
                continue;
            }
            if !is_held(queue.user)
                && let Some(page) = self.walks.entry(queue).or_default().next_page(shard, queue)?
            {
                return Ok(Some(page));
            }
            self.walks.remove(&queue);
            self.finished.insert(queue, Instant::now());
        }
    }
}

impl Walk {
    fn next_page(&mut self, shard: &Shard, queue: HealQueue) -> Result<Option<Vec<Header>>> {
        let (mut page, limit) = (Vec::new(), shard.tuning.page_limit);
        self.list_some(shard, queue)?;
        while self.is_listed
            && page.len() < limit
            && let Some(&(_, file)) = self.files.last()
        {
            let records =
                shard.wanted(queue, file.0..=file.0, self.last_record.take().as_ref(), limit - page.len())?;
            page.extend(records);
            match page.len() == limit {
                true => self.last_record = page.last().cloned(),
                false => self.last_file = self.files.pop_last(),
            }
        }
        if self.is_listed && self.files.is_empty() && self.has_left_some_out {
            *self = Self { last_file: self.last_file, ..Self::default() };
        }
        Ok(Some(page).filter(|page| !page.is_empty() || !self.is_listed))
    }

    fn list_some(&mut self, shard: &Shard, queue: HealQueue) -> Result<()> {
        for _ in 0..if self.is_listed { 0 } else { shard.tuning.page_limit } {
            let first =
                shard.wanted(queue, self.unlisted.0..=u64::MAX, None, 1)?.pop().map(|it| (it.time, it.file));
            self.files.extend(first.filter(|&first| self.last_file.is_none_or(|last| first < last)));
            if self.files.len() > FILES_LISTED_MAX {
                self.has_left_some_out = self.files.pop_first().is_some();
            }
            let Some(next) = first.and_then(|(_, file)| file.0.checked_add(1)) else {
                self.is_listed = true;
                break;
            };
            self.unlisted = FileId(next);
        }
        Ok(())
    }
}
