//! Watches a voter's disk. A leader whose disk hangs goes on sending heartbeats, so Raft would never replace it,
//! while its engine fills with what it cannot write and then takes no more.

use std::convert::Infallible;
use std::time::Duration;

use cue::Cue;
use engine::Engine;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Leadership;

/// How often the engine's syncs are timed. An idle engine has nothing to sync, so that costs no I/O.
const EVERY: Duration = Duration::from_secs(1);
/// A sync that takes this long is a stumble, as is one that fails.
const SLOW: Duration = Duration::from_secs(2);
/// How long a stumble is held against a disk.
const CONVALESCENCE: Duration = Duration::from_secs(30);

/// When a disk last stumbled.
#[derive(Default)]
pub(crate) struct DiskWatchdog(Mutex<Option<Instant>>);

impl DiskWatchdog {
    pub fn is_sound(&self) -> bool {
        self.0.lock().is_none_or(|stumbled| stumbled.elapsed() > CONVALESCENCE)
    }

    pub fn stumble(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Gives up the lead while this voter's disk is slow or hung, and another's is not.
    pub async fn watch(&self, engine: &Engine, tenure: &watch::Sender<Option<Leadership>>) -> Infallible {
        tokio::select! {
            biased;
            never = engine.watch_disk() => never,
            never = self.watch_syncs(engine, tenure) => never,
            never = self.watch_for_hangs(engine, tenure) => never,
        }
    }

    /// A voter whose disk hangs answers no other, so any voter that answers is a better leader.
    async fn watch_for_hangs(
        &self,
        engine: &Engine,
        tenure: &watch::Sender<Option<Leadership>>,
    ) -> Infallible {
        loop {
            sleep(EVERY).await;
            if engine.is_hung() {
                self.stumble();
                let tenure = tenure.borrow().clone();
                if let Some((heir, tenure)) = tenure.and_then(|tenure| Some((tenure.heir()?, tenure))) {
                    tracing::warn!(address = heir.node.address, "the disk hangs: handing over the lead");
                    tenure.hand_over(heir.id).await;
                }
            }
        }
    }

    async fn watch_syncs(&self, engine: &Engine, tenure: &watch::Sender<Option<Leadership>>) -> Infallible {
        loop {
            sleep(EVERY).await;
            let lsn = engine.lock().lsn();
            while timeout(SLOW, engine.durable(lsn)).await.is_err() {
                self.stumble();
                let tenure = tenure.borrow().clone();
                if let Some(tenure) = tenure {
                    step_aside(&tenure).await;
                }
            }
        }
    }
}

/// If every disk is slow, another leader would do no better.
async fn step_aside(tenure: &Leadership) {
    let own_lag = tenure.members().iter().find(|member| member.leads).and_then(|member| member.lag);
    if let Some(heir) =
        tenure.heir().filter(|heir| heir.lag.zip(own_lag).is_some_and(|(its, own)| its * 2 < own))
    {
        tracing::warn!(
            rare = Cue::SlowLeader.text(),
            address = heir.node.address,
            "the disk is slow: handing over the lead"
        );
        tenure.hand_over(heir.id).await;
    }
}
