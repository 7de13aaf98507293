//! Lets a job that is run again over the same file, with no truncate, end with a sound one.
//!
//! A dead holder's claims run on past what it wrote: into holes, and past the end of the file. The rerun writes the same bytes
//! as its predecessor, and so never covers those. But a stream's claims follow one another from a byte that it wrote,
//! so each such extent directly follows bytes that
//! the rerun writes. The rerun therefore releases the lost bytes that follow each of its own runs.
//!
//! This gives something up. If the rerun stops short of where the dead holder had got, the rest of that stream's lost bytes
//! become a hole, though they held writes that had returned.

use std::iter::successors;
use std::ops::Range;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::MAX_FILE_SIZE;
use protocol::claim::CHUNKS_AHEAD_MAX;
use protocol::{FencingToken, GroupId, Header, Sabotage, sabotaged};
use tokio::time::Instant;

use super::File;
use super::claim::Closer;
use crate::read::{self, Coverage, ReadOptions};
use crate::round::Attempts;
use crate::{Error, Result};
use link::peer::READER;

/// After how many of its runs a rerun looks at a time.
const ENDS_AT_ONCE: usize = 128;

/// Open bytes of an earlier writer's claim, counted from the start of its chunk.
struct Leftover {
    group: GroupId,
    claim: Header,
    range: Range<u32>,
}

impl File {
    /// For a writer that the service has just admitted with this token, which is complete.
    pub fn note_opened_with(&self, token: FencingToken) {
        self.learn_token(token);
        {
            let rerun = &mut *self.versions().rerun.lock();
            if token > rerun.0 {
                *rerun = (token, Default::default());
            }
        }
        if token > FencingToken::default() {
            self.servers().silent_holders().note_fence(self.id(), token);
        }
    }

    /// Releases the lost bytes that directly follow what this client has written, if their claims have a token below
    /// `opened_with`. That must be the file's token when the caller opened it. So a dead rank's neighbour releases nothing.
    pub async fn end_lost_streams(&self, opened_with: FencingToken) -> Result<()> {
        let opened_with =
            if sabotaged(Sabotage::ReleaseForNeighbour) { FencingToken(u64::MAX) } else { opened_with };
        if opened_with == FencingToken::default() || sabotaged(Sabotage::LeaveLostStreams) {
            return Ok(());
        }
        let (mut ends, is_partial) = {
            let (_, runs) = &*self.versions().rerun.lock();
            (runs.ends(), runs.is_partial)
        };
        if is_partial {
            ends.extend(self.ends_before_lost_bytes(opened_with).await?);
        }
        let streams = Vec::from_iter(ends.into_iter().map(|end| self.end_lost_stream(end, opened_with)));
        stream::iter(streams).buffer_unordered(ENDS_AT_ONCE).try_collect().await
    }

    /// Where this client's records are followed by an earlier claim's open bytes. It is for a client that has written more runs than
    /// it remembers, as one does that repeats a stream with many gaps.
    async fn ends_before_lost_bytes(&self, opened_with: FencingToken) -> Result<Vec<u64>> {
        let mut starts = Vec::new();
        for (_, claim) in self.open_claims().await?.iter().filter(|(_, it)| is_earlier(it, opened_with)) {
            // One look may stop before the end of its range.
            let mut rest = claim.in_file();
            while !rest.is_empty() {
                let claimed = self.look_for_claims(rest.clone()).await?.claimed;
                let spans = claimed.iter().flat_map(|source| &source.spans);
                starts.extend(spans.clone().map(|span| claim.chunk() + u64::from(span.start)));
                rest.start = spans.map(|span| claim.chunk() + u64::from(span.end)).max().unwrap_or(rest.end);
            }
        }
        let if_after_own_byte = |start: u64| async move {
            let origins = self.look_at(start - 1..start, true).await?.origins;
            Ok::<_, Error>(origins.iter().any(|(_, it)| it.writer == self.writer()).then_some(start))
        };
        let looks = Vec::from_iter(starts.into_iter().filter(|&start| start > 0).map(if_after_own_byte));
        let ends: Vec<_> = stream::iter(looks).buffer_unordered(ENDS_AT_ONCE).try_collect().await?;
        Ok(ends.into_iter().flatten().collect())
    }

