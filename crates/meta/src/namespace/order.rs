//! Keeps a change that was held up from landing over one that began after its caller had gone.
//!
//! A client notes the last position that it has [heard of](Origin::known), checks that its caller still waits, and only then
//! sends a change. So whatever began after the caller's end has a later position. The leader remembers the position at which each
//! [`Item`] was last altered, and refuses a change as [`Refusal::Raced`] if it may undo anything later. Only a caller that still
//! lives sends it again.
//!
//! For example, `rm ckpt` is sent at position 7 and held up, and its job is killed. The next job opens `ckpt` to write it, at
//! position 9. The unlink then arrives, and is refused.
//!
//! Changes that conflict queue here, so that each is judged against all that were proposed before it. One that is refused keeps
//! its place for a short while, which is its *turn*. So the second attempt succeeds however busy the item is.
//!
//! Writes through open descriptors do not pass the service. A change that may undo those is accepted only in its turn, which
//! shows that its caller lived after the turn began. The change then counts as made at that moment, and so before any write that
//! followed its caller's end. Nothing may contradict that: a new mtime is dated then, and an unlink or rename *hides* its names, so
//! that lookups wait for its outcome.
//!
//! All this is in memory. A new leader takes everything for altered at the position at which it began.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::namespace::{Answer, LeaseId, Origin, Refusal};
use protocol::{FencingToken, Timestamp, wire};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::cache::Expectation;
use super::footprint::{Footprint, Item};
use super::{Change, writers};
use crate::{Leader, NotLeader};

/// Items share this many positions, by their hashes. A collision costs only a second attempt.
const SLOTS: usize = 1 << 18;
/// How long a first turn lasts, and so how long a caller's death holds up the changes that conflict with its own.
const TURN: Duration = Duration::from_millis(500);
/// Each turn that a call has missed doubles the next, this many times at most.
const TURN_DOUBLINGS_MAX: u32 = 5;

pub struct Order {
    leader: Leader,
    /// Taken before the tables, never after.
    state: Mutex<State>,
    /// Raised whenever a change leaves the queue.
    departure: Notify,
    /// The places that are kept, by the lease, call and attempt that may use each. Each has its end.
    turns: Mutex<BTreeMap<TurnId, (Instant, Ticket)>>,
}

type TurnId = (LeaseId, u64, u32);

struct State {
    altered_at: Vec<FencingToken>,
    /// The changes that wait, are being committed or have a turn.
    queues: BTreeMap<(Item, Role), BTreeSet<Rank>>,
    /// The items that are hidden, each with the arrival of the change that hides it.
    hidden: BTreeSet<(Item, u64)>,
    arrivals: u64,
}

/// Two changes conflict if they have different roles for one item.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Alters,
    MayUndo,
}

/// A change waits for every conflicting one of a lower rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_waiting: bool,
    arrival: u64,
}

/// A change's place in the queue, until it is dropped.
pub struct Ticket {
    order: Arc<Order>,
    rank: Rank,
    footprint: Footprint,
    /// What it hides, and what keeps that out of the clients' caches.
    hiding: Option<(BTreeSet<Item>, Expectation)>,
    turn_began: Option<Timestamp>,
}

impl Order {
    pub fn new(leader: Leader) -> Result<Self, NotLeader> {
        let altered_at = vec![leader.peek(writers::position)?; SLOTS];
        let state =
            Mutex::new(State { altered_at, queues: BTreeMap::new(), hidden: BTreeSet::new(), arrivals: 0 });
        Ok(Self { leader, state, departure: Notify::new(), turns: Mutex::default() })
    }

    /// Waits for the changes that conflict with this one. Returns its place, and whether it may be too late.
    pub async fn admit(
        self: &Arc<Self>,
        change: &Change,
        origin: Option<&Origin>,
    ) -> Result<(Ticket, bool), NotLeader> {
        let turn = origin.and_then(|it| self.turns.lock().remove(&(it.author.lease, it.call, it.attempt)));
        let (turn_end, ticket) = turn.unzip();
        let mut ticket = ticket.unwrap_or_else(|| self.new_ticket());
        loop {
            let departure = self.departure.notified();
            if ticket.try_admit(change)? {
                break;
            }
            departure.await;
        }
        let is_in_turn = turn_end.is_some_and(|end| Instant::now() < end) && !ticket.must_hide();
        let latest =
            ticket.footprint.may_undo.iter().map(|item| self.state.lock().altered_at[slot(item)]).max();
        let may_be_late = origin
            .is_some_and(|it| latest > Some(it.known) || ticket.footprint.may_undo_writes && !is_in_turn);
        Ok((ticket, may_be_late))
    }

    /// Waits for the outcome of the changes that hide an item now. Later ones cannot have been made before this call began.
    pub async fn await_visible(&self, item: Item) {
        let all = (item.clone(), 0)..=(item, u64::MAX);
        let awaited = Vec::from_iter(self.state.lock().hidden.range(all).cloned());
        for hidden in awaited {
            loop {
                let departure = self.departure.notified();
                if !self.state.lock().hidden.contains(&hidden) {
                    break;
                }
                departure.await;
            }
        }
    }

