//! Gets a client ready to offer records to a group.
//!
//! An offer is stored with no round before it, so the writer must know beforehand what a first round would have told it:
//!
//! - **That k + 1 members have entered the epoch.** Otherwise a later writer could still get a quorum in an earlier one,
//!   and a dead writer's offer would land above that write.
//! - **The members' cursors,** without which they take no offer once they have named its file's frontier.
//! - **That its clock agrees with theirs,** so that no stamp lies in the future.
//!
//! Every acknowledgement renews these. Where they are missing or old, a [`Prime`] fetches them, which waits for no disk.
//! Its answer is for all of that server's groups, so a rank that passes once through each group primes each server once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use layout::Code;
use protocol::quorum::is_quorum;
use protocol::store::{Prime, Primed};
use protocol::{GroupId, Sabotage, Seat, Seats, sabotaged};
use tokio::time::Instant;

use crate::Servers;
use crate::flight::RETRY;
use crate::round::{Attempts, Event, Round, Stop};
use crate::servers::GroupConns;
use link::peer::{Peer, Reply};

/// An older cursor is still safe, but the clocks may have drifted.
const FRESH_FOR: Duration = Duration::from_secs(10);

impl Servers {
    /// Whether records with this code may be offered to a group now. It asks the members if it must, but does not wait long for them.
    pub(crate) async fn prime(&self, roster: &Arc<GroupConns>, code: Code) -> Result<bool, Stop> {
        let now = Instant::now();
        let is_fresh = |&seat: &Seat| roster.peer(seat).cursor().is_some_and(|(_, at)| now < at + FRESH_FOR);
        let primed = match self.is_clock_checked() {
            false => Seats::default(),
            true if sabotaged(Sabotage::OfferInUnprovenEpoch) => Seats::all(code),
            true => (roster.entered() & Seats::all(code)).iter().filter(is_fresh).collect(),
        };
        if is_quorum(code, primed) || sabotaged(Sabotage::OfferUnprimed) {
            return Ok(true);
        }
        Box::pin(self.prime_others(roster, code, primed)).await
    }

    /// Whether this node's clock has been compared with the servers' since it was last set.
    pub(crate) fn is_clock_checked(&self) -> bool {
        !self.clock().has_jumped(self.host().wall_nanos(), self.host().uptime())
    }

    /// Compares it with those of a group's members, unless it has been.
    pub(crate) async fn check_clock(&self, group: GroupId) -> crate::Result<()> {
        self.in_time(async {
            let mut attempts = Attempts::default();
            while !self.is_clock_checked() {
                let roster = self.roster(group)?;
                match Box::pin(self.prime_others(&roster, roster.group.code, Seats::default())).await {
                    Ok(true) => {}
                    Ok(false) => attempts.pause(self).await,
                    Err(stop) => attempts.after(stop, self, &roster).await?,
                }
            }
            Ok(())
        })
        .await
    }

    async fn prime_others(
        &self,
        roster: &Arc<GroupConns>,
        code: Code,
        mut primed: Seats,
    ) -> Result<bool, Stop> {
        tracing::debug!(rare = Cue::PrimedAGroup.text(), group = %roster.group.id);
        let (began, given) = (Instant::now(), self.now());
        let (mut round, mut clocks) = (Round::<Prime>::new(self, roster, RETRY), Vec::new());
        (Seats::all(code) - primed).iter().for_each(|seat| round.expect(seat, self.prime_one(roster, seat)));
        while !is_quorum(code, primed) && is_quorum(code, primed | round.waiting()) {
            match round.next().await? {
                Event::Answer(seat, Primed { clock, .. }, _) => {
                    primed.insert(seat);
                    clocks.push(clock);
                }
                Event::Told(seat) => round.expect(seat, self.prime_one(roster, seat)),
                Event::Missed => {}
                // One that has failed would not be asked again, so the write is staged instead.
                Event::Tick if (primed | round.waiting()).len() < code.n() => break,
                Event::Tick => {}
            }
        }
        self.abandon(round.into_stragglers());
        if clocks.len() > code.k() {
            self.correct_clock(given, began.elapsed(), &mut clocks);
        }
        Ok(is_quorum(code, primed))
    }

    fn prime_one(
        &self,
        roster: &GroupConns,
        seat: Seat,
    ) -> impl Future<Output = Reply<Prime>> + Send + use<> {
        let (servers, peer) = (self.clone(), roster.peer(seat).clone());
        let reply = peer.call(Prime(roster.group.at()), Bytes::new());
        async move { reply.await.inspect(|(primed, _)| servers.note_primed(&peer, primed)) }
    }

    fn note_primed(&self, peer: &Peer, Primed { cursor, entered, .. }: &Primed) {
        peer.note_cursor(*cursor, Instant::now());
        for &at in entered {
            if let Ok(roster) = self.roster(at.group)
                && roster.group.at() == at
                && let Some(seat) = roster.group.seat_of(peer.server())
            {
                roster.note_entered(seat);
            }
        }
    }
}
