//! This server's side of [`protocol::pledge`]: which promises may be told, and whether the disk that it started with is old.
//!
//! A step that makes a promise in a group with three copies raises the position, in the same commit. No answer from such a
//! group leaves before the promises that it could have seen are pledged. What a member does unasked, such as healing or
//! marking, promises nothing. `workers/pledge.rs` talks to the keepers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use engine::{Lsn, Tables};
use protocol::ServerId;
use protocol::cluster::Retirement;
use protocol::history::Era;
use protocol::pledge::{
    Account, BEYOND_DOUBT, EXCUSED, Keepers, Pledge, Position, Recollection, meets_every_quorum,
};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::shard;
use crate::shard::{Result, ShardId, Terms};

/// A server whose keepers have not stored a pledge within this time goes on without keepers.
const PATIENCE: Duration = Duration::from_secs(2);
/// A server becomes a keeper only if it has answered this lately, and took no longer than half of [`PATIENCE`].
const LATELY: Duration = Duration::from_secs(4);
/// For this long after it has asked, a server takes the answer of the service or a keeper to mean that no copy of it is intact.
pub(crate) const SOLE_RUN: Duration = Retirement::FORCE_SILENCE;

pub(crate) struct Pledges {
    position: Position,
    /// The number of this run, once it has registered.
    pub(crate) run: Option<u64>,
    terms: Terms,
    /// Whether `terms` are on their way to the disk. They go with the run's first position, and whenever they change.
    are_terms_kept: bool,
    /// Another disk of this server may name other keepers, so no promise is told until the floor is above that disk.
    awaits_floor: bool,
    chosen: Option<BTreeSet<ServerId>>,
    /// The promises that are not pledged yet, oldest first, and when each was seen to be on disk.
    pending: VecDeque<(Position, Lsn, Option<Instant>)>,
    /// The highest position that each server has stored, and when it last answered promptly.
    answers: BTreeMap<ServerId, (Position, Option<Instant>)>,
    /// The uptime at which it sent the last pledge that each server has taken. That server had then heard of no later run.
    accepted: BTreeMap<ServerId, Duration>,
    proof: Option<Proof>,
    caught_up: BTreeSet<ShardId>,
    /// As a keeper: for each server, the run from which on this process has seen all that it has stored.
    sure_since: BTreeMap<ServerId, u64>,
    /// The highest position that is on disk.
    pub(crate) on_disk: watch::Sender<Position>,
    /// The promises up to here may be told.
    pub(crate) pledged: watch::Sender<Position>,
}

/// Shows that the disk that this run started with is not old. It is dropped once that cannot be shown, or has been used.
struct Proof {
    found: Position,
    /// Enough of each of these sets must agree.
    keepers: Vec<BTreeSet<ServerId>>,
    agreed: BTreeSet<ServerId>,
    /// Those of them that were sure.
    sure: BTreeSet<ServerId>,
    seats: BTreeSet<ShardId>,
}

impl Proof {
    fn holds(&self) -> bool {
        self.keepers.iter().all(|keepers| {
            let is_beyond_doubt = keepers.intersection(&self.agreed).count() >= BEYOND_DOUBT;
            meets_every_quorum(keepers, if is_beyond_doubt { &self.agreed } else { &self.sure })
        })
    }
}

impl Pledges {
    pub(crate) fn load(tables: &Tables) -> Result<Self> {
        let (position, terms) = shard::own_pledge(tables)?;
        Ok(Self {
            position,
            run: None,
            terms,
            are_terms_kept: false,
            awaits_floor: false,
            chosen: None,
            pending: VecDeque::new(),
            answers: BTreeMap::new(),
            accepted: BTreeMap::new(),
            proof: None,
            caught_up: BTreeSet::new(),
            sure_since: BTreeMap::new(),
            on_disk: watch::Sender::new(position),
            pledged: watch::Sender::new(Position::default()),
        })
    }

    /// Whether another process may have registered as this server since this one did, as a copy of its directory can.
    pub(crate) fn was_superseded(&self, account: Account, era: Era) -> bool {
        self.run.is_some_and(|own| era.contains(own) && account.run > own.saturating_add(1))
    }

