//! Tells the service where each change comes from: see [`Origin`].

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use protocol::history::Era;
use protocol::namespace::{
    Author, Credentials, FenceWriters, JobRun, LEASE_TIME, LeaseId, Origin, Place, Point, Process, Request,
};
use protocol::wire::Call;
use protocol::{ClientId, FencingToken, FileId};
use serde::{Deserialize, Serialize};

use super::{Session, State};
use crate::{Error, Liveness, MetaLink, Result};

/// Beyond this many, the two oldest gaps count as one.
const GAPS_MAX: usize = 32;

tokio::task_local! {
    static CALLER: Caller;
    static APPENDS: bool;
}

struct Caller {
    describe: Box<dyn Fn() -> BoxFuture<'static, Option<Process>> + Send + Sync>,
    /// The first description. If that has failed, so does every later step of the call.
    first: OnceLock<Option<Process>>,
}

/// Runs `work` on behalf of a process. `describe` is called only if the work changes a name or an attribute, or opens a file
/// for writing. Work outside such a scope counts as that of a process which has just begun.
///
/// `describe` may give `None` if it cannot tell who the caller is. The change then fails.
pub fn on_behalf_of<F: Future, P: Into<Option<Process>> + 'static>(
    describe: impl Fn() -> BoxFuture<'static, P> + Send + Sync + 'static,
    work: F,
) -> impl Future<Output = F::Output> {
    let describe = Box::new(move || describe().map(Into::into).boxed());
    CALLER.scope(Caller { describe, first: OnceLock::new() }, work)
}

/// Runs an open that does not truncate. One that only `appends` undoes nobody's work, so its caller's gaps do not count,
/// and it fences nobody.
pub fn opening<F: Future>(appends: bool, open: F) -> impl Future<Output = F::Output> {
    APPENDS.scope(appends, open)
}

pub(super) fn only_appends() -> bool {
    APPENDS.try_with(|&appends| appends).unwrap_or(false)
}

async fn caller() -> Result<Process> {
    let Ok(process) = CALLER.try_with(|caller| (caller.describe)()) else { return Ok(Process::default()) };
    let process = process.await;
    CALLER.with(|caller| caller.first.get_or_init(|| process).and(process)).ok_or(Error::UnknownCaller)
}

pub(super) async fn callers_job() -> Result<Option<JobRun>> {
    match CALLER.try_with(|caller| caller.first.get().copied()).ok().flatten() {
        Some(first) => Ok(first.ok_or(Error::UnknownCaller)?.job),
        None => Ok(caller().await?.job),
    }
}

