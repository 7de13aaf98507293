//! Who holds which leases on inodes, and who owes which acknowledgements: see [`protocol::namespace::Subject`].
//!
//! These are the decisions alone. [`super::inode_leases`] does the waiting.

use std::collections::{BTreeMap, BTreeSet};

use protocol::namespace::{Holder, LeaseId, LeaseReport, Place, Rank, Recall, RecallId, Serial, Subject};

/// A client that takes more leases than this holds *everything* instead: it needs no rows, and gets every recall.
const LEASES_PER_CLIENT_MAX: usize = 1 << 16;

const ANYONE: LeaseId = LeaseId(0);
const LAST: LeaseId = LeaseId(u64::MAX);

#[derive(Default)]
pub struct LeaseTable {
    clients: BTreeMap<LeaseId, Client>,
    /// The clients' `held`, by subject.
    holders: BTreeSet<(Subject, LeaseId)>,
    holders_of_everything: BTreeSet<LeaseId>,
    /// The clients' `recalls` that a change waits for, by subject.
    debts: BTreeSet<(Subject, RecallId, LeaseId)>,
    /// The clients that may have leases from an earlier leader, and have yet to claim them.
    unclaimed: BTreeSet<LeaseId>,
    /// The subjects of the changes that are admitted and not yet committed, each with its client.
    changing: Vec<(Subject, Option<LeaseId>)>,
    last_recall: RecallId,
    last_rank: u64,
}

#[derive(Default)]
struct Client {
    /// None until its first report.
    is_mount: Option<bool>,
    /// Whether a writer has given up waiting for it since its last report.
    is_silent: bool,
    /// The highest that its renames have shown.
    rank: Rank,
    /// Each with the highest serial that it was granted to.
    held: BTreeMap<Subject, Serial>,
    /// Those that it has not acknowledged.
    recalls: BTreeMap<RecallId, Recall>,
}

impl LeaseTable {
    pub fn new(clients: impl IntoIterator<Item = LeaseId>) -> Self {
        Self { unclaimed: clients.into_iter().collect(), ..Self::default() }
    }

    /// Every client that it knows of.
    pub fn clients(&self) -> Vec<LeaseId> {
        self.clients.keys().chain(&self.unclaimed).copied().collect()
    }

    pub fn may_be_mount(&self, lease: LeaseId) -> bool {
        self.clients.get(&lease).is_none_or(|client| client.is_mount != Some(false))
    }

    pub fn note_silent(&mut self, lease: LeaseId) {
        self.clients.entry(lease).and_modify(|client| client.is_silent = true);
    }

    pub fn is_silent(&self, lease: LeaseId) -> bool {
        self.clients.get(&lease).is_some_and(|client| client.is_silent)
    }

    pub fn last_recall(&self) -> RecallId {
        self.last_recall
    }

    pub fn next_rank(&mut self) -> u64 {
        self.last_rank += 1;
        self.last_rank
    }

    pub fn note_rank(&mut self, lease: LeaseId, rank: Rank) {
        let client = self.clients.entry(lease).or_default();
        client.rank = client.rank.max(rank);
    }

    pub fn awaits_claims(&self) -> bool {
        !self.unclaimed.is_empty()
    }

    pub fn grant(&mut self, Holder { lease, serial }: Holder, subject: Subject) {
        if self.holders_of_everything.contains(&lease) {
            return;
        }
        let held = &mut self.clients.entry(lease).or_default().held;
        held.entry(subject).and_modify(|granted| *granted = serial.max(*granted)).or_insert(serial);
        self.holders.insert((subject, lease));
        if held.len() > LEASES_PER_CLIENT_MAX {
            std::mem::take(held).into_keys().for_each(|subject| _ = self.holders.remove(&(subject, lease)));
            self.holders_of_everything.insert(lease);
        }
    }

    /// Takes in a report, all but its claims, which must have been granted first.
    /// Returns whether anyone may now have less to wait for. Most renewals have no news.
    pub fn note_report(&mut self, lease: LeaseId, report: &LeaseReport) -> bool {
        let is_last_claim = report.has_claimed_all && self.unclaimed.remove(&lease) && !self.awaits_claims();
        let client = self.clients.entry(lease).or_default();
        (client.is_mount, client.is_silent) = (Some(report.is_mount), false);
        for &(subject, serial) in &report.released {
            if client.held.get(&subject).is_some_and(|&granted| granted < serial) {
                client.held.remove(&subject);
                self.holders.remove(&(subject, lease));
            }
        }
        for recall in report.acknowledged.iter().filter_map(|id| client.recalls.remove(id)) {
            self.debts.remove(&(recall.subject, recall.id, lease));
        }
        is_last_claim
            || !report.acknowledged.is_empty()
            || !report.released.is_empty()
            || !report.claims.is_empty()
    }

    /// For a client whose lease has ended.
    pub fn forget(&mut self, lease: LeaseId) {
        let Client { held, recalls, .. } = self.clients.remove(&lease).unwrap_or_default();
        held.into_keys().for_each(|subject| _ = self.holders.remove(&(subject, lease)));
        recalls.into_values().for_each(|recall| _ = self.debts.remove(&(recall.subject, recall.id, lease)));
        self.holders_of_everything.remove(&lease);
        self.unclaimed.remove(&lease);
    }