    /// Whether the file may have open claims with a token below `opened_with`.
    pub async fn may_have_earlier_claims(&self, opened_with: FencingToken) -> Result<bool> {
        Ok(self.open_claims().await?.iter().any(|(_, claim)| is_earlier(claim, opened_with)))
    }

    async fn end_lost_stream(&self, run_end: u64, opened_with: FencingToken) -> Result<()> {
        let (servers, mut attempts, mut deadline) = (self.servers(), Attempts::default(), None);
        let leftovers = loop {
            let leftovers = self.leftovers_from(run_end, opened_with).await?;
            let are_lost = join_all(leftovers.iter().map(|it| servers.recall(it.group, &it.claim))).await;
            if are_lost.into_iter().all(|is_lost| is_lost) {
                break leftovers;
            }
            // Each look has a deadline of its own. This one is for the holders.
            if Instant::now() > *deadline.get_or_insert(Instant::now() + servers.options().deadline) {
                return Err(Error::Unavailable);
            }
            attempts.pause(servers).await;
        };
        // The furthest goes first, so that the next rerun finds the rest if this one dies too.
        for Leftover { group, claim, range } in leftovers.into_iter().rev() {
            tracing::info!(file = %self.id(), chunk = claim.chunk(), ?range, "releasing a dead writer's claim");
            // The holder counts up from the bottom of the band.
            let number = || servers.host().random() as u32 | 1 << 31;
            self.release(group, &claim, range, Closer::Successor, number).await?;
        }
        Ok(())
    }

    /// Like [`Self::read_into`], but the lost bytes of claims with a token below `opened_with` are zeros. It also returns their
    /// file offsets. They stay lost for everybody else.
    pub async fn read_over_lost_claims(
        &self,
        offset: u64,
        out: &mut [u8],
        opened_with: FencingToken,
    ) -> Result<(usize, Vec<Range<u64>>)> {
        let mut zeroed = Vec::new();
        let in_out = |range: &Range<u64>| (range.start - offset) as usize..(range.end - offset) as usize;
        // The nearest is last, so that the end of the file is met in order.
        let mut unread = Vec::from_iter(std::iter::once(offset..offset + out.len() as u64));
        while let Some(part) = unread.pop() {
            let byte = match self.read_from_servers(part.start, &mut out[in_out(&part)]).await {
                Ok(read) if read < in_out(&part).len() => return Ok((in_out(&part).start + read, zeroed)),
                Ok(_) => continue,
                Err(Error::ClaimLost(byte)) => byte,
                Err(error) => return Err(error),
            };
            let Some(Leftover { claim, range, .. }) = self.open_bytes_at(byte..part.end).await? else {
                // Another rank has written the byte meanwhile.
                unread.push(part);
                continue;
            };
            let lost = byte..claim.chunk() + u64::from(range.end);
            let group = self.layout().piece_at(byte).group;
            if !is_earlier(&claim, opened_with) || !self.servers().recall(group, &claim).await {
                return Err(Error::ClaimLost(byte));
            }
            out[in_out(&lost)].fill(0);
            zeroed.push(lost.clone());
            unread
                .extend([lost.end..part.end, part.start..lost.start].into_iter().filter(|it| !it.is_empty()));
        }
        Ok((out.len(), zeroed))
    }

