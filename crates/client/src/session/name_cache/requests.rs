//! Sends requests through the cache, and keeps its term.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::FutureExt;
use protocol::FileId;
use protocol::namespace::{
    Answer, CACHE_TERM_AT_LEADER, CacheErrand, Cached, CachedReply, Credentials, Describe, Find, FindLeased,
    Holder, Inode, LeaseError, Origin, Place, Refusal, Request, Serial, UNWRITTEN_TIMEOUT, Want,
};
use protocol::wire::{self, Call};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::NameCache;
use super::entries::Plan;
use crate::session::Session;
use crate::session::keepalive::PAUSE;
use crate::{Liveness, MetaError, MetaLink, Result};

/// A client that has had no call for this long gives its term up, so that it sends nothing and holds nobody up.
const IDLE_AFTER: Duration = Duration::from_secs(5);

/// A dead mount that both caches a file and has it open is waited for twice.
const CHANGE_DEADLINE_MIN: Duration =
    CACHE_TERM_AT_LEADER.saturating_add(UNWRITTEN_TIMEOUT).saturating_add(Duration::from_secs(2));

impl NameCache {
    /// What a name leads to, with no confirmation. So it is only for a call that has just had another answer from this client.
    pub fn find_unconfirmed(&self, place: &Place) -> Option<Answer<Inode>> {
        wire::decode(&self.answer(&Credentials::ROOT, &Find(place.clone()).into())?.0).ok()
    }

    /// The same for an inode.
    pub fn describe_unconfirmed(&self, id: FileId) -> Option<Inode> {
        wire::decode::<Answer<Inode>>(&self.answer(&Credentials::ROOT, &Describe(id).into())?.0).ok()?.ok()
    }

    /// The inode that a name leads to, likewise. The directory's lease covers this, so it is known even for a file that has writers
    /// on other nodes, or a subdirectory that they keep changing, which get no lease themselves.
    pub fn id_unconfirmed(&self, place: &Place) -> Option<FileId> {
        let state = self.state.lock();
        state.entries.id_at(place).filter(|_| !state.suspended.contains(&place.parent))
    }
}

impl Session {
    /// The service's answer, from the cache if that can give it.
    pub async fn call<T: DeserializeOwned>(
        &self,
        caller: &Credentials,
        call: impl Call<Request = Request, Reply = Answer<T>>,
    ) -> Result<Answer<T>> {
        self.call_dooming(caller, call.into(), None).await
    }

    /// The same with an [`protocol::namespace::Author::doomed`]. Every change passes here, and is sent again for as long as its caller lives
    /// and the service takes it for late.
    pub async fn call_dooming<T: DeserializeOwned>(
        &self,
        caller: &Credentials,
        request: Request,
        doomed: Option<&(Place, FileId)>,
    ) -> Result<Answer<T>> {
        // The link cannot see into a request that the cache has wrapped.
        if let Some(refusal) = self.meta.refusal_of(&request) {
            return Ok(wire::decode(&refusal).map_err(MetaError::from)?);
        }
        let has_author = request.modifies() && !matches!(request, Request::NoteReads(_));
        let (mut over_quota_since, mut origin) = (None, None);
        loop {
            if has_author {
                origin = Some(Box::pin(self.origin(origin, doomed.cloned())).await?);
            }
            let lease = origin.as_ref().map(|origin| origin.author.lease);
            match wire::decode(&self.ask(caller, &request, origin.as_ref()).await?)
                .map_err(MetaError::from)?
            {
                Answer::<T>::Err(Refusal::Raced) => tracing::debug!(rare = Cue::ChangeSentAgain.text()),
                Err(Refusal::UnknownGap) => lease.into_iter().for_each(|lease| self.note_lapse(lease)),
                Err(Refusal::OverQuota { is_freeing })
                    if self.await_freeing(&mut over_quota_since, is_freeing).await =>
                {
                    Liveness::check()?
                }
                answer => {
                    lease.inspect(|&lease| self.note_contact(&mut self.state.lock(), lease));
                    return Ok(answer);
                }
            }
        }
    }

    async fn ask(&self, caller: &Credentials, request: &Request, origin: Option<&Origin>) -> Result<Bytes> {
        let cache = &self.name_cache;
        if cache.on_drop.get().is_some() {
            if let Some((reply, None)) = cache.answer(caller, request) {
                return Ok(reply);
            }
            // These futures are large, and an answer from the cache should not pay for them.
            if let Some(reply) =
                Box::pin(self.within_deadline(request, self.ask_for_cache(caller, request, origin))).await??
            {
                return Ok(reply);
            }
        }
        let link = self.link_for(request);
        Ok(Box::pin(self.within_deadline(request, link.send_as(caller, request.clone(), origin.cloned())))
            .await??)
    }

