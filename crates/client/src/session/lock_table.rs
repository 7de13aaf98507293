//! One client's locks on one file, with the rules of POSIX for how a new lock splits and joins the old.
//!
//! An owner's locks of one family never overlap.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use protocol::namespace::{Lock, LockFamily, LockMode, LockOwner, Refusal, Ticket, Wish};
use protocol::{Sabotage, sabotaged};

use super::Descriptor;
use super::changes::Outstanding;

/// The owner of every leaving lock. Its real owner must wait for it too, because the kernel gives a dead process's
/// owner id to the next process.
const LEAVING: LockOwner = LockOwner(u64::MAX);

#[derive(Default)]
pub struct Holdings {
    /// Each lock, and the descriptor that it was taken through.
    held: Vec<(Lock, Descriptor)>,
    wishes: Vec<Wish>,
    /// Descriptors that had a lock when a lease lapsed, and whether an application held it exclusively.
    lost: BTreeMap<Descriptor, bool>,
    /// What was held at a lapse, until the next lease begins. An unlock drops all of it.
    pub(super) lapsed: Vec<(Lock, Descriptor)>,
    /// See [`protocol::namespace::Declaration::closing`].
    pub(super) closing: BTreeSet<(Descriptor, LockOwner)>,
    pub(super) changes: Outstanding,
    /// Locks that have been released, oldest first, each with how many changes had begun by then. They stay in the
    /// claim until those changes have an outcome: see [`super::changes`].
    leaving: VecDeque<(u64, Lock)>,
    /// Whether a task is seeing to them.
    is_leaving_attended: bool,
    /// Those that have been asked for.
    turns: BTreeMap<LockOwner, LockTurn>,
}

/// Lasts until one owner gives up an exclusive lock on one file. No two are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LockTurn(u64);

