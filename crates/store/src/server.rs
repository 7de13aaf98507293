//! The state that requests and workers share, and the one way to reach a seat's shard.

use std::time::Duration;

use client::{Proxy, Servers};
use engine::{Engine, Lsn, Tables};
use host::Host;
use layout::Code;
use parking_lot::Mutex;
use protocol::cluster::Traffic;
use protocol::pledge::Position;
use protocol::quorum::MemberState;
use protocol::store::{Answer, Priority, Refusal};
use protocol::{At, Boot, GroupId, Sabotage, sabotaged};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout};

use crate::Config;
use crate::appends::Appends;
use crate::arrivals::Arrivals;
use crate::leases::read_leases::ReadLeases;
use crate::leases::watches::Watches;
use crate::membership::{Member, Seats};
use crate::pledges::Pledges;
use crate::qos::meter::Clients;
use crate::qos::pace::Pace;
use crate::qos::shares::Shares;
use crate::shard::{Result, Shard};

/// How many reads the disk is given at a time.
const DISK_READS: usize = 32;
/// The bytes of fragments that may be gathered at a time to decode for peers, and as much again for rescues.
/// Those that are on their way when a checkpoint begins can no longer yield to it.
pub(crate) const DECODING: usize = 4 << 20;
/// An answer that has waited this long for its pledge becomes a refusal, so that requests do not pile up.
const PLEDGE_WAIT: Duration = Duration::from_secs(5);

pub(crate) struct Server {
    pub(crate) host: Host,
    pub(crate) config: Config,
    pub(crate) boot: Boot,
    /// Locked before the engine.
    pub(crate) seats: Mutex<Seats>,
    pub(crate) engine: Engine,
    /// Locked after the engine.
    pub(crate) arrivals: Mutex<Arrivals>,
    /// Locked after the engine.
    pub(crate) leases: Mutex<ReadLeases>,
    /// Locked after the engine.
    pub(crate) watches: Mutex<Watches>,
    /// Locked after the engine.
    pub(crate) pledges: Mutex<Pledges>,
    /// Sent when there is a new promise, or a keeper has answered.
    pub(crate) pledge_news: watch::Sender<()>,
    /// Sent when the service has named the run, or the keepers and their addresses.
    pub(crate) keeper_advice: watch::Sender<()>,
    /// The other servers, for background traffic.
    pub(crate) peers: Servers,
    pub(crate) proxy: Proxy,
    pub(crate) pace: Pace,
    pub(crate) traffic: Mutex<Traffic>,
    pub(crate) clients: Mutex<Clients>,
    pub(crate) shares: Shares,
    /// Whether an administrator has switched capabilities off for the whole cluster.
    pub(crate) capabilities_off: std::sync::atomic::AtomicBool,
    pub(crate) disk_reads: Semaphore,
    pub(crate) decoding: Semaphore,
    /// Apart from `decoding`, which is held by the very work that gives way to a rescue.
    pub(crate) rescuing: Semaphore,
    /// Wakes the worker that frees what was deleted or cut.
    pub(crate) garbage: Notify,
    /// Wakes the worker that compacts.
    pub(crate) untidy: Notify,
    /// Locked after the engine.
    pub(crate) appends: Mutex<Appends>,
    /// Wakes the worker that reclaims in crowded chunks.
    pub(crate) unreclaimed: Notify,
    /// When it last found that it had not been paused.
    pub(crate) awake: watch::Sender<Instant>,
    /// When it sent the last heartbeat whose orders it has obeyed, by [`Host::uptime`], which counts a suspend.
    pub(crate) answered: Mutex<Option<std::time::Duration>>,
}