    /// A change outlasts a dead holder's term, however short the deadline is, because one dead node must not make the calls
    /// of others fail. Each of these `leaders` begins that wait anew.
    fn deadline_for(&self, request: &Request, leaders: u32) -> Duration {
        if matches!(request, Request::BeginWriting(_)) {
            // It waits for the lease of a silent writer.
            return self.deadline.saturating_add(protocol::namespace::LEASE_TIME * 2);
        }
        let is_change = || {
            let plan = self.name_cache.state.lock().entries.plan(request);
            plan.is_some_and(|plan| !plan.suspended.is_empty())
        };
        let least = CHANGE_DEADLINE_MIN * leaders;
        if self.deadline < least && is_change() { least } else { self.deadline }
    }

    /// For use within [`Self::within_deadline`], which may give up sooner.
    fn link_for(&self, request: &Request) -> MetaLink {
        self.meta.with_deadline(Some(self.deadline_for(request, 2)))
    }

    /// Gives up at the request's deadline, which allows for a second leader only if there has been one.
    async fn within_deadline<T>(&self, request: &Request, work: impl Future<Output = T>) -> Result<T> {
        let (term, mut work) = (self.state.lock().term, Box::pin(work));
        let first = self.deadline_for(request, 1);
        match self.meta.with_deadline(Some(first)).in_time(&mut work).await {
            Err(_) if self.state.lock().term > term => {
                let rest = self.deadline_for(request, 2).saturating_sub(first);
                Ok(self.meta.with_deadline(Some(rest)).in_time(work).await?)
            }
            outcome => Ok(outcome?),
        }
    }

    async fn ask_for_cache(
        &self,
        caller: &Credentials,
        request: &Request,
        origin: Option<&Origin>,
    ) -> Result<Option<Bytes>> {
        let ask = async {
            if let Some(reply) = self.confirmed_answer(caller, request).await? {
                return Ok(Some(reply));
            }
            if let Some(reply) = self.batched_answer(caller, request).await? {
                return Ok(Some(reply));
            }
            let Some(plan) = self.name_cache.state.lock().entries.plan(request) else { return Ok(None) };
            // A lease on a place must be dated after all the callers that will share it: see `InodeLeases::keep_place`.
            let encoded = wire::encode(&with_serial(request, || self.inode_leases.now()));
            let send = self.send_cached(caller, CacheErrand::Serve(encoded), plan, origin);
            match place_sought(request) {
                Some(_) => self.name_cache.lookups.alone(send).await,
                None => send.await,
            }
        };
        match sharing_key(caller, request) {
            Some(key) => self.name_cache.questions.share(key, ask).await,
            None => ask.await,
        }
    }

    async fn confirmed_answer(&self, caller: &Credentials, request: &Request) -> Result<Option<Bytes>> {
        let answer = || self.name_cache.answer(caller, request);
        let answer = match answer() {
            Some((_, Some(since))) => self.confirm_cache(since).await?.then(answer).flatten(),
            answer => answer,
        };
        Ok(answer.map(|(reply, _)| reply))
    }

    /// Has a lookup's name fetched into the cache together with other callers', if that is likely to answer it.
    async fn batched_answer(&self, caller: &Credentials, request: &Request) -> Result<Option<Bytes>> {
        let cache = &self.name_cache;
        // A name that is known, and yet has no answer, leads to a directory or to a file that gets no lease.
        let is_promising = |place: &&Place| {
            cache.unconfirmed(place.parent, |_| ()).is_some() && cache.id_unconfirmed(place).is_none()
        };
        let is_crowded = || cache.lookups.has_company() && cache.slow_round_trip().is_some();
        let Some(place) = place_sought(request).filter(|_| is_crowded()).filter(is_promising) else {
            return Ok(None);
        };
        let fetch = async |wants| {
            let plan = Plan { wants, ..Plan::default() };
            self.send_cached(&Credentials::ROOT, CacheErrand::Confirm, plan, None).await.map(drop)
        };
        let since = cache.state.lock().serial;
        Box::pin(cache.lookups.join(Want::Name(place.clone()), Want::MAX, fetch)).await?;
        let is_confirmed = cache.state.lock().confirmed > since;
        Ok(cache.answer(caller, request).filter(|_| is_confirmed).map(|(reply, _)| reply))
    }

