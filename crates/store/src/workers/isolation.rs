//! A server that hears neither the service nor enough of a group serves no read of that group.
//!
//! A forced removal may have passed it over while it was only cut off. A few such members are a read quorum of the old
//! epoch, and would give old bytes. So without recent word from the service, a member first checks that k members are still
//! in its epoch. With fewer, nothing could be decoded or written, so no read that is promised is held up. If k or more are cut
//! off together, nothing can tell them from a group that must go on without the service.

use bytes::Bytes;
use client::RpcError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::At;
use protocol::cluster::Retirement;
use protocol::quorum::read_quorum;
use protocol::read_lease::READER_TERM;
use protocol::store::{Answer, Learn, Refusal};
use tokio::time::{Instant, timeout_at};

use crate::server::Server;

impl Server {
    /// Whether it cannot have been forced out, because the service has heard it too recently.
    pub(crate) fn has_word_from_service(&self) -> bool {
        self.answered.lock().is_some_and(|asked| self.host.uptime() < asked + Retirement::FORCE_SILENCE)
    }

    /// Refuses if too few members are in this epoch. Their word holds for one lease term, since a replacement takes no
    /// change for that long after its fence lifts.
    pub(crate) async fn check_company(&self, at: At) -> Answer<()> {
        if self.has_word_from_service() {
            return Ok(());
        }
        let (group, own, until) = {
            let mut seats = self.seats.lock();
            let member = seats.member_at(at)?;
            (member.group.clone(), member.shard_id.seat, member.term.has_company_until)
        };
        let (code, began) = (group.code, Instant::now());
        if code.k() <= read_quorum(code) || until.is_some_and(|until| began < until) {
            return Ok(());
        }
        let hail = |seat| self.peers.ask(&group, seat, Learn((*group).clone()), Bytes::new());
        let mut hails: FuturesUnordered<_> = code.seats().filter(|&seat| seat != own).map(hail).collect();
        let mut company = 1;
        while company < code.k() {
            match timeout_at(began + READER_TERM, hails.next()).await {
                Ok(Some(Ok(_))) => company += 1,
                Ok(Some(Err(RpcError::Refused(later @ Refusal::Ahead(_))))) => return Err(later),
                Ok(Some(Err(_))) => {}
                Ok(None) | Err(_) => return Err(Refusal::NotReady),
            }
        }
        self.seats.lock().member_at(at)?.term.has_company_until = Some(began + READER_TERM);
        Ok(())
    }
}
