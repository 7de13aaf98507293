//! The read leases that this server has granted: see [`protocol::read_lease`].
//!
//! They are kept in memory alone, across epochs. A server that starts has forgotten them, so it waits for one term
//! before it takes its seats. Leases are granted and checked inside the step that reads or changes the records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::read_lease::{CONTENTION_PAUSE, HolderId, READER_TERM, SERVER_TERM};
use protocol::store::{Answer, Lookup, Refusal};
use protocol::users::Limit;
use protocol::{FileId, Header, Sabotage, Truncation, Version, overlap, sabotaged};
use tokio::time::{Instant, sleep_until};

/// The most leases of one user. Beyond it, that user's readers do without read-ahead for a moment.
///
/// A lease lasts one term and covers a chunk, so at 16+4 this is reached by a server that sends about 3.5 GiB/s.
const LEASES_PER_USER_MAX: usize = 32 << 10;
/// The most leases of all users, and the most released holders and refused writes that are remembered.
const LEASES_MAX: usize = 128 << 10;

/// A lease's file, the file offset of its chunk, and its holder.
type Key = (FileId, u64, HolderId);

/// All of one holder's lookups in one chunk. They are adjacent, because a holder reads in sequence.
struct Lease {
    user: u32,
    range: Range<u32>,
}

/// When every lease that a server has granted, or has taken over with a seat, will have ended. It lasts as long as the
/// process, so that a store which is opened again after a disk error need not wait unless it has done either lately.
#[derive(Clone)]
pub struct LeaseHorizon(Arc<Mutex<Instant>>);

impl LeaseHorizon {
    /// Call it once the process has the lock on its directory, so that no earlier process is still granting leases.
    pub fn after_start() -> Self {
        Self(Arc::new(Mutex::new(Instant::now() + SERVER_TERM)))
    }

    /// Allows for a lease that begins now, and returns its end.
    pub(crate) fn extend(&self) -> Instant {
        let end = Instant::now() + SERVER_TERM;
        *self.0.lock() = end;
        end
    }
}

pub(crate) struct ReadLeases {
    horizon: LeaseHorizon,
    leases: Expiring<Key, Lease>,
    per_user: BTreeMap<u32, usize>,
    /// A release outlasts the holder's leases, and also stops a lookup that it has overtaken from getting one.
    released: Expiring<HolderId, ()>,
    /// The writes that have been refused once.
    refused: Expiring<Version, ()>,
    /// The files on which a lease has made a writer wait.
    contended: Expiring<FileId, ()>,
}

impl ReadLeases {
    pub(crate) fn new(horizon: LeaseHorizon) -> Self {
        let term = if sabotaged(Sabotage::NoLeaseMargin) { READER_TERM } else { SERVER_TERM };
        Self {
            horizon,
            leases: Expiring::new(term),
            per_user: BTreeMap::new(),
            released: Expiring::new(term),
            refused: Expiring::new(CONTENTION_PAUSE),
            contended: Expiring::new(CONTENTION_PAUSE),
        }
    }

    /// Resolves when no lease of an earlier run can be in use. Refusing writes until then would not be enough: an old
    /// disk may bring back a record that a leaseholder saw to be absent, and make it complete by reporting it.
    pub(crate) fn outlast_earlier_run(&self) -> impl Future<Output = ()> + use<> {
        let is_skipped = sabotaged(Sabotage::ForgetLeasesAtStart);
        sleep_until(if is_skipped { Instant::now() } else { *self.horizon.0.lock() })
    }

    /// Grants the lease that a lookup asks for, or refuses the lookup.
    pub(crate) fn grant(&mut self, holder: HolderId, user: u32, lookup: &Lookup) -> Answer<()> {
        self.expire();
        let is_contended = self.contended.entries.contains_key(&lookup.file);
        if is_contended && !sabotaged(Sabotage::LeaseDespiteWriter)
            || self.released.entries.contains_key(&holder)
        {
            tracing::debug!(rare = "read lease denied", file = %lookup.file, is_contended);
            return if sabotaged(Sabotage::AnswerWithoutLease) { Ok(()) } else { Err(Refusal::NoLease) };
        }
        let (key, asked) = ((lookup.file, lookup.chunk, holder), &lookup.range);
        let lease = match self.leases.remove(key) {
            Some(Lease { user, range }) => {
                Lease { user, range: range.start.min(asked.start)..range.end.max(asked.end) }
            }
            None => {
                self.count_new_lease(user)?;
                Lease { user, range: asked.clone() }
            }
        };
        self.leases.insert(key, lease);
        self.horizon.extend();
        Ok(())
    }

