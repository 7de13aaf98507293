//! Finds another way to a node that this one cannot reach, and notices when the direct way is back.
//!
//! A caller cannot tell a dead node from a dead route by itself. A handshake through a [relay](crate::relay) can: if
//! that succeeds while the direct way stays silent, the route is at fault.

use std::time::Duration;

use cue::Cue;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::dialer::{Channel, Dialer};
use crate::relay;
use crate::silence::TICK;

/// One round of a search tries a few relays, which may be out of reach too. A round that finds no way takes its whole time.
const RELAYS_PER_ROUND: usize = 3;
const ROUND: Duration = TICK.saturating_mul(2);

/// A connection that is ready for calls.
pub(super) enum Route {
    Direct(Channel),
    Relayed(Channel),
}

impl Dialer {
    /// A new connection, if some relay shows that the target is alive. It is a direct one if that works and is trusted,
    /// as when the target has just restarted.
    pub(super) async fn find_detour(&self, trusts_direct: bool) -> Option<Route> {
        let began = Instant::now();
        let tunnel = timeout(ROUND, self.first_tunnel(&self.choose_relays())).await.ok()?;
        // On a congested link every handshake is slow, and the quickest of several tunnels would often win a fair race.
        if trusts_direct && let Ok(Ok(direct)) = timeout(ROUND + began.elapsed() * 3, self.dial()).await {
            return Some(Route::Direct(direct));
        }
        tracing::warn!(
            rare = Cue::Relayed.text(),
            address = self.address,
            "no route to a node; going through a storage server"
        );
        Some(Route::Relayed(tunnel))
    }

    /// Tries the direct way until it connects.
    pub(super) async fn await_direct(&self) -> Channel {
        loop {
            sleep(ROUND).await;
            if let Ok(direct) = self.dial().await {
                tracing::info!(address = self.address, "the route to a node is back");
                return direct;
            }
        }
    }

    /// At random, so that a thousand callers spread their traffic over all the servers.
    fn choose_relays(&self) -> Vec<String> {
        let mut known = self.relays.as_ref().map(|list| list()).unwrap_or_default();
        known.retain(|relay| *relay != self.address);
        let draw = || Some(known.swap_remove((self.host.random() as usize).checked_rem(known.len())?));
        std::iter::from_fn(draw).take(RELAYS_PER_ROUND).collect()
    }

    /// Never returns if all fail.
    async fn first_tunnel(&self, relays: &[String]) -> Channel {
        let mut attempts = FuturesUnordered::new();
        for relay in relays {
            attempts.push(async move {
                self.introduce(relay::open(&self.host, relay, &self.address, &self.credential).await?).await
            });
        }
        while let Some(attempt) = attempts.next().await {
            match attempt {
                Ok(tunnel) => return tunnel,
                Err(refusal) => tracing::trace!(address = self.address, %refusal, "no way through a relay"),
            }
        }
        std::future::pending().await
    }
}
