//! What the mount knows for certain of the kernel's size, so that it can tell which bytes are safe in a page. Nothing here
//! does I/O.
//!
//! The kernel destroys the cached bytes beyond its size, dirty or not. It leaves them out of each write-back. And when a
//! reply changes that size, even upward, the caller's thread goes on to *sweep*: it zeroes the rest of the last page and
//! discards all later ones. It does so whenever it next runs, and the mount is not told.
//!
//! For example, a `stat` is told that a file has 100 bytes. Another node adds 20, and a fault reads all 120 in. Only then does
//! the `stat` zero bytes 100 to 119, and the next write-back takes those zeros for a program's stores.
//!
//! So there is one rule: **a page is given no byte at or beyond [`Bounds::least`].** That is a size which the kernel surely
//! has, and below which no unfinished sweep reaches. [`super::moves`] acts on it.

use std::ops::RangeInclusive;
use std::sync::Weak;
use std::time::Instant;

use crate::caller::thread::Thread;

/// With more marks than this, the two oldest become one.
const MARKS_MAX: usize = 16;

/// A sweep that the kernel may still make.
#[derive(Clone)]
pub(crate) struct Sweep {
    /// Where it starts. Bytes below that are safe.
    pub size: u64,
    pub until: Until,
    /// The thread that makes it.
    pub thread: Option<Thread>,
    /// When its request came.
    pub came: Instant,
    /// Whether the file's end was watched by then, so that a write beyond `size` waits for this mount.
    pub is_watched: bool,
}

/// What shows that a sweep is over.
#[derive(Clone)]
pub(crate) enum Until {
    /// Its call holds the inode's lock, as a `chmod`, a truncate and a `link` do.
    LockPasses,
    /// It is the mount's own `stat`, which keeps this alive.
    StatEnds(Weak<()>),
    /// It is an `O_TRUNC` open, which keeps this alive until it is answered.
    OpenReturns(Weak<()>),
}

#[derive(Default)]
pub(crate) struct Bounds {
    /// None until the kernel has been given a size.
    least: Option<u64>,
    most: u64,
    given: u64,
    /// Where the zeros begin in the pages that have been served short.
    padding: Option<RangeInclusive<u64>>,
    /// What `least` may become when the present raise ends.
    rising: u64,
    sweeps: Vec<Sweep>,
    /// Sizes that somebody has come to rely on, and when. Each is later and smaller than the one before.
    marks: Vec<(Instant, u64)>,
    /// When the kernel was last given a far size.
    made_far: Option<Instant>,
}

impl Bounds {
    pub(crate) fn least(&self) -> u64 {
        self.least.unwrap_or(0)
    }

    /// The largest size that the kernel may keep.
    pub(crate) fn most(&self) -> u64 {
        if self.least.is_some() { self.most } else { u64::MAX }
    }

    /// The same, without the sizes that the file has been seen to have but that are not on their way to the kernel yet.
    pub(crate) fn given(&self) -> u64 {
        if self.least.is_some() { self.given } else { u64::MAX }
    }

    /// For a size that is about to be on its way. Returns where the padding begins, if that is below it.
    pub(crate) fn give(&mut self, size: u64) -> Option<u64> {
        self.mark(size);
        self.given = self.given.max(size);
        self.padding.as_ref().map(|padding| *padding.start()).filter(|&padding| padding < size)
    }

    /// For a short read that ends there.
    pub(crate) fn pad(&mut self, end: u64) {
        self.cap(end);
        let (lowest, highest) = self.padding.take().map_or((end, end), RangeInclusive::into_inner);
        self.padding = Some(lowest.min(end)..=highest.max(end));
    }

    pub(crate) fn forget_padding_below(&mut self, size: u64) {
        self.padding =
            self.padding.take().map(|it| size.max(*it.start())..=*it.end()).filter(|it| !it.is_empty());
    }

    /// The size that a reply can carry with no sweep, if there is one.
    pub(crate) fn exact(&mut self) -> Option<u64> {
        let is_at_rest = self.sweeps().is_empty();
        self.least.filter(|&least| least == self.most && is_at_rest)
    }

    /// For a size that the kernel may take or drop.
    pub(crate) fn allow(&mut self, size: u64) {
        self.least.get_or_insert(size);
        self.cap(size);
        self.give(size);
    }

