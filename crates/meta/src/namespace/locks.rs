//! The locks on one file, in the leader's memory.
//!
//! - No wish is granted that conflicts with a lock held by, or granted to, another owner.
//! - A new leader decides nothing until every client that had the file open has said what it holds.
//! - Waiters are served in order, so readers cannot starve a writer. But a queue can make a deadlock that
//!   the locks alone would not, so a waiter stands back for earlier ones only for [`COURTESY`] ticks, and not
//!   at all if its owner holds a lock that they might be waiting for.
//! - A try is refused because of a closing lock only once its holder, asked after the try arrived, still claims it.
//!   If the holder is silent, the try waits for its lease to lapse.

use std::collections::{BTreeMap, BTreeSet};

use protocol::namespace::{
    AppendTurnId, Declaration, LeaseId, Lock, LockFamily, LockOwner, Patience, Ticket, Verdict, Wish,
};
use tokio::sync::watch;

const COURTESY: u32 = 2;
/// A lapse that takes this many ticks is waiting for a write in doubt. Its locks stay until then, even if they were closed.
const SLOW_LAPSE_TICKS: u32 = 5;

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
    /// How many claims have been declared, which dates wishes and doubts.
    declarations: u64,
}

#[derive(Default)]
struct Declared {
    serial: u64,
    held: Vec<Lock>,
    closing: BTreeSet<LockOwner>,
    /// The date of the last doubt that the client was sent, and of the last that it has answered.
    asked: u64,
    answered: u64,
    /// For how many ticks its lease has been lapsing.
    lapsing: Option<u32>,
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

    /// Counts of the locks that are held. A client may have several.
    pub fn count_held(&self) -> impl Iterator<Item = (LeaseId, usize)> {
        let granted = self.queue.iter().filter(|queued| queued.is_held()).map(|queued| (queued.lease, 1));
        self.claims.iter().map(|(&lease, declared)| (lease, declared.held.len())).chain(granted)
    }

    /// Stops waiting for a client that has declared all its claims, with none on this file.
    pub fn excuse(&mut self, lease: LeaseId) {
        if self.unheard.remove(&lease) {
            self.decide();
        }
    }