impl Default for LockTurn {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.held.len() + self.leaving.len() + self.wishes.len()
    }

    /// How many of those are this user's.
    pub fn len_of_user(&self, user: u32) -> usize {
        let held = self.held.iter().map(|(lock, _)| lock).chain(self.leaving.iter().map(|(_, lock)| lock));
        held.chain(self.wishes.iter().map(|wish| &wish.lock)).filter(|lock| lock.uid == user).count()
    }

    /// What is held, and what is wished for.
    pub fn lists(&self) -> (Vec<Lock>, Vec<Wish>) {
        let held = self.held.iter().map(|(lock, _)| lock).chain(self.leaving.iter().map(|(_, lock)| lock));
        (held.cloned().collect(), self.wishes.clone())
    }

    pub fn is_locked_through(&self, descriptor: Descriptor) -> bool {
        self.held.iter().any(|&(_, through)| through == descriptor)
    }

    /// Whether this descriptor has an `fcntl` write lock that does not run to the end of the file.
    pub fn has_write_lock_on_a_range(&self, descriptor: Descriptor) -> bool {
        self.held.iter().any(|(lock, through)| {
            (*through, lock.family, lock.mode) == (descriptor, LockFamily::Range, LockMode::Exclusive)
                && *lock.range.end() < layout::MAX_FILE_SIZE
        })
    }

    /// The user and the descriptor of each lock that may guard other files.
    pub fn guarding_locks(&self) -> impl Iterator<Item = (&Lock, Descriptor)> {
        self.held.iter().filter(|(lock, _)| lock.guards_others()).map(|(lock, through)| (lock, *through))
    }

    /// The turns of those locks, or of some users' among them.
    pub fn turns(&mut self, is_user: impl Fn(u32) -> bool) -> Vec<LockTurn> {
        let owners =
            Vec::from_iter(self.guarding_locks().filter(|it| is_user(it.0.uid)).map(|it| it.0.owner));
        owners.into_iter().map(|owner| *self.turns.entry(owner).or_default()).collect()
    }

    /// Lists the locks that were taken through a descriptor as closing. Returns whether there are any.
    pub fn begin_close(&mut self, descriptor: Descriptor) -> bool {
        let own = self.held.iter().filter(|&&(_, through)| through == descriptor);
        self.closing.extend(own.map(|(lock, _)| (descriptor, lock.owner)));
        self.is_locked_through(descriptor)
    }

    pub fn is_lost(&self, descriptor: Descriptor) -> bool {
        self.lost.contains_key(&descriptor)
    }

    /// Whether a change that begins now is under a lock. An append's lock covers only that append.
    ///
    /// It is refused if its descriptor has lost a lock. While a descriptor that has lost an exclusive one stays open,
    /// so is a change through any descriptor that has no new lock, because the holder may write through those too.
    pub fn covers_change(&self, descriptor: Option<Descriptor>) -> Result<bool, Refusal> {
        let has_own = descriptor.is_some_and(|descriptor| self.is_locked_through(descriptor));
        let is_lost = descriptor.is_some_and(|descriptor| self.is_lost(descriptor));
        if is_lost || !has_own && self.lost.values().any(|&was_exclusive| was_exclusive) {
            return Err(Refusal::Lapsed);
        }
        Ok(has_own || self.held.iter().any(|(lock, _)| lock.family.is_for_programs()))
    }

    /// Whether a lock that is released now cannot leave at once.
    pub fn must_wait(&self) -> bool {
        !(self.changes.is_empty() && self.leaving.is_empty() || sabotaged(Sabotage::UnlockEarly))
    }

    /// How many changes the oldest leaving lock waits for.
    pub fn next_to_leave(&self) -> Option<u64> {
        self.leaving.front().map(|&(changes, _)| changes)
    }

    /// How many the newest does.
    pub fn last_to_leave(&self) -> Option<u64> {
        self.leaving.back().map(|&(changes, _)| changes)
    }

    /// Returns whether the caller must start a task that calls [`Self::let_leave`].
    pub fn start_leaving(&mut self) -> bool {
        !self.leaving.is_empty() && !mem::replace(&mut self.is_leaving_attended, true)
    }

    /// Drops the locks that waited for no more than the first `count` changes. Returns whether others still wait.
    pub fn let_leave(&mut self, count: u64) -> bool {
        self.leaving.retain(|&(changes, _)| changes > count);
        self.is_leaving_attended = !self.leaving.is_empty();
        self.is_leaving_attended
    }

    /// Whether the owner of `lock` has any of its bytes in this mode.
    pub fn has(&self, lock: &Lock, mode: LockMode) -> bool {
        self.of_owner(lock.family, lock.owner).any(|held| held.mode == mode && held.overlaps(&lock.range))
    }

    /// Whether more than one call is asking for a lock.
    pub fn has_several_wishes(&self) -> bool {
        self.wishes.len() > 1
    }

    pub fn wish(&mut self, wish: Wish) {
        self.wishes.push(wish);
    }

    /// Returns whether there was such a wish.
    pub fn withdraw(&mut self, ticket: Ticket) -> bool {
        self.wishes.extract_if(.., |wish| wish.ticket == ticket).count() > 0
    }

    /// Takes a lock that has been granted, in place of whatever its owner had on those bytes.
    pub fn take(&mut self, mut lock: Lock, descriptor: Descriptor) {
        let mut replaced = self.cut_out(lock.family, lock.owner, &lock.range);
        replaced.retain(|old| (old.mode, lock.mode) == (LockMode::Exclusive, LockMode::Shared));
        self.give_up(replaced);
        let (mut start, mut end) = lock.range.clone().into_inner();
        let around = start.saturating_sub(1)..=end.saturating_add(1);
        let joins = |(held, through): &mut (Lock, Descriptor)| {
            let alike = (held.family, held.owner, held.mode) == (lock.family, lock.owner, lock.mode);
            alike && *through == descriptor && held.overlaps(&around)
        };
        for (neighbour, _) in self.held.extract_if(.., joins) {
            start = start.min(*neighbour.range.start());
            end = end.max(*neighbour.range.end());
        }
        lock.range = start..=end;
        self.held.push((lock, descriptor));
    }

    /// Whether releasing a range would make two locks of one. One of the two may be a leaving lock.
    pub fn would_split(&self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> bool {
        self.of_owner(family, owner).filter(|held| held.overlaps(range)).any(|held| {
            let (before, after) = (held.range.start() < range.start(), range.end() < held.range.end());
            before && after || (before || after) && self.must_wait()
        })
    }

    /// Cuts a range out of an owner's locks. Returns whether it had any of it.
    pub fn release(&mut self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> bool {
        if self.lapsed.iter().any(|(lock, _)| (lock.family, lock.owner) == (family, owner)) {
            self.lapsed.clear();
        }
        let released = self.cut_out(family, owner, range);
        if self.held.iter().all(|(lock, _)| lock.owner != owner) {
            self.closing.retain(|&(_, closing)| closing != owner);
        }
        self.give_up(released)
    }

    /// Returns whether there were any.
    fn give_up(&mut self, locks: Vec<Lock>) -> bool {
        let (any, changes) = (!locks.is_empty(), self.changes.begun());
        locks.iter().filter(|lock| lock.guards_others()).for_each(|lock| _ = self.turns.remove(&lock.owner));
        if self.must_wait() {
            self.leaving.extend(locks.into_iter().map(|lock| (changes, Lock { owner: LEAVING, ..lock })));
        }
        any
    }

    /// Takes a range out of an owner's locks, and returns the parts that were in it.
    fn cut_out(&mut self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> Vec<Lock> {
        let is_cut =
            |(held, _): &mut (Lock, _)| (held.family, held.owner) == (family, owner) && held.overlaps(range);
        let cut: Vec<_> = self.held.extract_if(.., is_cut).collect();
        for (lock, descriptor) in &cut {
            let (start, end) = lock.range.clone().into_inner();
            let before = (start < *range.start()).then(|| start..=range.start() - 1);
            let after = (*range.end() < end).then(|| range.end() + 1..=end);
            self.held
                .extend(before.into_iter().chain(after).map(|range| (Lock { range, ..*lock }, *descriptor)));
        }
        let inside = |(lock, _): (Lock, _)| Lock {
            range: *lock.range.start().max(range.start())..=*lock.range.end().min(range.end()),
            ..lock
        };
        cut.into_iter().map(inside).collect()
    }

    /// Forgets a descriptor. Returns whether it had any lock.
    pub fn close(&mut self, descriptor: Descriptor) -> bool {
        self.lost.remove(&descriptor);
        self.lapsed.retain(|&(_, through)| through != descriptor);
        self.closing.retain(|&(through, _)| through != descriptor);
        let released = self.held.extract_if(.., |(_, through)| *through == descriptor);
        let released = released.map(|(lock, _)| lock).collect();
        self.give_up(released)
    }

    /// The lease has lapsed, so others may have been given these locks. The service sees to their changes first.
    pub fn lose(&mut self) {
        self.lapsed = self.held.iter().filter(|(lock, _)| lock.family.is_for_programs()).cloned().collect();
        for (lock, descriptor) in mem::take(&mut self.held) {
            *self.lost.entry(descriptor).or_default() |= lock.guards_others();
        }
        (self.closing, self.changes, self.leaving, self.is_leaving_attended) = Default::default();
    }

    /// See [`super::regain`].
    pub fn regainable(&self) -> Vec<Lock> {
        self.lapsed.iter().map(|(lock, _)| lock.clone()).collect()
    }

    /// Whether a descriptor that has lost its locks will go on, if they are regained.
    pub fn may_recover(&self, descriptor: Descriptor) -> bool {
        self.lost.get(&descriptor) == Some(&false)
            && self.lapsed.iter().any(|&(_, through)| through == descriptor)
    }

    /// Returns whether there was anything left to hold again. No descriptor recovers if the file's writer `is_fenced`.
    pub fn regain(&mut self, is_fenced: bool) -> bool {
        let recovered = Vec::from_iter(self.lost.keys().copied().filter(|&it| self.may_recover(it)));
        self.lost.retain(|descriptor, _| is_fenced || !recovered.contains(descriptor));
        self.held = mem::take(&mut self.lapsed);
        !self.held.is_empty()
    }

    fn of_owner(&self, family: LockFamily, owner: LockOwner) -> impl Iterator<Item = &Lock> {
        self.held
            .iter()
            .map(|(held, _)| held)
            .filter(move |held| (held.family, held.owner) == (family, owner))
    }
}

#[cfg(test)]
mod tests {
    use protocol::namespace::LockMode::{Exclusive, Shared};

    use super::*;

    const OWNER: LockOwner = LockOwner(1);
    const FD: Descriptor = Descriptor(1);

    fn lock(mode: LockMode, range: RangeInclusive<u64>) -> Lock {
        Lock { family: LockFamily::Range, owner: OWNER, mode, range, pid: 0, uid: 0 }
    }

    fn sorted(holdings: &Holdings) -> Vec<Lock> {
        let (mut held, _) = holdings.lists();
        held.sort_by_key(|lock| *lock.range.start());
        held
    }

    #[test]
    fn a_new_lock_splits_one_of_another_mode_and_joins_those_of_its_own() {
        let mut holdings = Holdings::default();
        holdings.take(lock(Exclusive, Lock::EVERYTHING), FD);
        holdings.take(lock(Shared, 10..=19), FD);
        assert_eq!(
            sorted(&holdings),
            [lock(Exclusive, 0..=9), lock(Shared, 10..=19), lock(Exclusive, 20..=u64::MAX)]
        );
        holdings.take(lock(Exclusive, 10..=19), FD);
        assert_eq!(sorted(&holdings), [lock(Exclusive, Lock::EVERYTHING)]);
    }

    #[test]
    fn an_unlock_touches_only_its_own_bytes_owner_and_family() {
        let mut holdings = Holdings::default();
        holdings.take(lock(Shared, 0..=9), FD);
        assert!(!holdings.release(LockFamily::Range, OWNER, &(10..=20)));
        assert!(!holdings.release(LockFamily::Range, LockOwner(2), &Lock::EVERYTHING));
        assert!(!holdings.release(LockFamily::Whole, OWNER, &Lock::EVERYTHING));
        assert!(holdings.release(LockFamily::Range, OWNER, &(0..=4)));
        assert_eq!(sorted(&holdings), [lock(Shared, 5..=9)]);
    }

    #[test]
    fn a_lapse_spoils_only_the_descriptors_that_had_locks() {
        let mut holdings = Holdings::default();
        holdings.take(lock(Shared, 0..=9), FD);
        holdings.lose();
        assert!(holdings.is_lost(FD) && !holdings.is_lost(Descriptor(2)));
        assert_eq!(holdings.len(), 0);
    }
}
