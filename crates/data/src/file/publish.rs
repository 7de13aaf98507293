//! Before a file is published, by a rename or a reader's `fsync`, every node's claims on it must be closed.

use std::ops::Range;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::size::Reach;
use protocol::{GroupId, Header, overlap};

use super::{File, PIPELINE, Route};
use crate::Result;
use crate::claims_met::ClaimsMet;
use crate::read::{self, ReadOptions};
use link::peer::READER;

impl File {
    /// Returns once every write that had returned on any node is stored. Fails if a claim is lost.
    pub async fn close_claims(&self) -> Result<()> {
        self.close_claims_in(0..u64::MAX).await
    }

    /// The same for the claims that overlap a range.
    pub(crate) async fn close_claims_in(&self, range: Range<u64>) -> Result<()> {
        let mut claims = self.open_claims().await?;
        claims.retain(|(_, claim)| overlap(&claim.in_file(), &range).is_some());
        join_all(claims.iter().map(|(group, claim)| self.servers().recall(*group, claim))).await;
        // A member may only have missed a mark or a release. A read can tell, and waits for the holder.
        let read = |range: Range<u64>| async move {
            let piece = self.layout().pieces(range.clone()).next().expect("a claim has bytes");
            let options =
                ReadOptions { skips_bytes: true, needs_complete_releases: true, ..ReadOptions::default() };
            let mut bytes = vec![0; piece.range.len()];
            READER
                .scope(self.user, read::read(self.servers(), self.id(), &piece, options, &mut bytes))
                .await?;
            self.without_descriptor().read_pieces(range.start, &mut bytes).await.map(drop)
        };
        let reads = Vec::from_iter(claims.iter().map(|(_, claim)| read(claim.in_file())));
        stream::iter(reads).buffer_unordered(PIPELINE / 2).try_collect().await
    }

    pub(super) async fn open_claims(&self) -> Result<Vec<(GroupId, Header)>> {
        let met = ClaimsMet::anywhere();
        let asking = READER.scope(self.user, self.ask_within_width(Route::Direct, None, None, &met));
        self.servers().in_time(Box::pin(asking)).await?;
        Ok(met.take_beyond(Reach::default()).into_iter().map(|(group, claim, _)| (group, claim)).collect())
    }
}
