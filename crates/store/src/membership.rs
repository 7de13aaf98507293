//! Which groups this server is in, in which epochs, and how far its word counts in each.
//!
//! A server that starts is in no epoch until the service gives it new ones. But it keeps each group's latest
//! descriptor on disk, because the service may have been restored from an old copy. It never enters an older one, and
//! it frees a shard only for a descriptor that descends from its own and gives it no part in the group. Even then it
//! waits for the service to say that the group can do without the shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cue::Cue;
use engine::Tables;
use host::Task;
use protocol::history::Era;
use protocol::quorum::MemberState;
use protocol::serving::FORCE_WAIT;
use protocol::store::{Answer, Cursor, Refusal};
use protocol::{At, Epoch, Group, GroupId, Header, Sabotage, Seat, ServerId, sabotaged};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::intents::Intents;
use crate::leases::watches::LeaseHorizon;
use crate::qos::unfinished::Unfinished;
use crate::quiesced::Quiesced;
use crate::server::{Server, refusal};
use crate::shard;
use crate::shard::{Effects, Result, ShardFlags, ShardId};
use crate::workers;
use crate::workers::{Decisions, ShardContext};

pub(crate) struct Seats {
    phase: Phase,
    /// The latest epoch heard of each group, so that those who are behind can be told.
    groups: BTreeMap<GroupId, Arc<Group>>,
    /// The latest descriptor of each group that it is in or has left, from this run or an earlier one.
    remembered: BTreeMap<GroupId, Arc<Group>>,
    /// The groups whose shards it keeps against the service's word, so that it says so only once.
    disputed: BTreeSet<GroupId>,
    /// The latest shard of each group: those of the members, and those kept as a former.
    shard_ids: BTreeMap<GroupId, ShardId>,
    members: BTreeMap<GroupId, Member>,
    /// The shards of the seats that it left while caught up and unfenced. This is never stored, because after a restart
    /// the disk may be an old one.
    left_caught_up: BTreeSet<ShardId>,
    /// See [`Self::has_outlived_copies`]. It is unknown while a copy might still renew its lease.
    copies_lease_end: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unregistered,
    Registered,
    Stopped,
}

/// A new fact wakes only the peers in so many seats after this one. A fact is sent to every member, so nearly all have it
/// already, and one that has missed it has several peers that wake it. The others read it when their long poll ends.
pub(crate) const FACT_FANOUT: usize = 3;

/// This server in one of its seats.
pub(crate) struct Member {
    pub(crate) shard_id: ShardId,
    pub(crate) group: Arc<Group>,
    /// Never `Waiting`. Others are told [`Self::word`].
    pub(crate) standing: MemberState,
    /// See [`Self::has_accepted_old_disks`].
    accepted_from: Option<Epoch>,
    /// A replacement acknowledges no write while the server that it replaced could still serve a read.
    pub(crate) fenced: bool,
    /// When the read leases that its predecessor granted have ended: one term after its fence lifted.
    pub(crate) earlier_leases_end: Option<Instant>,
    pub(crate) lease_horizon: LeaseHorizon,
    /// Stamps that its peers had while it joined, and that its own leader has yet to check. Until then it takes nothing
    /// from that leader, who would otherwise count it as a witness that nothing was forgotten.
    pub(crate) peer_stamps: Vec<protocol::history::Stamp>,
    /// See [`ShardFlags::heir`].
    pub(crate) heir: bool,
    /// How many of its formers, the latest first, this run has no more to learn from.
    pub(crate) formers_read: usize,
    /// The formers that have no fragment left for it to copy. None is listed until their shards have all been read.
    pub(crate) formers_copied: BTreeSet<ServerId>,
    /// The first epoch of this run, and where the log then ended. No peer can have read anything between.
    pub(crate) started: (Epoch, Cursor),
    /// Unmarked records that were inherited or abandoned, at the last count.
    pub(crate) undecided: u64,
    /// Whether any of those was stranded.
    pub(crate) stranded: bool,
    /// Whether any of those needs the word of a former.
    pub(crate) needs_a_former: bool,
    /// Likewise without the word of a member that is silent, or without more room on a disk.
    pub(crate) needs_a_member: bool,
    pub(crate) awaits_room: bool,
    /// See [`protocol::cluster::SeatReport::lacks_room_to_heal`].
    pub(crate) lacks_room_to_heal: bool,
    /// See [`protocol::cluster::SeatReport::has_stuck_compaction`].
    pub(crate) has_stuck_compaction: bool,
    /// Records that readers wait for. They outlast the epoch, since it takes a later one to settle them.
    pub(crate) demanded: Vec<Header>,
    /// Those of them that a question about a size waits for.
    pub(crate) demanded_for_size: BTreeSet<protocol::Version>,
    pub(crate) unfinished: Unfinished,
    pub(crate) live_files: Option<shard::LiveFiles>,
    pub(crate) recount: workers::Recount,
    pub(crate) term: EpochState,
}

