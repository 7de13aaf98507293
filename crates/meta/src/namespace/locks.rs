//! The locks on one file, in the leader's memory.
//!
//! - No wish is granted that conflicts with a lock held by, or granted to, another owner.
//! - A new leader decides nothing until every client that had the file open has said what it holds.
//! - Waiters are served in order, so readers cannot starve a writer. But a queue can make a deadlock that
//!   the locks alone would not, so a waiter stands back for earlier ones only for [`COURTESY`] ticks, and not
//!   at all if its owner holds a lock that they might be waiting for.
//! - A try is not refused because of a `flock` that was closing when the try arrived. It waits to see whether the lock goes.
//!   A later close does not hold it up, because that shows that the file was still open.

use std::collections::{BTreeMap, BTreeSet};

use protocol::namespace::{Claim, LeaseId, Lock, LockFamily, LockOwner, Patience, Ticket, Verdict, Wish};
use tokio::sync::watch;

const COURTESY: u32 = 2;

/// Gives a wish's verdict once there is one, and closes if the wish is withdrawn.
pub type Decision = watch::Receiver<Option<Verdict>>;

#[derive(Default)]
pub struct FileLocks {
    /// An empty claim stays, for its serial refuses older ones that are still on their way.
    claims: BTreeMap<LeaseId, Declared>,
    /// Every wish that the claims list, decided or not, in order of arrival.
    queue: Vec<Queued>,
    /// Clients that may hold locks from an earlier leader.
    unheard: BTreeSet<LeaseId>,
    /// How many claims have been declared, which dates closes and wishes.
    declarations: u64,
}

struct Declared {
    serial: u64,
    held: Vec<Lock>,
    /// For each of [`Claim::closing`], its number and the declaration that first listed it.
    closing: BTreeMap<LockOwner, (u64, u64)>,
}

struct Queued {
    lease: LeaseId,
    wish: Wish,
    ticks: u32,
    /// The declaration that first listed it.
    arrival: u64,
    verdict: watch::Sender<Option<Verdict>>,
}

/// A lock, and the client that its owner is on.
#[derive(Clone)]
struct Owned {
    lease: LeaseId,
    lock: Lock,
}

impl Owned {
    fn has_same_owner(&self, other: &Self) -> bool {
        self.lease == other.lease
            && (self.lock.owner, self.lock.family) == (other.lock.owner, other.lock.family)
    }

    fn conflicts(&self, other: &Self) -> bool {
        self.lock.excludes(&other.lock) && !self.has_same_owner(other)
    }
}

impl Queued {
    fn owned(&self) -> Owned {
        Owned { lease: self.lease, lock: self.wish.lock.clone() }
    }

    fn is_undecided(&self) -> bool {
        self.verdict.borrow().is_none()
    }

    fn is_held(&self) -> bool {
        self.wish.patience != Patience::Test && *self.verdict.borrow() == Some(Verdict::Granted)
    }
}

impl FileLocks {
    /// Holds up all wishes until this client has declared its claim, or is forgotten.
    pub fn await_claim(&mut self, lease: LeaseId) {
        self.unheard.insert(lease);
    }

    /// Stops waiting for a client that has declared all its claims, with none on this file.
    pub fn excuse(&mut self, lease: LeaseId) {
        if self.unheard.remove(&lease) {
            self.decide();
        }
    }

    /// Replaces a client's claim, unless it has made a later one.
    pub fn declare(&mut self, lease: LeaseId, claim: Claim) {
        let Claim { serial, held, mut wishes, closing, .. } = claim;
        if self.claims.get(&lease).is_some_and(|declared| declared.serial >= serial) {
            return;
        }
        self.declarations += 1;
        let arrival = self.declarations;
        // What a new leader first hears may have been announced to the old one.
        let now = if self.unheard.remove(&lease) { 0 } else { arrival };
        let dated = |(owner, number)| {
            let known = self.claims.get(&lease).and_then(|declared| declared.closing.get(&owner));
            (owner, known.copied().filter(|&(other, _)| other == number).unwrap_or((number, now)))
        };
        let closing = closing.into_iter().map(dated).collect();
        self.claims.insert(lease, Declared { serial, held, closing });

        let mut new: BTreeSet<Ticket> = wishes.iter().map(|wish| wish.ticket).collect();
        self.queue.retain(|queued| queued.lease != lease || new.remove(&queued.wish.ticket));
        wishes.retain(|wish| new.contains(&wish.ticket));
        let queued = |wish| Queued { lease, wish, ticks: 0, arrival, verdict: watch::Sender::new(None) };
        self.queue.extend(wishes.into_iter().map(queued));
        self.decide();
    }

    pub fn decision(&self, lease: LeaseId, ticket: Ticket) -> Option<(Decision, Patience)> {
        let queued =
            self.queue.iter().find(|queued| queued.lease == lease && queued.wish.ticket == ticket)?;
        Some((queued.verdict.subscribe(), queued.wish.patience))
    }

