//! Who caches which inodes, and whom a change must wait for. These are the decisions alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use protocol::namespace::{CACHE_TERM_AT_LEADER, CacheReport, CacheVersion, Holder, LeaseId, Serial, Time};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::sync::watch;
use tokio::time::Instant;

/// Beyond either limit, a grant costs its client another lease. A lease takes about 100 bytes here.
const LEASES_PER_CLIENT_MAX: usize = 1 << 16;
const LEASES_MAX: usize = 1 << 22;
/// An inode that has been recalled gets no lease for a while, so that one which many clients change is seldom recalled.
/// The while doubles with each recall, between these.
const COOLING_MIN: Duration = Duration::from_millis(4);
const COOLING_MAX: Duration = Duration::from_secs(1);

const ANYONE: LeaseId = LeaseId(0);
const LAST: LeaseId = LeaseId(u64::MAX);

#[derive(Default)]
pub struct CacheTable {
    clients: BTreeMap<LeaseId, Client>,
    /// The clients' `held`, by inode.
    holders: BTreeSet<(FileId, LeaseId)>,
    /// The last recall that has not been acknowledged, and when its client's term was then to end.
    debts: BTreeMap<(FileId, LeaseId), (CacheVersion, Instant)>,
    /// How many changes of each inode are admitted and not yet committed.
    changing: BTreeMap<FileId, usize>,
    /// How many are to be sent again in their turns.
    expected: BTreeMap<FileId, usize>,
    /// Since when, and for how long.
    cooling: BTreeMap<FileId, (Instant, Duration)>,
}

#[derive(Default)]
struct Client {
    /// Each with the highest serial that it was granted to.
    held: BTreeMap<FileId, Serial>,
    /// Those of them that it got as their only writer.
    written: BTreeSet<FileId>,
    version: CacheVersion,
    /// Those that it has not acknowledged, in order.
    recalls: VecDeque<(CacheVersion, FileId)>,
    /// The new atimes of held inodes, until it has heard of them.
    atimes: BTreeMap<FileId, (CacheVersion, Time)>,
    bell: watch::Sender<()>,
    /// That of its latest report, which alone decides its term.
    serial: Serial,
    term_end: Option<Instant>,
}

impl CacheTable {
    pub fn clients(&self) -> Vec<LeaseId> {
        self.clients.keys().copied().collect()
    }

    /// Returns whether a change may now have less to wait for.
    pub fn note_report(&mut self, report: &CacheReport, now: Instant) -> bool {
        let Holder { lease, serial } = report.holder;
        let client = self.clients.entry(lease).or_default();
        let (had_term, owed) = (client.term_end.is_some(), self.debts.len());
        if serial > client.serial {
            (client.serial, client.term_end) =
                (serial, report.wants_term.then(|| now + CACHE_TERM_AT_LEADER));
        }
        while let Some((version, inode)) =
            client.recalls.pop_front_if(|recall| recall.0 <= report.acknowledged)
        {
            if self.debts.get(&(inode, lease)).is_some_and(|debt| debt.0 == version) {
                self.debts.remove(&(inode, lease));
            }
        }
        self.debts.len() < owed || had_term && client.term_end.is_none()
    }

    /// What tells of a client's next recall, unless it has one already that it has not heard of.
    pub fn bell(&self, lease: LeaseId, heard: CacheVersion) -> Option<watch::Receiver<()>> {
        let client = self.clients.get(&lease)?;
        client.recalls.back().is_none_or(|last| last.0 <= heard).then(|| client.bell.subscribe())
    }

    /// Begins an update: returns its version and its recalls.
    pub fn news_for(&mut self, report: &CacheReport) -> (CacheVersion, Vec<(CacheVersion, FileId)>) {
        let lease = report.holder.lease;
        let limit = LEASES_PER_CLIENT_MAX.min(LEASES_MAX / self.clients.len().max(1));
        while let held = &self.clients.entry(lease).or_default().held
            && held.len() > limit
        {
            // Leases are not ordered by age, so the oldest quarter goes at once.
            let mut by_age = Vec::from_iter(held.iter().map(|(&inode, &serial)| (serial, inode)));
            by_age.sort_unstable();
            by_age[..by_age.len().div_ceil(4)].iter().for_each(|&(_, inode)| self.recall(lease, inode));
        }
        let client = self.clients.entry(lease).or_default();
        client.version.0 += u64::from(!report.suspended.is_empty());
        let first = client.recalls.partition_point(|recall| recall.0 <= report.heard);
        (client.version, client.recalls.range(first..).copied().collect())
    }