/// What a member forgets when its epoch ends.
pub(crate) struct EpochState {
    /// The peers from which a joiner has inherited everything.
    pub(crate) witnesses: BTreeMap<Seat, MemberState>,
    /// The seats that serve no read in an earlier epoch: mostly peers that have entered this one and are not fenced.
    pub(crate) unfenced: protocol::Seats,
    /// The peers that did not answer when they were last followed.
    pub(crate) silent: protocol::Seats,
    /// By seat: the last entry of the log that the peer may lack.
    pub(crate) news: Vec<Cursor>,
    /// The same for the entries that are worth waking the peer for: see [`FACT_FANOUT`].
    pub(crate) urgent_news: Vec<watch::Sender<Cursor>>,
    /// By seat: the last of those that is a record. Facts are left out, since a busy group always has new ones.
    pub(crate) owed: Vec<Cursor>,
    /// By seat: how far the peer has read.
    pub(crate) collected: Vec<Cursor>,
    pub(crate) decisions: Decisions,
    /// By file: the last epoch of which it takes no fill, until it is told that this is settled.
    pub(crate) sealed: BTreeMap<protocol::FileId, Epoch>,
    pub(crate) intents: Intents,
    pub(crate) quiesced: Quiesced,
    pub(crate) covered_prefixes: shard::CoveredPrefixes,
    pub(crate) wakers: Arc<Wakers>,
    _workers: [Task; 6],
}

/// Wakes a seat's workers.
#[derive(Default)]
pub(crate) struct Wakers {
    pub(crate) wanted: Notify,
    pub(crate) unmarked: Notify,
    pub(crate) demanded: Notify,
    pub(crate) staged: Notify,
    pub(crate) barred: Notify,
    pub(crate) absence: Notify,
}

impl Seats {
    pub(crate) fn load(tables: &Tables) -> Result<Self> {
        let shard_ids =
            shard::shard_ids(tables)?.into_iter().map(|shard_id| (shard_id.group, shard_id)).collect();
        let remembered =
            shard::descriptors(tables)?.into_iter().map(|group| (group.id, Arc::new(group))).collect();
        Ok(Self {
            phase: Phase::Unregistered,
            groups: BTreeMap::new(),
            remembered,
            disputed: BTreeSet::new(),
            shard_ids,
            members: BTreeMap::new(),
            left_caught_up: BTreeSet::new(),
            copies_lease_end: None,
        })
    }

    pub(crate) fn is_registered(&self) -> bool {
        self.phase == Phase::Registered
    }

    /// Whether no other copy of this server can have a serving lease any more. Until then such a copy may serve reads in an
    /// earlier epoch, so this one does not count toward a fence.
    pub(crate) fn has_outlived_copies(&self) -> bool {
        self.copies_lease_end.is_some_and(|end| Instant::now() >= end)
    }

    /// Notes that no other copy can renew its lease from now on.
    pub(crate) fn note_only_run(&mut self) {
        self.copies_lease_end.get_or_insert_with(|| Instant::now() + FORCE_WAIT);
    }

    /// Ends the members' workers, and refuses all that comes.
    pub(crate) fn stop(&mut self) {
        self.phase = Phase::Stopped;
        self.members.clear();
    }

    /// A copy of this server may have made promises in any of its seats.
    pub(crate) fn forget_standings(&mut self) {
        self.members.values_mut().for_each(Member::forget_standing);
        self.left_caught_up.clear();
    }

    /// Stops tending the groups of a code that has been removed. Their shards stay, and tombstones empty them.
    pub(crate) fn leave(&mut self, dissolved: &BTreeSet<GroupId>) {
        for group in dissolved {
            self.members.remove(group);
            self.groups.remove(group);
        }
    }