    /// Returns whether a request that was sent after `since` has been answered. One serves all the calls that wait.
    async fn confirm_cache(&self, since: Serial) -> Result<bool> {
        let is_confirmed = || self.name_cache.state.lock().confirmed > since;
        let _turn = self.name_cache.confirming.lock().await;
        if !is_confirmed() {
            self.send_cached(&Credentials::ROOT, CacheErrand::Confirm, Plan::default(), None).await?;
        }
        Ok(is_confirmed())
    }

    /// None if nothing was sent, because the cache is empty and follows no leader just now.
    async fn send_cached(
        &self,
        caller: &Credentials,
        errand: CacheErrand,
        plan: Plan,
        origin: Option<&Origin>,
    ) -> Result<Option<Bytes>> {
        let cache = &self.name_cache;
        let Some(exchange) = cache.begin_exchange(plan.suspended) else { return Ok(None) };
        let (report, lease) = (exchange.report.clone(), exchange.report.holder.lease);
        self.close_spares_of(&report.suspended);
        cache.drop_from_kernel(Some(&report.suspended)).await;
        let is_question = origin.is_none() && !matches!(errand, CacheErrand::AwaitRecalls);
        let call = Cached { report, errand, wants: plan.wants };
        let reply = self.patient.send_as(caller, call.into(), origin.cloned()).await?;
        let CachedReply { served, update } = wire::decode(&reply).map_err(MetaError::from)?;
        if is_question {
            cache.state.lock().round_trip = self.host.monotonic() - exchange.sent.0;
        }
        match update {
            Ok(update) => exchange.conclude(update),
            Err(error) => {
                cache.state.lock().clear();
                match error {
                    LeaseError::NewTerm(term) => self.enter(term),
                    LeaseError::Lapsed | LeaseError::NotOpen => self.note_lapse(lease),
                }
            }
        }
        Ok(Some(served))
    }

    /// Acts on recalls, and renews the term while the cache is in use. It runs for the life of the client.
    pub(in crate::session) async fn keep_name_cache(&self) {
        let (cache, root) = (&self.name_cache, Credentials::ROOT);
        loop {
            // This pass does whatever is due, so an earlier notice must not cut its request short.
            cache.work_due.notified().now_or_never();
            self.close_spares_of(&cache.act_on_recalls().await);
            let follows = {
                let state = self.state.lock();
                state.lease.zip(Some(state.term))
            };
            let (falls_idle, is_in_use) = {
                let mut state = cache.state.lock();
                let idle = state.used.take_if(|used| self.host.monotonic() > *used + IDLE_AFTER);
                idle.inspect(|_| state.end_term());
                (idle.is_some(), state.used.is_some() && follows.is_some() && state.leader == follows)
            };
            if falls_idle {
                cache.drop_from_kernel(None).await;
            } else if !is_in_use {
                cache.work_due.notified().await;
                continue;
            }
            tokio::select! {
                biased;
                () = cache.work_due.notified() => {}
                outcome = self.send_cached(&root, CacheErrand::AwaitRecalls, Plan::default(), None) => {
                    if let Err(error) = outcome {
                        tracing::warn!(%error, "cannot renew the leases on cached names");
                        sleep(PAUSE).await;
                    }
                }
            }
        }
    }
}

fn place_sought(request: &Request) -> Option<&Place> {
    match request {
        Request::Find(Find(place)) | Request::FindLeased(FindLeased(place, _)) => Some(place),
        _ => None,
    }
}

/// Questions with the same key have the same answer. The ranks of a job ask them at the same moment, and so share one request.
/// Users do not share, because each one's requests wait in a queue of their own.
fn sharing_key(caller: &Credentials, request: &Request) -> Option<Bytes> {
    match request {
        Request::Describe(_)
        | Request::Find(_)
        | Request::FindLeased(_)
        | Request::List(_)
        | Request::ListXattrs(_)
        | Request::ReadLink(_) => Some(wire::encode(&(with_serial(request, Serial::default), caller.uid))),
        Request::GetXattr(_) => Some(wire::encode(&(request, caller))),
        _ => None,
    }
}

/// The same request, with another serial if it asks for a lease on a directory's place.
fn with_serial(request: &Request, serial: impl FnOnce() -> Serial) -> Cow<'_, Request> {
    match request {
        Request::FindLeased(FindLeased(place, Some(holder))) => {
            Cow::Owned(FindLeased(place.clone(), Some(Holder { serial: serial(), ..*holder })).into())
        }
        _ => Cow::Borrowed(request),
    }
}
