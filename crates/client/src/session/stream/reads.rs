//! Answers this node's reads from the bytes that a stream [keeps](super::kept), so that they do not recall its claims.
//!
//! While a claim stands, no other write to its bytes can be stored. So a kept byte is the newest, and a claimed byte that has taken
//! no write is a hole. Whether the file ends at the frontier is another matter, because a rival may write far beyond the claims.
//! A read that goes past the frontier, as each of netCDF's does, therefore needs an [`End`].
//!
//! A machine that does not trust its clocks cannot tell by itself that a claim or a lease stands. It asks the servers after it has
//! copied the bytes. That takes a round trip, but the stream goes on.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use data::{Claim, End, Guard, Right};
use futures::FutureExt;
use futures::future::try_join_all;
use protocol::{Sabotage, overlap, sabotaged};

use super::state::{Phase, State, Stream};
use crate::Result;
use crate::session::Handle;

/// How often one read asks for a lease on the end, before it goes to the servers.
const LEASE_ATTEMPTS: usize = 4;

/// What a stream had for a read, at one moment.
struct View {
    bytes: Vec<u8>,
    /// The claims on those bytes, each with its share of them.
    claims: Vec<(Arc<Claim>, Range<u64>)>,
}

impl State {
    /// Whether a read that begins here is for this stream to answer.
    fn may_answer(&self, offset: u64) -> bool {
        self.phase == Phase::Accepting && self.kept.start().is_some_and(|start| start <= offset)
    }

    /// The claim on the byte before the frontier. While it stands, no truncate has made the file shorter than that.
    fn last_claim(&self) -> Option<Arc<Claim>> {
        let (claim, last) = self.kept.claims_on(&(self.frontier - 1..self.frontier)).next()?;
        (claim.right(last.start) == Right::Stands).then_some(claim)
    }

    /// The size, if `end` has met no claim beyond the frontier but this stream's.
    fn size_by(&self, end: &End) -> Option<u64> {
        let last = self.last_claim()?;
        end.size_beside(&last, self.frontier, self.claims.iter().map(Arc::as_ref))
    }

    /// `None` unless standing claims cover all that the read finds.
    fn view(&self, wanted: &Range<u64>, end: Option<&End>) -> Option<View> {
        self.may_answer(wanted.start).then_some(())?;
        let size = if wanted.end <= self.frontier { self.frontier } else { self.size_by(end?)? };
        let found = wanted.start..size.clamp(wanted.start, wanted.end);
        (found.is_empty() || found.end <= self.claimed_until()).then_some(())?;
        let unwritten = found.start.max(self.frontier)..found.end;
        let holes = self.claims.iter().filter_map(|it| Some((it.clone(), overlap(&it.range(), &unwritten)?)));
        let claims = Vec::from_iter(self.kept.claims_on(&found).chain(holes));
        let stand = claims.iter().all(|(claim, part)| claim.right(part.start) == Right::Stands);
        (stand || sabotaged(Sabotage::ReadKeptBytesWithoutClaim)).then(|| {
            let mut bytes = self.kept.read(&found);
            bytes.resize((found.end - found.start) as usize, 0);
            View { bytes, claims }
        })
    }

    /// The same under the stream's lease on the end, for a machine that trusts its clocks.
    fn leased_view(&self, wanted: &Range<u64>) -> Option<View> {
        self.view(wanted, self.end.as_ref().filter(|end| end.stands()))
    }
}

impl Handle {
    /// The bytes of a read, if a stream keeps them and nothing must be waited for.
    pub(in crate::session) fn read_kept_at_once(&self, wanted: &Range<u64>) -> Option<Bytes> {
        let (stream, _) = self.keeper_of(wanted).filter(|_| self.servers().options().trusts_clocks)?;
        let view = stream.state.lock().leased_view(wanted)?;
        self.0.watch.admit_read().now_or_never()?.ok().map(|()| view.bytes.into())
    }

    /// The same, but it may ask the servers. `None` if the read must be made in the usual way.
    ///
    /// It also fetches any bytes before the kept ones, because read-ahead would measure the file, and so recall the claims.
    pub(in crate::session) async fn read_kept(&self, wanted: Range<u64>) -> Result<Option<Bytes>> {
        let Some((stream, from)) = self.keeper_of(&wanted) else { return Ok(None) };
        let seam = from.clamp(wanted.start, wanted.end);
        let stored = match wanted.start < seam {
            true => Box::pin(self.file().read_stored(wanted.start..seam)).await?,
            false => Some(Vec::new()),
        };
        let Some(stored) = stored else { return Ok(None) };
        let rest = seam..wanted.end;
        let view = match self.servers().options().trusts_clocks {
            _ if rest.is_empty() => return Ok(Some(stored.into())),
            true => Box::pin(self.view_under_lease(&stream, &rest)).await,
            false => Box::pin(self.confirmed_view(&stream, &rest)).await,
        };
        let Some(View { bytes, .. }) = view else { return Ok(None) };
        self.0.watch.admit_read().await?;
        Ok(Some(if stored.is_empty() { bytes } else { [stored, bytes].concat() }.into()))
    }

    fn keeper_of(&self, wanted: &Range<u64>) -> Option<(Arc<Stream>, u64)> {
        let watch = &self.0.watch;
        let stream = watch.buffer.streams.note_read(watch.descriptor.0, wanted)?;
        let is_sound = !self.may_be_suspect() && !self.is_wary() && !watch.buffer.is_spoilt();
        (is_sound && !wanted.is_empty()).then_some(stream)
    }

    async fn view_under_lease(&self, stream: &Stream, wanted: &Range<u64>) -> Option<View> {
        // Each claim that the stream makes meanwhile ends the lease, like any other record past the end.
        for _ in 0..LEASE_ATTEMPTS {
            let (last, frontier) = {
                let state = stream.state.lock();
                let has_size = wanted.end <= state.frontier || state.end.as_ref().is_some_and(End::stands);
                match state.leased_view(wanted) {
                    None if !has_size => (state.last_claim()?, state.frontier),
                    view => return view,
                }
            };
            let end = self.file().lease_end(&last, frontier).await?;
            stream.state.lock().end = Some(end);
        }
        stream.state.lock().leased_view(wanted)
    }

    async fn confirmed_view(&self, stream: &Stream, wanted: &Range<u64>) -> Option<View> {
        let (writes, frontier) = {
            let state = stream.state.lock();
            (state.writes, state.frontier)
        };
        let end = if wanted.end > frontier { Some(self.file().find_end().await?) } else { None };
        let view = {
            let state = stream.state.lock();
            // The size is as of the survey, so the bytes must be too.
            state.view(wanted, end.as_ref()).filter(|_| end.is_none() || state.writes == writes)?
        };
        let checks = view.claims.iter().map(|(claim, part)| claim.is_on_top(part.clone()));
        let stand = try_join_all(Vec::from_iter(checks)).await.ok()?.into_iter().all(|stands| stands);
        (stand || sabotaged(Sabotage::ReadKeptBytesWithoutClaim)).then_some(view)
    }
}
