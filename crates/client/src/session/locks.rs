//! Locks across nodes.
//!
//! A lock enters this client's holdings only after it is granted, and leaves them before the service is told.
//! So the service never thinks that a client holds less than the client does. In between, it waits for the changes
//! that were made under it: see [`super::changes`].

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::FutureExt;
use protocol::FileId;
use protocol::namespace::{
    AwaitVerdict, Declaration, Declare, LeaseError, LeaseId, Lock, LockFamily, LockMode, LockOwner, Patience,
    Refusal, Term, Ticket, Verdict, Wish,
};

use super::handle::Watch;
use super::{Handle, State};
use crate::session::lock_table::{Holdings, LockTurn};
use crate::{Error, MetaLink, Result};

type Reply = std::result::Result<Option<Verdict>, LeaseError>;

impl Handle {
    /// Takes a lock, waiting in turn for as long as it takes. Dropping the future gives up the wait.
    pub async fn lock(&self, lock: Lock) -> Result<()> {
        self.0.watch.ask(lock, Patience::Wait).await.map(drop)
    }

    /// Takes a lock, or fails with [`Refusal::WouldBlock`].
    pub async fn try_lock(&self, lock: Lock) -> Result<()> {
        match self.0.watch.ask(lock, Patience::Try).await? {
            Verdict::Granted => Ok(()),
            Verdict::Blocked(_) => Err(Refusal::WouldBlock.into()),
        }
    }

    /// Finds a lock that would stand in the way of this one.
    pub async fn test_lock(&self, lock: Lock) -> Result<Option<Lock>> {
        match self.0.watch.ask(lock, Patience::Test).await? {
            Verdict::Granted => Ok(None),
            Verdict::Blocked(obstacle) => Ok(Some(obstacle)),
        }
    }

    /// Releases an owner's locks on a range, through whichever descriptor it took them. If it has none there,
    /// nothing is sent.
    ///
    /// An unlock says that the writes under the lock are on disk. So it fails if they or the lock have been lost, although
    /// a lapse leaves nothing to release.
    pub async fn unlock(
        &self,
        family: LockFamily,
        owner: LockOwner,
        range: RangeInclusive<u64>,
    ) -> Result<()> {
        let watch = &self.0.watch;
        if watch.release(family, owner, &range)? {
            watch.declare().await?
        } else {
            self.drain().await?
        }
        watch.lease_of_locks()?;
        self.check_whole().await
    }

    /// The turns of this client's exclusive locks that may guard the file: anyone's on it, and these users' on any file.
    pub fn lock_turns(&self, is_user: impl Fn(u32) -> bool) -> BTreeSet<LockTurn> {
        let State { evictions, files, .. } = &mut *self.0.watch.session.state.lock();
        let turns = |file: FileId| {
            Some(files.get_mut(&file)?.holdings.turns(|user| file == self.id() || is_user(user)))
        };
        evictions.locked().filter_map(turns).flatten().collect()
    }

    /// Like [`Self::unlock`], for a close, which waits for the buffer by itself.
    pub async fn unlock_on_close(
        &self,
        family: LockFamily,
        owner: LockOwner,
        range: RangeInclusive<u64>,
    ) -> Result<()> {
        let watch = &self.0.watch;
        if watch.release(family, owner, &range)? { watch.declare().await } else { Ok(()) }
    }

    /// For a close that may be the last. If the descriptor still holds locks, the service learns that they may go at any
    /// time: see [`crate::session::flock_probe`]. If the caller stops waiting, the keeper tells it.
    pub async fn announce_close(&self) -> Result<()> {
        let Watch { session, id, descriptor, .. } = &*self.0.watch;
        if !self.0.watch.holdings(&mut session.state.lock())?.begin_close(*descriptor) {
            return Ok(());
        }
        session.doubts_due.notify_one();
        let mut owed = Owed(Some(&self.0.watch));
        session.declare(&session.meta, *id).await?;
        owed.0 = None;
        Ok(())
    }
}