    /// What [`shard::distrust_all`] does to the disk, for the members that are running.
    pub(crate) fn distrust_all(&mut self) {
        self.forget_standings();
        self.members.values_mut().for_each(|it| (it.standing, it.heir) = (MemberState::Blank, false));
    }

    /// An operator has accepted a group's old disks. That holds only from the given epoch, which records the possible loss.
    pub(crate) fn accept_old_disks(&mut self, at: At) {
        if let Some(member) = self.member(at.group) {
            member.accepted_from = Some(at.epoch);
        }
    }

    pub(crate) fn member(&mut self, group: GroupId) -> Option<&mut Member> {
        self.members.get_mut(&group)
    }

    pub(crate) fn members_mut(&mut self) -> impl Iterator<Item = &mut Member> {
        self.members.values_mut()
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub(crate) fn shard_id(&self, group: GroupId) -> Option<ShardId> {
        self.shard_ids.get(&group).copied()
    }

    /// The groups of which it holds a shard, each in the highest epoch that it has seen.
    pub(crate) fn shards(&self) -> Vec<At> {
        self.shard_ids.keys().filter_map(|group| self.remembered.get(group)).map(|group| group.at()).collect()
    }

    /// Whether the server may act on a descriptor. Only a service that was restored makes one that it may not.
    fn accepts(&mut self, group: &Group, own: ServerId) -> bool {
        let Some(known) = self.remembered.get(&group.id).filter(|_| !sabotaged(Sabotage::IgnoreRestore))
        else {
            return true;
        };
        if group.epoch < known.epoch || group.lineage.last() < known.lineage.last() {
            return false;
        }
        let keeps = |held: ShardId| match group.seat_of(own) {
            Some(seat) => (seat, group.member(seat).since) == (held.seat, held.since),
            None => group.has_former(own),
        };
        let is_safe = group.lineage.includes(&known.lineage) || self.shard_id(group.id).is_none_or(keeps);
        if !is_safe && self.disputed.insert(group.id) {
            tracing::error!(rare = Cue::ShardDisputed.text(), group = %group.id, epoch = %known.epoch,
"keeping this group's fragments, unused: the restored metadata service chose the group's members without knowing of this epoch");
        }
        is_safe
    }

    /// The groups whose shards it keeps only as a source for others.
    pub(crate) fn former_seats(&self) -> Vec<At> {
        let left = self.shard_ids.keys().filter(|group| !self.members.contains_key(group));
        left.filter_map(|group| self.groups.get(group)).map(|group| group.at()).collect()
    }

    /// The member, if it is in exactly that epoch.
    pub(crate) fn member_at(&mut self, at: At) -> Answer<&mut Member> {
        match self.check_epoch(at) {
            Err(Refusal::Ahead(_)) if sabotaged(Sabotage::AcceptOldEpoch) => {}
            checked => checked?,
        }
        self.confirmed_member(at.group)
    }

    /// The member, unless others may have taken its group's writes since the copy that the service was restored from.
    pub(crate) fn confirmed_member(&mut self, group: GroupId) -> Answer<&mut Member> {
        self.member(group).filter(|member| !member.group.unconfirmed).ok_or(Refusal::NotReady)
    }

    /// The shard that `own` keeps for a seat that it has left, if it is in exactly that epoch. If it lost the
    /// seat before it heard of it, that is an empty one.
    pub(crate) fn former_shard_id(&self, at: At, seat: Seat, own: ServerId) -> Answer<ShardId> {
        self.check_epoch(at)?;
        let member = self.groups[&at.group].members.get(seat.index());
        if !member.is_some_and(|member| member.formers.iter().any(|former| former.server == own)) {
            return Err(Refusal::NotReady);
        }
        let empty = ShardId { group: at.group, since: Epoch::default(), seat };
        Ok(self.shard_id(at.group).filter(|shard_id| shard_id.seat == seat).unwrap_or(empty))
    }

    /// Whether it was caught up and unfenced when it left this seat, and has not restarted since.
    pub(crate) fn has_left_caught_up(&self, shard_id: ShardId) -> bool {
        self.left_caught_up.contains(&shard_id)
    }

    /// The trust that `own` would have begun with, in a seat that it lost before it heard of it. Nobody had the seat
    /// before a founder of the group, so its empty shard is all that the seat ever knew.
    pub(crate) fn unheard_trust(&self, group: GroupId, seat: Seat, own: ServerId) -> ShardFlags {
        let replacement = self.groups[&group].former_founder(seat) != Some(own);
        ShardFlags { blank: replacement, fenced: replacement, heir: replacement }
    }

    pub(crate) fn check_epoch(&self, at: At) -> Answer<()> {
        match self.groups.get(&at.group) {
            _ if self.phase != Phase::Registered => Err(Refusal::NotReady),
            Some(group) if group.epoch == at.epoch => Ok(()),
            Some(group) if group.epoch > at.epoch => Err(Refusal::Ahead(Box::new((**group).clone()))),
            _ => Err(Refusal::Behind),
        }
    }
}

impl Member {
    /// Tells the workers and the peers what a step has given them to do.
    pub(crate) fn wake(&mut self, effects: &Effects) {
        if effects.wanted.is_some() {
            self.term.wakers.wanted.notify_one();
        }
        if effects.unmarked {
            self.term.wakers.unmarked.notify_one();
        }
        if effects.staged {
            self.term.wakers.staged.notify_one();
        }
        if effects.barred {
            self.term.wakers.barred.notify_one();
        }
        let (own, seats) = (self.shard_id.seat.index(), self.group.code.n());
        for (seat, urgent_news) in self.group.code.seats().zip(&self.term.urgent_news) {
            if effects.news_for.contains(seat) {
                self.term.news[seat.index()] = effects.head;
                let is_next = (seat.index() + seats - own) % seats <= FACT_FANOUT;
                if effects.records_for.contains(seat) || effects.is_urgent && is_next {
                    urgent_news.send_replace(effects.head);
                }
            }
            if effects.records_for.contains(seat) {
                self.term.owed[seat.index()] = effects.head;
            }
        }
    }

