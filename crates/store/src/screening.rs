//! Checks chunks for `fsck`, behind the clients' traffic: see [`protocol::screening`].

use fsck::Screener;
use futures::future::join_all;
use protocol::screening::{Screen, Screened};
use protocol::store::{Answer, Priority, Refusal};

use crate::server::Server;

/// How many chunks a server checks at a time, for all callers together. It bounds the memory.
pub(crate) const CHUNKS_AT_ONCE: usize = 4;

impl Server {
    pub(crate) async fn screen(
        &self,
        Screen { group, chunks, silent }: Screen,
    ) -> Answer<Vec<Option<Screened>>> {
        if !group.is_well_formed() || chunks.iter().any(|(_, piece)| piece.group != group.id) {
            return Err(Refusal::Invalid("those chunks are not of that group".into()));
        }
        let screener = &Screener::new(&self.peers, group, silent);
        let check = |(file, piece)| async move {
            let _turn = self.screening.acquire().await;
            let screened = screener.check(file, piece).await?;
            self.pace.admit(Priority::Background, screened.bytes as usize).await;
            Some(screened)
        };
        Ok(join_all(chunks.into_iter().map(check)).await)
    }
}
