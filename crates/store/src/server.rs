//! The state that requests and workers share, and the one way to reach a seat's shard.

use std::sync::Arc;

use data::{Proxy, Servers};
use engine::{Engine, Lsn, Prefetch};
use host::Host;
use parking_lot::Mutex;
use protocol::cluster::Traffic;
use protocol::quorum::MemberState;
use protocol::store::{Answer, Priority, Refusal};
use protocol::{At, Boot, FileId, GroupId, Header, Sabotage, sabotaged};
use tokio::sync::{Notify, Semaphore, watch};

use crate::Config;
use crate::appends::Appends;
use crate::arrivals::Arrivals;
use crate::chased::Chased;
use crate::commit_queue::CommitQueue;
use crate::frontiers::FrontierSearches;
use crate::leases::serving::ServingLease;
use crate::leases::watches::Watches;
use crate::mark_queue::MarkQueue;
use crate::membership::{Member, Seats};
use crate::position::Progress;
use crate::qos::held::HeldWrites;
use crate::qos::meter::Clients;
use crate::qos::pace::Pace;
use crate::qos::shares::Shares;
use crate::shard::{Result, Shard};
use crate::tunnels::Tunnels;

/// How many reads the disk is given at a time.
const DISK_READS: usize = 32;
/// The bytes of fragments that may be gathered at a time to decode for peers, and as much again for rescues.
/// Those that are on their way when a checkpoint begins can no longer yield to it.
pub(crate) const DECODING: usize = 4 << 20;

pub(crate) struct Server {
    pub(crate) host: Host,
    pub(crate) config: Config,
    pub(crate) boot: Boot,
    /// Locked before the engine.
    pub(crate) seats: Mutex<Seats>,
    /// The seat that this server had in each group at its last write. A lane reads this, because `seats` is locked during
    /// every step.
    pub(crate) likely_seats: Mutex<std::collections::BTreeMap<GroupId, protocol::Seat>>,
    pub(crate) engine: Engine,
    pub(crate) commit_queue: CommitQueue,
    pub(crate) mark_queue: MarkQueue,
    /// Locked after the engine.
    pub(crate) arrivals: Mutex<Arrivals>,
    /// Locked after the engine.
    pub(crate) frontiers: Mutex<FrontierSearches>,
    /// Locked after the engine.
    pub(crate) watches: Arc<Mutex<Watches>>,
    /// Locked after the engine.
    pub(crate) chased: Mutex<Chased>,
    /// Locked after the engine.
    pub(crate) progress: Mutex<Progress>,
    /// The other servers, for background traffic.
    pub(crate) peers: Servers,
    pub(crate) proxy: Proxy,
    pub(crate) pace: Pace,
    /// See [`protocol::cluster::HeartbeatReply::paused_rebuilds`].
    pub(crate) paused_rebuilds: Mutex<std::collections::BTreeSet<(GroupId, protocol::Seat)>>,
    pub(crate) tunnels: Tunnels,
    pub(crate) traffic: Mutex<Traffic>,
    pub(crate) clients: Mutex<Clients>,
    pub(crate) shares: Shares,
    pub(crate) held_writes: HeldWrites,
    /// Whether an administrator has switched capabilities off for the whole cluster.
    pub(crate) capabilities_off: std::sync::atomic::AtomicBool,
    pub(crate) revoked: Mutex<crate::revoked::Revoked>,
    pub(crate) disk_reads: Semaphore,
    pub(crate) screening: Semaphore,
    pub(crate) decoding: Semaphore,
    /// Apart from `decoding`, which is held by the very work that gives way to a rescue.
    pub(crate) rescuing: Semaphore,
    /// Wakes the worker that frees what was deleted or cut.
    pub(crate) garbage: Notify,
    pub(crate) burials: crate::workers::Burials,
    /// Taken after the engine's lock, never before.
    pub(crate) promises: Mutex<crate::promises::Promises>,
    pub(crate) room_maker: crate::workers::RoomMaker,
    /// Wakes the worker that compacts.
    pub(crate) untidy: Notify,
    pub(crate) bloated: crate::workers::BloatedChunks,
    /// Locked after the engine.
    pub(crate) appends: Mutex<Appends>,
    /// Wakes the worker that reclaims in crowded chunks.
    pub(crate) unreclaimed: Notify,
    /// Locked last.
    /// Held by each stamp that waits because the disk is full.
    pub(crate) stamp_turn: tokio::sync::Mutex<()>,
    pub(crate) narrow_room: crate::narrow_room::NarrowRoom,
    pub(crate) serving: Mutex<ServingLease>,
    /// Sent when the serving lease may have been renewed.
    pub(crate) lease_renewed: watch::Sender<()>,
    /// Wakes the worker that renews it from the peers.
    pub(crate) lease_wanted: Notify,
}