    /// Has it catch up like one that has restarted with an old disk.
    fn forget_standing(&mut self) {
        self.standing = self.standing.min(MemberState::Joining);
        self.term.witnesses.clear();
    }

    /// Whether it has registered again after epochs that it never saw, in which a copy may have had its seat.
    fn was_absent_before(&self, later: &Group) -> bool {
        let (last, joined) = (self.group.epoch, later.member(self.shard_id.seat).joined);
        joined > last.next() && Era::of_epoch(joined) == Era::of_epoch(last)
    }

    pub(crate) fn has_formers(&self) -> bool {
        !self.group.member(self.shard_id.seat).formers.is_empty()
    }

    /// Refuses unless it takes unmarked records, from a writer or a settler. With a fenced member among its holders, a
    /// record could be read here and then missed in an earlier epoch.
    pub(crate) fn admit_record(&self) -> Answer<()> {
        if self.fenced || !self.standing.takes_records(self.group.code) {
            return Err(Refusal::NotReady);
        }
        self.admit_change()
    }

    /// Refuses while a reader may hold a lease from its predecessor. Waiting for a lease is no fault, so a writer that
    /// gets this refusal extends its deadline.
    pub(crate) fn admit_change(&self) -> Answer<()> {
        if self.earlier_leases_end.is_some_and(|end| Instant::now() < end) {
            Err(Refusal::Leased)
        } else {
            Ok(())
        }
    }

    /// The standing that its answers carry.
    pub(crate) fn word(&self) -> MemberState {
        if self.standing == MemberState::Blank && self.awaits_formers() {
            MemberState::Waiting
        } else {
            self.standing
        }
    }

    /// Whether an operator has let it catch up from whatever the whole group still knows, since it last registered.
    pub(crate) fn has_accepted_old_disks(&self) -> bool {
        let joined = self.group.member(self.shard_id.seat).joined;
        self.accepted_from.is_some_and(|epoch| (joined..=self.group.epoch).contains(&epoch))
    }

    /// Whether a former may still have something that this member lacks. Only evidence ends the wait, never time: each
    /// former is lost, or has handed over what it has.
    pub(crate) fn awaits_formers(&self) -> bool {
        let formers = &self.group.member(self.shard_id.seat).formers;
        self.heir
            && formers.iter().any(|former| !former.is_lost() && !self.formers_copied.contains(&former.server))
            && !sabotaged(Sabotage::WaitForNoFormer)
    }

