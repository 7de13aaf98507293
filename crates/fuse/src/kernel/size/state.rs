//! Decides which size the kernel should hold for a file, and follows which sizes it may hold. Nothing here does I/O.
//!
//! Other nodes change a file's size without telling this kernel, so the size that it holds is never to be trusted. The
//! mount therefore gives it a *far* size, of several EiB, where it has no other way to get these:
//!
//! - an append arrives at the far offset, so any other write is known to be plain with no look at its caller;
//! - no write extends the file, so the kernel lets writers run side by side;
//! - no read stops in the kernel at an old end.
//!
//! `FIONREAD` returns an `int`, so it stays right because the low 32 bits of a far size are those of the near one.
//! Other calls use the whole size for their result. For those it must be *near*, a size that the file has had:
//!
//! | call | the size is near |
//! |---|---|
//! | a seek to the end, a resize | until the next request that holds the inode's lock, since each of those held it |
//! | a write with `O_APPEND`, for its position and `RLIMIT_FSIZE` | while such a descriptor is open |
//! | a read through the page cache, which would go on with zeros | until the file's last close |
//!
//! The kernel drops a reply's attributes if anything has changed the inode since it made the request, and does not tell
//! the mount. So the near size is known only as a range. A write inside that range may be an append or not.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Instant;

use crate::caller::thread::Thread;
use crate::kernel::size::bounds::{Bounds, Until};
use crate::kernel::size::logs::Pattern;

/// Every far size is at least this. A file that is really so large keeps its near size.
pub(crate) const FAR: u64 = 3 << 61;

/// Each `stat` of a file that grows elsewhere adds a size that the kernel may hold, until this node writes past it.
const GIVEN_SIZES_MAX: usize = 1024;

/// A resize that waits for the inode's lock is overtaken by one write at a time. After this many, its caller has probably been killed.
const OVERTAKING_WRITES_MAX: usize = 4;

/// What a write's offset shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Offset {
    /// The kernel's size is far and the offset is not, so the write is no append.
    Chosen,
    /// The kernel's size may be near, but hardly this.
    Apart,
    /// It is the far size, so the write is an append.
    Far,
    /// It may be the near size.
    Near,
}

/// A call that has held the inode's lock, and may still do so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    Seek,
    Resize,
    /// Any other change of attributes. The kernel takes the size in its reply, however late it gets to that.
    Change,
}

/// How a near size may be wrong, although it [follows the file's end](super::blind).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lag {
    /// Another node's truncate has returned before the size could be lowered.
    TooLarge,
    /// Other nodes have stopped waiting for this one.
    Any,
}

