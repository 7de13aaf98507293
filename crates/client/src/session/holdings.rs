//! One client's locks on one file, with the rules of POSIX for how a new lock splits and joins the old.
//!
//! An owner's locks of one family never overlap.

use std::collections::BTreeSet;
use std::mem;
use std::ops::RangeInclusive;

use protocol::namespace::{Lock, LockFamily, LockMode, LockOwner, Ticket, Wish};

use super::Descriptor;

#[derive(Default)]
pub struct Holdings {
    /// Each lock, and the descriptor that it was taken through.
    held: Vec<(Lock, Descriptor)>,
    wishes: Vec<Wish>,
    /// Descriptors that had a lock when a lease lapsed.
    lost: BTreeSet<Descriptor>,
}

impl Holdings {
    pub fn len(&self) -> usize {
        self.held.len() + self.wishes.len()
    }

    /// What is held, and what is wished for.
    pub fn lists(&self) -> (Vec<Lock>, Vec<Wish>) {
        (self.held.iter().map(|(lock, _)| lock.clone()).collect(), self.wishes.clone())
    }

    pub fn is_locked_through(&self, descriptor: Descriptor) -> bool {
        self.held.iter().any(|&(_, through)| through == descriptor)
    }

    pub fn is_lost(&self, descriptor: Descriptor) -> bool {
        self.lost.contains(&descriptor)
    }

    /// Whether the owner of `lock` has any of its bytes in this mode.
    pub fn has(&self, lock: &Lock, mode: LockMode) -> bool {
        self.of_owner(lock.family, lock.owner).any(|held| held.mode == mode && held.overlaps(&lock.range))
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
        self.release(lock.family, lock.owner, &lock.range);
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

    /// Whether releasing a range would make two locks of one.
    pub fn would_split(&self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> bool {
        self.of_owner(family, owner)
            .any(|held| held.range.start() < range.start() && range.end() < held.range.end())
    }

    /// Cuts a range out of an owner's locks. Returns whether it had any of it.
    pub fn release(&mut self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> bool {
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
        !cut.is_empty()
    }

    /// Forgets a descriptor. Returns whether it had any lock.
    pub fn close(&mut self, descriptor: Descriptor) -> bool {
        self.lost.remove(&descriptor);
        self.held.extract_if(.., |(_, through)| *through == descriptor).count() > 0
    }

    /// The lease has lapsed, so others may have been given these locks.
    pub fn lose(&mut self) {
        self.lost.extend(mem::take(&mut self.held).into_iter().map(|(_, descriptor)| descriptor));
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
        Lock { family: LockFamily::Range, owner: OWNER, mode, range, pid: 0 }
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