    fn count_new_lease(&mut self, user: u32) -> Answer<()> {
        let held = self.per_user.get(&user).copied().unwrap_or(0);
        if held >= LEASES_PER_USER_MAX || self.leases.entries.len() >= LEASES_MAX {
            return Err(Refusal::OverLimit(Limit::ReadLeases));
        }
        self.per_user.insert(user, held + 1);
        Ok(())
    }

    /// Ends a holder's leases. If there is no room to remember that, they run out by themselves.
    pub(crate) fn release(&mut self, holder: HolderId) {
        self.expire();
        if self.released.entries.len() < LEASES_MAX {
            self.released.insert(holder, ());
        }
    }

    /// Refuses a writer's fragment under a lease.
    ///
    /// Its write may have returned already, because a slow server gets its fragments late. So the first refusal does
    /// not stop leases: a restart that follows a checkpoint would lose its read-ahead. A write that waits is offered again.
    pub(crate) fn admit_write(&mut self, header: &Header) -> Answer<()> {
        if !self.covers_record(header) {
            return Ok(());
        }
        if !self.refused.entries.contains_key(&header.version) && self.refused.entries.len() < LEASES_MAX {
            self.refused.insert(header.version, ());
            return Err(Refusal::Leased);
        }
        Err(self.make_way(header.file))
    }

    /// Refuses a settler's fragment under a lease.
    pub(crate) fn admit_fill(&mut self, header: &Header) -> Answer<()> {
        if self.covers_record(header) { Err(self.make_way(header.file)) } else { Ok(()) }
    }

    /// Refuses a truncate under a lease, even one that a peer has passed on: an acknowledgement would let it return.
    pub(crate) fn admit_cut(&mut self, file: FileId, cut: &Truncation) -> Answer<()> {
        let is_leased = self.covers(file, 0..=u64::MAX, |chunk| cut.range_in(chunk));
        if is_leased && !sabotaged(Sabotage::TruncateUnderLease) { Err(self.make_way(file)) } else { Ok(()) }
    }

    /// A compaction changes no byte, so it passes.
    fn covers_record(&mut self, header: &Header) -> bool {
        let chunk = header.chunk();
        !header.compacted
            && self.covers(header.file, chunk..=chunk, |_| header.range())
            && !sabotaged(Sabotage::WriteUnderLease)
    }

    fn covers(
        &mut self,
        file: FileId,
        chunks: RangeInclusive<u64>,
        changed_in: impl Fn(u64) -> Range<u32>,
    ) -> bool {
        if self.leases.entries.is_empty() {
            return false;
        }
        self.expire();
        let keys = (file, *chunks.start(), HolderId(0))..=(file, *chunks.end(), HolderId(u64::MAX));
        self.leases.entries.range(keys).any(|(&(_, chunk, holder), (_, lease))| {
            overlap(&lease.range, &changed_in(chunk)).is_some()
                && !self.released.entries.contains_key(&holder)
        })
    }

    /// Stops granting leases on a file, so that a change which is waiting gets its turn.
    fn make_way(&mut self, file: FileId) -> Refusal {
        tracing::debug!(rare = "change refused under a read lease", %file);
        self.contended.insert(file, ());
        Refusal::Leased
    }

    fn expire(&mut self) {
        let now = Instant::now();
        while let Some(Lease { user, .. }) = self.leases.pop_expired(now) {
            let count = self.per_user.get_mut(&user).expect("every lease is counted");
            *count -= 1;
            if *count == 0 {
                self.per_user.remove(&user);
            }
        }
        while self.released.pop_expired(now).is_some() {}
        while self.refused.pop_expired(now).is_some() {}
        while self.contended.pop_expired(now).is_some() {}
    }
}

/// A map whose entries all live equally long.
struct Expiring<K, V> {
    lifetime: Duration,
    /// Each value with its deadline.
    entries: BTreeMap<K, (Instant, V)>,
    deadlines: BTreeSet<(Instant, K)>,
}

impl<K: Copy + Ord, V> Expiring<K, V> {
    fn new(lifetime: Duration) -> Self {
        Self { lifetime, entries: BTreeMap::new(), deadlines: BTreeSet::new() }
    }

    /// A key that is already there keeps its value and its deadline.
    fn insert(&mut self, key: K, value: V) {
        let deadline = Instant::now() + self.lifetime;
        self.entries.entry(key).or_insert_with(|| {
            self.deadlines.insert((deadline, key));
            (deadline, value)
        });
    }