    /// The rest of the update that [`Self::news_for`] has begun.
    pub fn atimes_for(&mut self, report: &CacheReport) -> Vec<(CacheVersion, FileId, Time)> {
        let atimes = &mut self.clients.entry(report.holder.lease).or_default().atimes;
        atimes.retain(|_, &mut (version, _)| version > report.heard);
        atimes.iter().map(|(&inode, &(version, atime))| (version, inode, atime)).collect()
    }

    /// It takes a version, so that a reply with the old atime fills nothing if it comes later.
    pub fn spread_atime(&mut self, inode: FileId, atime: Time) {
        for (_, lease) in self.holders.range((inode, ANYONE)..=(inode, LAST)) {
            let client = self.clients.get_mut(lease).expect("a holder is a client");
            client.version.0 += 1;
            client.atimes.insert(inode, (client.version, atime));
        }
    }

    /// A client that still has the lease, as after its own change, keeps it while the inode cools.
    pub fn may_grant(&self, lease: LeaseId, inode: FileId, now: Instant) -> bool {
        sabotaged(Sabotage::CacheDuringChange)
            || !self.changing.contains_key(&inode)
                && (self.holders.contains(&(inode, lease))
                    || !self.expected.contains_key(&inode)
                        && self.cooling.get(&inode).is_none_or(|&(since, time)| since + time <= now))
    }

    pub fn grant(&mut self, Holder { lease, serial }: Holder, inode: FileId) {
        let granted = self.clients.entry(lease).or_default().held.entry(inode).or_default();
        *granted = serial.max(*granted);
        self.holders.insert((inode, lease));
    }

    /// For a file that has just been granted to its only writer.
    pub fn note_written(&mut self, lease: LeaseId, file: FileId) {
        self.clients.entry(lease).or_default().written.insert(file);
    }

    /// Recalls the inode from its holders. The changer keeps a lease that it had when it suspended the inode.
    ///
    /// A client that changes one of the files that another has written, as `rm` does, will probably go on to the rest. So they
    /// are recalled together.
    pub fn begin_change(&mut self, inode: FileId, changer: Option<&CacheReport>, now: Instant) {
        *self.changing.entry(inode).or_default() += 1;
        let spared = changer.filter(|it| it.suspended.contains(&inode)).map(|it| it.holder);
        let is_spared = |lease| {
            spared.is_some_and(|it| it.lease == lease && self.clients[&lease].held[&inode] < it.serial)
        };
        let holders = self.holders.range((inode, ANYONE)..=(inode, LAST)).map(|&(_, lease)| lease);
        let holders = Vec::from_iter(holders.filter(|&lease| !is_spared(lease)));
        if !holders.is_empty() {
            let last = self.cooling.get(&inode).map_or(Duration::ZERO, |&(_, time)| time);
            self.cooling.insert(inode, (now, (last * 2).clamp(COOLING_MIN, COOLING_MAX)));
        }
        for lease in holders {
            let written = &self.clients[&lease].written;
            let is_taken_over =
                written.contains(&inode) && changer.is_some_and(|it| it.holder.lease != lease);
            let recalled = if is_taken_over { Vec::from_iter(written.iter().copied()) } else { vec![inode] };
            recalled.into_iter().for_each(|inode| self.recall(lease, inode));
        }
    }

    pub fn end_change(&mut self, inode: FileId) {
        count_down(&mut self.changing, inode);
    }

    pub fn begin_expecting(&mut self, inode: FileId) {
        *self.expected.entry(inode).or_default() += 1;
    }

    pub fn end_expecting(&mut self, inode: FileId) {
        count_down(&mut self.expected, inode);
    }

    /// Keeps new leases away until a change has been sent again.
    pub fn expect_change(&mut self, inode: FileId, now: Instant) {
        self.cooling.insert(inode, (now, COOLING_MAX));
    }