#[derive(Default)]
pub(crate) struct KernelSize {
    pub bounds: Bounds,
    /// The opens that may write.
    pub writers: usize,
    /// Those of them that have been seen with `O_APPEND`.
    pub appenders: usize,
    /// Those with `O_TRUNC` that may not have returned. The kernel sets its size to 0 unasked on their way out.
    pub truncators: usize,
    /// See [`super::blind`].
    pub has_blind_caller: bool,
    /// A size to which the mount is to lower the kernel's, when it next has the inode's lock.
    pub must_fall_to: Option<u64>,
    /// The worst lag that has not ended, and when the last began.
    lag: Option<(Lag, Instant)>,
    /// When the mount last gave the kernel a size that this node's writes did not account for.
    pub corrected: Option<Instant>,
    /// Where the last write ends, until it has succeeded or the inode's lock has passed on.
    writing: Option<u64>,
    /// Whether any call since the first open has had a use for the far size.
    pub is_far_wanted: bool,
    /// Whether it has had writers that could run side by side. They have a use for it too, unless they write a log.
    pub has_had_parallel_writers: bool,
    pub pattern: Pattern,
    /// Who last wrote the file or opened it for writing, and where that may have left the position.
    pub last_writer: Option<(Option<Thread>, RangeInclusive<u64>)>,
    /// Whether a writer has had a finite `RLIMIT_FSIZE`, against which the kernel would check a far append.
    pub is_limited: bool,
    /// The same for a blind caller that has been the only writer. Several could not be held, and would take turns at a near size.
    pub is_lone_and_limited: bool,
    /// How many results of [`Self::follow`] have not reached the kernel yet.
    pub stores: usize,
    /// Whether the size must stay near until the last close.
    needs_near: bool,
    holder: Option<Holder>,
    /// Whether a thread of the mount is queued for the inode's lock, in order to learn when the holder has gone.
    pub is_lock_awaited: bool,
    /// Whether a program has ever prepared to resize the file.
    pub was_resized: bool,
    /// When the last refresh for a resize began, and when a program's request for attributes was last about to be answered.
    /// See [`super::resizes`].
    pub refreshed: Option<Instant>,
    pub last_shown: Option<Instant>,
    /// How many resizes seem to be waiting for the inode's lock, and how many writes have had it since one of them came or got it.
    queued_resizes: usize,
    overtaking_writes: usize,
    /// Whether replies are to leave the kernel with the far size.
    is_far: bool,
    may_be_far: bool,
    /// The last two far sizes, each with what appends have added. An append may be on its way with the older one.
    far: [Option<RangeInclusive<u64>>; 2],
    /// The near sizes that the kernel may hold, or may have held when it made a request that is still on its way.
    near: Option<RangeInclusive<u64>>,
    /// Those of them that the kernel was given, and whether there were too many to list.
    given: BTreeSet<u64>,
    forgot_given: bool,
    changes: u64,
    /// The likeliest of those, and when it was set. The kernel drops the reply to a request that it made before then.
    likely: Option<(u64, Instant)>,
}

impl KernelSize {
    /// The size that replies must leave the kernel with, if that is not the true one.
    pub(crate) fn far(&self) -> Option<u64> {
        self.far[0].as_ref().filter(|_| self.is_far).map(|far| *far.end())
    }

    pub(crate) fn is_surely_far(&self) -> bool {
        self.is_far && self.near.is_none()
    }

    pub(crate) fn likely(&self) -> Option<u64> {
        self.likely.map(|(size, _)| size)
    }

    /// The likeliest size once the write that is under way has returned.
    pub(crate) fn after_writes(&self) -> u64 {
        self.likely().max(self.writing).unwrap_or(0)
    }

    pub(crate) fn is_in_write(&self) -> bool {
        self.writing.is_some()
    }

    /// Whether there is at most one near size that a request can have gone by.
    pub(crate) fn is_exact(&self) -> bool {
        self.near.as_ref().is_none_or(|near| near.start() == near.end())
    }

    pub(crate) fn lag(&self) -> Option<Lag> {
        self.lag.map(|(lag, _)| lag)
    }

    pub(crate) fn note_lag(&mut self, lag: Lag) {
        self.lag = Some((self.lag().map_or(lag, |earlier| earlier.max(lag)), Instant::now()));
    }

    /// For a check of the size that began at `since`.
    pub(crate) fn end_lag(&mut self, since: Instant) {
        self.lag.take_if(|(_, began)| *began <= since);
    }

    /// The far size from which the kernel has counted this offset, as it does for a lock with `SEEK_END`. Far sizes are
    /// random, so hardly any other offset is that close to one.
    pub(crate) fn far_origin_of(&self, offset: u64) -> Option<u64> {
        self.far.iter().flatten().map(|far| *far.end()).find(|far| far.abs_diff(offset) < 1 << 40)
    }

    /// The largest size that the kernel may hold.
    pub(crate) fn most(&self) -> u64 {
        self.near.as_ref().filter(|_| !self.may_be_far).map_or(u64::MAX, |near| *near.end())
    }

    /// Whether the kernel may have been given a size below this one.
    pub(crate) fn may_be_below(&self, size: u64) -> bool {
        self.near.as_ref().is_some_and(|near| *near.start() < size)
    }

    /// Whether this may be the near size itself, and not only an offset between two sizes that the kernel was given.
    pub(crate) fn may_hold(&self, size: u64) -> bool {
        let is_inside = self.near.as_ref().is_some_and(|near| *near.start() < size && size < *near.end());
        self.classify(size) == Offset::Near && (!is_inside || self.given.contains(&size) || self.forgot_given)
    }