    /// Fails if any of the bytes that [`Self::read_over_lost_claims`] has named is still lost.
    pub async fn check_rewritten(&self, zeroed: &[Range<u64>], opened_with: FencingToken) -> Result<()> {
        let check = |range: Range<u64>| async move {
            let claimed = self.look_for_claims(range).await?.claimed;
            match claimed.iter().find(|source| is_earlier(&source.header, opened_with)) {
                Some(lost) => Err(Error::ClaimLost(lost.header.chunk() + u64::from(lost.spans[0].start))),
                None => Ok(()),
            }
        };
        let checks = Vec::from_iter(zeroed.iter().cloned().map(check));
        stream::iter(checks).buffer_unordered(super::PIPELINE).try_collect().await
    }

    /// The open bytes of the claim that is on top at the start of `range`, as far as they go on within the range.
    async fn open_bytes_at(&self, range: Range<u64>) -> Result<Option<Leftover>> {
        let piece = self.layout().piece_at(range.start);
        let start = (range.start - piece.chunk.start) as u32;
        Ok(self.look_for_claims(range).await?.claimed.into_iter().find_map(|source| {
            let range = source.spans.into_iter().find(|span| span.start == start)?;
            Some(Leftover { group: piece.group, claim: source.header, range })
        }))
    }

    /// The open bytes that follow `offset` with no gap. After a hole, it also finds the claims that the hole shows to be empty.
    async fn leftovers_from(&self, mut offset: u64, opened_with: FencingToken) -> Result<Vec<Leftover>> {
        let (mut leftovers, mut hole, mut chunks_left) = (Vec::new(), None, CHUNKS_AHEAD_MAX);
        while offset < MAX_FILE_SIZE {
            let first_byte = self.look_for_claims(offset..offset + 1).await?;
            // Another rank of this run may have claimed ahead here, which shows that the bytes were a hole.
            let Some(claim) = first_byte
                .claimed
                .first()
                .map(|source| source.header.clone())
                .filter(|it| is_earlier(it, opened_with))
            else {
                if first_byte.records > 0 {
                    break;
                }
                // The later chunks are looked at all at once, because nearly always each of them begins with a hole too.
                let next =
                    |&start: &u64| Some(self.layout().chunk_at(start).end).filter(|&it| it < MAX_FILE_SIZE);
                let starts = Vec::from_iter(successors(Some(offset), next).take(chunks_left + 1));
                let looks =
                    try_join_all(starts[1..].iter().map(|&start| self.look_for_claims(start..start + 1)))
                        .await?;
                let is_no_hole = |look: &Coverage| {
                    look.records > 0 || look.claimed.iter().any(|it| is_earlier(&it.header, opened_with))
                };
                let Some(holes) = looks.iter().position(is_no_hole) else { break };
                (hole, offset, chunks_left) =
                    (Some(starts[holes]), starts[holes + 1], chunks_left - holes - 1);
                continue;
            };
            let may_release = claim
                .claim_terms()
                .and_then(|terms| terms.anchor)
                .is_some_and(|anchor| hole.is_none_or(|hole| anchor <= hole));
            if !may_release {
                break;
            }
            // Otherwise its holder has just closed it.
            if let Some(leftover) =
                self.open_bytes_at(offset..claim.end()).await?.filter(|it| it.claim == claim)
            {
                offset = claim.chunk() + u64::from(leftover.range.end);
                leftovers.push(leftover);
            }
        }
        Ok(leftovers)
    }

    pub(super) async fn look_for_claims(&self, range: Range<u64>) -> Result<Coverage> {
        self.look_at(range, false).await
    }

    async fn look_at(&self, range: Range<u64>, lists_origins: bool) -> Result<Coverage> {
        let piece = self.layout().pieces(range).next().expect("the range has bytes");
        let options = ReadOptions { stops_at_claims: true, lists_origins, ..ReadOptions::default() };
        let mut bytes = vec![0; piece.range.len()];
        READER.scope(self.user, read::read(self.servers(), self.id(), &piece, options, &mut bytes)).await
    }
}

/// Whether a claim is from before the fence that gave a writer this token.
fn is_earlier(claim: &Header, opened_with: FencingToken) -> bool {
    claim.claim_terms().is_some_and(|terms| terms.token < opened_with)
}