    /// Until when some client may go on using the inode, unless it acknowledges its recall.
    pub fn in_use_until(&self, inode: FileId) -> Option<Instant> {
        let debts = self.debts.range((inode, ANYONE)..=(inode, LAST));
        debts.filter_map(|((_, lease), &(_, end))| self.clients[lease].term_end.and(Some(end))).max()
    }

    /// For a client whose lease has ended.
    pub fn forget(&mut self, lease: LeaseId) {
        let Client { held, recalls, .. } = self.clients.remove(&lease).unwrap_or_default();
        held.into_keys().for_each(|inode| _ = self.holders.remove(&(inode, lease)));
        recalls.into_iter().for_each(|(_, inode)| _ = self.debts.remove(&(inode, lease)));
    }

    pub fn end_old_cooling(&mut self, now: Instant) {
        self.cooling.retain(|_, &mut (since, time)| now < since + time + COOLING_MAX);
    }

    fn recall(&mut self, lease: LeaseId, inode: FileId) {
        let client = self.clients.get_mut(&lease).expect("a holder is a client");
        client.held.remove(&inode);
        client.written.remove(&inode);
        client.atimes.remove(&inode);
        self.holders.remove(&(inode, lease));
        client.version.0 += 1;
        client.recalls.push_back((client.version, inode));
        self.debts.extend(client.term_end.map(|end| ((inode, lease), (client.version, end))));
        client.bell.send_replace(());
    }
}

fn count_down(changes: &mut BTreeMap<FileId, usize>, inode: FileId) {
    let count = changes.remove(&inode).expect("a change ends once, after it has begun");
    changes.extend((count > 1).then(|| (inode, count - 1)));
}

#[cfg(test)]
mod tests {
    use super::*;

    const X: FileId = FileId(7);

    fn report(serial: u64, wants_term: bool) -> CacheReport {
        let (holder, (leader, heard, acknowledged)) =
            (Holder { lease: LeaseId(1), serial: Serial(serial) }, Default::default());
        CacheReport { holder, leader, heard, acknowledged, wants_term, suspended: vec![X] }
    }

    #[test]
    fn a_late_change_recalls_a_lease_that_its_own_client_has_got_since() {
        for (granted, is_recalled) in [(1, false), (3, true)] {
            let (mut table, now) = (CacheTable::default(), Instant::now());
            table.note_report(&report(granted, true), now);
            table.grant(report(granted, true).holder, X);
            table.begin_change(X, Some(&report(2, true)), now);
            assert_eq!(table.in_use_until(X).is_some(), is_recalled);
        }
    }

    #[test]
    fn a_late_report_ends_no_newer_term_and_a_renewal_prolongs_no_wait() {
        let (mut table, now) = (CacheTable::default(), Instant::now());
        table.note_report(&report(2, true), now);
        table.grant(report(2, true).holder, X);
        table.note_report(&report(1, false), now);
        table.begin_change(X, None, now);
        table.note_report(&report(3, true), now + COOLING_MAX);
        assert_eq!(table.in_use_until(X), Some(now + CACHE_TERM_AT_LEADER));
    }

    #[test]
    fn a_change_of_one_file_that_another_client_wrote_recalls_all_those_and_no_others() {
        let (mut table, writer) = (CacheTable::default(), report(1, true));
        [X, FileId(8), FileId(9)].into_iter().for_each(|file| table.grant(writer.holder, file));
        [X, FileId(8)].into_iter().for_each(|file| table.note_written(writer.holder.lease, file));
        let other =
            CacheReport { holder: Holder { lease: LeaseId(2), serial: Serial(1) }, ..report(1, true) };
        table.begin_change(X, Some(&other), Instant::now());
        assert_eq!(Vec::from_iter(table.news_for(&writer).1.iter().map(|recall| recall.1)), [X, FileId(8)]);
    }

    #[test]
    fn a_client_with_too_many_leases_has_its_oldest_recalled() {
        let (mut table, count) = (CacheTable::default(), LEASES_PER_CLIENT_MAX as u64 + 4);
        (0..count).for_each(|serial| table.grant(report(serial, true).holder, FileId(count - serial)));
        let (_, recalls) = table.news_for(&report(count, true));
        assert_eq!((recalls.len() as u64, recalls[0].1), (count / 4, FileId(count)));
    }
}