    /// Whether a reply with this size would change the kernel's, while no write here can make the kernel drop it.
    pub(crate) fn is_new_to_readers(&self, size: u64, is_open: bool) -> bool {
        self.is_set_by_replies()
            && (self.likely().is_some_and(|likely| likely != size) || self.may_be_far && !is_open)
    }

    pub(crate) fn is_set_by_replies(&self) -> bool {
        self.writers == 0 && self.far().is_none()
    }

    /// How often the mount may have changed the kernel's size.
    pub(crate) fn changes(&self) -> u64 {
        self.changes
    }

    pub(crate) fn is_resizing(&self) -> bool {
        self.holder == Some(Holder::Resize)
    }

    /// For each of the two probes before a resize. The kernel takes the inode's lock between them.
    pub(crate) fn note_resize_probe(&mut self, has_lock: bool) {
        self.queued_resizes = self.queued_resizes.saturating_add_signed(if has_lock { -1 } else { 1 });
        self.overtaking_writes = 0;
    }

    /// A guess, on which only speed depends: see [`super::resizes`].
    pub(crate) fn is_resize_queued(&self) -> bool {
        self.queued_resizes > 0 && self.overtaking_writes <= OVERTAKING_WRITES_MAX
    }

    /// Whether a call that takes its result from the kernel's size may still hold the inode's lock.
    pub(crate) fn may_be_in_use(&self) -> bool {
        matches!(self.holder, Some(Holder::Seek | Holder::Resize))
    }

    /// Whether no call would go wrong if the size became [`FAR`] at any moment. The mount corrects the position of an
    /// appender that it can hold.
    pub(crate) fn may_turn_far(&self) -> bool {
        !self.may_be_in_use() && !self.is_limited && (self.appenders == 0 || !self.has_blind_caller)
    }

    /// The size of a mapped file has been made [`FAR`]: see `pages::ends`.
    pub(crate) fn note_end_lost(&mut self) {
        if !self.far.iter().flatten().any(|far| far.contains(&FAR)) {
            self.far[1] = Some(FAR..=FAR);
            if !self.may_be_far {
                self.far.swap(0, 1);
            }
        }
        self.may_be_far = true;
        self.changes += 1;
        self.bounds.note_far();
    }

    /// For a look at the kernel's size that began at `since`.
    pub(crate) fn note_at_most(&mut self, size: u64, since: Instant) {
        self.bounds.note_at_most(size, since);
        if self.bounds.most() < FAR && self.stores == 0 {
            self.note_fallen();
        }
    }

    /// Whether a size that was measured after `since` shows a truncate of which the kernel has not heard.
    pub(crate) fn is_cut_by(&self, size: u64, since: Instant) -> bool {
        size < self.bounds.least() && self.bounds.marked_since(since) <= size
    }

    pub(crate) fn has_use_for_far(&self) -> bool {
        self.is_far_wanted || self.has_had_parallel_writers && self.pattern != Pattern::Log
    }

    pub(crate) fn suits_far(&self) -> bool {
        let is_limited = self.is_limited || self.is_lone_and_limited && self.writers > 0;
        self.has_use_for_far() && !self.needs_near && !is_limited && self.appenders == 0
    }

    /// Whether the kernel may hold a far size that it should not.
    pub(crate) fn must_fall(&mut self) -> bool {
        self.is_far &= self.suits_far();
        self.may_be_far && !self.is_far
    }

    /// Whether the size can be put right only by a request that holds the inode's lock.
    pub(crate) fn needs_lock(&mut self) -> bool {
        if self.suits_far() { !self.is_surely_far() } else { self.must_fall() }
    }