impl Server {
    pub(crate) fn new(host: &Host, config: Config, engine: Engine) -> Result<Self> {
        let options = data::Options { priority: Priority::Background, ..Default::default() };
        let seats = Seats::load(&engine.lock())?;
        let progress = Mutex::new(Progress::load(&engine.lock())?);
        // A disk that has lost commits may have had a later stamp, so its own endorses no leader.
        let is_whole = crate::shard::has_registered(&engine.lock())?;
        config.meta.set_stamp(crate::shard::stamp(&engine.lock())?.filter(|_| is_whole));
        crate::shard::descriptors(&engine.lock())?.iter().for_each(|group| config.meta.note_peers(group));
        let boot = Boot(host.random());
        Ok(Self {
            host: host.clone(),
            boot,
            frontiers: Mutex::new(FrontierSearches::new(boot)),
            seats: Mutex::new(seats),
            likely_seats: Default::default(),
            engine,
            commit_queue: CommitQueue::default(),
            mark_queue: MarkQueue::default(),
            arrivals: Mutex::default(),
            watches: Arc::new(Mutex::new(Watches::new(config.lease_horizon.clone()))),
            chased: Mutex::default(),
            progress,
            peers: Servers::new(host, config.key.clone().into(), options),
            proxy: Proxy::new(host, config.key.clone(), config.meta.clone()),
            pace: Pace::new(),
            held_writes: Default::default(),
            paused_rebuilds: Mutex::default(),
            tunnels: Tunnels::default(),
            traffic: Mutex::default(),
            clients: Mutex::default(),
            shares: Shares::default(),
            capabilities_off: false.into(),
            revoked: Mutex::default(),
            disk_reads: Semaphore::new(DISK_READS),
            screening: Semaphore::new(crate::screening::CHUNKS_AT_ONCE),
            decoding: Semaphore::new(DECODING),
            rescuing: Semaphore::new(DECODING),
            garbage: Notify::new(),
            burials: Default::default(),
            promises: Default::default(),
            room_maker: Default::default(),
            untidy: Notify::new(),
            bloated: Default::default(),
            appends: Mutex::default(),
            unreclaimed: Notify::new(),
            stamp_turn: Default::default(),
            narrow_room: Default::default(),
            serving: Mutex::default(),
            lease_renewed: watch::Sender::new(()),
            lease_wanted: Notify::new(),
            config,
        })
    }

    /// Checks the epoch and acts on the shard in one step. Nobody may be told the result before it is
    /// [`Self::durable`].
    pub(crate) fn in_epoch<T>(
        &self,
        at: At,
        act: impl FnOnce(&mut Member, &mut Shard) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut seats = self.seats.lock();
        self.act(seats.member_at(at)?, act)
    }

    /// Like [`Self::in_epoch`], for what holds in any epoch.
    pub(crate) fn in_group<T>(
        &self,
        group: GroupId,
        act: impl FnOnce(&mut Member, &mut Shard) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut seats = self.seats.lock();
        self.act(seats.confirmed_member(group)?, act)
    }

    /// What a step on this chunk would have to read from the disk, if anything. See [`crate::shard::prefetch`].
    pub(crate) fn cold_rows(
        &self,
        group: GroupId,
        file: FileId,
        chunk: u64,
        record: Option<&Header>,
    ) -> Option<Prefetch> {
        let shard_id = self.seats.lock().confirmed_member(group).ok()?.shard_id;
        Some(crate::shard::prefetch(&self.engine, shard_id, file, chunk, record))
            .filter(|rows| !rows.is_done())
    }

    /// Waits until all that a step saw or did is on disk.
    pub(crate) async fn durable<T>(&self, seen: Seen<T>) -> Answer<T> {
        if !sabotaged(Sabotage::AckBeforeDisk) {
            self.engine.durable(seen.lsn).await.map_err(refusal)?;
        }
        Ok(seen.value)
    }

    fn act<T>(
        &self,
        member: &mut Member,
        act: impl FnOnce(&mut Member, &mut Shard) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut tables = self.engine.lock();
        let mut frontiers = self.frontiers.lock();
        let mut shard = Shard::new(&mut tables, member.shard_id, member.group.epoch, &self.config.tuning);
        shard.awaits_formers = member.awaits_formers();
        shard.live_files = member.live_files;
        shard.code = Some(member.group.code);
        shard.frontiers = Some(&mut frontiers);
        let value = act(member, &mut shard);
        member.live_files = shard.live_files;
        let effects = shard.effects;
        if tables.has_changes() {
            self.progress.lock().advance(&mut tables, self.engine.on_disk());
        }
        member.wake(&effects);
        if let Some(user) =
            effects.wanted.filter(|_| member.standing == MemberState::CaughtUp && !member.has_formers())
        {
            self.pace.note_skipped(user);
        }
        self.narrow_room.count(effects.narrow_bytes);
        if let Some(arrival) = effects.arrival {
            self.arrivals.lock().note(arrival, member.standing, tables.lsn(), self.engine.on_disk());
        }
        if effects.garbage {
            self.garbage.notify_one();
        }
        if effects.unreclaimed {
            self.unreclaimed.notify_one();
        }
        if effects.untidy {
            self.untidy.notify_one();
        }
        if let Some(chunk) = effects.bloated {
            self.bloated.note(chunk);
        }
        Ok(Seen { value: value.map_err(refusal)?, lsn: tables.lsn() })
    }
}

/// The result of a step, which may rest on changes that are not yet on disk.
pub(crate) struct Seen<T> {
    pub(crate) value: T,
    pub(crate) lsn: Lsn,
}

impl<T> Seen<T> {
    /// For a result that rests on no change after `lsn`.
    pub(crate) fn resting_on(self, lsn: Lsn) -> Self {
        Self { lsn, ..self }
    }
}

/// Any failure but a full disk stops the engine, and with it the server, which will rejoin.
pub(crate) fn refusal(error: engine::Error) -> Refusal {
    match error {
        engine::Error::Full => {
            tracing::debug!("no room for a fragment");
            Refusal::Full
        }
        engine::Error::Closed => Refusal::NotReady,
        error => {
            tracing::warn!(%error, "cannot use the records");
            Refusal::NotReady
        }
    }
}