impl Server {
    pub(crate) fn new(host: &Host, config: Config, engine: Engine) -> Result<Self> {
        let options = client::Options { priority: Priority::Background, ..Default::default() };
        let seats = Seats::load(&engine.lock())?;
        let pledges = Mutex::new(Pledges::load(&engine.lock())?);
        config.meta.set_stamp(crate::shard::stamp(&engine.lock())?);
        crate::shard::descriptors(&engine.lock())?.iter().for_each(|group| config.meta.note_peers(group));
        Ok(Self {
            host: host.clone(),
            boot: Boot(host.random()),
            seats: Mutex::new(seats),
            engine,
            arrivals: Mutex::default(),
            leases: Mutex::new(ReadLeases::new(config.lease_horizon.clone())),
            watches: Mutex::new(Watches::new(config.lease_horizon.clone())),
            pledges,
            pledge_news: watch::Sender::new(()),
            keeper_advice: watch::Sender::new(()),
            peers: Servers::new(host, config.key.clone().into(), options),
            proxy: Proxy::new(host, config.key.clone(), config.meta.clone()),
            pace: Pace::new(),
            traffic: Mutex::default(),
            clients: Mutex::default(),
            shares: Shares::default(),
            capabilities_off: false.into(),
            disk_reads: Semaphore::new(DISK_READS),
            decoding: Semaphore::new(DECODING),
            rescuing: Semaphore::new(DECODING),
            garbage: Notify::new(),
            untidy: Notify::new(),
            appends: Mutex::default(),
            unreclaimed: Notify::new(),
            awake: watch::Sender::new(Instant::now()),
            answered: Mutex::default(),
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

    /// Waits until all that a step saw or did is on disk, and pledged where that is called for.
    pub(crate) async fn durable<T>(&self, seen: Seen<T>) -> Answer<T> {
        if !sabotaged(Sabotage::AckBeforeDisk) {
            self.engine.durable(seen.lsn).await.map_err(refusal)?;
        }
        if let Some(owed) = seen.owed {
            let mut pledged = self.pledges.lock().pledged.subscribe();
            let is_pledged = timeout(PLEDGE_WAIT, pledged.wait_for(|&it| it >= owed)).await;
            is_pledged.ok().and_then(|it| it.ok()).ok_or(Refusal::NotReady)?;
        }
        Ok(seen.value)
    }

    /// Changes the pledges, and wakes their worker if that has given it a commit to wait for.
    pub(crate) fn with_pledges<T>(&self, change: impl FnOnce(&mut Pledges, &mut Tables) -> T) -> T {
        self.change_pledges(&mut self.engine.lock(), change)
    }

    fn change_pledges<T>(
        &self,
        tables: &mut Tables,
        change: impl FnOnce(&mut Pledges, &mut Tables) -> T,
    ) -> T {
        let mut pledges = self.pledges.lock();
        let before = pledges.next_commit();
        let value = change(&mut pledges, tables);
        if pledges.next_commit() != before {
            self.pledge_news.send_replace(());
        }
        value
    }

    /// For a result that rests on no change after `lsn`, but may show whatever is on disk.
    pub(crate) fn resting_on<T>(&self, seen: Seen<T>, lsn: Lsn) -> Seen<T> {
        let shown = lsn.max(self.engine.on_disk());
        Seen { lsn, owed: seen.owed.min(self.pledges.lock().owed_for(shown)), ..seen }
    }

    fn act<T>(
        &self,
        member: &mut Member,
        act: impl FnOnce(&mut Member, &mut Shard) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut tables = self.engine.lock();
        let mut shard = Shard::new(&mut tables, member.shard_id, member.group.epoch, &self.config.tuning);
        shard.awaits_formers = member.awaits_formers();
        shard.live_files = member.live_files;
        let value = act(member, &mut shard);
        member.live_files = shard.live_files;
        let effects = shard.effects;
        member.wake(&effects);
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
        let pledge = |pledges: &mut Pledges, tables: &mut Tables| {
            if member.standing == MemberState::CaughtUp {
                pledges.note_caught_up(tables, member.shard_id);
            }
            if effects.is_promise {
                pledges.promise(tables);
            }
            pledges.owed_for(tables.lsn())
        };
        let owed =
            if member.group.code == Code::COPIES { self.change_pledges(&mut tables, pledge) } else { None };
        Ok(Seen { value: value.map_err(refusal)?, lsn: tables.lsn(), owed })
    }
}

/// The result of a step, which may rest on changes that are not yet on disk.
pub(crate) struct Seen<T> {
    pub(crate) value: T,
    lsn: Lsn,
    /// The last promise that it may rest on, if that is not pledged yet.
    owed: Option<Position>,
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