    /// Returns the far size to store in the kernel, if the size is to rise now. `random` keeps programs from guessing it.
    ///
    /// `is_quiet` says that no append can be on its way with a near offset.
    pub(crate) fn rise(&mut self, is_quiet: bool, random: impl FnOnce() -> u64) -> Option<u64> {
        // Parallel writers only go faster with a far size, and the next resize would have to lower it again.
        let is_premature = self.is_resize_queued() && !self.is_far_wanted && !self.may_be_far;
        if !self.suits_far() || self.may_be_in_use() || self.is_surely_far() || is_premature {
            return None;
        }
        // A store only raises, so a far size that the kernel may still hold is used again.
        if !self.may_be_far {
            let size = FAR + (random() >> 36 << 32) + u64::from(self.likely().unwrap_or(0) as u32);
            self.far = [Some(size..=size), self.far[0].take()];
        }
        (self.is_far, self.may_be_far) = (true, true);
        self.bounds.note_far();
        self.changes += 1;
        if is_quiet && self.truncators == 0 && self.holder.is_none() {
            self.near = None;
        }
        self.far()
    }

    /// After a write. Returns the far size to store in the kernel, if its low 32 bits must change.
    pub(crate) fn follow(&mut self) -> Option<u64> {
        let (far, near) = (self.far()?, self.likely()?);
        let size = Some(far + u64::from(near.wrapping_sub(far) as u32)).filter(|&size| size != far)?;
        self.far[0] = self.far[0].take().map(|far| *far.start()..=size);
        self.stores += 1;
        Some(size)
    }

    /// For a request that holds the inode's lock. Whoever held it before has finished.
    pub(crate) fn note_lock(&mut self, holder: Option<Holder>) {
        self.note_lock_passed();
        (self.holder, self.writing) = (holder, None);
        self.is_far &= !matches!(holder, Some(Holder::Seek | Holder::Resize));
        self.was_resized |= holder == Some(Holder::Resize);
    }

    /// The same for a write that ends there.
    pub(crate) fn note_write(&mut self, end: u64) {
        self.note_lock(None);
        self.writing = Some(end);
        self.overtaking_writes += 1;
    }

    pub(crate) fn end_write(&mut self) {
        self.writing = None;
        self.forget_old_sizes();
    }

    /// For the end of a request that holds the inode's lock. The next append takes the size that the kernel has by then.
    pub(crate) fn forget_old_sizes(&mut self) {
        if let Some(near) = self.near.as_mut().filter(|_| self.has_blind_caller) {
            *near = self.bounds.least().clamp(*near.start(), *near.end())..=*near.end();
        }
    }

    /// For a try to lower the size that was made under the inode's lock, so that no write can be about to raise it again.
    pub(crate) fn note_fallen_to(&mut self, end: u64) {
        self.must_fall_to.take_if(|wanted| *wanted == end);
        if let Some(near) = &mut self.near {
            *near = *near.start()..=self.bounds.most().clamp(*near.start(), *near.end());
        }
    }

    /// Like [`Self::note_lock`], for a request that may be part of a seek or a resize.
    pub(crate) fn note_lock_passed(&mut self) {
        self.bounds.end_sweeps(|sweep| matches!(sweep.until, Until::LockPasses));
    }

    /// For an `O_TRUNC` open that is known to have returned.
    pub(crate) fn end_truncator(&mut self) {
        self.truncators -= 1;
        self.note_lowered(0);
        if self.truncators == 0 {
            self.bounds
                .end_sweeps(|it| matches!(&it.until, Until::OpenReturns(open) if open.strong_count() == 0));
        }
    }

    pub(crate) fn keep_near(&mut self) {
        (self.needs_near, self.is_far) = (true, false);
    }

    pub(crate) fn note_failed_rise(&mut self) {
        self.near = Some(0..=FAR);
        self.forgot_given = true;
        self.keep_near();
    }

    /// No write is on its way, and the open has just brought two replies, for the name and for the mode. Nothing but
    /// another reply makes the kernel drop one for a closed file.
    pub(crate) fn note_first_open(&mut self) {
        if let Some((likely, _)) = self.likely.filter(|_| self.near.is_some()) {
            self.near = Some(likely..=likely);
        }
    }

    /// The same holds for a far size that is left over from before the last close.
    pub(crate) fn note_told_while_closed(&mut self) {
        self.may_be_far = false;
    }

