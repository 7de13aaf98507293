//! Lets a job that is run again over the same file, with no truncate, end with a sound one.
//!
//! A dead holder's claims run on past what it wrote: into holes, and past the end of the file. The rerun writes the same bytes
//! as its predecessor, and so never covers those. Nobody can know where the dead stream really ended. So a *successor*, which is a
//! descriptor that was opened after the holder was fenced, releases the rest of a stream once that looks rewritten:
//!
//! | Condition | It keeps the loss visible after |
//! |---|---|
//! | The descriptor has written to the stream before its first lost byte. | a patch elsewhere, or another descriptor's sync |
//! | No byte is lost that the stream is [known](protocol::Forecast::written_until) to have written. | a rerun that stops well short |
//! | None of the stream's record that ends at the first lost byte is left on top. | a patch of stored bytes that ends there |
//!
//! The descriptor's own writes need not reach the first lost byte. With another rank count two ranks share the stream, and the one
//! that syncs last may have the earlier part.
//!
//! This gives something up. If a successor meets all three and still stops short of the stream's last write, the writes between
//! become a hole, though they had returned. `testing/model/claims/rerun.cc` checks the rule.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::claim::StreamId;
use protocol::{FencingToken, Header, Ranges, RecordKind, Sabotage, sabotaged};
use tokio::time::Instant;

use super::File;
use super::claim::Closer;
use crate::read::{self, Coverage, ReadOptions};
use crate::round::Attempts;
use crate::{Error, Result};
use link::peer::READER;

/// How many streams are dealt with at a time, and how many looks or releases for each.
const AT_ONCE: usize = 32;

/// A stream that had open claims when the file was last fenced. Its holder is most likely dead.
pub struct EarlierStream {
    id: StreamId,
    /// Its first file offset.
    start: u64,
    /// From the first of those claims to the last.
    claimed: Range<u64>,
    /// The furthest [`protocol::Forecast::written_until`] and the highest version counter among them.
    written_until: u64,
    counter: u64,
}

/// What is on top in the chunks of an [`EarlierStream`]. Each list is in file order.
#[derive(Default)]
struct Remains {
    /// The file offsets on which its claims are open, each with its claim.
    open: Vec<(Range<u64>, Header)>,
    /// The file offsets that still come from its stored records, each with the end of that record.
    stored: Vec<(Range<u64>, u64)>,
}

impl EarlierStream {
    /// Whether a record that is on top at `span` has this stream's bytes there.
    fn has_stored(&self, record: &Header, span: &Range<u64>, written: &Ranges<u64>) -> bool {
        if !record.is_compaction() {
            return record.kind == RecordKind::Flush && record.version.stream() == self.id;
        }
        // A compaction's counter lies just above those of the writes that it repeats. A rerun's counters are higher than the
        // stream's unless its clock is far behind, so the descriptor's own writes are left out whatever the counter.
        let own = written.clone().take(span).into_iter().map(|part| part.end - part.start).sum::<u64>();
        record.version.counter <= self.counter && own < span.end - span.start
    }

    /// The open bytes that a descriptor which has `written` these may release.
    fn releasable(&self, remains: Remains, written: &Ranges<u64>) -> Vec<(Range<u64>, Header)> {
        let Remains { mut open, stored } = remains;
        let Some(first) = open.first().map(|(span, _)| span.start) else { return open };
        // A stream may begin with a gap, which follows the write before it.
        let has_written_to_it = written.meets(&(self.start.saturating_sub(1)..first));
        let has_lost_known_writes = first < self.written_until;
        let has_its_last_record = stored.iter().any(|&(_, end)| end == first);
        if !has_written_to_it && !sabotaged(Sabotage::ReleaseForBystander)
            || has_lost_known_writes && !sabotaged(Sabotage::ReleaseKnownWrites)
            || has_its_last_record && !sabotaged(Sabotage::ReleaseAfterPatch)
        {
            return Vec::new();
        }
        // A later record shows that the stream went on, and the rerun has yet to come there.
        let next_record = stored.iter().map(|(span, _)| span.start).find(|&start| start > first);
        open.retain(|(span, _)| next_record.is_none_or(|next| span.start < next));
        open
    }
}

impl File {
    /// For a writer that the service has just admitted with this token, which is complete.
    pub fn note_opened_with(&self, token: FencingToken) {
        self.learn_token(token);
        if token > FencingToken::default() {
            self.servers().silent_holders().note_fence(self.id(), token);
        }
    }