    /// Takes the answer to a registration, before any seat is taken.
    pub(crate) fn begin(&mut self, tables: &mut Tables, account: Account, era: Era) {
        let (Account { run, floor }, was_superseded) = (account, self.was_superseded(account, era));
        if was_superseded {
            self.caught_up.clear();
            // The other process may have kept pledges in this one's place.
            self.sure_since.clear();
        }
        // A service that was restored may have forgotten the floor.
        let has_other_era = self.position != Position::default() && !era.contains(self.position.run);
        let is_stale = self.position < floor || has_other_era || was_superseded;
        let is_first = self.run.replace(run).is_none();
        if is_first {
            let next = self.terms.next.iter().filter(|(position, _)| *position <= floor).map(|it| &it.1);
            let keepers = next.chain([&self.terms.keepers]).cloned().collect();
            let seats = std::mem::take(&mut self.terms.intact);
            let proof = Proof {
                found: self.position,
                keepers,
                agreed: BTreeSet::new(),
                sure: BTreeSet::new(),
                seats,
            };
            self.proof = Some(proof).filter(|proof| !proof.seats.is_empty());
        }
        if is_stale {
            self.proof = None;
        }
        if is_stale || is_first && self.terms.next.is_some() {
            self.awaits_floor = true;
            self.terms.keepers.clear();
            self.begin_change(tables, BTreeSet::new());
        } else if self.position != Position::default() {
            // An earlier run may have stored a record and not pledged it, and a reader could now count on that. And only
            // a position of this run makes a keeper sure.
            self.promise(tables);
        }
    }

    /// Raises the position, in the commit of the step that is under way.
    pub(crate) fn promise(&mut self, tables: &mut Tables) {
        let run = self.position.run.max(self.run.unwrap_or_default());
        self.position = Position { run, count: self.position.count.saturating_add(1) };
        shard::keep_position(tables, self.position);
        if !self.are_terms_kept {
            self.keep_terms(tables);
        }
        self.pending.push_back((self.position, tables.lsn(), None));
    }

    /// The last promise that is not pledged, among the changes up to `lsn`.
    pub(crate) fn owed_for(&self, lsn: Lsn) -> Option<Position> {
        self.pending.iter().rev().find(|it| it.1 <= lsn).map(|it| it.0)
    }

    pub(crate) fn note_caught_up(&mut self, tables: &mut Tables, shard_id: ShardId) {
        if self.caught_up.insert(shard_id) {
            self.caught_up.retain(|it| it.group != shard_id.group || *it == shard_id);
            self.renew_terms(tables);
        }
    }

    /// New terms need a position of this run. With the one that was found, they would speak for an earlier run's keepers.
    fn renew_terms(&mut self, tables: &mut Tables) {
        self.are_terms_kept = false;
        self.promise(tables);
    }

    fn keep_terms(&mut self, tables: &mut Tables) {
        let proved = self.proof.iter().filter(|proof| proof.holds()).flat_map(|proof| &proof.seats);
        self.terms.intact = proved.chain(&self.caught_up).copied().collect();
        shard::keep_terms(tables, &self.terms);
        self.are_terms_kept = true;
    }

    /// How far the disk must get for the next promise to be on it.
    pub(crate) fn next_commit(&self) -> Option<Lsn> {
        self.pending.get(self.pending.partition_point(|it| it.2.is_some())).map(|it| it.1)
    }

    pub(crate) fn note_on_disk(&mut self, lsn: Lsn) {
        let (mut highest, now) = (*self.on_disk.borrow(), Instant::now());
        for (position, _, since) in self.pending.iter_mut().take_while(|it| it.1 <= lsn) {
            (highest, *since) = (highest.max(*position), since.or(Some(now)));
        }
        self.on_disk.send_replace(highest);
        self.release();
    }

    /// Takes a server's answer to a pledge of `position` that was sent at `asked`.
    pub(crate) fn hear(
        &mut self,
        tables: &mut Tables,
        keeper: ServerId,
        (position, asked): (Position, Instant),
        Recollection { earlier, is_sure }: Recollection,
    ) {
        self.answers.insert(keeper, (position, (asked.elapsed() <= PATIENCE / 2).then(Instant::now)));
        self.release();
        // One that has no earlier pledge may have lost it.
        let (Some(proof), Some(earlier)) = (&mut self.proof, earlier) else { return };
        let held = proof.holds();
        if earlier > proof.found {
            tracing::warn!(rare = "a keeper knows a later disk", %keeper, "this disk is older than it was");
            self.proof = None;
        } else {
            proof.agreed.insert(keeper);
            proof.sure.extend(is_sure.then_some(keeper));
        }
        if held != self.is_proved() {
            self.renew_terms(tables);
        }
    }

    /// Notes a pledge that it has stored as a keeper, and returns [`Recollection::is_sure`]. A position that a run has
    /// reached itself is above all that was pledged before. One that it found on its disk may not be.
    pub(crate) fn note_kept(&mut self, &Pledge { server, run: (run, _), position }: &Pledge) -> bool {
        if position.run == run {
            self.sure_since.entry(server).or_insert(run);
        }
        self.sure_since.get(&server).is_some_and(|&since| since < run)
    }