    pub fn holders_of(&self, subject: Subject) -> impl Iterator<Item = LeaseId> {
        let named = self.holders.range((subject, ANYONE)..=(subject, LAST)).map(|&(_, lease)| lease);
        named.chain(self.holders_of_everything.iter().copied())
    }

    pub fn recall(&mut self, lease: LeaseId, subject: Subject, place: Option<Place>, is_own: bool) {
        self.last_recall.0 += 1;
        let id = self.last_recall;
        self.clients.entry(lease).or_default().recalls.insert(id, Recall { id, subject, place, is_own });
        if !is_own {
            self.debts.insert((subject, id, lease));
        }
    }

    pub fn recalls_after(&self, lease: LeaseId, heard: RecallId) -> Vec<Recall> {
        let later = self.clients.get(&lease).into_iter().flat_map(|client| client.recalls.range(heard..));
        later
            .filter(|&(&id, _)| id > heard)
            .map(|(_, recall)| recall.clone())
            .take(LeaseReport::PAGE)
            .collect()
    }

    /// Whether a client other than `changer` has yet to acknowledge a recall of the subject, up to `last`. A rename of
    /// this `rank` is owed nothing by a client that has a higher one.
    pub fn is_owed(
        &self,
        subject: Subject,
        changer: Option<LeaseId>,
        last: RecallId,
        rank: Option<Rank>,
    ) -> bool {
        self.debtors(subject, last).any(|debtor| {
            Some(debtor) != changer && rank.is_none_or(|rank| self.clients[&debtor].rank < rank)
        })
    }

    /// The clients that have yet to acknowledge a recall of the subject, up to `last`.
    pub fn debtors(&self, subject: Subject, last: RecallId) -> impl Iterator<Item = LeaseId> {
        self.debts.range((subject, RecallId(0), ANYONE)..=(subject, last, LAST)).map(|&(.., debtor)| debtor)
    }

    /// Whether another client's rename waits for this one, or is about to. Only a move needs the kernel's locks.
    pub fn is_awaited(&self, lease: LeaseId) -> bool {
        let Some(client) = self.clients.get(&lease) else { return false };
        let holds =
            |subject| client.held.contains_key(subject) || self.holders_of_everything.contains(&lease);
        client.recalls.values().any(|recall| !recall.is_own && matches!(recall.subject, Subject::Place(_)))
            || self.changing.iter().any(|(subject, changer)| *changer != Some(lease) && holds(subject))
    }

    /// Whether a change of the subject would wait for another client.
    pub fn would_wait(&self, subject: Subject, changer: Option<LeaseId>) -> bool {
        self.holders_of(subject).any(|holder| Some(holder) != changer)
            || self.is_owed(subject, changer, self.last_recall, None)
    }

    pub fn is_changing(&self, subject: Subject) -> bool {
        self.changing.iter().any(|&(changing, _)| changing == subject)
    }

    pub fn begin_change(&mut self, subject: Subject, changer: Option<LeaseId>) {
        self.changing.push((subject, changer));
    }

    pub fn end_change(&mut self, subject: Subject, changer: Option<LeaseId>) {
        let index = self.changing.iter().position(|&change| change == (subject, changer));
        self.changing.swap_remove(index.expect("a change ends once, after it has begun"));
    }
}

#[cfg(test)]
mod tests {
    use protocol::FileId;

    use super::*;

    const A: LeaseId = LeaseId(1);
    const B: LeaseId = LeaseId(2);
    const X: Subject = Subject::Place(FileId(7));

    fn holder(serial: u64) -> Holder {
        Holder { lease: A, serial: Serial(serial) }
    }

    #[test]
    fn a_late_release_leaves_a_newer_grant_standing() {
        let mut table = LeaseTable::default();
        [1, 3, 1].into_iter().for_each(|serial| table.grant(holder(serial), X));
        for (serial, stands) in [(2, true), (4, false)] {
            table.note_report(
                A,
                &LeaseReport { released: vec![(X, Serial(serial))], ..LeaseReport::default() },
            );
            assert_eq!(table.would_wait(X, Some(B)), stands);
        }
    }

    #[test]
    fn a_change_waits_only_for_other_clients_and_for_no_later_recall() {
        let mut table = LeaseTable::default();
        table.recall(A, X, None, false);
        table.recall(A, X, None, false);
        assert!(
            table.is_owed(X, Some(B), RecallId(1), None) && !table.is_owed(X, Some(A), RecallId(2), None)
        );
        table.note_report(A, &LeaseReport { acknowledged: vec![RecallId(1)], ..LeaseReport::default() });
        assert!(!table.is_owed(X, Some(B), RecallId(1), None) && table.is_awaited(A));
        table.forget(A);
        assert!(!table.is_owed(X, Some(B), RecallId(2), None) && table.clients().is_empty());
    }

    #[test]
    fn a_client_with_too_many_leases_takes_no_rows_and_holds_everything() {
        let mut table = LeaseTable::default();
        (0..LEASES_PER_CLIENT_MAX as u64 + 9)
            .for_each(|id| table.grant(holder(1), Subject::Place(FileId(id))));
        assert!(table.holders.is_empty() && table.clients[&A].held.is_empty());
        assert_eq!(Vec::from_iter(table.holders_of(Subject::Place(FileId(u64::MAX)))), [A]);
    }
}
