//! A running node: a directory, a port, a part in the metadata service, and for a storage server its store.

use std::sync::{Arc, Weak};
use std::time::Duration;

use client::MetaLink;
use engine::upgrade::Progress;
use futures::future::OptionFuture;
use host::{Disk, Host, Task};
use meta::MetaService;
use protocol::ServerId;
use protocol::meta::{AddressError, Process, Voter};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;
use transport::{Endpoint, Service};

use crate::anchors::AnchorFolder;
use crate::folders::Folders;
use crate::identity::{Home, note_refusal};
use crate::own_runtime::handle_on;
use crate::supervisor::{Keeper, StoreHandler};
use crate::upgrade::{self, Outdated};
use crate::{Config, Counters, Error, RECORDS, Role, VOTER, faults};

/// The pause after the identity could not be written.
const RETRY: Duration = Duration::from_secs(2);

/// A running metadata node or storage server.
pub struct Daemon {
    link: MetaLink,
    id: ServerId,
    port: Task,
    meta: MetaService,
    /// Holds the directory, until it is told to stop.
    scribe: Task,
    stop_scribe: oneshot::Sender<()>,
    door: Arc<StoreHandler>,
    _fault_reports: Task,
    folders: Arc<Folders>,
    displaced: Task<Error>,
    /// Only a storage server has one.
    keeper: Option<Keeper>,
    /// Ends if the metadata service finds that this is a copy.
    duplicated: Task<Error>,
}

impl Daemon {
    /// Starts a metadata node. With an empty directory, it waits to be formatted or taken into the running cluster.
    pub async fn metadata(host: &Host, mut config: Config) -> Result<Self, Error> {
        let mut home = Home::open(host, &config.dir, Role::Metadata).await?;
        Box::pin(crate::recovery::check_first_start(host, &config, &mut home)).await?;
        let link = link(host, &config, &home);
        let domain = host_of(&config.advertise);
        let migrations = upgrade::enable(&mut config.tuning);
        let anchors = AnchorFolder::enable(host, &mut config, home.identity().server).await;
        Self::start(host, config, (home, anchors), link, domain, watch::channel(None).1, migrations).await
    }

