//! Truncates: bar the file's writes, commit, and wait for the cut.
//!
//! The request that commits is sent only after the bar is complete, and only for a caller that still lives. So if the
//! caller dies, either nothing was sent, or every later write waits for the outcome. See [`RaiseBar`].

use std::time::Duration;

use cue::Cue;
use protocol::FileId;
use protocol::namespace::{
    AwaitCut, BAR_REQUEST_HOLD, Body, Changes, Inode, RaiseBar, Refusal, WitnessCut, WriteBarrier,
};
use tokio::time::{Instant, timeout};

use super::open::Committed;
use super::{Client, Through};
use crate::{Error, Handle, Liveness, Result};
use data::BAR_GRACE;
use link::deadline::shortened;

/// How long to try to measure a file, where a truncate can go on in another way.
const MEASURE_TIMEOUT: Duration = Duration::from_secs(2);

/// The service holds a request for a bar only so long, and a round trip takes 3 s at most. Any more was a suspension of this process.
const BAR_REQUEST_MAX: Duration = BAR_REQUEST_HOLD.saturating_add(Duration::from_secs(3));

/// What a request truncates.
pub(super) struct Truncate<'a> {
    pub id: FileId,
    pub size: u64,
    pub through: Through<'a>,
}

/// What may still move a file's size, as [`Client::outlast_changes`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Movers {
    /// Only calls that were still going on then, or began later.
    Live,
    /// Perhaps also a write that was over by then.
    Any,
}

impl Client {
    /// Prepares for [`crate::Handle::set_attributes_at_same_size`]. It waits for
    /// the changes to an open file's size that are under way. It changes no byte.
    pub async fn outlast_changes(&self, id: FileId) -> Result<Movers> {
        let file = self.session().file(id).ok_or(Refusal::NotFound)?;
        Ok(if file.for_user(self.credentials().uid).outlast_changes().await? {
            Movers::Live
        } else {
            Movers::Any
        })
    }

    /// For a truncate of an open file whose call has already `waited` at least so long behind others, as for the kernel's lock on
    /// the inode. Returns true if one of those stands for it, so that it is done.
    pub async fn join_truncate(
        &self,
        id: FileId,
        changes: Changes,
        descriptor: Option<&Handle>,
        waited: Duration,
    ) -> Result<bool> {
        let (session, since) = (self.session(), Instant::now() - waited);
        if !session.has_truncate_since(id, since) {
            return Ok(false);
        }
        let key = session.truncate_key(self.credentials(), id, changes, descriptor.is_some()).await?;
        if let Some(handle) = descriptor
            && !handle.may_change_unlocked().await
        {
            return Ok(false);
        }
        Ok(key.is_some_and(|key| session.was_truncated_since(id, &key, since)))
    }

    /// Sends a request that truncates, under a bar, until it is applied or refused for good.
    ///
    /// If other clients have permits to buffer the file, this takes a hold that ends them. The caller keeps that hold
    /// until the cut is complete.
    pub(super) async fn under_bar<T, F>(
        &self,
        truncate: Truncate<'_>,
        request: impl Fn(Option<WriteBarrier>) -> F,
    ) -> Result<(T, Option<Committed<'_>>)>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut recall, mut missed, mut first_miss) = (None, 0u8, None);
        let mut left = shortened(self.truncate_deadline());
        loop {
            let attempt = async {
                let bar = self.raise_bar(&truncate, missed, &mut left).await?;
                Liveness::check()?;
                request(Some(bar)).await
            };
            match Box::pin(attempt).await {
                Err(Error::Refused(Refusal::Buffered(id))) => recall = Some(self.recall_permits(id).await?),
                Err(Error::Refused(Refusal::Unbarred(id))) => {
                    tracing::debug!(rare = Cue::TruncateMissedItsBar.text(), file = %id);
                    missed = missed.saturating_add(1);
                    if first_miss.get_or_insert_with(Instant::now).elapsed()
                        > self.servers().options().deadline
                    {
                        return Err(Error::Unavailable);
                    }
                }
                outcome => return Ok((outcome?, recall)),
            }
        }
    }

    /// `left` is how long the call may still wait for bars.
    async fn raise_bar(
        &self,
        truncate: &Truncate<'_>,
        missed: u8,
        left: &mut Duration,
    ) -> Result<WriteBarrier> {
        let &Truncate { id, size, through } = truncate;
        let open_for_writing = matches!(through, Through::Descriptor(_));
        // The service demands a fence only for other nodes' writers.
        let (mut shortens_by, mut has_fenced) =
            (None, !open_for_writing && self.session().end_callers_earlier_runs(id).await);
        if has_fenced {
            self.session().fence_writers(id).await?;
        }
        loop {
            Liveness::check()?;
            let (caller, lease) = (self.credentials().clone(), self.session().lease().await?);
            if let Through::Descriptor(handle) = through {
                handle.check_not_fenced().await?;
            }
            let call = RaiseBar {
                id,
                size,
                caller,
                open_for_writing,
                lease: Some(lease),
                missed,
                has_fenced,
                shortens_by,
            };
            let (link, asked) = (self.meta().with_deadline(Some(self.truncate_deadline())), Instant::now());
            match self.session().call_with_origin(&link, call).await? {
                Ok(Some(bar)) => return Ok(bar),
                Ok(None) => {
                    *left =
                        left.checked_sub(asked.elapsed().min(BAR_REQUEST_MAX)).ok_or(Error::Unavailable)?
                }
                Err(Refusal::Lapsed) => self.session().note_lapse(lease),
                Err(Refusal::Unfenced) => {
                    self.session().fence_writers(id).await?;
                    has_fenced = true;
                }
                Err(Refusal::ServersFull) if shortens_by.is_none() => {
                    shortens_by = Some(self.shortens_by(id, size).await?.ok_or(Refusal::ServersFull)?);
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }

    /// A write in doubt can keep a file from being measured, and must not keep it from being emptied.
    async fn shortens_by(&self, id: FileId, size: u64) -> Result<Option<u64>> {
        let excess = Box::pin(async { Ok(self.stat(id).await?.size.checked_sub(size)) });
        match size {
            0 => timeout(MEASURE_TIMEOUT, excess).await.unwrap_or(Ok(Some(u64::MAX))),
            _ => excess.await,
        }
    }

    /// For the bar, and again for the cut. Either may have to wait out a dead truncater's bar and a dead reader's lease.
    fn truncate_deadline(&self) -> Duration {
        self.servers().options().deadline.saturating_add(BAR_GRACE)
    }

    /// Waits for the truncate that a reply has committed. It takes effect even if this fails, but before any later write,
    /// because its bar stands until then. A caller that outlives the cut is its [witness](WitnessCut).
    pub(super) async fn await_cut(&self, inode: &Inode) -> Result<()> {
        let Body::File(contents) = &inode.body else { return Ok(()) };
        let cut = AwaitCut { id: inode.attributes.id, generation: contents.generation };
        let outcome = self.meta().with_deadline(Some(self.truncate_deadline())).call(cut).await;
        self.session().buffer(inode.attributes.id).inspect(|buffer| buffer.forget_size());
        outcome??;
        let witness = WitnessCut { id: inode.attributes.id, generation: contents.generation };
        if Liveness::check().is_ok()
            && let Err(error) = self.meta().call(witness).await
        {
            tracing::warn!(%error, file = %inode.attributes.id, "a truncate is done, but `msync` may fail where it has cut off stores");
        }
        Ok(())
    }
}
