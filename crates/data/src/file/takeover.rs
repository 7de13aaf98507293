//! Lets a job that is run again over the same file, with no truncate, end with a sound one.
//!
//! A dead holder's claims run on past what it wrote: into holes, and past the end of the file. The rerun writes the same bytes
//! as its predecessor, and so never covers those. But a stream leaves no gap, so each such extent directly follows bytes that
//! the rerun writes. The rerun therefore releases the lost bytes that follow each of its own runs.
//!
//! This gives something up. If the rerun stops short of where the dead holder had got, the rest of that stream's lost bytes
//! become a hole, though they held writes that had returned.

use std::ops::Range;

use futures::future::{join_all, try_join_all};
use protocol::claim::CHUNKS_AHEAD_MAX;
use protocol::{FencingToken, GroupId, Header, Sabotage, sabotaged};

use super::File;
use crate::read::{self, Coverage, ReadOptions};
use crate::round::Attempts;
use crate::{Error, Result};
use link::peer::READER;

/// Open bytes of an earlier writer's claim, counted from the start of its chunk.
struct Leftover {
    group: GroupId,
    claim: Header,
    range: Range<u32>,
}

impl File {
    /// Releases the lost bytes that directly follow what this client has written, if their claims have a token below
    /// `opened_with`. That must be the file's token when the caller opened it. So a dead rank's neighbour releases nothing.
    pub async fn end_lost_streams(&self, opened_with: FencingToken) -> Result<()> {
        let opened_with =
            if sabotaged(Sabotage::ReleaseForNeighbour) { FencingToken(u64::MAX) } else { opened_with };
        if opened_with == FencingToken::default() {
            return Ok(());
        }
        let ends = self.versions().runs.lock().ends();
        try_join_all(ends.into_iter().map(|end| self.end_lost_stream(end, opened_with))).await.map(drop)
    }

    async fn end_lost_stream(&self, run_end: u64, opened_with: FencingToken) -> Result<()> {
        let (servers, mut attempts) = (self.servers(), Attempts::default());
        let outwait_holders = async {
            loop {
                let leftovers = self.leftovers_from(run_end, opened_with).await?;
                let are_lost = join_all(leftovers.iter().map(|it| servers.recall(it.group, &it.claim))).await;
                if are_lost.into_iter().all(|is_lost| is_lost) {
                    return Ok::<_, Error>(leftovers);
                }
                attempts.pause(servers).await;
            }
        };
        // The furthest goes first, so that the next rerun finds the rest if this one dies too.
        for Leftover { group, claim, range } in servers.in_time(outwait_holders).await?.into_iter().rev() {
            tracing::info!(file = %self.id(), chunk = claim.chunk(), ?range, "releasing a dead writer's claim");
            // The holder counts up from the bottom of the band.
            let number = || servers.host().random() as u32 | 1 << 31;
            self.release(group, &claim, range, number).await?;
        }
        Ok(())
    }

    /// The open bytes that follow `offset` with no gap. After a hole, it also finds the claims that the hole shows to be empty.
    async fn leftovers_from(&self, mut offset: u64, opened_with: FencingToken) -> Result<Vec<Leftover>> {
        let (mut leftovers, mut hole, mut chunks_left) = (Vec::new(), None, CHUNKS_AHEAD_MAX);
        while offset < layout::MAX_FILE_SIZE {
            let first_byte = self.look_for_claims(offset..offset + 1).await?;
            // Another rank of this run may have claimed ahead here, which shows that the bytes were a hole.
            let is_earlier =
                |claim: &Header| claim.claim_terms().is_some_and(|terms| terms.token < opened_with);
            let Some(claim) =
                first_byte.claimed.first().map(|source| source.header.clone()).filter(is_earlier)
            else {
                if first_byte.records > 0 || chunks_left == 0 {
                    break;
                }
                (hole, offset, chunks_left) =
                    (Some(offset), self.layout().chunk_at(offset).end, chunks_left - 1);
                continue;
            };
            let may_release =
                claim.claim_terms().is_some_and(|terms| hole.is_none_or(|hole| terms.anchor <= hole));
            if !may_release {
                break;
            }
            let start = (offset - claim.chunk()) as u32;
            let rest = self.look_for_claims(offset..claim.end()).await?.claimed;
            let mut spans =
                rest.into_iter().filter(|source| source.header == claim).flat_map(|source| source.spans);
            // Otherwise its holder has just closed it.
            if let Some(range) = spans.find(|span| span.start == start) {
                let group = self.layout().piece_at(offset).group;
                offset = claim.chunk() + u64::from(range.end);
                leftovers.push(Leftover { group, claim, range });
            }
        }
        Ok(leftovers)
    }

    async fn look_for_claims(&self, range: Range<u64>) -> Result<Coverage> {
        let piece = self.layout().pieces(range).next().expect("the range has bytes");
        let options = ReadOptions { stops_at_claims: true, ..ReadOptions::default() };
        let mut bytes = vec![0; piece.range.len()];
        READER.scope(self.user, read::read(self.servers(), self.id(), &piece, options, &mut bytes)).await
    }
}
