//! Says how a descriptor moves through its file, so that the cache fetches only bytes that will be read. It is all for speed.

use std::collections::VecDeque;
use std::ops::Range;

/// The most runs of one descriptor that are followed, for threads that share it.
const RUNS_MAX: usize = 8;

/// How a read follows from earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    /// From none. So too the second pass of a strided reader, as when a table is read column by column.
    Scattered,
    /// It is as long as the last two, and as far on. The gaps are wide, and probably hold other nodes' records.
    Strided,
    /// It lies beside the last one, or nearly.
    Sweeping(Sweep),
}

/// Reads that go one way and leave only small gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sweep {
    pub is_backwards: bool,
    /// Whether this read began exactly where the last one ended.
    pub is_sequential: bool,
    /// How far the sweep has gone, without this read and with it.
    pub before: u64,
    pub length: u64,
}

#[derive(Default)]
pub(in crate::session) struct Pattern {
    /// The most recently used first.
    runs: VecDeque<Run>,
    /// From the first strided read to the furthest.
    strided: Option<Range<u64>>,
}

struct Run {
    last: Range<u64>,
    /// How far its last read began after the one before, if they were equally long and far apart.
    stride: Option<u64>,
    length: u64,
    /// That of its last read.
    manner: Manner,
}

impl Pattern {
    /// Takes note of a read. A gap of up to `near` bytes is cheaper to fetch than to skip.
    ///
    /// A call that cannot be answered at once comes here twice, so to repeat a read changes nothing.
    pub(super) fn advance(&mut self, read: &Range<u64>, near: u64) -> Manner {
        if let Some(run) = self.runs.iter().find(|run| run.last == *read) {
            return run.manner;
        }
        let call = read.end - read.start;
        let continued =
            self.runs.iter().enumerate().find_map(|(nth, run)| Some((nth, run.next(read, near)?)));
        let (stride, manner) = match continued {
            Some((nth, manner)) => (self.runs.remove(nth).and_then(|run| run.stride), manner),
            None => {
                let alike = self.runs.front().filter(|run| run.last.end - run.last.start == call);
                (alike.and_then(|run| read.start.checked_sub(run.last.start)), Manner::Scattered)
            }
        };
        let length = if let Manner::Sweeping(sweep) = manner { sweep.length } else { call };
        let is_second_pass = manner == Manner::Strided && self.is_second_pass(read);
        let manner = if is_second_pass { Manner::Scattered } else { manner };
        self.runs.truncate(RUNS_MAX - 1);
        self.runs.push_front(Run { last: read.clone(), stride, length, manner });
        manner
    }

    /// Takes note of a strided read, and returns whether it lies among earlier ones.
    fn is_second_pass(&mut self, read: &Range<u64>) -> bool {
        let strided = self.strided.get_or_insert(read.start..read.start);
        let is_second_pass = strided.contains(&read.start);
        *strided = strided.start.min(read.start)..strided.end.max(read.end);
        is_second_pass
    }
}

impl Run {
    /// `None` if the read does not continue this run.
    fn next(&self, read: &Range<u64>, near: u64) -> Option<Manner> {
        let last = &self.last;
        if read.start > last.end.saturating_add(near) || read.end.saturating_add(near) < last.start {
            let is_alike = read.end - read.start == last.end - last.start;
            let is_strided =
                is_alike && self.stride.is_some() && read.start.checked_sub(last.start) == self.stride;
            return is_strided.then_some(Manner::Strided);
        }
        let is_backwards = read.start < last.start;
        let step = if is_backwards { last.start - read.start } else { read.end.saturating_sub(last.end) };
        let (is_sequential, before) = (read.start == last.end, self.length);
        Some(Manner::Sweeping(Sweep {
            is_backwards,
            is_sequential,
            before,
            length: before.saturating_add(step),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One letter for each read of 10 bytes: scattered, gapped by strides, sequential, forwards or backwards.
    fn manners(starts: &[u64]) -> String {
        let mut pattern = Pattern::default();
        let letter = |&start: &u64| match pattern.advance(&(start..start + 10), 5) {
            Manner::Scattered => '?',
            Manner::Strided => 'g',
            Manner::Sweeping(Sweep { is_sequential: true, .. }) => 's',
            Manner::Sweeping(Sweep { is_backwards: false, .. }) => 'f',
            Manner::Sweeping(Sweep { is_backwards: true, .. }) => 'b',
        };
        starts.iter().map(letter).collect()
    }

    #[test]
    fn sweeps_go_either_way_over_small_gaps_and_threads_may_share_a_descriptor() {
        assert_eq!(manners(&[0, 10, 25, 35]), "?sfs");
        assert_eq!(manners(&[100, 90, 75]), "?bb");
        assert_eq!(manners(&[0, 500, 10, 510, 20, 520]), "??ssss");
    }

    #[test]
    fn only_the_first_pass_over_a_table_is_strided() {
        assert_eq!(manners(&[0, 100, 200, 300, 400, 30, 130, 230, 330, 430, 530]), "??ggg????gg");
    }
}