    fn new_ticket(self: &Arc<Self>) -> Ticket {
        let mut state = self.state.lock();
        state.arrivals += 1;
        let rank = Rank { is_waiting: true, arrival: state.arrivals };
        Ticket { order: self.clone(), rank, footprint: Footprint::default(), hiding: None, turn_began: None }
    }
}

impl Ticket {
    /// Whether it takes a name from a file that has a writer, and has yet to hide that.
    pub fn must_hide(&self) -> bool {
        let Footprint { alters, may_undo_writes, .. } = &self.footprint;
        let is_hidden = |item| self.hiding.as_ref().is_some_and(|(items, _)| items.contains(item));
        *may_undo_writes && alters.iter().any(|item| matches!(item, Item::Name(..)) && !is_hidden(item))
    }

    /// Call it before the change is refused, once no cache can show what it alters.
    pub fn hide(&mut self, uncached: Expectation) {
        let (items, order) = (self.footprint.alters.clone(), self.order.clone());
        let _earlier = self.reveal(&mut order.state.lock());
        order.state.lock().hidden.extend(items.iter().map(|item| (item.clone(), self.rank.arrival)));
        self.hiding = Some((items, uncached));
    }

    fn reveal(&mut self, state: &mut State) -> Option<Expectation> {
        let (items, uncached) = self.hiding.take()?;
        items.into_iter().for_each(|item| _ = state.hidden.remove(&(item, self.rank.arrival)));
        self.order.departure.notify_waiters();
        Some(uncached)
    }

    /// The time at which a new mtime counts as set, if that is not now.
    pub fn backdated_to(&self) -> Option<Timestamp> {
        self.turn_began.filter(|_| self.footprint.may_undo_writes && self.hiding.is_none())
    }

    /// Call it once the change has been applied, and before its reply is sent.
    pub fn conclude(mut self, outcome: &Bytes, origin: Option<&Origin>) {
        let order = self.order.clone();
        match (wire::decode::<Answer<()>>(outcome), origin) {
            (Ok(Err(Refusal::Raced)), Some(origin)) => {
                let id = (origin.author.lease, origin.call, origin.attempt.saturating_add(1));
                let end = Instant::now() + TURN * (1 << origin.attempt.min(TURN_DOUBLINGS_MAX));
                self.turn_began = Some(order.leader.now());
                order.turns.lock().insert(id, (end, self));
                order.leader.host().clone().detach(async move {
                    sleep_until(end).await;
                    order.turns.lock().remove(&id);
                });
            }
            (Ok(Err(_)), _) => {}
            _ => {
                let Ok(position) = order.leader.peek(writers::position) else { return };
                let altered_at = &mut order.state.lock().altered_at;
                self.footprint
                    .alters
                    .iter()
                    .for_each(|item| altered_at[slot(item)] = position.max(altered_at[slot(item)]));
            }
        }
    }

    /// The footprint is traced again after a wait, because a name may lead to another inode by then.
    fn try_admit(&mut self, change: &Change) -> Result<bool, NotLeader> {
        let order = self.order.clone();
        let state = &mut *order.state.lock();
        if self.is_blocked(state) {
            return Ok(false);
        }
        let footprint = order.leader.peek(|tables| Footprint::of(tables, change))?;
        self.leave(state);
        (self.footprint, self.rank.is_waiting) = (footprint, true);
        self.rank.is_waiting = self.is_blocked(state);
        self.queues([Role::Alters, Role::MayUndo])
            .for_each(|it| _ = state.queues.entry(it).or_default().insert(self.rank));
        Ok(!self.rank.is_waiting)
    }

    fn is_blocked(&self, state: &State) -> bool {
        let mut rivals =
            self.queues([Role::MayUndo, Role::Alters]).filter_map(|it| state.queues.get(&it)?.first());
        rivals.any(|&rival| rival < self.rank)
    }

    fn leave(&self, state: &mut State) {
        for key in self.queues([Role::Alters, Role::MayUndo]) {
            let queue = state.queues.get_mut(&key).expect("a ticket is in the queues of its footprint");
            queue.remove(&self.rank);
            if queue.is_empty() {
                state.queues.remove(&key);
            }
        }
        if !self.footprint.alters.is_empty() {
            self.order.departure.notify_waiters();
        }
    }

    /// Pairs the items that it alters with the first role, and those that it may undo with the second.
    fn queues(&self, roles: [Role; 2]) -> impl Iterator<Item = (Item, Role)> {
        let lists = [&self.footprint.alters, &self.footprint.may_undo].into_iter().zip(roles);
        lists.flat_map(|(items, role)| items.iter().map(move |item| (item.clone(), role)))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let _uncached = self.reveal(&mut self.order.clone().state.lock());
        self.leave(&mut self.order.state.lock());
    }
}

fn slot(item: &Item) -> usize {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(item) as usize % SLOTS
}
