//! Finds another way to a node that this one cannot reach, and notices when the direct way is back.
//!
//! A caller cannot tell a dead node from a dead route by itself. A handshake through a [relay](crate::relay) can: if
//! that succeeds while the direct way stays silent, the route is at fault.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use cue::Cue;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::DialPriority;
use tokio::time::{Instant, sleep, timeout};

use super::dialer::{Channel, Dialer};
use crate::handshake::Refusal;
use crate::silence::{PATIENCE, TICK};
use crate::{Service, relay};

/// One round of a search tries a few relays, which may be out of reach too. A round that finds no way takes its whole time.
const RELAYS_PER_ROUND: usize = 3;
const ROUND: Duration = TICK.saturating_mul(2);
/// A round's relays are dialled this far apart, so that one is enough if it works.
const RELAY_STAGGER: Duration = Duration::from_millis(150);
/// A target that is slow to shake hands is overloaded or has been paused, and its old connection is probably only late as well. So
/// that connection gets this many times as long as the handshake took, up to a round, before its calls are failed and sent again.
const GRACE_PER_HANDSHAKE_TIME: u32 = 4;

/// One round of a search, whose first dial has been paid for.
pub(super) struct Round {
    relays: Vec<String>,
    is_first: bool,
    priority: DialPriority,
    /// How many dials it has taken from the budget.
    paid: AtomicU32,
}

/// A connection that is ready for calls.
pub(super) enum Route {
    Direct(Channel),
    Relayed(Channel),
}

impl Dialer {
    /// Waits until the process's [dial budget](host::DialBudget) allows a round of the search, and there is a relay to try.
    /// It gives up after a while, so that an idle link keeps no timer.
    pub(super) async fn await_round(&self, is_first: bool) -> Option<Round> {
        let priority = match (self.service, is_first) {
            (Service::Meta, _) => DialPriority::Metadata,
            (_, true) => DialPriority::First,
            (_, false) => DialPriority::Repeat,
        };
        let (began, budget) = (Instant::now(), self.host.dial_budget());
        while began.elapsed() < TICK * PATIENCE {
            if budget.try_spend(1, priority) {
                match self.choose_relays() {
                    relays if relays.is_empty() => budget.refund(1),
                    relays => return Some(Round { relays, is_first, priority, paid: AtomicU32::new(1) }),
                }
            }
            sleep(self.host.jittered(TICK)).await;
        }
        None
    }

    /// A new connection, if one of the relays shows that the target is alive. It is a direct one if that works and is trusted,
    /// as when the target has just restarted. If it would replace a connection, that gets time to speak first.
    pub(super) async fn find_detour(
        &self,
        round: Round,
        trusts_direct: bool,
        replaces: bool,
    ) -> Option<Route> {
        let began = Instant::now();
        let tunnel = timeout(ROUND, self.first_tunnel(&round)).await.ok()?;
        self.host.dial_budget().refund(round.paid.into_inner());
        let grace = sleep(if replaces {
            ROUND.min(began.elapsed() * GRACE_PER_HANDSHAKE_TIME)
        } else {
            Duration::ZERO
        });
        // On a congested link every handshake is slow, and the quickest of several tunnels would often win a fair race.
        if trusts_direct && let Ok(Ok(direct)) = timeout(ROUND + began.elapsed() * 3, self.dial()).await {
            grace.await;
            return Some(Route::Direct(direct));
        }
        grace.await;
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

    /// Never returns if all fail. Most silent targets are dead or overloaded, so a first round takes the word of the first
    /// relay that it can reach.
    async fn first_tunnel(&self, round: &Round) -> Channel {
        let has_reached_a_relay = &AtomicBool::new(false);
        let attempt = |(nth, relay): (u32, _)| async move {
            if nth > 0 {
                sleep(RELAY_STAGGER * nth).await;
                let is_needless = round.is_first && has_reached_a_relay.load(Relaxed);
                if is_needless || !self.host.dial_budget().try_spend(1, round.priority) {
                    return None;
                }
                round.paid.fetch_add(1, Relaxed);
            }
            let log = |refusal: &Refusal| tracing::trace!(address = self.address, %refusal, "no way through a relay");
            let stream = relay::open(&self.host, relay, &self.address, &self.credential)
                .await
                .inspect_err(log)
                .ok()?;
            has_reached_a_relay.store(true, Relaxed);
            self.introduce(stream).await.inspect_err(log).ok()
        };
        let mut attempts =
            FuturesUnordered::from_iter((0..).zip(round.relays.iter().map(String::as_str)).map(attempt));
        while let Some(outcome) = attempts.next().await {
            if let Some(tunnel) = outcome {
                return tunnel;
            }
        }
        std::future::pending().await
    }
}