    /// The streams with open claims from before the fence that gave a writer the token `opened_with`. No more can appear later.
    /// A single call's claim is no stream's, because a rerun writes all its bytes.
    pub async fn earlier_streams(&self, opened_with: FencingToken) -> Result<Vec<EarlierStream>> {
        let mut streams = BTreeMap::new();
        for (_, claim) in self.open_claims().await? {
            let terms = claim.claim_terms().filter(|terms| terms.token < opened_with);
            let Some(forecast) = terms.and_then(|terms| terms.forecast) else { continue };
            let (id, range) = (claim.version.stream(), claim.in_file());
            let new = EarlierStream {
                id,
                start: forecast.start,
                claimed: range.clone(),
                written_until: 0,
                counter: 0,
            };
            let stream = streams.entry(id).or_insert(new);
            stream.claimed = stream.claimed.start.min(range.start)..stream.claimed.end.max(range.end);
            stream.written_until = stream.written_until.max(forecast.written_until);
            stream.counter = stream.counter.max(claim.version.counter);
        }
        Ok(streams.into_values().collect())
    }

    /// Releases the rest of each of these streams that has been rewritten, for a successor that has `written` these file offsets.
    /// Its writes must be stored. A stream that it has not written to costs no request.
    pub async fn end_lost_streams(&self, streams: &[EarlierStream], written: &Ranges<u64>) -> Result<()> {
        let is_touched = |it: &&EarlierStream| {
            written.meets(&(it.start.saturating_sub(1)..it.claimed.end))
                || sabotaged(Sabotage::ReleaseForBystander)
        };
        let touched = streams.iter().filter(is_touched).filter(|_| !sabotaged(Sabotage::LeaveLostStreams));
        let endings = Vec::from_iter(touched.map(|it| self.end_lost_stream(it, written)));
        stream::iter(endings).buffer_unordered(AT_ONCE).try_collect().await
    }

    /// After its releases it looks again. Another rank may have synced meanwhile, and have been held up by those very bytes.
    async fn end_lost_stream(&self, earlier: &EarlierStream, written: &Ranges<u64>) -> Result<()> {
        let (servers, mut attempts, mut deadline) = (self.servers(), Attempts::default(), None);
        let group = |claim: &Header| self.layout().piece_at(claim.chunk()).group;
        loop {
            let open = earlier.releasable(self.remains_of(earlier, written).await?, written);
            if open.is_empty() {
                return Ok(());
            }
            let claims = BTreeMap::from_iter(open.iter().map(|(_, claim)| (claim.version, claim)));
            let are_lost = join_all(claims.values().map(|claim| servers.recall(group(claim), claim))).await;
            if are_lost.into_iter().all(|is_lost| is_lost) {
                let releases = open.iter().map(|(span, claim)| {
                    tracing::info!(file = %self.id(), ?span, "releasing a dead writer's claim");
                    let range = (span.start - claim.chunk()) as u32..(span.end - claim.chunk()) as u32;
                    // The holder counts up from the bottom of the band.
                    let number = || servers.host().random() as u32 | 1 << 31;
                    self.release(group(claim), claim, range, Closer::Successor, number)
                });
                stream::iter(Vec::from_iter(releases)).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
                continue;
            }
            // Each look has a deadline of its own. This one is for the holders.
            if Instant::now() > *deadline.get_or_insert(Instant::now() + servers.options().deadline) {
                return Err(Error::Unavailable);
            }
            attempts.pause(servers).await;
        }
    }

    async fn remains_of(&self, earlier: &EarlierStream, written: &Ranges<u64>) -> Result<Remains> {
        // The record that ends at its first claim lies in the chunk before.
        let from = self.layout().chunk_at(earlier.claimed.start.saturating_sub(1)).start.max(earlier.start);
        let range = from.min(earlier.claimed.start)..earlier.claimed.end;
        let looks = Vec::from_iter(self.layout().pieces(range).map(|it| self.look_for_claims(it.in_file())));
        let mut remains = Remains::default();
        for look in stream::iter(looks).buffered(AT_ONCE).try_collect::<Vec<_>>().await? {
            for source in look.claimed.iter().filter(|it| it.header.version.stream() == earlier.id) {
                let in_file = |offset: u32| source.header.chunk() + u64::from(offset);
                let spans = source.spans.iter().map(|span| in_file(span.start)..in_file(span.end));
                remains.open.extend(spans.map(|span| (span, source.header.clone())));
            }
            let stored =
                look.sources.iter().filter(|(span, record)| earlier.has_stored(record, span, written));
            remains.stored.extend(stored.map(|(span, record)| (span.clone(), record.end())));
        }
        remains.open.sort_by_key(|(span, _)| span.start);
        remains.stored.sort_by_key(|(span, _)| span.start);
        Ok(remains)
    }

    /// The claims and the records that are on top in a range of one chunk. It reads no bytes, and recalls nothing.
    pub(super) async fn look_for_claims(&self, range: Range<u64>) -> Result<Coverage> {
        let piece = self.layout().pieces(range).next().expect("the range has bytes");
        let options = ReadOptions {
            lists_claims: true,
            lists_origins: true,
            skips_bytes: true,
            ..ReadOptions::default()
        };
        READER.scope(self.user, read::read(self.servers(), self.id(), &piece, options, &mut [])).await
    }
}