    /// The kernel's size may fall to this.
    pub(crate) fn cap(&mut self, size: u64) {
        self.least = self.least.map(|least| least.min(size));
        self.rising = self.rising.min(size);
    }

    /// The file has been seen to reach this far, and the kernel's size may rise to it.
    pub(crate) fn mark(&mut self, size: u64) {
        self.most = self.most.max(size);
        self.marks.retain(|&(_, marked)| marked > size);
        if self.marks.len() == MARKS_MAX {
            self.marks[0].1 = self.marks.remove(0).1;
        }
        self.marks.push((Instant::now(), size));
    }

    pub(crate) fn note_far(&mut self) {
        (self.most, self.given, self.made_far) = (u64::MAX, u64::MAX, Some(Instant::now()));
    }

    /// A size that was measured after `since` is out of date if it is below this.
    pub(crate) fn marked_since(&self, since: Instant) -> u64 {
        self.marks.iter().find(|&&(at, _)| at >= since).map_or(0, |&(_, size)| size)
    }

    /// For a look at the kernel's size that began at `since`.
    pub(crate) fn note_at_most(&mut self, size: u64, since: Instant) {
        if self.made_far >= Some(since) {
            return;
        }
        let on_its_way = self.sweeps().iter().map(|sweep| sweep.size).max().unwrap_or(0);
        self.least.get_or_insert(0);
        self.most = size.max(on_its_way).max(self.marked_since(since));
        self.given = self.given.max(size).min(self.most);
        self.cap(self.most);
    }

    /// Only one raise may be under way.
    pub(crate) fn begin_raise(&mut self, size: u64) {
        self.give(size);
        self.rising = self.below_sweeps(size);
    }

    /// As much of `size` as no unfinished sweep can take back.
    pub(crate) fn below_sweeps(&mut self, size: u64) -> u64 {
        self.sweeps().iter().map(|sweep| sweep.size).fold(size, u64::min)
    }

    /// Whether a reply that is on its way may sweep below this size.
    pub(crate) fn has_reply_below(&mut self, size: u64) -> bool {
        self.sweeps().iter().any(|sweep| sweep.size < size && !matches!(sweep.until, Until::OpenReturns(_)))
    }

    pub(crate) fn end_raise(&mut self) {
        (self.most, self.given) = (self.most(), self.given());
        self.least = Some(self.least().max(self.rising));
    }

    pub(crate) fn begin_sweep(&mut self, sweep: Sweep) {
        self.allow(sweep.size);
        self.sweeps();
        self.sweeps.push(sweep);
    }

    /// Those that may not be over.
    pub(crate) fn sweeps(&mut self) -> &[Sweep] {
        self.end_sweeps(|sweep| matches!(&sweep.until, Until::StatEnds(stat) if stat.strong_count() == 0));
        &self.sweeps
    }

    pub(crate) fn end_sweeps(&mut self, is_over: impl Fn(&Sweep) -> bool) {
        self.sweeps.retain(|sweep| !is_over(sweep));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn raise(bounds: &mut Bounds, size: u64) -> u64 {
        bounds.begin_raise(size);
        bounds.end_raise();
        bounds.least()
    }

    fn sweep(size: u64, until: Until) -> Sweep {
        Sweep { size, until, thread: None, came: Instant::now(), is_watched: false }
    }

    #[test]
    fn a_raise_counts_only_up_to_a_sweep_that_it_has_overlapped() {
        let (mut bounds, stat) = (Bounds::default(), Arc::new(()));
        bounds.allow(10);
        bounds.begin_raise(300);
        bounds.begin_sweep(sweep(100, Until::StatEnds(Arc::downgrade(&stat))));
        bounds.end_raise();
        assert_eq!([bounds.least(), raise(&mut bounds, 300)], [100; 2]);
        bounds.begin_raise(300);
        drop(stat);
        bounds.end_raise();
        assert_eq!((bounds.least(), bounds.exact()), (100, None));
        assert_eq!((raise(&mut bounds, 300), bounds.exact()), (300, Some(300)));
    }

    #[test]
    fn no_mark_is_forgotten_among_many_smaller_ones() {
        let (mut bounds, since) = (Bounds::default(), Instant::now());
        (0..1000).rev().for_each(|size| bounds.mark(size));
        bounds.note_at_most(5, since);
        assert_eq!((bounds.most(), bounds.marks.len()), (999, MARKS_MAX));
    }
}
