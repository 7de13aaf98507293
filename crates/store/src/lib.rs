//! The storage server.
//!
//! It has a seat in each of several groups, and keeps a `shard` for each: the records and facts that it
//! knows. `rpc` answers requests from those shards, and `membership` says which epoch each is in. Requests
//! from users' processes pass through `guests` first. `shares` divides the server's time among users, and
//! `unfinished` bounds the records that each may leave unmarked. `watches` holds writes back while a client has read
//! ahead, and `position` counts how far the disk has got. Everything else is one of the `workers`, by which the
//! members of a group keep one another whole.
//!
//! A request checks the epoch and changes the shard under one lock, and is answered only when all that it
//! saw or did is on disk.

mod appends;
mod arrivals;
mod bulk;
mod bulk_checks;
mod chased;
mod claims;
mod commit_queue;
mod decoding;
mod extents;
mod fragments;
mod frontiers;
mod guests;
mod intents;
mod leases;
mod mark_queue;
mod membership;
mod narrow_room;
mod position;
mod promises;
mod qos;
mod quiesced;
mod record_lists;
mod revoked;
mod rpc;
mod screening;
mod server;
mod settlement;
mod shard;
mod stamps;
mod tunnels;
pub mod upgrade;
mod workers;
mod write;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use engine::Engine;
pub use engine::Error;
use host::{Host, Task};
use link::MetaLink;
use protocol::meta::AddressError;
use protocol::{ProcessId, ServerId};
use tokio::sync::watch;
use transport::{ClusterKey, Endpoint};

pub use leases::watches::LeaseHorizon;
pub use qos::meter::Meter;
use server::Server;

/// Who a storage server is, and where.
#[derive(Clone)]
pub struct Config {
    /// The directory of its records.
    pub dir: PathBuf,
    /// Its name.
    pub server: ServerId,
    /// Where others reach it.
    pub address: String,
    /// Its failure domain.
    pub domain: String,
    /// The process that it runs in.
    pub process: ProcessId,
    /// Shared by every store that this process opens on the directory.
    pub lease_horizon: LeaseHorizon,
    /// Which build it is.
    pub build: String,
    /// Where it reports that the metadata service has refused its address. It then tries again.
    pub refusals: watch::Sender<Option<AddressError>>,
    /// The cluster key.
    pub key: ClusterKey,
    /// The metadata service.
    pub meta: MetaLink,
    /// How it behaves.
    pub tuning: Tuning,
}

/// Sizes and times. The defaults suit a real cluster.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Those of its disk.
    pub engine: engine::Options,
    /// How long a record may stay incomplete, with no reader waiting, before its writer is fenced.
    pub settle_after: Duration,
    /// How long a wasteful chunk must be left alone before it is compacted.
    pub compact_after: Duration,
    /// A chunk that wastes fewer bytes than this, over its whole group, is not worth compacting.
    pub compact_slack: u64,
    /// Once the chunks that it compacts waste this many bytes, their writers wait for it. Only those count that take several
    /// times what they need.
    pub bloat_budget: u64,
    /// The most records of about one size in the answer to one lookup.
    pub lookup_limit: usize,
    /// With more unmarked records than this in a chunk, or of one user in a group, further writes must wait. With more
    /// in a chunk, or in the answer about a size, a member also answers no reader until they are decided.
    pub pile_limit: usize,
    /// The most records that one write, mark or vote looks at. What that leaves is reclaimed in the background.
    pub scan_limit: usize,
    /// Whether it serves guests.
    pub takes_capabilities: bool,
    /// Whether it relays for callers that have no route to another node. Tests turn it off to keep two nodes apart.
    pub relays: bool,
    /// Whether this machine is never frozen with its clocks stopped. If it may be, its readers must hear more members.
    pub trusts_clock: bool,
    /// The most entries in one page of the header log.
    pub page_limit: usize,
    /// The fewest bytes a second that the scrubber reads.
    pub scrub_rate: u64,
    /// It reads faster if a pass would otherwise take longer than this.
    pub scrub_period: Duration,
    /// Before each pass the scrubber rests for this long.
    pub scrub_rest: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            engine: engine::Options {
                commits_in_place: true,
                end_marker_delay: Duration::from_millis(50),
                ..engine::Options::default()
            },
            settle_after: Duration::from_secs(15),
            compact_after: Duration::from_secs(5),
            compact_slack: 256 << 10,
            bloat_budget: 64 << 20,
            lookup_limit: 2048,
            pile_limit: 16_384,
            scan_limit: 256,
            takes_capabilities: true,
            relays: true,
            trusts_clock: false,
            page_limit: 1024,
            scrub_rate: 4 << 20,
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            scrub_rest: Duration::from_secs(30),
        }
    }
}

