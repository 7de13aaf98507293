//! The state that requests and chores share, and the one way to reach a seat's book.

use client::{Proxy, Servers};
use host::Host;
use parking_lot::Mutex;
use protocol::cluster::Traffic;
use protocol::store::{Answer, Priority, Refusal};
use protocol::{At, Boot, GroupId, Sabotage, sabotaged};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;
use vault::{Lsn, Vault};

use crate::Config;
use crate::appends::Appends;
use crate::arrivals::Arrivals;
use crate::book::{Book, Result};
use crate::meter::Clients;
use crate::pace::Pace;
use crate::read_leases::ReadLeases;
use crate::seats::{Member, Seats};
use crate::shares::Shares;
use crate::watches::Watches;

/// How many reads the disk is given at a time.
const DISK_READS: usize = 32;
/// The bytes of fragments that may be gathered at a time to decode for peers, and as much again for rescues.
/// Those that are on their way when a checkpoint begins can no longer yield to it.
pub(crate) const DECODING: usize = 4 << 20;

pub(crate) struct Server {
    pub(crate) host: Host,
    pub(crate) config: Config,
    pub(crate) boot: Boot,
    /// Locked before the vault.
    pub(crate) seats: Mutex<Seats>,
    pub(crate) vault: Vault,
    /// Locked after the vault.
    pub(crate) arrivals: Mutex<Arrivals>,
    /// Locked after the vault.
    pub(crate) leases: Mutex<ReadLeases>,
    /// Locked after the vault.
    pub(crate) watches: Mutex<Watches>,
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
    /// Wakes the chore that frees what was deleted or cut.
    pub(crate) garbage: Notify,
    /// Wakes the chore that compacts.
    pub(crate) untidy: Notify,
    /// Locked after the vault.
    pub(crate) appends: Mutex<Appends>,
    /// Wakes the chore that reclaims in crowded chunks.
    pub(crate) unreclaimed: Notify,
    /// When it last found that it had not been paused.
    pub(crate) awake: watch::Sender<Instant>,
    /// When it sent the last heartbeat whose orders it has obeyed.
    pub(crate) answered: Mutex<Option<Instant>>,
}

impl Server {
    pub(crate) fn new(host: &Host, config: Config, vault: Vault) -> Result<Self> {
        let options = client::Options { priority: Priority::Background, ..Default::default() };
        let seats = Seats::load(&vault.lock())?;
        config.meta.set_stamp(crate::book::stamp(&vault.lock())?);
        crate::book::descriptors(&vault.lock())?.iter().for_each(|group| config.meta.note_peers(group));
        Ok(Self {
            host: host.clone(),
            boot: Boot(host.random()),
            seats: Mutex::new(seats),
            vault,
            arrivals: Mutex::default(),
            leases: Mutex::new(ReadLeases::new(config.lease_horizon.clone())),
            watches: Mutex::new(Watches::new(config.lease_horizon.clone())),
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

    /// Checks the epoch and acts on the book in one step. Nobody may be told the result before it is
    /// [`Self::durable`].
    pub(crate) fn in_epoch<T>(
        &self,
        at: At,
        act: impl FnOnce(&mut Member, &mut Book) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut seats = self.seats.lock();
        self.act(seats.member_at(at)?, act)
    }

    /// Like [`Self::in_epoch`], for what holds in any epoch.
    pub(crate) fn in_group<T>(
        &self,
        group: GroupId,
        act: impl FnOnce(&mut Member, &mut Book) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut seats = self.seats.lock();
        self.act(seats.confirmed_member(group)?, act)
    }

    /// Waits until all that a step saw or did is on disk.
    pub(crate) async fn durable<T>(&self, seen: Seen<T>) -> Answer<T> {
        if !sabotaged(Sabotage::AckBeforeDisk) {
            self.vault.durable(seen.lsn).await.map_err(refusal)?;
        }
        Ok(seen.value)
    }

    fn act<T>(
        &self,
        member: &mut Member,
        act: impl FnOnce(&mut Member, &mut Book) -> Result<T>,
    ) -> Answer<Seen<T>> {
        let mut tables = self.vault.lock();
        let mut book = Book::new(&mut tables, member.tenure, member.group.epoch, &self.config.tuning);
        book.awaits_formers = member.awaits_formers();
        book.live_files = member.live_files;
        let value = act(member, &mut book);
        member.live_files = book.live_files;
        let effects = book.effects;
        member.wake(&effects);
        if let Some(arrival) = effects.arrival {
            self.arrivals.lock().note(arrival, member.standing, tables.lsn(), self.vault.on_disk());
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
        Ok(Seen { value: value.map_err(refusal)?, lsn: tables.lsn() })
    }
}

/// The result of a step, which may rest on changes that are not yet on disk.
pub(crate) struct Seen<T> {
    pub(crate) value: T,
    lsn: Lsn,
}

impl<T> Seen<T> {
    /// For a result that rests on no change after `lsn`.
    pub(crate) fn resting_on(self, lsn: Lsn) -> Self {
        Self { lsn, ..self }
    }
}

/// Any failure but a full disk stops the vault, and with it the server, which will rejoin.
pub(crate) fn refusal(error: vault::Error) -> Refusal {
    match error {
        vault::Error::Full => {
            tracing::debug!("no room for a fragment");
            Refusal::Full
        }
        vault::Error::Closed => Refusal::NotReady,
        error => {
            tracing::warn!(%error, "cannot use the records");
            Refusal::NotReady
        }
    }
}