    /// Lets those promises be told that enough keepers have stored.
    fn release(&mut self) {
        let stored = self.terms.keepers.iter().map(|keeper| self.answers.get(keeper).map(|it| it.0));
        let mut stored = Vec::from_iter(stored);
        stored.sort_unstable();
        let pledged = match stored.get(EXCUSED) {
            _ if self.awaits_floor => return,
            _ if self.terms.keepers.is_empty() => *self.on_disk.borrow(),
            Some(&Some(position)) => position,
            _ => return,
        };
        if self.pending.front().is_some_and(|it| it.0 <= pledged) {
            self.pending.retain(|it| it.0 > pledged);
            self.pledged.send_replace(pledged);
        }
    }

    pub(crate) fn note_accepted(&mut self, keeper: ServerId, sent_at_uptime: Duration) {
        self.accepted.insert(keeper, sent_at_uptime);
    }

    /// Whether a copy of this disk may have been proved, for all that the keepers have said lately. A keeper that has
    /// answered the copy refuses this run.
    pub(crate) fn may_have_an_intact_copy(&self, uptime: Duration) -> bool {
        let lately = self.accepted.iter().filter(|(_, asked)| uptime < asked.saturating_add(SOLE_RUN));
        let lately = BTreeSet::from_iter(lately.map(|(&keeper, _)| keeper));
        meets_every_quorum(&self.terms.keepers, &(&self.terms.keepers - &lately))
    }

    /// Whether enough keepers have agreed, so far, that the disk is not old.
    pub(crate) fn is_proved(&self) -> bool {
        self.proof.as_ref().is_some_and(Proof::holds)
    }

    /// The seats in which the disk has been shown to have kept every promise. No keeper is asked about it after this.
    pub(crate) fn use_proof(&mut self) -> BTreeSet<ShardId> {
        let seats = self.proof.take_if(|proof| proof.holds()).map(|proof| proof.seats).unwrap_or_default();
        self.caught_up.extend(&seats);
        seats
    }

    /// The servers that it pledges to, may come to, or has to ask about its disk.
    pub(crate) fn contacts(&self) -> BTreeSet<ServerId> {
        let asked = self.proof.iter().flat_map(|proof| &proof.keepers);
        let next = self.terms.next.iter().map(|it| &it.1);
        asked.chain(next).chain(&self.chosen).chain([&self.terms.keepers]).flatten().copied().collect()
    }

    pub(crate) fn addresses(&self) -> &BTreeMap<ServerId, String> {
        &self.terms.addresses
    }

    pub(crate) fn take_advice(&mut self, Keepers { chosen, addresses }: Keepers) {
        self.chosen = Some(chosen);
        self.terms.addresses.extend(addresses);
        let contacts = self.contacts();
        self.terms.addresses.retain(|server, _| contacts.contains(server));
        self.answers.retain(|server, _| contacts.contains(server));
        self.accepted.retain(|server, _| contacts.contains(server));
    }

    /// Begins to change the keepers, if that is called for. Returns the floor that must be raised to finish a change.
    pub(crate) fn plan_change(&mut self, tables: &mut Tables) -> Option<Position> {
        self.run?;
        if self.terms.next.is_none() {
            let next = self.better_keepers().filter(|next| *next != self.terms.keepers)?;
            self.begin_change(tables, next);
        }
        self.terms.next.as_ref().map(|it| it.0)
    }

    fn better_keepers(&mut self) -> Option<BTreeSet<ServerId>> {
        let waiting_since = self.pending.front().and_then(|it| it.2);
        if waiting_since.is_some_and(|since| since.elapsed() > PATIENCE) {
            tracing::debug!(rare = "keepers given up", keepers = ?self.terms.keepers);
            self.answers.values_mut().for_each(|it| it.1 = None);
            return Some(BTreeSet::new());
        }
        let prompt = self.answers.iter().filter(|(_, it)| it.1.is_some_and(|at| at.elapsed() < LATELY));
        let prompt = prompt.map(|(&server, _)| server).collect();
        self.chosen.clone().filter(|chosen| chosen.is_empty() || meets_every_quorum(chosen, &prompt))
    }

    fn begin_change(&mut self, tables: &mut Tables, next: BTreeSet<ServerId>) {
        self.promise(tables);
        self.terms.next = Some((self.position, next));
        self.keep_terms(tables);
    }

    /// Finishes a change of keepers, now that the service has stored this floor.
    pub(crate) fn finish_change(&mut self, tables: &mut Tables, floor: Position) {
        let Some((_, keepers)) = self.terms.next.take_if(|it| it.0 == floor) else { return };
        tracing::debug!(?keepers, "has new keepers");
        (self.terms.keepers, self.awaits_floor) = (keepers, false);
        // The new keepers get their full time.
        self.pending.iter_mut().for_each(|it| it.2 = it.2.map(|_| Instant::now()));
        self.renew_terms(tables);
        self.release();
    }
}