/// The times in which a client had no lease. A job can outlive its mount, so the next mount at that place
/// [inherits](crate::Client::inherit_gaps) them. They are good until the machine reboots.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gaps {
    /// Sets this mount's sessions apart from those of other mounts.
    salt: u64,
    /// When it last heard from the service while its lease stood. None once it has given the lease back.
    last_contact: Option<Contact>,
    /// Its last contact, once it has given the lease back.
    farewell: Option<Contact>,
    ended: VecDeque<Gap>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Gap {
    start: Contact,
    end: Contact,
    /// The sessions that began before this uptime have slept through it.
    sleepers_until: Duration,
    is_inherited: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Contact {
    point: Point,
    uptime: Duration,
}

impl Contact {
    /// By the service's clock, because this machine's may have been frozen.
    fn is_a_lease_before(self, later: Self) -> bool {
        Duration::from_nanos(later.point.time.0.saturating_sub(self.point.time.0)) > LEASE_TIME
    }
}

impl Gaps {
    /// Whether there is nothing to inherit.
    pub fn is_empty(&self) -> bool {
        self.last_contact.or(self.farewell).is_none() && self.ended.is_empty()
    }

    pub(super) fn new(client: ClientId) -> Self {
        Self { salt: client.0, last_contact: None, farewell: None, ended: VecDeque::new() }
    }

    fn add(&mut self, start: Contact, end: Contact, sleepers_until: Duration, is_inherited: bool) {
        self.ended.push_back(Gap { start, end, sleepers_until, is_inherited });
        while self.ended.len() > GAPS_MAX {
            self.ended[1].start = self.ended[0].start;
            self.ended.pop_front();
        }
    }
}

impl crate::Client {
    /// Its gaps so far, for the mount that may follow it.
    pub fn gaps(&self) -> Gaps {
        self.session().state.lock().gaps.clone()
    }

    /// Takes over the gaps of an earlier mount. Call it before any change.
    ///
    /// If that mount's lease has run out since, that is one more gap. A session that began with no mount to use did not sleep through it.
    /// Otherwise a restore in between leaves a gap with no length, which tells the service only that a session is older than that.
    pub fn inherit_gaps(&self, mut earlier: Gaps) {
        let gaps = &mut self.session().state.lock().gaps;
        earlier.ended.iter_mut().for_each(|gap| gap.is_inherited = true);
        if let Some((last, now)) = earlier.last_contact.or(earlier.farewell).zip(gaps.last_contact) {
            let sleepers_until = now.uptime.min(last.uptime + LEASE_TIME);
            let era_began = Era::of_counter(now.point.position.0).base();
            if earlier.last_contact.is_some() && last.is_a_lease_before(now) {
                earlier.add(last, now, sleepers_until, true);
            } else if last.point.position.0 < era_began {
                let at = |position| Contact {
                    point: Point { position: FencingToken(position), ..now.point },
                    ..now
                };
                earlier.add(at(era_began - 1), at(era_began), sleepers_until, true);
            }
        }
        *gaps = Gaps { last_contact: gaps.last_contact, farewell: None, ..earlier };
    }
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
        if let Some(last) = gaps.last_contact.replace(now) {
            gaps.add(last, now, now.uptime, false);
        }
    }

    /// The lease has been given back. No gap begins, unless it had run out already.
    pub(super) fn note_farewell(&self) {
        let (gaps, now) = (&mut self.state.lock().gaps, self.contact());
        gaps.farewell = gaps.last_contact.take_if(|last| !last.is_a_lease_before(now)).and(Some(now));
    }

    fn contact(&self) -> Contact {
        Contact { point: self.meta.last_heard(), uptime: self.host.uptime() }
    }

    /// Whether the current caller's session may have slept through a gap.
    pub(crate) async fn has_caller_slept(&self) -> bool {
        let has_gaps = !self.state.lock().gaps.ended.is_empty();
        has_gaps && !caller().await.is_ok_and(|process| self.gaps_of(process).is_empty())
    }

    /// For a session that began within a gap, the gap's time starts then. The other ranks of its job are no older.
    fn gaps_of(&self, process: Process) -> Vec<Range<Point>> {
        if only_appends() {
            return Vec::new();
        }
        let (began, state) = (self.host.uptime().saturating_sub(process.session_age), self.state.lock());
        // Callers that cannot be seen all look old, so only a new mount can ever let a new job in.
        let is_seen = process.session_age != Process::UNSEEN.session_age;
        let slept = state
            .gaps
            .ended
            .iter()
            .filter(|gap| began < gap.sleepers_until && (is_seen || !gap.is_inherited));
        let from_its_start = |Gap { start, end, .. }: &Gap| {
            let mut from = start.point;
            from.time.0 = from.time.0.saturating_add(began.saturating_sub(start.uptime).as_nanos() as u64);
            from..end.point
        };
        slept.map(from_its_start).collect()
    }

    /// Sends a [`FenceWriters`] for the current caller. It may have to wait for a silent writer's lease.
    pub(crate) async fn fence_writers(&self, file: FileId) -> Result<()> {
        Ok(Box::pin(self.despite_a_lapse(self.call_with_origin(&self.patient, FenceWriters(file))))
            .await???)
    }

    /// Sends a request as root, once, and tells the service which process it is for.
    pub(crate) async fn call_with_origin<C: Call<Request = Request>>(
        &self,
        link: &MetaLink,
        call: C,
    ) -> Result<C::Reply> {
        let origin = Box::pin(self.origin(None, None)).await?;
        let reply = link.send_as(&Credentials::ROOT, call.into(), Some(origin)).await?;
        Ok(protocol::wire::decode(&reply).map_err(crate::MetaError::from)?)
    }

    /// The origin of the attempt that follows `last`. It fails if the caller has gone.
    pub(super) async fn origin(
        &self,
        last: Option<Origin>,
        doomed: Option<(Place, FileId)>,
    ) -> Result<Origin> {
        let lease = self.lease().await?;
        let mut process = caller().await?;
        process.session ^= self.state.lock().gaps.salt;
        let author = Author { lease, process, gaps: self.gaps_of(process), doomed, appends: only_appends() };
        let (call, attempt) =
            last.map_or_else(|| (self.state.lock().next(), 0), |it| (it.call, it.attempt + 1));
        // In this order, whatever begins after the caller's end has a later position.
        let known = self.meta.last_heard().position;
        Liveness::check()?;
        Ok(Origin { known, call, attempt, author })
    }
}