    /// Replaces a client's claim, unless it has made a later one.
    pub fn declare(&mut self, lease: LeaseId, claim: Declaration) {
        let Declaration { serial, held, mut wishes, closing, .. } = claim;
        if self.claims.get(&lease).is_some_and(|declared| declared.serial >= serial) {
            return;
        }
        self.declarations += 1;
        let arrival = self.declarations;
        self.unheard.remove(&lease);
        let declared = self.claims.entry(lease).or_default();
        (declared.serial, declared.held, declared.closing) = (serial, held, BTreeSet::from_iter(closing));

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

    /// Whether a program under this lease may hold a lock, of either mode.
    pub fn may_be_locked_for(&self, lease: LeaseId) -> bool {
        self.unheard.contains(&lease)
            || self.held().any(|held| held.lease == lease && held.lock.family.is_for_programs())
    }

    /// Whether no client may still have a lock from an earlier leader that it has not declared.
    pub fn has_heard_all(&self) -> bool {
        self.unheard.is_empty()
    }

    /// Whether any other client holds a lock, may hold one, or waits for one.
    pub fn is_wanted_by_others(&self, lease: LeaseId) -> bool {
        let askers = self
            .queue
            .iter()
            .filter(|it| it.is_undecided() && it.wish.patience != Patience::Test)
            .map(|it| it.lease);
        self.held().map(|it| it.lease).chain(askers).chain(self.unheard.iter().copied()).any(|it| it != lease)
    }

    /// Who has the turn to append, if anyone. `None` while a client may have it from an earlier leader.
    pub fn append_turn(&self) -> Option<Option<AppendTurnId>> {
        let turn = self.held().find(|held| held.lock.family == LockFamily::Append);
        self.unheard
            .is_empty()
            .then(|| turn.map(|held| AppendTurnId { lease: held.lease, owner: held.lock.owner }))
    }

    /// Withdraws a client's undecided wishes, and leaves it what it holds.
    pub fn stop_granting(&mut self, lease: LeaseId) {
        self.queue.retain(|queued| queued.lease != lease || !queued.is_undecided());
        self.claims.entry(lease).and_modify(|declared| declared.lapsing = Some(0));
        self.decide();
    }

    /// Drops all that a client holds and wants.
    pub fn forget(&mut self, lease: LeaseId) {
        self.unheard.remove(&lease);
        self.claims.remove(&lease);
        self.queue.retain(|queued| queued.lease != lease);
        self.decide();
    }

    /// The clients whose word the tries are waiting for.
    pub fn doubted(&self) -> BTreeSet<LeaseId> {
        let tries = self.queue.iter().filter(|it| it.is_undecided() && it.wish.patience != Patience::Wait);
        let obstacles = |queued: &Queued| {
            let (wanted, arrival) = (queued.owned(), queued.arrival);
            self.held().filter(move |held| held.conflicts(&wanted) && self.may_be_gone(held, arrival))
        };
        tries.flat_map(obstacles).map(|held| held.lease).collect()
    }

    /// The date of a doubt to send to this client, if any try waits for its word.
    pub fn ask(&mut self, lease: LeaseId) -> Option<u64> {
        self.doubted().get(&lease)?;
        self.claims.get_mut(&lease)?.asked = self.declarations;
        Some(self.declarations)
    }

    /// The client's claim takes account of every close that came before it was asked.
    pub fn note_answer(&mut self, lease: LeaseId, date: u64) {
        if let Some(declared) = self.claims.get_mut(&lease).filter(|declared| declared.asked == date) {
            declared.answered = date;
            self.decide();
        }
    }

    pub fn tick(&mut self) {
        for ticks in self.claims.values_mut().filter_map(|declared| declared.lapsing.as_mut()) {
            *ticks = ticks.saturating_add(1);
        }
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

    /// Whether a lock may have gone before the wish of this date arrived.
    fn may_be_gone(&self, held: &Owned, arrival: u64) -> bool {
        self.claims.get(&held.lease).is_some_and(|declared| {
            declared.closing.contains(&held.lock.owner)
                && declared.answered < arrival
                && declared.lapsing < Some(SLOW_LAPSE_TICKS)
        })
    }

    fn decide(&mut self) {
        if !self.unheard.is_empty() || !self.queue.iter().any(Queued::is_undecided) {
            return;
        }
        let mut held: Vec<Owned> = self.held().collect();
        let mut waiting = Vec::new();
        for queued in self.queue.iter().filter(|queued| queued.is_undecided()) {
            match judge(queued, &held, &waiting, |obstacle| self.may_be_gone(obstacle, queued.arrival)) {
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
    may_be_gone: impl Fn(&Owned) -> bool,
) -> Option<Verdict> {
    let wanted = queued.owned();
    let waits = queued.wish.patience == Patience::Wait;
    let mut obstacles = held.iter().filter(|held| held.conflicts(&wanted)).peekable();
    if obstacles.peek().is_some() {
        let staying = if waits { None } else { obstacles.find(|obstacle| !may_be_gone(obstacle)) };
        // A process id of another node could name an unrelated process on the asker's.
        let pid = |obstacle: &Owned| if obstacle.lease == wanted.lease { obstacle.lock.pid } else { 0 };
        return staying
            .map(|obstacle| Verdict::Blocked(Lock { pid: pid(obstacle), ..obstacle.lock.clone() }));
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

    fn holding(serial: u64, held: &[Lock]) -> Declaration {
        Declaration { file: FileId(2), serial, held: held.to_vec(), wishes: Vec::new(), closing: Vec::new() }
    }

    fn ask(
        locks: &mut FileLocks,
        lease: LeaseId,
        mut claim: Declaration,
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

    /// A has a closing lock, which B tries to take.
    fn try_closing_lock() -> (FileLocks, Lock, Decision) {
        let (mut locks, held) = (FileLocks::default(), lock(Exclusive, Lock::EVERYTHING));
        locks
            .declare(A, Declaration { closing: vec![held.owner], ..holding(1, std::slice::from_ref(&held)) });
        let tried = ask(&mut locks, B, holding(1, &[]), held.clone(), Patience::Try);
        assert_eq!((tried.borrow().clone(), locks.doubted()), (None, [A].into()));
        (locks, held, tried)
    }

    #[test]
    fn a_try_is_refused_for_a_closing_lock_only_by_the_answer_to_a_later_doubt() {
        let (mut locks, held, first) = try_closing_lock();
        let date = locks.ask(A).unwrap();
        let second = ask(&mut locks, C, holding(1, &[]), held.clone(), Patience::Try);
        locks.note_answer(A, date);
        assert_eq!((&*first.borrow(), &*second.borrow()), (&Some(Verdict::Blocked(held)), &None));
        locks.declare(A, holding(2, &[]));
        assert!(granted(&second) && locks.ask(A).is_none());
    }

    #[test]
    fn a_try_waits_for_a_silent_holders_lapse_unless_that_is_stuck() {
        let (mut locks, _, tried) = try_closing_lock();
        (0..100).for_each(|_| locks.tick());
        locks.stop_granting(A);
        locks.forget(A);
        assert!(granted(&tried));

        let (mut locks, held, tried) = try_closing_lock();
        locks.stop_granting(A);
        (0..SLOW_LAPSE_TICKS).for_each(|_| locks.tick());
        assert_eq!(*tried.borrow(), Some(Verdict::Blocked(held)));
    }

    #[test]
    fn a_holders_process_id_is_shown_only_on_its_own_client() {
        let held = Lock { owner: LockOwner(8), pid: 77, ..lock(Exclusive, 0..=9) };
        for (asker, pid) in [(A, 77), (B, 0)] {
            let locks = &mut FileLocks::default();
            locks.declare(A, holding(1, std::slice::from_ref(&held)));
            let claim = holding(2, if asker == A { std::slice::from_ref(&held) } else { &[] });
            let tested = ask(locks, asker, claim, lock(Shared, 0..=9), Patience::Test);
            assert_eq!(*tested.borrow(), Some(Verdict::Blocked(Lock { pid, ..held.clone() })));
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
