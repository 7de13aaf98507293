//! Tells the service where each change comes from: see [`Origin`].

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use protocol::FileId;
use protocol::namespace::{
    Answer, Author, Credentials, FenceWriters, LeaseId, Origin, Place, Point, Process,
};

use super::{Session, State};
use crate::{Liveness, Result};

/// Beyond this many, the two oldest gaps count as one.
const GAPS_MAX: usize = 32;

tokio::task_local! {
    static DESCRIBE: Arc<dyn Fn() -> BoxFuture<'static, Process> + Send + Sync>;
    static APPENDS: bool;
}

/// Runs `work` on behalf of a process. `describe` is called only if the work changes a name or an attribute, or opens a file
/// for writing. Work outside such a scope counts as that of a process which has just begun.
pub fn on_behalf_of<F: Future>(
    describe: impl Fn() -> BoxFuture<'static, Process> + Send + Sync + 'static,
    work: F,
) -> impl Future<Output = F::Output> {
    DESCRIBE.scope(Arc::new(describe), work)
}

/// Runs an open that does not truncate. One that only `appends` undoes nobody's work, so its caller's gaps do not count.
pub fn opening<F: Future>(appends: bool, open: F) -> impl Future<Output = F::Output> {
    APPENDS.scope(appends, open)
}

async fn caller() -> Process {
    match DESCRIBE.try_with(|describe| describe()) {
        Ok(process) => process.await,
        Err(_) => Process::default(),
    }
}

/// The times in which this client had no lease.
#[derive(Default)]
pub(super) struct Gaps {
    /// When it last heard from the service while its lease stood.
    last_contact: Option<Contact>,
    ended: VecDeque<Range<Contact>>,
}

#[derive(Clone, Copy)]
struct Contact {
    point: Point,
    uptime: Duration,
}

impl Session {
    /// The service has just answered a request under `lease`. A reply that was held up for a lease's time shows nothing.
    pub(super) fn note_contact(&self, state: &mut State, lease: LeaseId) {
        if self.unexpired_lease(state) == Some(lease) {
            state.gaps.last_contact = Some(self.contact());
        }
    }

    /// Call it as a new lease comes into use.
    pub(super) fn end_gap(&self, state: &mut State) {
        let (gaps, now) = (&mut state.gaps, self.contact());
        gaps.ended.extend(gaps.last_contact.replace(now).map(|last| last..now));
        if gaps.ended.len() > GAPS_MAX {
            gaps.ended[1].start = gaps.ended[0].start;
            gaps.ended.pop_front();
        }
    }

    fn contact(&self) -> Contact {
        Contact { point: self.meta.last_heard(), uptime: self.host.uptime() }
    }

    /// Whether the current caller's session has slept through a gap.
    pub(crate) async fn has_caller_slept(&self) -> bool {
        let has_gaps = !self.state.lock().gaps.ended.is_empty();
        has_gaps && !self.gaps_of(caller().await).is_empty()
    }

    /// For a session that began within a gap, the gap's time starts then. The other ranks of its job are no older.
    fn gaps_of(&self, process: Process) -> Vec<Range<Point>> {
        if APPENDS.try_with(|&appends| appends).unwrap_or(false) {
            return Vec::new();
        }
        let (began, state) = (self.host.uptime().saturating_sub(process.session_age), self.state.lock());
        let slept = state.gaps.ended.iter().filter(|gap| began < gap.end.uptime);
        let from_its_start = |Range { start, end }: &Range<Contact>| {
            let mut from = start.point;
            from.time.0 = from.time.0.saturating_add(began.saturating_sub(start.uptime).as_nanos() as u64);
            from..end.point
        };
        slept.map(from_its_start).collect()
    }

    /// Sends a [`FenceWriters`] for the current caller. It has no deadline.
    pub(crate) async fn fence_writers(&self, file: FileId) -> Result<()> {
        let origin = Some(self.origin(None, None).await?);
        let reply = self.patient.send_as(&Credentials::ROOT, FenceWriters(file).into(), origin).await?;
        Ok(protocol::wire::decode::<Answer<()>>(&reply).map_err(crate::MetaError::from)??)
    }

    /// The origin of the attempt that follows `last`. It fails if the caller has gone.
    pub(super) async fn origin(
        &self,
        last: Option<Origin>,
        doomed: Option<(Place, FileId)>,
    ) -> Result<Origin> {
        let lease = self.lease().await?;
        let mut process = caller().await;
        process.session ^= self.meta.identity().id().0;
        let author = Author { lease, process, gaps: self.gaps_of(process), doomed };
        let (call, attempt) =
            last.map_or_else(|| (self.state.lock().next(), 0), |it| (it.call, it.attempt + 1));
        // In this order, whatever begins after the caller's end has a later position.
        let known = self.meta.last_heard().position;
        Liveness::check()?;
        Ok(Origin { known, call, attempt, author })
    }
}