    pub(crate) fn note_last_close(&mut self) {
        self.bounds.forget_padding_below(u64::MAX);
        (self.must_fall_to, self.has_had_parallel_writers, self.pattern) = (None, false, Pattern::Unknown);
        (self.is_far, self.is_far_wanted, self.needs_near) = (false, false, false);
        (self.is_limited, self.has_blind_caller, self.lag, self.writing) = (false, false, None, None);
        self.queued_resizes = 0;
    }

    pub(crate) fn classify(&self, offset: u64) -> Offset {
        let is_unknown = self.near.is_none() && !self.may_be_far || self.truncators > 0 && offset == 0;
        if self.far.iter().flatten().any(|far| far.contains(&offset)) {
            Offset::Far
        } else if is_unknown || self.near.as_ref().is_some_and(|near| near.contains(&offset)) {
            Offset::Near
        } else if self.is_surely_far() {
            Offset::Chosen
        } else {
            Offset::Apart
        }
    }

    /// For a reply with the true size, to a request that came at `came`. The kernel may drop it.
    pub(crate) fn note_told(&mut self, size: u64, came: Instant) {
        self.allow(size);
        if self.likely.is_none_or(|(_, changed)| came >= changed) {
            self.likely = Some((size, Instant::now()));
        }
    }

    /// For a store, which makes the size at least this.
    pub(crate) fn note_raised(&mut self, size: u64) {
        self.allow(size);
        self.bounds.mark(size);
        self.likely = Some((size.max(self.likely().unwrap_or(0)), Instant::now()));
    }

    /// For a raise that has had to wait, just before its store. The mount may have seen a lower size meanwhile, and have
    /// ruled this one out.
    pub(crate) fn begin_raise(&mut self, size: u64) {
        if self.near.as_ref().is_some_and(|near| *near.start() < size) && !self.may_hold(size) {
            self.allow(size);
        }
        self.bounds.begin_raise(size);
    }

    /// For a short read into the page cache, which makes the size at most this.
    pub(crate) fn note_lowered(&mut self, size: u64) {
        self.allow(size);
        self.likely = Some((size.min(self.likely().unwrap_or(size)), Instant::now()));
    }

    /// For the reply to a change of attributes, which the kernel takes for certain. Returns the far size to put in it.
    pub(crate) fn note_changed(&mut self, size: u64, is_resize: bool) -> Option<u64> {
        if is_resize || self.holder != Some(Holder::Resize) {
            self.note_lock(Some(if is_resize { Holder::Resize } else { Holder::Change }));
        }
        if self.far().is_none() {
            (self.near, self.may_be_far) = (None, false);
            self.note_told(size, Instant::now());
        }
        self.far()
    }

    /// For when the kernel has been seen to hold a near size, and to have no far one on its way.
    pub(crate) fn note_fallen(&mut self) {
        self.may_be_far = self.is_far;
    }

    /// For a write at `offset`, or a resize, which holds the inode's lock and makes the size at least `end`.
    pub(crate) fn note_written(&mut self, offset: u64, end: u64) {
        if let Some(far) = self.far.iter_mut().flatten().find(|far| far.contains(&offset)) {
            *far = *far.start()..=end.max(*far.end());
            self.likely = self.likely.map(|(size, since)| (size + (end - offset), since));
            self.may_be_far = true;
            return self.bounds.note_far();
        }
        self.bounds.give(end);
        self.near = self.near.as_ref().map(|near| end.max(*near.start())..=end.max(*near.end()));
        self.likely = Some((end.max(self.likely().unwrap_or(0)), Instant::now()));
        if end >= FAR {
            self.allow(end);
        }
    }