/// How long a server that cannot open without the service's word waits for it, at each attempt.
const STATUS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// A running storage server. Dropping it without [`Store::close`] is like a crash.
pub struct Store {
    server: Arc<Server>,
    _workers: [Task; 13],
}

impl Store {
    /// Opens the records, and starts to register. Records that cannot be trusted are refused, and left as they are.
    pub async fn open(host: &Host, config: Config) -> Result<Self, Error> {
        let engine = open_engine(host, &config).await?;
        let loaded = record_any_loss(&engine).await.and_then(|()| Server::new(host, config, engine.clone()));
        if loaded.is_err() {
            close(&engine).await;
        }
        let server = Arc::new(loaded?);
        Ok(Self { _workers: workers::start_for_server(&server), server })
    }

    /// Answers the requests of clients and peers.
    pub fn handler(&self) -> Arc<dyn Endpoint> {
        self.server.clone()
    }

    /// A way to read its counters.
    pub fn meter(&self) -> Meter {
        Meter(Arc::downgrade(&self.server))
    }

    /// Resolves when its disk fails or is found corrupt. It must then be closed, and opened again.
    pub async fn failed(&self) -> Error {
        self.server.engine.failed().await
    }

    /// Stops, and releases the directory.
    pub async fn close(self) {
        self.server.apply_queued_marks();
        let engine = self.server.engine.clone();
        drop(self);
        close(&engine).await;
    }
}

/// The addresses of the servers that a stopped server has shared a group with, from its records.
pub fn peers(tables: &engine::Tables) -> Result<Vec<String>, Error> {
    Ok(shard::descriptors(tables)?
        .into_iter()
        .flat_map(|group| group.members)
        .map(|member| member.address)
        .collect())
}

/// A directory that was copied without its anchor may be old, or may be all that is left of a cluster that has moved. To distrust
/// it is final, so that is done only if the cluster serves without it. Otherwise it waits for its anchor.
async fn open_engine(host: &Host, config: &Config) -> Result<Engine, Error> {
    let opened = Engine::salvage(host, &config.dir, config.tuning.engine.clone()).await;
    if let Err(Error::OldCopy(engine::OldCopy::Unanchored)) = opened
        && let Ok(status) =
            config.meta.with_deadline(Some(STATUS_TIMEOUT)).call(protocol::cluster::GetStatus).await
        && status.health != protocol::status::Health::Unavailable
    {
        return Engine::salvage_unanchored(host, &config.dir, config.tuning.engine.clone()).await;
    }
    opened
}

/// A server that has lost changes still serves the fragments that it has, but must not deny those that it lacks.
async fn record_any_loss(engine: &Engine) -> Result<(), Error> {
    if engine.is_incomplete().await? {
        tracing::warn!("this disk lacks acknowledged writes; rejoining every group as a blank member");
        shard::distrust_all(&mut engine.lock())?;
        engine.accept_loss().await?;
    }
    Ok(())
}

async fn close(engine: &Engine) {
    if let Err(error) = engine.close().await {
        tracing::debug!(%error, "the records were not closed cleanly");
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.server.seats.lock().stop();
        commit_queue::close(&self.server);
    }
}