    /// Whether it is still blank, and a former that it passed over as lost is back in this later epoch.
    fn regains_a_former(&self, later: &Group) -> bool {
        let (before, after) = (self.group.member(self.shard_id.seat), later.member(self.shard_id.seat));
        let is_back = |server| after.formers.iter().any(|it| it.server == server && !it.is_lost());
        self.standing == MemberState::Blank
            && before.formers.iter().any(|it| it.is_lost() && is_back(it.server))
    }

    pub(crate) fn trust(&self) -> ShardFlags {
        ShardFlags { blank: self.standing == MemberState::Blank, fenced: self.fenced, heir: self.heir }
    }
}

impl Server {
    /// Enters the groups that the service answered a registration with. A shard of any other group is kept.
    pub(crate) fn take_seats(self: &Arc<Self>, groups: Vec<Group>) -> Result<engine::Lsn> {
        let (mut seats, mut tables) = (self.seats.lock(), self.engine.lock());
        if seats.phase == Phase::Unregistered {
            seats.phase = Phase::Registered;
        }
        seats.copies_lease_end = groups.is_empty().then(Instant::now);
        for group in groups {
            self.enter(&mut seats, &mut tables, group)?;
        }
        shard::note_registered(&mut tables);
        Ok(tables.lsn())
    }

    /// Enters a group's epoch. If the server is in a later one, it says so. It agrees only as a member or a former:
    /// nobody tells others of later epochs, and one that has left and restarted knows of none.
    pub(crate) fn learn(self: &Arc<Self>, group: Group) -> Answer<()> {
        let (mut seats, at, is_former) =
            (self.seats.lock(), group.at(), group.has_former(self.config.server));
        match seats.check_epoch(group.at()) {
            Err(Refusal::Behind) => {
                self.enter(&mut seats, &mut self.engine.lock(), group).map_err(refusal)?
            }
            known => known?,
        }
        if seats.check_epoch(at).is_ok() && (is_former || seats.member(at.group).is_some()) {
            Ok(())
        } else {
            Err(Refusal::NotReady)
        }
    }

    /// [`Self::learn`], where nobody waits for the answer.
    pub(crate) fn learn_or_log(self: &Arc<Self>, group: Group) {
        let at = group.at();
        if let Err(refusal) = self.learn(group) {
            tracing::debug!(?at, %refusal, "has no seat in that epoch");
        }
    }

    fn enter(self: &Arc<Self>, seats: &mut Seats, tables: &mut Tables, group: Group) -> Result<()> {
        if seats.check_epoch(group.at()) != Err(Refusal::Behind) || !group.is_well_formed() {
            return Ok(());
        }
        let own = self.config.server;
        if !seats.accepts(&group, own) {
            return Ok(());
        }
        tracing::debug!(group = %group.id, epoch = %group.epoch, "entering an epoch");
        self.peers.learn(group.clone());
        let group = Arc::new(group);
        seats.groups.insert(group.id, group.clone());
        if group.seat_of(own).is_some() || group.has_former(own) || seats.remembered.contains_key(&group.id) {
            shard::keep_descriptor(tables, &group);
            self.config.meta.note_peers(&group);
            seats.remembered.insert(group.id, group.clone());
        }
        let before = seats.members.remove(&group.id);
        match group.seat_of(self.config.server) {
            Some(seat) if group.member(seat).boot == self.boot && !group.member(seat).forced => {
                let shard_id = ShardId { group: group.id, since: group.member(seat).since, seat };
                self.switch_to(seats, tables, shard_id)?;
                // The earlier shards hold what the formers were spared from rebuilding, so they go when the formers do.
                if group.member(seat).formers.is_empty() {
                    shard::close_earlier(tables, shard_id)?;
                    self.garbage.notify_one();
                }
                seats.left_caught_up.remove(&shard_id);
                let term = self.begin_term(&group, seat, shard::head(tables, shard_id)?);
                let mut before = before.filter(|before| before.shard_id == shard_id);
                // A peer may tell it of this epoch before the service has answered.
                if let Some(before) = before.as_mut().filter(|before| before.was_absent_before(&group)) {
                    before.forget_standing();
                }
                let member = match before {
                    Some(before) if before.regains_a_former(&group) => {
                        Member { group, term, formers_read: 0, ..before }
                    }
                    Some(before) => Member { group, term, ..before },
                    None => join(tables, shard_id, group, term, self.config.lease_horizon.clone())?,
                };
                seats.members.insert(shard_id.group, member);
            }
            // The seat is another run's. The next heartbeat will be told to register again. Or else it was forced out.
            Some(_) => {}
            None if group.has_former(self.config.server) => {
                let sound =
                    before.filter(|before| before.standing == MemberState::CaughtUp && !before.fenced);
                seats.left_caught_up.extend(sound.map(|before| before.shard_id));
                self.make_up_missing_shard(seats, tables, &group)?;
            }
            // Its shard stays until the service orders it freed.
            None => {}
        }
        Ok(())
    }