    /// Whether a client might believe that it holds a lock.
    pub fn may_be_held_by(&self, lease: LeaseId) -> bool {
        self.unheard.contains(&lease) || self.held().any(|held| held.lease == lease)
    }

    /// Whether a client might believe in a lock that guards other files too.
    pub fn may_guard_others_for(&self, lease: LeaseId) -> bool {
        self.unheard.contains(&lease)
            || self.held().any(|held| held.lease == lease && held.lock.guards_others())
    }

    /// Withdraws a client's undecided wishes, and leaves it what it holds.
    pub fn stop_granting(&mut self, lease: LeaseId) {
        self.queue.retain(|queued| queued.lease != lease || !queued.is_undecided());
        self.decide();
    }

    /// Drops all that a client holds and wants.
    pub fn forget(&mut self, lease: LeaseId) {
        self.unheard.remove(&lease);
        self.claims.remove(&lease);
        self.queue.retain(|queued| queued.lease != lease);
        self.decide();
    }

    pub fn tick(&mut self) {
        self.queue.iter_mut().for_each(|queued| queued.ticks = queued.ticks.saturating_add(1));
        self.decide();
    }

    /// Everyone that it keeps anything for.
    pub fn clients(&self) -> impl Iterator<Item = LeaseId> {
        self.claims.keys().chain(&self.unheard).copied()
    }

    fn held(&self) -> impl Iterator<Item = Owned> {
        let declared = self.claims.iter().flat_map(|(&lease, declared)| {
            declared.held.iter().map(move |lock| Owned { lease, lock: lock.clone() })
        });
        declared.chain(self.queue.iter().filter(|queued| queued.is_held()).map(Queued::owned))
    }

    fn was_closing(&self, held: &Owned, arrival: u64) -> bool {
        let close = self.claims.get(&held.lease).and_then(|declared| declared.closing.get(&held.lock.owner));
        held.lock.family == LockFamily::Whole && close.is_some_and(|&(_, since)| since <= arrival)
    }

    fn decide(&mut self) {
        if !self.unheard.is_empty() || !self.queue.iter().any(Queued::is_undecided) {
            return;
        }
        let mut held: Vec<Owned> = self.held().collect();
        let mut waiting = Vec::new();
        for queued in self.queue.iter().filter(|queued| queued.is_undecided()) {
            match judge(queued, &held, &waiting, |obstacle| self.was_closing(obstacle, queued.arrival)) {
                None => waiting.push(queued.owned()),
                verdict => drop(queued.verdict.send_replace(verdict)),
            }
            held.extend(queued.is_held().then(|| queued.owned()));
        }
    }
}