    fn remove(&mut self, key: K) -> Option<V> {
        let (deadline, value) = self.entries.remove(&key)?;
        self.deadlines.remove(&(deadline, key));
        Some(value)
    }

    fn pop_expired(&mut self, now: Instant) -> Option<V> {
        let &(_, key) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?;
        self.remove(key)
    }
}

#[cfg(test)]
mod tests {
    use protocol::{At, Epoch, Generation, GroupId, Seats};

    use super::*;

    fn lookup() -> Lookup {
        let (at, columns) = (At { group: GroupId(0), epoch: Epoch::FIRST }, Seats::default());
        Lookup { at, file: FileId(7), chunk: 1000, range: 10..20, columns, floor: None, lease: None }
    }

    fn cut(from: u64) -> Truncation {
        Truncation { generation: Generation(1), from, size: from }
    }

    #[test]
    fn a_release_ends_one_holders_leases_and_denies_its_late_lookups() {
        let mut leases = ReadLeases::new(LeaseHorizon::after_start());
        leases.grant(HolderId(1), 0, &lookup()).unwrap();
        leases.release(HolderId(1));
        assert_eq!(leases.grant(HolderId(1), 0, &lookup()), Err(Refusal::NoLease));
        assert_eq!(leases.admit_cut(FileId(7), &cut(0)), Ok(()));

        leases.grant(HolderId(2), 0, &lookup()).unwrap();
        leases.release(HolderId(1));
        assert_eq!(leases.admit_cut(FileId(7), &cut(1020)), Ok(()));
        assert_eq!(leases.admit_cut(FileId(7), &cut(1019)), Err(Refusal::Leased));
    }

    #[test]
    fn a_late_fragment_leaves_read_ahead_on_and_a_write_that_is_offered_again_stops_it() {
        let chunk = layout::Chunk { start: 1000, unit: 1, rotation: 0 };
        let stripe = layout::Stripe { code: layout::Code::COPIES, chunk, range: 0..15, salt: 0 };
        let (version, time) = Default::default();
        let header =
            Header { file: FileId(7), user: 0, version, epoch: Epoch::FIRST, time, stripe, compacted: false };
        let mut leases = ReadLeases::new(LeaseHorizon::after_start());
        leases.grant(HolderId(1), 0, &lookup()).unwrap();

        assert_eq!(leases.admit_write(&header), Err(Refusal::Leased));
        assert_eq!(leases.grant(HolderId(2), 0, &lookup()), Ok(()));
        assert_eq!(leases.admit_write(&header), Err(Refusal::Leased));
        assert_eq!(leases.grant(HolderId(3), 0, &lookup()), Err(Refusal::NoLease));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_opens_again_waits_only_for_the_leases_that_it_granted() {
        let horizon = LeaseHorizon::after_start();
        let wait = async || {
            let began = Instant::now();
            ReadLeases::new(horizon.clone()).outlast_earlier_run().await;
            began.elapsed()
        };
        assert_eq!((wait().await, wait().await), (SERVER_TERM, Duration::ZERO));
        ReadLeases::new(horizon.clone()).grant(HolderId(1), 0, &lookup()).unwrap();
        assert_eq!(wait().await, SERVER_TERM);
    }

    #[tokio::test(start_paused = true)]
    async fn one_user_cannot_take_all_the_leases() {
        let mut leases = ReadLeases::new(LeaseHorizon::after_start());
        let last = LEASES_PER_USER_MAX as u64;
        (0..last).for_each(|holder| leases.grant(HolderId(holder), 1, &lookup()).unwrap());
        assert_eq!(leases.grant(HolderId(last), 1, &lookup()), Err(Refusal::OverLimit(Limit::ReadLeases)));
        assert_eq!(leases.grant(HolderId(last), 2, &lookup()), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holders_lookups_in_one_chunk_are_one_lease_that_runs_from_the_last() {
        let mut leases = ReadLeases::new(LeaseHorizon::after_start());
        leases.grant(HolderId(1), 0, &Lookup { range: 20..30, ..lookup() }).unwrap();
        tokio::time::advance(SERVER_TERM / 2).await;
        leases.grant(HolderId(1), 0, &lookup()).unwrap();
        assert_eq!(leases.per_user[&0], 1);

        tokio::time::advance(SERVER_TERM / 2).await;
        assert_eq!(leases.admit_cut(FileId(7), &cut(1029)), Err(Refusal::Leased));
        tokio::time::advance(SERVER_TERM / 2).await;
        assert_eq!(leases.admit_cut(FileId(7), &cut(0)), Ok(()));
        assert!(leases.per_user.is_empty());
    }
}
