//! A running node: a directory, a port, a part in the metadata service, and for a storage server its store.

use std::sync::Arc;
use std::time::Duration;

use client::MetaLink;
use futures::future::OptionFuture;
use host::{Host, Task};
use meta::MetaService;
use protocol::ServerId;
use protocol::meta::Voter;
use tokio::sync::oneshot;
use tokio::time::sleep;
use transport::{Handler, Service};
use vault::Vault;

use crate::identity::Home;
use crate::keeper::{Door, Keeper};
use crate::{Config, Counters, Error, RECORDS, Role, VOTER};

/// The pause after the identity could not be written.
const RETRY: Duration = Duration::from_secs(2);

/// A running metadata node or storage server.
pub struct Daemon {
    id: ServerId,
    port: Task,
    meta: MetaService,
    /// Holds the directory, until it is told to stop.
    scribe: Task,
    stop_scribe: oneshot::Sender<()>,
    door: Arc<Door>,
    /// Only a storage server has one.
    keeper: Option<Keeper>,
}

impl Daemon {
    /// Starts a metadata node. With an empty directory, it waits to be formatted or taken into the running cluster.
    pub async fn metadata(host: &Host, config: Config) -> Result<Self, Error> {
        let home = Home::open(host, &config.dir, Role::Metadata).await?;
        let link = link(host, &config, &home);
        Self::start(host, config, home, link, None).await
    }

    /// Starts a storage server: a new one, if its directory is empty. Without a `domain` it is a domain by itself.
    pub async fn storage(host: &Host, config: Config, domain: Option<String>) -> Result<Self, Error> {
        let home = Home::open(host, &config.dir, Role::Storage).await?;
        let link = link(host, &config, &home);
        let store = store::Config {
            dir: config.dir.join(RECORDS),
            server: home.identity().server,
            address: config.advertise.clone(),
            domain: domain.clone(),
            key: config.key.clone(),
            meta: link.clone(),
            tuning: config.tuning.store.clone(),
        };
        let daemon = Self::start(host, config, home, link, domain).await?;
        // Only with the port its own may it register, for that displaces whoever had its address.
        match Keeper::start(host, store, daemon.door.clone()).await {
            Ok(keeper) => Ok(Self { keeper: Some(keeper), ..daemon }),
            Err(error) => {
                daemon.stop().await;
                Err(Error::Store(error))
            }
        }
    }

    /// Starts all but the store.
    async fn start(
        host: &Host,
        config: Config,
        home: Home,
        link: MetaLink,
        domain: Option<String>,
    ) -> Result<Self, Error> {
        let (id, role) = (home.identity().server, home.identity().role);
        let server = (role == Role::Storage).then_some(id);
        let meta = start_meta(host, &config, link.clone(), server, domain).await?;
        let door = Arc::new(Door::default());
        let store = server.map(|_| (Service::Store, door.clone() as Arc<dyn Handler>));
        let services = store.into_iter().chain(meta.handlers()).collect();
        let port = match transport::serve(host, &config.listen, config.key, services).await {
            Ok(port) => port,
            Err(error) => {
                meta.stop().await;
                return Err(Error::Listen { address: config.listen, error });
            }
        };
        tracing::info!(%id, "{role} listening on {}", config.listen);
        let (stop_scribe, stop) = oneshot::channel();
        let scribe = host.spawn(remember_voters(home, link, stop));
        Ok(Self { id, port, meta, scribe, stop_scribe, door, keeper: None })
    }

    /// Which node it is.
    pub fn id(&self) -> ServerId {
        self.id
    }

    /// A way to read its counters.
    pub fn meter(&self) -> impl Fn() -> Counters + Send + Sync + use<> {
        let (requests, door) = (self.meta.requests(), self.door.clone());
        move || Counters { requests: requests(), store: door.meter.lock().read() }
    }

    /// Resolves if the node cannot go on. A failing disk is no such case: it is tried again.
    pub async fn failed(&mut self) -> Error {
        self.meta.failed().await.into()
    }

    /// Stops cleanly, and releases the port and the directory.
    pub async fn stop(self) {
        let stop_serving = async {
            self.meta.stop().await;
            drop((self.port, self.stop_scribe));
            self.scribe.await;
        };
        tokio::join!(biased; stop_serving, OptionFuture::from(self.keeper.map(Keeper::stop)));
    }
}

/// A link that starts from the addresses that were given, and the voters that were last seen.
fn link(host: &Host, config: &Config, home: &Home) -> MetaLink {
    let link = MetaLink::new(host, config.meta.clone(), config.key.clone());
    if let Some(directory) = home.identity().directory.clone() {
        link.adopt(directory);
    }
    link
}

async fn start_meta(
    host: &Host,
    config: &Config,
    link: MetaLink,
    server: Option<ServerId>,
    domain: Option<String>,
) -> Result<MetaService, Error> {
    // The voter opens in the background, where a refusal would only be logged.
    let dir = config.dir.join(VOTER);
    if let Some(found) = Vault::newer_format(host, &dir).await {
        return Err(Error::NewerFormat { dir, found });
    }
    let meta = meta::Config {
        dir,
        node: Voter { address: config.advertise.clone(), server },
        domain,
        seeds: config.meta.clone(),
        key: config.key.clone(),
        link,
        voter: config.tuning.voter.clone(),
        cluster: config.tuning.cluster.clone(),
    };
    Ok(MetaService::start(host, meta))
}

/// Keeps the directory on disk, so that after a restart the node can do without the addresses it was given.
async fn remember_voters(mut home: Home, link: MetaLink, mut stop: oneshot::Receiver<()>) {
    let mut directory = link.directory();
    loop {
        let latest = directory.borrow_and_update().clone();
        let written = home.remember(latest).await;
        if let Err(error) = &written {
            tracing::warn!(%error, "cannot write the node's identity");
        }
        tokio::select! {
            biased;
            _ = directory.changed() => {}
            _ = &mut stop => return,
            () = sleep(RETRY), if written.is_err() => {}
        }
    }
}