    /// Frees the shard of a group that has no part for this server in that epoch, unless it knows a later one.
    pub(crate) fn free_shard(&self, at: At) -> Result<()> {
        let (mut seats, own) = (self.seats.lock(), self.config.server);
        let is_left_out =
            |group: &Arc<Group>| group.at() == at && group.seat_of(own).is_none() && !group.has_former(own);
        if seats.groups.get(&at.group).is_some_and(is_left_out) {
            self.give_up(&mut seats, &mut self.engine.lock(), at.group)?;
        }
        Ok(())
    }

    fn begin_term(self: &Arc<Self>, group: &Arc<Group>, seat: Seat, head: Cursor) -> EpochState {
        let context =
            ShardContext { server: self.clone(), group: group.clone(), seat, wakers: Arc::default() };
        EpochState {
            witnesses: BTreeMap::new(),
            unfenced: group.forced_vacancies(),
            silent: protocol::Seats::default(),
            news: vec![head; group.code.n()],
            urgent_news: group.code.seats().map(|_| watch::Sender::new(head)).collect(),
            owed: vec![head; group.code.n()],
            collected: vec![Cursor::default(); group.code.n()],
            decisions: Decisions::default(),
            sealed: BTreeMap::new(),
            intents: Intents::default(),
            quiesced: Quiesced::default(),
            covered_prefixes: shard::CoveredPrefixes::default(),
            _workers: workers::start_for_seat(&context),
            wakers: context.wakers,
        }
    }

    /// Gives a former an empty shard, where it would otherwise be mistaken. One whose records were erased must not pass for one
    /// that never took up its seat. And one that never heard that it had its seat back must not answer from its earlier shard,
    /// which knows nothing of the time between.
    fn make_up_missing_shard(&self, seats: &mut Seats, tables: &mut Tables, group: &Group) -> Result<()> {
        let left = |seat| {
            let former = group.member(seat).formers.iter().find(|it| it.server == self.config.server)?;
            Some(ShardId { group: group.id, since: former.since, seat })
        };
        let Some(shard_id) = group.code.seats().find_map(left) else { return Ok(()) };
        let is_intact = shard::has_registered(tables)?;
        let is_missing = match seats.shard_id(group.id).filter(|kept| kept.seat == shard_id.seat) {
            // A shard that survived an erasure is still a source, and says itself that it is blank.
            Some(kept) => kept.since < shard_id.since && !sabotaged(Sabotage::AnswerFromEarlierShard),
            None => !is_intact,
        };
        if is_missing {
            self.switch_to(seats, tables, shard_id)?;
            shard::open(tables, shard_id, ShardFlags { blank: true, fenced: true, heir: is_intact })?;
        }
        Ok(())
    }

    /// Makes this the group's latest shard. Those that it has are freed, unless they are earlier ones of the same seat.
    fn switch_to(&self, seats: &mut Seats, tables: &mut Tables, shard_id: ShardId) -> Result<()> {
        if let Some(held) = seats.shard_id(shard_id.group).filter(|&held| held != shard_id) {
            seats.left_caught_up.remove(&held);
            if held.seat != shard_id.seat
                || held.since > shard_id.since
                || sabotaged(Sabotage::FreeEarlierShard)
            {
                self.give_up(seats, tables, shard_id.group)?;
            }
        }
        seats.shard_ids.insert(shard_id.group, shard_id);
        Ok(())
    }

