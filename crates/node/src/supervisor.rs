//! Keeps a store open behind the node's port. One that fails is closed, and opened again after a pause: it
//! then joins its groups afresh, as after a restart.

use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use host::{Host, Task};
use parking_lot::Mutex;
use protocol::cluster::Starting;
use protocol::store::Refusal;
use protocol::wire;
use store::Store;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use transport::{Caller, Endpoint, Limit, Message, Responder, TunnelPermit};

/// The least and the greatest pause before a store is opened again.
const BACK_OFF: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(15));

/// Passes requests to the store that is open.
#[derive(Default)]
pub(crate) struct StoreHandler {
    handler: Mutex<Option<Arc<dyn Endpoint>>>,
    pub meter: Mutex<store::Meter>,
    /// Why there is none.
    pub fault: watch::Sender<Option<String>>,
}

impl Endpoint for StoreHandler {
    fn receive(self: Arc<Self>, request: Message, responder: Responder) {
        let store = self.handler.lock().clone();
        match store {
            Some(store) => store.receive(request, responder),
            None => responder.send(Message::new(wire::encode(&Err::<(), _>(Refusal::NotReady)))),
        }
    }

    fn permit_tunnel(&self, caller: &Caller, target: &str) -> Option<Arc<dyn TunnelPermit>> {
        let store = self.handler.lock().clone();
        store?.permit_tunnel(caller, target)
    }

    fn over_limit(&self, user: u32, limit: Limit) {
        let store = self.handler.lock().clone();
        store.inspect(|store| store.over_limit(user, limit));
    }
}

pub(crate) struct Keeper {
    task: Task,
    stop: watch::Sender<()>,
    _announcer: Task,
}

impl Keeper {
    /// Opens the store and keeps it open. It fails only for what trying again cannot mend.
    pub async fn start(
        host: &Host,
        config: store::Config,
        door: Arc<StoreHandler>,
    ) -> Result<Self, store::Error> {
        let (is_opening, opening) = watch::channel(());
        let announcer = host.spawn(announce_start(config.clone(), opening));
        let first = Store::open(host, config.clone()).await;
        drop(is_opening);
        if let Err(error @ (store::Error::InUse(_) | store::Error::OtherFormat { .. })) = first {
            return Err(error);
        }
        let (stop, stopping) = watch::channel(());
        Ok(Self {
            task: host.spawn(keep(host.clone(), config, door, first, stopping)),
            stop,
            _announcer: announcer,
        })
    }

    pub async fn stop(self) {
        drop(self.stop);
        self.task.await;
    }
}

/// Has the leader wait for this server, until `opening` closes. A store that fails and opens again is not announced.
async fn announce_start(config: store::Config, mut opening: watch::Receiver<()>) {
    loop {
        if let Err(error) =
            config.meta.call(Starting { server: config.server, process: config.process }).await
        {
            tracing::debug!(%error, "cannot announce this server's start");
        }
        if timeout(Starting::EVERY, opening.changed()).await.is_ok() {
            return;
        }
    }
}

async fn keep(
    host: Host,
    config: store::Config,
    door: Arc<StoreHandler>,
    first: Result<Store, store::Error>,
    mut stop: watch::Receiver<()>,
) {
    let (mut opened, mut pause) = (first, BACK_OFF.0);
    loop {
        let began = Instant::now();
        let failure = match opened {
            Ok(store) => serve(store, &door, &mut stop).await,
            Err(error) => {
                if matches!(error, store::Error::Corrupt(_) | store::Error::Unreadable(_)) {
                    tracing::debug!(rare = Cue::RecordsRefused.text());
                }
                Some(error)
            }
        };
        let Some(error) = failure else { return };
        door.fault.send_replace(Some(error.to_string()));
        pause = if began.elapsed() > BACK_OFF.1 { BACK_OFF.0 } else { BACK_OFF.1.min(pause * 2) };
        tracing::error!(dir = %config.dir.display(), "the store failed, and will open again in {pause:?}: {error}");
        if timeout(pause, stop.changed()).await.is_ok() {
            return;
        }
        tracing::debug!(rare = Cue::StoreReopened.text());
        opened = Store::open(&host, config.clone()).await;
    }
}

/// Serves until the store fails or the node stops, and closes it.
async fn serve(store: Store, door: &StoreHandler, stop: &mut watch::Receiver<()>) -> Option<store::Error> {
    *door.handler.lock() = Some(store.handler());
    *door.meter.lock() = store.meter();
    door.fault.send_replace(None);
    let failure = tokio::select! {
        biased;
        _ = stop.changed() => None,
        error = store.failed() => Some(error),
    };
    *door.handler.lock() = None;
    store.close().await;
    failure
}