/// The verdict on a wish, or `None` if it must go on waiting.
fn judge(
    queued: &Queued,
    held: &[Owned],
    ahead: &[Owned],
    is_closing: impl Fn(&Owned) -> bool,
) -> Option<Verdict> {
    let wanted = queued.owned();
    let waits = queued.wish.patience == Patience::Wait;
    let mut obstacles = held.iter().filter(|held| held.conflicts(&wanted)).peekable();
    if obstacles.peek().is_some() {
        let staying = if waits { None } else { obstacles.find(|obstacle| !is_closing(obstacle)) };
        return staying.map(|obstacle| Verdict::Blocked(obstacle.lock.clone()));
    }
    let stands_back = waits
        && queued.ticks < COURTESY
        && ahead.iter().any(|earlier| earlier.conflicts(&wanted))
        && !held.iter().any(|held| held.has_same_owner(&wanted));
    (!stands_back).then_some(Verdict::Granted)
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use protocol::FileId;
    use protocol::namespace::LockMode::{self, Exclusive, Shared};

    use super::*;

    const A: LeaseId = LeaseId(1);
    const B: LeaseId = LeaseId(2);
    const C: LeaseId = LeaseId(3);

    fn lock(mode: LockMode, range: RangeInclusive<u64>) -> Lock {
        Lock { family: LockFamily::Range, owner: LockOwner(7), mode, range, pid: 0, uid: 0 }
    }

    fn holding(serial: u64, held: &[Lock]) -> Claim {
        Claim { file: FileId(2), serial, held: held.to_vec(), wishes: Vec::new(), closing: Vec::new() }
    }

    fn ask(
        locks: &mut FileLocks,
        lease: LeaseId,
        mut claim: Claim,
        lock: Lock,
        patience: Patience,
    ) -> Decision {
        let ticket = Ticket(claim.serial);
        claim.wishes.push(Wish { ticket, lock, patience });
        locks.declare(lease, claim);
        locks.decision(lease, ticket).unwrap().0
    }

    fn wait(locks: &mut FileLocks, lease: LeaseId, lock: Lock) -> Decision {
        ask(locks, lease, holding(1, &[]), lock, Patience::Wait)
    }

    fn granted(decision: &Decision) -> bool {
        *decision.borrow() == Some(Verdict::Granted)
    }

    #[test]
    fn only_overlapping_locks_of_one_family_and_different_owners_conflict() {
        let first = lock(Exclusive, 10..=19);
        let cases = [
            (B, lock(Shared, 19..=30), false),
            (B, lock(Exclusive, 20..=30), true),
            (B, Lock { family: LockFamily::Whole, ..first.clone() }, true),
            (A, lock(Exclusive, 0..=15), true),
            (A, Lock { owner: LockOwner(8), ..first.clone() }, false),
        ];
        for (lease, second, admitted) in cases {
            let locks = &mut FileLocks::default();
            let held = std::slice::from_ref(&first);
            locks.declare(A, holding(1, held));
            let claim = holding(2, if lease == A { held } else { &[] });
            let expected = if admitted { Verdict::Granted } else { Verdict::Blocked(first.clone()) };
            assert_eq!(*ask(locks, lease, claim, second, Patience::Try).borrow(), Some(expected));
        }
    }

    #[test]
    fn a_try_waits_for_the_outcome_of_a_close_that_came_before_it() {
        let flock = Lock { family: LockFamily::Whole, ..lock(Exclusive, Lock::EVERYTHING) };
        let held = std::slice::from_ref(&flock);
        let closing = |serial, close| Claim { closing: vec![(flock.owner, close)], ..holding(serial, held) };
        let blocked = Some(Verdict::Blocked(flock.clone()));
        let outcomes = [
            (holding(2, &[]), Some(Verdict::Granted)),
            (holding(2, held), blocked.clone()),
            (closing(2, 2), blocked),
            (closing(2, 1), None),
        ];
        for (next, verdict) in outcomes {
            let locks = &mut FileLocks::default();
            locks.declare(A, closing(1, 1));
            let tried = ask(locks, B, holding(1, &[]), flock.clone(), Patience::Try);
            assert_eq!(*tried.borrow(), None);
            locks.declare(A, next);
            assert_eq!(*tried.borrow(), verdict);
        }
    }

    #[test]
    fn a_test_takes_nothing() {
        let locks = &mut FileLocks::default();
        assert!(granted(&ask(locks, A, holding(1, &[]), lock(Exclusive, 0..=9), Patience::Test)));
        assert!(granted(&wait(locks, B, lock(Exclusive, 0..=9))));
    }

    #[test]
    fn a_waiting_writer_goes_before_a_later_reader() {
        let locks = &mut FileLocks::default();
        assert!(granted(&wait(locks, A, lock(Shared, 0..=9))));
        let writer = wait(locks, B, lock(Exclusive, 0..=9));
        let reader = wait(locks, C, lock(Shared, 0..=9));
        assert!(!granted(&writer) && !granted(&reader));
        locks.declare(A, holding(2, &[]));
        assert!(granted(&writer) && !granted(&reader));
        locks.declare(B, holding(2, &[]));
        assert!(granted(&reader));
    }

    #[test]
    fn the_queue_alone_never_blocks_anyone_for_good() {
        let locks = &mut FileLocks::default();
        let first = lock(Shared, 0..=0);
        locks.declare(A, holding(1, std::slice::from_ref(&first)));
        let writer = wait(locks, B, lock(Exclusive, 0..=9));
        assert!(granted(&ask(locks, A, holding(2, &[first]), lock(Exclusive, 1..=1), Patience::Wait)));
        let reader = wait(locks, C, lock(Shared, 5..=5));
        assert!(!granted(&reader));
        (0..COURTESY).for_each(|_| locks.tick());
        assert!(granted(&reader) && !granted(&writer));
    }

    #[test]
    fn an_overtaken_claim_changes_nothing() {
        let locks = &mut FileLocks::default();
        locks.declare(A, holding(3, &[lock(Exclusive, 0..=9)]));
        locks.declare(A, holding(2, &[]));
        let waiter = wait(locks, B, lock(Exclusive, 0..=9));
        assert!(!granted(&waiter));
        locks.declare(A, holding(4, &[]));
        locks.declare(A, holding(3, &[lock(Exclusive, 10..=19)]));
        assert!(granted(&waiter) && granted(&wait(locks, C, lock(Exclusive, 10..=19))));
    }

    #[test]
    fn a_cancelled_wish_gives_back_a_grant_that_crossed_it() {
        let locks = &mut FileLocks::default();
        let cancelled = wait(locks, A, lock(Exclusive, 0..=9));
        let next = wait(locks, B, lock(Exclusive, 0..=9));
        locks.declare(A, holding(2, &[]));
        assert!(cancelled.has_changed().is_err() && granted(&next));
    }

    #[test]
    fn a_new_leader_grants_nothing_until_it_has_heard_from_every_opener() {
        let locks = &mut FileLocks::default();
        [A, B, C].into_iter().for_each(|lease| locks.await_claim(lease));
        let waiter = wait(locks, B, lock(Exclusive, 0..=9));
        locks.excuse(C);
        assert!(!granted(&waiter) && locks.may_be_held_by(A) && !locks.may_be_held_by(C));
        locks.declare(A, holding(1, &[lock(Shared, 9..=9)]));
        assert!(!granted(&waiter));
        locks.forget(A);
        assert!(granted(&waiter));
    }
}