    fn allow(&mut self, size: u64) {
        let (least, most) = self.near.as_ref().map_or((size, size), |near| (*near.start(), *near.end()));
        self.near = Some(size.min(least)..=size.max(most));
        self.changes += 1;
        if !(self.likely().unwrap_or(0)..=self.after_writes()).contains(&size) {
            self.corrected = Some(Instant::now());
        }
        if least == most || self.given.len() > GIVEN_SIZES_MAX {
            (self.given, self.forgot_given) = (BTreeSet::new(), least != most);
        }
        if (least, most) != (size, size) {
            self.given.extend([least, most, size]);
        }
        if size >= FAR {
            self.keep_near();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file of 10 bytes that has a use for the far size.
    fn written() -> KernelSize {
        let mut size = KernelSize { is_far_wanted: true, ..KernelSize::default() };
        size.note_told(10, Instant::now());
        size
    }

    fn rise(size: &mut KernelSize, is_quiet: bool) -> Option<u64> {
        size.rise(is_quiet, || u64::MAX)
    }

    #[test]
    fn once_the_size_is_far_only_an_append_has_the_far_offset() {
        let mut size = written();
        assert_eq!([9, 10].map(|offset| size.classify(offset)), [Offset::Apart, Offset::Near]);
        let far = rise(&mut size, true).unwrap();
        size.note_written(10, 20);
        size.note_written(far, far + 5);
        let offsets = [10, 20, far, far + 5, far + 6].map(|offset| size.classify(offset));
        assert_eq!(offsets, [Offset::Chosen, Offset::Chosen, Offset::Far, Offset::Far, Offset::Chosen]);
    }

    #[test]
    fn the_size_stays_near_from_a_seek_or_a_resize_until_the_lock_has_passed_on() {
        for holder in [Holder::Seek, Holder::Resize] {
            let mut size = written();
            rise(&mut size, true);
            size.note_lock(Some(holder));
            assert_eq!((size.far(), rise(&mut size, true), size.must_fall()), (None, None, true));
            size.note_lock(None);
            assert!(rise(&mut size, true).is_some() && size.is_surely_far());
        }
    }

    #[test]
    fn parallel_writers_get_the_far_size_once_no_resize_waits_or_its_caller_seems_dead() {
        let writes_until_far = |served: usize| {
            let mut size = KernelSize { is_far_wanted: false, has_had_parallel_writers: true, ..written() };
            (0..2).for_each(|_| size.note_resize_probe(false));
            (0..served).for_each(|_| size.note_resize_probe(true));
            (1..100).find(|_| (size.note_write(20), rise(&mut size, true)).1.is_some())
        };
        assert_eq!([1, 2].map(writes_until_far), [Some(OVERTAKING_WRITES_MAX + 1), Some(1)]);
    }

    #[test]
    fn a_near_offset_stays_in_doubt_while_the_kernel_may_still_use_one() {
        let (mut busy, mut truncated, mut changed) = (written(), written(), written());
        truncated.truncators = 1;
        changed.note_lock(Some(Holder::Change));
        for (size, is_quiet) in [(&mut busy, false), (&mut truncated, true), (&mut changed, true)] {
            assert!(rise(size, is_quiet).is_some() && size.needs_lock());
            assert_eq!(size.classify(10), Offset::Near);
        }
    }

    #[test]
    fn appenders_pages_and_huge_files_keep_the_size_near() {
        let causes: [fn(&mut KernelSize); 3] =
            [|size| size.appenders = 1, KernelSize::keep_near, |size| size.note_written(FAR, FAR + 1)];
        for cause in causes {
            let mut size = written();
            rise(&mut size, true);
            cause(&mut size);
            assert!(size.must_fall() && rise(&mut size, true).is_none());
        }
    }

    /// BX3.
    #[test]
    fn a_raise_that_has_waited_while_the_size_was_lowered_is_known_to_the_next_append() {
        let mut size = written();
        size.note_raised(20);
        size.note_at_most(10, Instant::now() + std::time::Duration::from_secs(1));
        size.note_fallen_to(10);
        size.begin_raise(20);
        size.note_raised(30);
        assert_eq!([10, 15, 20, 30].map(|offset| size.may_hold(offset)), [true, false, true, true]);
    }

    /// An append can wait for the mount while `stat` after `stat` finds that another node has made the file longer.
    #[test]
    fn a_size_stays_possible_until_a_write_has_passed_it() {
        let mut size = written();
        (11..1000).for_each(|told| size.note_told(told, Instant::now()));
        assert_eq!([9, 10].map(|offset| size.classify(offset)), [Offset::Apart, Offset::Near]);
        size.note_written(10, 20);
        assert_eq!([19, 999].map(|offset| size.classify(offset)), [Offset::Apart, Offset::Near]);
    }
}
