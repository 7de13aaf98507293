//! The read leases that this server has granted: see [`protocol::read_lease`].
//!
//! They are kept in memory alone, across epochs. A server that starts has forgotten them, so it waits for one term
//! before it takes its seats. Leases are granted and checked inside the step that reads or changes the records.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::read_lease::{CONTENTION_PAUSE, HolderId, READER_TERM, SERVER_TERM};
use protocol::store::{Answer, Lookup, Refusal};
use protocol::{Cut, FileId, Header, Sabotage, overlap, sabotaged};
use tokio::time::{Instant, sleep_until};

/// The most leases of one user. Beyond it, that user reads without read-ahead.
const LEASES_PER_USER_MAX: usize = 16 << 10;
/// The most leases of all users, and the most released holders that are remembered.
const LEASES_MAX: usize = 128 << 10;

/// A lease's file, the file offset of its chunk, and a serial number.
type Key = (FileId, u64, u64);

struct Lease {
    holder: HolderId,
    user: u32,
    range: Range<u32>,
}

/// When every lease that a server has ever granted will have ended. It lasts as long as the process, so that a store
/// which is opened again after a disk error need not wait unless it has granted a lease lately.
#[derive(Clone)]
pub struct LeaseHorizon(Arc<Mutex<Instant>>);

impl LeaseHorizon {
    /// Call it once the process has the lock on its directory, so that no earlier process is still granting leases.
    pub fn after_start() -> Self {
        Self(Arc::new(Mutex::new(Instant::now() + SERVER_TERM)))
    }
}

pub(crate) struct ReadLeases {
    horizon: LeaseHorizon,
    serial: u64,
    leases: Expiring<Key, Lease>,
    per_user: BTreeMap<u32, usize>,
    /// A release outlasts the holder's leases, and also stops a lookup that it has overtaken from getting one.
    released: Expiring<HolderId, ()>,
    /// The files on which a lease has made a writer wait.
    contended: Expiring<FileId, ()>,
}

impl ReadLeases {
    pub(crate) fn new(horizon: LeaseHorizon) -> Self {
        let term = if sabotaged(Sabotage::NoLeaseMargin) { READER_TERM } else { SERVER_TERM };
        Self {
            horizon,
            serial: 0,
            leases: Expiring::new(term),
            per_user: BTreeMap::new(),
            released: Expiring::new(term),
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
        let is_full = self.leases.entries.len() >= LEASES_MAX
            || self.per_user.get(&user).is_some_and(|&count| count >= LEASES_PER_USER_MAX);
        if is_contended && !sabotaged(Sabotage::LeaseDespiteWriter)
            || is_full
            || self.released.entries.contains_key(&holder)
        {
            tracing::debug!(rare = "read lease denied", file = %lookup.file, is_contended, is_full);
            return if sabotaged(Sabotage::AnswerWithoutLease) { Ok(()) } else { Err(Refusal::NoLease) };
        }
        self.serial += 1;
        *self.horizon.0.lock() = Instant::now() + SERVER_TERM;
        *self.per_user.entry(user).or_default() += 1;
        let lease = Lease { holder, user, range: lookup.range.clone() };
        self.leases.insert((lookup.file, lookup.chunk, self.serial), lease);
        Ok(())
    }

    /// Ends a holder's leases. If there is no room to remember that, they run out by themselves.
    pub(crate) fn release(&mut self, holder: HolderId) {
        self.expire();
        if self.released.entries.len() < LEASES_MAX {
            self.released.insert(holder, ());
        }
    }

    /// Refuses a writer's or a settler's record under a lease. A compaction changes no byte, so it passes.
    pub(crate) fn admit_record(&mut self, header: &Header) -> Answer<()> {
        if header.compacted || sabotaged(Sabotage::WriteUnderLease) {
            return Ok(());
        }
        let chunk = header.chunk();
        self.admit(header.file, chunk..=chunk, |_| header.range())
    }

    /// Refuses a truncate under a lease, even one that a peer has passed on: an acknowledgement would let it return.
    pub(crate) fn admit_cut(&mut self, file: FileId, cut: &Cut) -> Answer<()> {
        if sabotaged(Sabotage::TruncateUnderLease) {
            return Ok(());
        }
        self.admit(file, 0..=u64::MAX, |chunk| cut.range_in(chunk))
    }

    fn admit(
        &mut self,
        file: FileId,
        chunks: RangeInclusive<u64>,
        changed_in: impl Fn(u64) -> Range<u32>,
    ) -> Answer<()> {
        if self.leases.entries.is_empty() {
            return Ok(());
        }
        self.expire();
        let mut leases =
            self.leases.entries.range((file, *chunks.start(), 0)..=(file, *chunks.end(), u64::MAX));
        let is_leased = leases.any(|(&(_, chunk, _), lease)| {
            overlap(&lease.range, &changed_in(chunk)).is_some()
                && !self.released.entries.contains_key(&lease.holder)
        });
        if !is_leased {
            return Ok(());
        }
        tracing::debug!(rare = "change refused under a read lease", %file);
        self.contended.insert(file, ());
        Err(Refusal::Leased)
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
        while self.contended.pop_expired(now).is_some() {}
    }
}

/// A map whose entries all live equally long, so that they expire in the order of their insertion.
struct Expiring<K, V> {
    lifetime: Duration,
    entries: BTreeMap<K, V>,
    deadlines: VecDeque<(Instant, K)>,
}

impl<K: Copy + Ord, V> Expiring<K, V> {
    fn new(lifetime: Duration) -> Self {
        Self { lifetime, entries: BTreeMap::new(), deadlines: VecDeque::new() }
    }

    /// A key that is already there keeps its deadline.
    fn insert(&mut self, key: K, value: V) {
        if self.entries.insert(key, value).is_none() {
            self.deadlines.push_back((Instant::now() + self.lifetime, key));
        }
    }

    fn pop_expired(&mut self, now: Instant) -> Option<V> {
        let &(_, key) = self.deadlines.front().filter(|(deadline, _)| *deadline <= now)?;
        self.deadlines.pop_front();
        self.entries.remove(&key)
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

    fn cut(from: u64) -> Cut {
        Cut { generation: Generation(1), from, size: from }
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

    #[test]
    fn one_user_cannot_take_all_the_leases() {
        let mut leases = ReadLeases::new(LeaseHorizon::after_start());
        (0..LEASES_PER_USER_MAX).for_each(|_| leases.grant(HolderId(1), 1, &lookup()).unwrap());
        assert_eq!(leases.grant(HolderId(2), 1, &lookup()), Err(Refusal::NoLease));
        assert_eq!(leases.grant(HolderId(3), 2, &lookup()), Ok(()));
    }
}
