//! The file system as a library: what a mount, the benchmark and the simulator all call.
//!
//! Calls go by inode, as the kernel's do. Every answer is exact, even from the [`NameCache`]. A client acts as root, and
//! [`Client::as_user`] gives a view whose changes and opens the service judges as another user's.

mod attributes;
mod directory_locks;
mod immutable;
mod open;
mod paths;
mod places;
mod publishing;
mod recode;
mod tree;
mod truncate;

pub(crate) use attributes::Through;

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use host::{Host, Task};
use parking_lot::Mutex;
use protocol::mounts::JobLoad;
use protocol::namespace::{Answer, Attributes, Credentials, Inode, Place, Refusal, Request};
use protocol::position::SignedPosition;
use protocol::status::{GetSummary, Status};
use protocol::timelines::Reported;
use protocol::wire::Call;
use protocol::{ClientId, FileId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use transport::{ClusterKey, Credential};

pub use attributes::Stripes;
pub use open::Created;
pub use publishing::Publication;
pub use truncate::Movers;

use crate::session::{Session, SharedCalls, TruncateKey};
use crate::{Liveness, LockHolder, Measure, MetaLink, NameCache, Options, Paced, Result, Servers};

/// However many of its users want the cluster's status, a client asks no more often than this.
const SUMMARY_INTERVAL: Duration = Duration::from_millis(500);

/// A cheap handle on a file system. Its lease lasts for as long as any clone or open file does.
#[derive(Clone)]
pub struct Client(Arc<Shared>, Arc<Credentials>, Option<Arc<(Place, FileId)>>);

struct Shared {
    host: Host,
    /// The cluster key, and its id, with which it vouches for its guests.
    patron: Option<(ClusterKey, ClientId)>,
    meta: MetaLink,
    servers: Servers,
    session: Arc<Session>,
    keeper: Mutex<Option<Task>>,
    /// The file that stands for directories in locks, when it was last opened.
    lock_file: Mutex<Option<FileId>>,
    summaries: Paced<Result<Status>>,
    /// The opens that need a commit, by user and file.
    opens: SharedCalls<(u32, FileId), ()>,
    /// The opens that empty their files.
    emptying_opens: SharedCalls<TruncateKey, Attributes>,
    /// The measures of files that are not open here, by user and file. An open [`File`](crate::File) shares its own.
    measures: SharedCalls<(u32, FileId), Measure>,
    /// The last inode that was fetched of a file that has writers, and when it was asked for.
    last_written_inode: Mutex<Option<(Instant, Inode)>>,
}

impl Client {
    /// Finds the metadata service from the addresses of any nodes, and takes a lease.
    pub async fn connect(
        host: &Host,
        meta: &[String],
        credential: impl Into<Credential>,
        options: Options,
    ) -> Result<Self> {
        let credential = credential.into();
        let meta = MetaLink::new(host, meta.to_vec(), credential.clone())
            .with_deadline(Some(options.deadline))
            .read_only_if(options.read_only);
        let patron = credential.key().map(|key| (key, meta.identity().id()));
        let identity = options.mount.is_some().then(|| meta.identity().clone());
        let servers = Servers::of_mount(host, credential, options, identity);
        let session = Session::begin(&servers, meta.clone()).await?;
        servers.set_directory(meta.clone());
        let kept = session.clone();
        let keeper = Mutex::new(Some(host.spawn(async move { kept.keep().await })));
        Ok(Self(
            Arc::new(Shared {
                host: host.clone(),
                patron,
                meta,
                servers,
                session,
                keeper,
                lock_file: Mutex::default(),
                summaries: Paced::new(SUMMARY_INTERVAL),
                opens: SharedCalls::default(),
                emptying_opens: SharedCalls::default(),
                measures: SharedCalls::default(),
                last_written_inode: Mutex::default(),
            }),
            Arc::default(),
            None,
        ))
    }

    /// The same client, with the same lease and open files, acting for this user.
    pub fn as_user(&self, credentials: Credentials) -> Self {
        Self(self.0.clone(), Arc::new(credentials), None)
    }

    /// The same view, for a change that is to delete this directory at this place. It is refused if the directory is elsewhere.
    pub fn dooming(self, directory: Option<(Place, FileId)>) -> Self {
        Self(self.0, self.1, directory.map(Arc::new))
    }

    /// The user that this view acts for.
    pub fn credentials(&self) -> &Credentials {
        &self.1
    }

    /// Finishes sending buffered writes and to stragglers, then closes every file and releases every lock. A client that ends
    /// without this leaves them until its lease lapses.
    pub async fn shutdown(&self) {
        self.0.session.stop_buffering().await;
        futures::join!(self.0.servers.drain(), self.0.session.send_last_reads());
        self.0.keeper.lock().take();
        if let Err(error) = self.0.session.end().await {
            tracing::warn!(%error, "cannot give the lease back; it will lapse");
        }
    }

    /// Gives the client a way to tell that all its callers have stopped waiting at once, and says no from then on.
    pub fn watch_callers(&self, are_there: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.session.callers.get_or_init(|| Liveness::new(are_there));
    }

    /// Gives the client a way to wait until it has dropped the handle of every file whose last close has returned.
    pub fn watch_releases(&self, wait: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static) {
        self.0.session.releases.get_or_init(|| Box::new(wait));
    }

    /// Gives the client a way to kill a user's processes that keep a lost lock open, and so stop every user's changes. It returns
    /// false if it cannot.
    pub fn watch_lock_holders(
        &self,
        kill: impl Fn(LockHolder) -> BoxFuture<'static, bool> + Send + Sync + 'static,
    ) {
        self.0.session.kill_holder.get_or_init(|| Box::new(kill));
    }

    /// Gives a mount's client a way to learn what its jobs are doing, and which files they have closed. It asks each time that it renews its lease.
    pub fn watch_jobs(&self, report: impl Fn() -> (Vec<JobLoad>, Vec<Reported>) + Send + Sync + 'static) {
        self.0.session.report_jobs.get_or_init(|| Box::new(report));
    }

    /// Who it is, and whether it has been evicted.
    pub fn identity(&self) -> &crate::Identity {
        self.0.meta.identity()
    }

    /// The same caller, who also counts as gone once [all are](Self::watch_callers).
    pub fn while_watched(&self, caller: Liveness) -> Liveness {
        let callers = self.0.session.callers();
        caller.and(move || callers.is_alive())
    }

    /// The cluster's status, as any user may see it.
    pub async fn summary(&self) -> Result<Status> {
        self.0.summaries.get(async { Ok(self.meta().call(GetSummary).await?) }).await
    }

    /// Has what was written to this client's closed files counted in usage now, unless that takes long.
    pub async fn report_closes(&self) {
        self.0.session.report_closes().await;
    }

    /// The data path.
    pub fn servers(&self) -> &Servers {
        &self.0.servers
    }

    /// The link to the metadata service.
    pub fn meta(&self) -> &MetaLink {
        &self.0.meta
    }

    /// The machine on which its tasks run.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    pub(crate) fn patron(&self) -> Option<&(ClusterKey, ClientId)> {
        self.0.patron.as_ref()
    }

    /// Takes over a guest's [exposed positions](Servers::exposed_positions), for the next `fsync`. Forged ones are ignored.
    pub fn adopt_exposed(&self, positions: &[(protocol::ServerId, SignedPosition)]) {
        let (Some((key, _)), exposure) = (self.patron(), self.servers().exposure()) else { return };
        for &(server, signed) in positions {
            if signed == SignedPosition::new(server, signed.position, |context, it| key.mac(context, it)) {
                exposure.note_position(server, signed);
                exposure.note_exposed();
            }
        }
    }

    pub(crate) fn session(&self) -> &Arc<Session> {
        &self.0.session
    }

    /// The cache of names and attributes. It is off until it is [enabled](NameCache::enable).
    pub fn name_cache(&self) -> &NameCache {
        &self.0.session.name_cache
    }

    /// Puts a request to the service, as this view's user.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        call: impl Call<Request = Request, Reply = Answer<T>>,
    ) -> Result<T> {
        let locks_under = self.0.session.locks_under(self.1.uid);
        let caller = Credentials { locks_under, ..self.credentials().clone() };
        let answer = self.0.session.call_dooming(&caller, call.into(), self.2.as_deref()).await?;
        if matches!(answer, Err(Refusal::LockLost)) {
            self.0.session.note_stopped(self.1.uid);
        }
        Ok(answer?)
    }
}