impl Watch {
    fn holdings<'a>(&self, state: &'a mut State) -> Result<&'a mut Holdings> {
        Ok(&mut state.files.get_mut(&self.id).ok_or(Refusal::NotFound)?.holdings)
    }

    /// Refuses one more lock, if the file or the client is at its limit, or the user at their share of either.
    ///
    /// A user other than root must have fewer locks than are still free. So of 16,384, one user can take 8,192, a
    /// second 4,096, and so on, and a user who has none is refused only when none is left.
    fn check_room(&self, state: &mut State) -> Result<()> {
        // `own < limit - taken` is `taken + own < limit`: the user's own locks count twice.
        let weigh = |holdings: &Holdings| {
            holdings.len() + if self.user == 0 { 0 } else { holdings.len_of_user(self.user) }
        };
        let in_all: usize = state.files.values().map(|open| weigh(&open.holdings)).sum();
        if in_all < Declaration::MAX_LOCKS_IN_ALL && weigh(self.holdings(state)?) < Declaration::MAX_LOCKS {
            return Ok(());
        }
        tracing::warn!(user = self.user, file = %self.id, "refused a lock, because the user or the mount has too many");
        Err(Refusal::TooManyLocks.into())
    }

    /// Returns whether the owner had any of the range.
    fn release(&self, family: LockFamily, owner: LockOwner, range: &RangeInclusive<u64>) -> Result<bool> {
        let state = &mut *self.session.state.lock();
        if self.holdings(state)?.would_split(family, owner, range) {
            self.check_room(state)?;
        }
        let had_any = self.holdings(state)?.release(family, owner, range);
        self.session.see_off(state, self.id);
        Ok(had_any)
    }

    async fn ask(&self, lock: Lock, patience: Patience) -> Result<Verdict> {
        if patience != Patience::Test && self.release_for_upgrade(&lock)? {
            // The wish's own declaration tells the service.
            self.session.await_departures(self.id).await;
        }
        let asking = self.wish(lock, patience)?;
        let link = if patience == Patience::Wait { &self.session.patient } else { &self.session.meta };
        loop {
            self.session.lease().await?;
            let Some((lease, term, reply)) = self.request_verdict(link, asking.wish.ticket).await? else {
                continue;
            };
            match reply {
                Ok(Some(verdict)) => {
                    self.await_certainty(lease, patience).await?;
                    let weakened = {
                        let state = &mut *self.session.state.lock();
                        if (state.lease, state.term) != (Some(lease), term) {
                            continue;
                        }
                        let weakened = asking.conclude(self.holdings(state)?, &verdict)?;
                        if asking.wish.lock.guards_others() {
                            state.evictions.note_lock(self.id);
                        }
                        self.session.see_off(state, self.id);
                        weakened
                    };
                    return if weakened { self.declare().await.map(|()| verdict) } else { Ok(verdict) };
                }
                Ok(None) => {}
                Err(LeaseError::NewTerm(term)) => self.session.enter(term),
                Err(LeaseError::Lapsed) => self.session.note_lapse(lease),
                Err(LeaseError::NotOpen) => return Err(Error::Stale),
            }
        }
    }

    /// Returns the reply, and the lease and term that it is for. `None` if there is no lease to ask under.
    ///
    /// The file's only wish is declared and awaited in one request. Several share their declarations.
    async fn request_verdict(
        &self,
        link: &MetaLink,
        ticket: Ticket,
    ) -> Result<Option<(LeaseId, Term, Reply)>> {
        let alone = {
            let state = &mut *self.session.state.lock();
            if self.holdings(state)?.has_several_wishes() { None } else { state.declaration(self.id) }
        };
        if let Some(declaration @ Declare { lease, term, .. }) = alone {
            return Ok(Some((
                lease,
                term,
                link.call(Declare { awaited: Some(ticket), ..declaration }).await?,
            )));
        }
        self.session.declare(link, self.id).await?;
        let State { lease: Some(lease), term, .. } = *self.session.state.lock() else { return Ok(None) };
        Ok(Some((lease, term, link.call(AwaitVerdict { lease, term, file: self.id, ticket }).await?)))
    }

    /// Waits until the lease is known to stand, or to have lapsed. A verdict that arrived while this node was
    /// frozen may grant a lock that has since gone to another.
    async fn await_certainty(&self, lease: LeaseId, patience: Patience) -> Result<()> {
        let certain = self.session.lease_stands(lease).map(drop);
        if patience == Patience::Wait { certain.map(Ok).await } else { self.session.in_time(certain).await }
    }

    /// As on Linux, flock lets go before it upgrades, or two upgraders would wait for each other.
    fn release_for_upgrade(&self, lock: &Lock) -> Result<bool> {
        let upgrades = (lock.family, lock.mode) == (LockFamily::Whole, LockMode::Exclusive)
            && self.holdings(&mut self.session.state.lock())?.has(lock, LockMode::Shared);
        Ok(upgrades && self.release(lock.family, lock.owner, &lock.range)?)
    }

    fn wish(&self, lock: Lock, patience: Patience) -> Result<Asking<'_>> {
        let state = &mut *self.session.state.lock();
        let wish = Wish { ticket: Ticket(state.next()), lock: Lock { uid: self.user, ..lock }, patience };
        self.check_room(state)?;
        let holdings = self.holdings(state)?;
        if wish.lock.range.is_empty() {
            return Err(Refusal::Invalid.into());
        }
        holdings.wish(wish.clone());
        Ok(Asking { watch: self, wish })
    }

    /// Tells the service of a claim that has shrunk. If the caller stops waiting, the keeper does it.
    /// The lock is released even if buffered writes were lost, but the caller is told of the loss.
    async fn declare(&self) -> Result<()> {
        let mut owed = Owed(Some(self));
        self.buffer.drain().await?;
        self.session.await_departures(self.id).await;
        self.session.declare(&self.session.meta, self.id).await?;
        owed.0 = None;
        self.buffer.check(self.opened)
    }
}

/// A declaration that is left to the keeper, unless it is made first.
struct Owed<'a>(Option<&'a Watch>);

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        if let Some(Watch { session, id, .. }) = self.0 {
            session.declare_later(&mut session.state.lock(), *id);
        }
    }
}

/// A wish in the client's claim. Dropping it before its verdict withdraws it.
struct Asking<'a> {
    watch: &'a Watch,
    wish: Wish,
}

impl Asking<'_> {
    /// Acts on the verdict. Returns whether that made an exclusive lock shared, which others may wait for.
    fn conclude(&self, holdings: &mut Holdings, verdict: &Verdict) -> Result<bool> {
        let Wish { ticket, lock, patience } = &self.wish;
        if holdings.is_lost(self.watch.descriptor) {
            return Err(Refusal::Lapsed.into());
        }
        holdings.withdraw(*ticket);
        if *verdict != Verdict::Granted || *patience == Patience::Test {
            return Ok(false);
        }
        let weakens = lock.mode == LockMode::Shared && holdings.has(lock, LockMode::Exclusive);
        holdings.take(lock.clone(), self.watch.descriptor);
        Ok(weakens)
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        let Watch { session, id, .. } = self.watch;
        let state = &mut *session.state.lock();
        if self.watch.holdings(state).is_ok_and(|holdings| holdings.withdraw(self.wish.ticket)) {
            session.declare_later(state, *id);
        }
    }
}
