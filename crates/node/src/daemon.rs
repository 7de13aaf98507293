//! What both kinds of node are made of: a directory, a port, and a part in the metadata service.

use std::sync::Arc;
use std::time::Duration;

use client::MetaLink;
use host::{Host, Task};
use meta::MetaService;
use protocol::meta::Voter;
use tokio::sync::oneshot;
use tokio::time::sleep;
use transport::{Handler, Service};
use vault::Vault;

use crate::identity::Home;
use crate::keeper::Door;
use crate::{Config, Counters, Error, Role};

/// The pause after the identity could not be written.
const RETRY: Duration = Duration::from_secs(2);

pub(crate) struct Daemon {
    port: Task,
    meta: MetaService,
    /// Holds the directory, until it is told to stop.
    scribe: Task,
    stop_scribe: oneshot::Sender<()>,
}

/// A link that starts from the addresses that were given, and the voters that were last seen.
pub(crate) fn link(host: &Host, config: &Config, home: &Home) -> MetaLink {
    let link = MetaLink::new(host, config.meta.clone(), config.key.clone());
    if let Some(directory) = home.identity().directory.clone() {
        link.adopt(directory);
    }
    link
}

impl Daemon {
    pub async fn start(
        host: &Host,
        config: Config,
        home: Home,
        link: MetaLink,
        domain: Option<String>,
        mut services: Vec<(Service, Arc<dyn Handler>)>,
    ) -> Result<Self, Error> {
        // The voter opens in the background, where a refusal would only be logged.
        let dir = config.dir.join("voter");
        if let Some(found) = Vault::newer_format(host, &dir).await {
            return Err(Error::NewerFormat { dir, found });
        }
        let identity = home.identity();
        let server = (identity.role == Role::Storage).then_some(identity.server);
        let meta = meta::Config {
            dir,
            node: Voter { address: config.advertise, server },
            domain,
            seeds: config.meta,
            key: config.key.clone(),
            link: link.clone(),
            voter: config.tuning.voter,
            cluster: config.tuning.cluster,
        };
        let meta = MetaService::start(host, meta);
        services.extend(meta.handlers());
        let port = match transport::serve(host, &config.listen, config.key, services).await {
            Ok(port) => port,
            Err(error) => {
                meta.stop().await;
                return Err(Error::Listen { address: config.listen, error });
            }
        };
        tracing::info!(id = %identity.server, "{} listening on {}", identity.role, config.listen);
        let (stop_scribe, stop) = oneshot::channel();
        Ok(Self { port, meta, scribe: host.spawn(remember_voters(home, link, stop)), stop_scribe })
    }

    pub fn meter(&self, door: Arc<Door>) -> impl Fn() -> Counters + Send + Sync + use<> {
        let requests = self.meta.requests();
        move || Counters { requests: requests(), store: door.meter.lock().read() }
    }

    pub async fn failed(&mut self) -> Error {
        self.meta.failed().await.into()
    }

    pub async fn stop(self) {
        self.meta.stop().await;
        drop((self.port, self.stop_scribe));
        self.scribe.await;
    }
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