    /// Starts a storage server: a new one, if its directory is empty. Without a `domain`, its failure domain is the
    /// host that it advertises.
    pub async fn storage(host: &Host, config: Config, domain: Option<String>) -> Result<Self, Error> {
        let mut home = Home::open(host, &config.dir, Role::Storage).await?;
        Box::pin(crate::recovery::check_first_start(host, &config, &mut home)).await?;
        let link = link(host, &config, &home);
        let domain = domain.unwrap_or_else(|| host_of(&config.advertise));
        let (refusals, refused) = watch::channel(None);
        let mut config = config;
        let migrations = upgrade::enable(&mut config.tuning);
        let anchors = AnchorFolder::enable(host, &mut config, home.identity().server).await;
        let store = store::Config {
            dir: config.dir.join(RECORDS),
            server: home.identity().server,
            address: config.advertise.clone(),
            domain: domain.clone(),
            process: home.process().id,
            build: config.build.clone(),
            lease_horizon: store::LeaseHorizon::after_start(),
            refusals,
            key: config.key.clone(),
            meta: link.clone(),
            tuning: config.tuning.store.clone(),
        };
        let daemon = Self::start(host, config, (home, anchors), link, domain, refused, migrations).await?;
        // Only with the port its own may it register, for that displaces whoever had its address.
        match Keeper::start(&daemon.folders.host(host), store, daemon.door.clone()).await {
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
        (home, anchors): (Home, AnchorFolder),
        link: MetaLink,
        domain: String,
        refused: watch::Receiver<Option<AddressError>>,
        migrations: watch::Receiver<Progress>,
    ) -> Result<Self, Error> {
        let (id, role) = (home.identity().server, home.identity().role);
        // The voter and the store open later, by when the node would have changed its directory.
        let outdated = Outdated::find(host, &config, role).await?;
        let previous = home.identity().address.as_ref().unwrap_or(&config.advertise);
        if let Err(error) = meta::check_vacant(host, &config.key, id, &config.advertise, previous).await {
            return Err(note_refusal(host, home.disk(), error).await);
        }
        let folders = Folders::new(&config.dir, home.disk(), id, link.directory());
        let host = &folders.host(host);
        outdated.check(host).await?;
        let server = (role == Role::Storage).then_some(id);
        let voter_host = server.and_then(|_| host.with_own_runtime("voter"));
        let meta = start_meta(
            voter_host.as_ref().unwrap_or(host),
            &config,
            link.clone(),
            server,
            domain,
            home.process(),
        )
        .await?;
        let door = Arc::new(StoreHandler::default());
        let store = server.map(|_| (Service::Store, door.clone() as Arc<dyn Endpoint>));
        let handlers = meta.handlers().into_iter().map(|(service, handler)| match &voter_host {
            Some(host) => (service, handle_on(host, handler) as Arc<dyn Endpoint>),
            None => (service, handler as _),
        });
        let services = store.into_iter().chain(handlers).collect();
        let port = match transport::serve(host, &config.listen, config.key, services).await {
            Ok(port) => port,
            Err(error) => {
                meta.stop().await;
                return Err(Error::Listen { address: config.listen, error });
            }
        };
        tracing::info!(%id, "{role} listening on {}", config.listen);
        let faults = [door.fault.subscribe(), meta.voter_fault(), folders.backups_fault.subscribe()];
        let folder_warnings = folders.warnings();
        let warnings = move || anchors.warning().into_iter().chain(folder_warnings()).collect();
        let (address, dir) = (config.advertise.clone(), config.dir);
        let _fault_reports =
            host.spawn(faults::report(link.clone(), address, dir, faults, migrations, warnings));
        let displaced = host.spawn(Folders::watch(Arc::downgrade(&folders), host.clone()));
        let duplicated = host.spawn(await_duplicate(host.clone(), Arc::downgrade(&home.disk()), refused));
        let (stop_scribe, stop) = oneshot::channel();
        let scribe = host.spawn(remember_voters(home, config.advertise, link.clone(), stop));
        Ok(Self {
            link,
            id,
            port,
            meta,
            scribe,
            stop_scribe,
            door,
            _fault_reports,
            folders,
            displaced,
            keeper: None,
            duplicated,
        })
    }

    /// Which node it is.
    pub fn id(&self) -> ServerId {
        self.id
    }

    /// Its own link to the metadata service.
    pub fn meta_link(&self) -> &MetaLink {
        &self.link
    }

    /// A way to read its counters.
    pub fn meter(&self) -> impl Fn() -> Counters + Send + Sync + use<> {
        let (requests, door) = (self.meta.requests(), self.door.clone());
        move || Counters { requests: requests(), store: door.meter.lock().read() }
    }

    /// Resolves if the node cannot go on. A failing disk is no such case: it is tried again.
    pub async fn failed(&mut self) -> Error {
        tokio::select! {
            biased;
            error = self.meta.failed() => error.into(),
            error = &mut self.displaced => error,
            error = &mut self.duplicated => error,
        }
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

/// Resolves when the metadata service finds another process with this node's directory. This one must then stop,
/// or it would take over as soon as the other restarted. Any other refusal may pass, as when DNS catches up.
async fn await_duplicate(
    host: Host,
    disk: Weak<dyn Disk>,
    mut refused: watch::Receiver<Option<AddressError>>,
) -> Error {
    while refused.changed().await.is_ok()
        && let Some(disk) = disk.upgrade()
    {
        let Some(error) = refused.borrow_and_update().clone() else { continue };
        if matches!(error, AddressError::Copy { .. }) {
            return note_refusal(&host, disk, error).await;
        }
        tracing::error!("this storage server was refused, and will try again: {error}");
    }
    std::future::pending().await
}

/// The `HOST` of `HOST:PORT`.
fn host_of(address: &str) -> String {
    address.rsplit_once(':').map_or(address, |(host, _port)| host).to_ascii_lowercase()
}

/// A link that starts from the addresses that were given, and the voters that were last seen.
fn link(host: &Host, config: &Config, home: &Home) -> MetaLink {
    let link = MetaLink::new(host, config.meta.clone(), config.key.clone());
    link.led_since().send_replace(home.led_since);
    if let Some(directory) = home.identity().directory.clone() {
        link.adopt(directory);
    }
    if let Some(protocol::meta::Edition { cluster, recovery, era, version }) = home.recovered {
        let server = (home.identity().role == Role::Storage).then_some(home.identity().server);
        let voters = vec![Voter { address: config.advertise.clone(), server }];
        link.adopt(protocol::meta::Directory { cluster, recovery, era, version, voters });
    }
    link
}

async fn start_meta(
    host: &Host,
    config: &Config,
    link: MetaLink,
    server: Option<ServerId>,
    domain: String,
    process: Process,
) -> Result<MetaService, Error> {
    let dir = config.dir.join(VOTER);
    let meta = meta::Config {
        dir,
        backups: config.dir.join(crate::BACKUPS),
        node: Voter { address: config.advertise.clone(), server },
        domain,
        process,
        build: config.build.clone(),
        seeds: config.meta.clone(),
        key: config.key.clone(),
        link,
        voter: config.tuning.voter.clone(),
        cluster: config.tuning.cluster.clone(),
    };
    Ok(MetaService::start(host, meta))
}

/// Keeps the directory on disk, so that after a restart the node can do without the addresses it was given.
async fn remember_voters(mut home: Home, address: String, link: MetaLink, mut stop: oneshot::Receiver<()>) {
    let (mut directory, mut led_since) = (link.directory(), link.led_since().subscribe());
    loop {
        let (latest, since) = (directory.borrow_and_update().clone(), *led_since.borrow_and_update());
        let written = home.remember(&address, latest).await.and(home.remember_leader(since).await);
        if let Err(error) = &written {
            tracing::warn!(%error, "cannot write the node's identity");
        }
        tokio::select! {
            biased;
            _ = directory.changed() => {}
            _ = led_since.changed() => {}
            _ = &mut stop => return,
            () = sleep(RETRY), if written.is_err() => {}
        }
    }
}
