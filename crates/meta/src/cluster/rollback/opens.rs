//! Has a few storage servers store a stamp that reveals an open, before the open is answered.
//!
//! Stamps otherwise take a second to reach the servers. A service that was put back by hand to a copy from within that second
//! would not know that it had forgotten the open, and could let another client buffer the file. So a leader gives no permit
//! until it has [heard](super::restarts) so many servers that one of those few is among them.

use data::Contact;
use protocol::ServerId;
use protocol::history::KeepStamp;

use super::panel::{Motion, Polled};
use super::witnesses::few_of;
use crate::NotLeader;
use crate::cluster::Service;
use crate::rollback::history;

struct Reveal<'a>(&'a Service);

impl Motion for Reveal<'_> {
    type Link = Contact;

    fn connect(&self, server: ServerId, address: &str) -> Contact {
        self.0.servers.contact(server, address)
    }

    fn needed(&self, all: usize) -> usize {
        few_of(all)
    }

    async fn is_agreed_by(&self, server: &Contact) -> bool {
        let Ok(stamp) = self.0.leader.peek(history::stamp) else { return false };
        server.ask(KeepStamp(stamp)).await.is_ok()
    }
}

impl Service {
    /// Returns once a few witnesses have on disk a stamp that reveals all that was committed before the call.
    pub async fn reveal_opens(&self) -> Result<(), NotLeader> {
        while self.stamp_keepers.poll(self, &Reveal(self)).await? == Polled::Failed {
            tracing::warn!("opens wait, because too few storage servers can store anything");
        }
        Ok(())
    }
}