    /// Frees the shards that it has for a group, if any.
    fn give_up(&self, seats: &mut Seats, tables: &mut Tables, group: GroupId) -> Result<()> {
        if let Some(shard_id) = seats.shard_ids.remove(&group) {
            tracing::debug!(rare = Cue::SeatGivenUp.text(), %group);
            seats.left_caught_up.remove(&shard_id);
            shard::close_earlier(tables, shard_id)?;
            shard::close(tables, shard_id);
            self.garbage.notify_one();
        }
        Ok(())
    }
}

/// Takes a seat for the first time in this run. Only in a group that was born during this run can the
/// server know that it has missed nothing.
fn join(
    tables: &mut Tables,
    shard_id: ShardId,
    group: Arc<Group>,
    term: EpochState,
    lease_horizon: LeaseHorizon,
) -> Result<Member> {
    let joined = group.member(shard_id.seat).joined;
    let newborn = joined == Epoch::FIRST;
    let replacement = shard_id.since > Epoch::FIRST;
    let wiped = !newborn && !shard::has_registered(tables)?;
    let trust = shard::open(
        tables,
        shard_id,
        ShardFlags { blank: replacement || wiped, fenced: replacement, heir: replacement && !wiped },
    )?;
    let standing = match (newborn, trust.blank) {
        (_, true) => MemberState::Blank,
        (false, false) if sabotaged(Sabotage::TrustOldDisk) => MemberState::CaughtUp,
        (false, false) => MemberState::Joining,
        (true, false) => MemberState::CaughtUp,
    };
    tracing::debug!(group = %group.id, seat = %shard_id.seat, ?standing, trust.fenced, "joining");
    let started = (joined, shard::head(tables, shard_id)?);
    Ok(Member {
        shard_id,
        group,
        standing,
        accepted_from: None,
        fenced: trust.fenced,
        earlier_leases_end: None,
        peer_stamps: Vec::new(),
        lease_horizon,
        heir: trust.heir,
        formers_read: 0,
        formers_copied: BTreeSet::new(),
        live_files: None,
        started,
        undecided: 0,
        stranded: false,
        needs_a_former: false,
        needs_a_member: false,
        awaits_room: false,
        lacks_room_to_heal: false,
        has_stuck_compaction: false,
        demanded: Vec::new(),
        demanded_for_size: BTreeSet::new(),
        unfinished: Unfinished::default(),
        recount: Default::default(),
        term,
    })
}

#[cfg(test)]
mod tests {
    use protocol::history::Lineage;

    use super::*;

    /// Servers 1 to 3 have had their seats since the first epoch, unless `first` has taken that of server 1.
    fn group(epoch: Epoch, changes: &[(Era, Epoch)], first: ServerId) -> Group {
        let member = |server| protocol::Member {
            server,
            address: String::new(),
            boot: Default::default(),
            since: Epoch::FIRST,
            joined: Epoch::FIRST,
            formers: Vec::new(),
            forced: false,
        };
        let mut lineage = Lineage::default();
        changes.iter().for_each(|&(era, epoch)| lineage.record(era, epoch));
        let (code, members) = ("1+2".parse().unwrap(), [first, ServerId(2), ServerId(3)].map(member).into());
        Group {
            id: GroupId(1),
            epoch,
            code,
            members,
            settler: Seat(0),
            founded: Default::default(),
            lineage,
            unconfirmed: false,
            suspicion: None,
        }
    }

    #[test]
    fn a_shard_is_given_up_only_for_a_service_that_knew_of_its_epoch() {
        let (id, own, restored) = (GroupId(1), ServerId(1), (Era(1), Era(1).first_epoch()));
        let (backed_up, latest) = ((Era(0), Epoch(5)), (Era(0), Epoch(9)));
        let mut seats = Seats {
            phase: Phase::Registered,
            groups: BTreeMap::new(),
            remembered: [(id, Arc::new(group(latest.1, &[latest], own)))].into(),
            disputed: BTreeSet::new(),
            shard_ids: [(id, ShardId { group: id, since: Epoch::FIRST, seat: Seat(0) })].into(),
            members: BTreeMap::new(),
            left_caught_up: BTreeSet::new(),
            copies_lease_end: None,
        };
        assert!(!seats.accepts(&group(restored.1, &[backed_up, restored], ServerId(4)), own));
        assert!(seats.accepts(&group(restored.1, &[backed_up, restored], own), own), "it keeps its seat");
        assert!(seats.accepts(&group(restored.1, &[latest, restored], ServerId(4)), own));
    }
}
