//! Table changes that are not yet in the index.
//!
//! Deletions are kept apart from rows, so a scan meets one only where it hides a row beneath. What lies
//! beneath an overlay never changes, and a row once hidden stays hidden: so a run of hidden rows that one
//! scan has walked can be jumped by all later ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::batch::{Change, take_change};

/// About what an entry costs in memory, besides its bytes.
const ENTRY_BYTES: usize = 96;

/// A key. Most lie within the nodes of the tree, so that a search follows no pointer for each that it compares.
pub(crate) type RawKey = SmallVec<[u8; 56]>;

/// The first and last keys of a run of hidden rows.
pub(crate) type Run = (Vec<u8>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Overlay {
    pub rows: BTreeMap<RawKey, Vec<u8>>,
    /// No key is both here and in `rows`.
    pub deleted: BTreeSet<RawKey>,
    /// Disjoint runs, by first key.
    runs: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    bytes: usize,
}

impl Overlay {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub(crate) fn copy(&self) -> Self {
        Self { rows: self.rows.clone(), deleted: self.deleted.clone(), runs: Mutex::default(), ..*self }
    }

    pub(crate) fn apply(&mut self, (key, value): Change) {
        let old_value = match value {
            Some(value) => self.rows.insert(RawKey::from_slice(key), value.to_vec()),
            None => self.rows.remove(key),
        };
        let was_deleted = match value {
            Some(_) => old_value.is_none() && self.deleted.remove(key),
            None => !self.deleted.insert(RawKey::from_slice(key)),
        };
        if old_value.is_none() && !was_deleted {
            self.bytes += ENTRY_BYTES + key.len();
        }
        self.bytes += value.map_or(0, <[u8]>::len);
        self.bytes -= old_value.map_or(0, |old| old.len());
    }

    /// Applies a run of encoded changes. Returns false if it is malformed.
    pub(crate) fn apply_all(&mut self, mut changes: &[u8]) -> bool {
        while !changes.is_empty() {
            let Some(change) = take_change(&mut changes) else { return false };
            self.apply(change);
        }
        true
    }

    pub(crate) fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let deletes = self.deleted.iter().map(|key| (&key[..], None));
        deletes.chain(self.rows.iter().map(|(key, value)| (&key[..], Some(&value[..]))))
    }

    /// The key's value or its absence, if this overlay decides it.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        match self.rows.get(key) {
            Some(value) => Some(Some(value)),
            None => self.deleted.contains(key).then_some(None),
        }
    }

    pub(crate) fn run_around(&self, key: &[u8]) -> Option<Run> {
        let runs = self.runs.lock();
        let (first, last) = runs.range::<[u8], _>((Unbounded, Included(key))).next_back()?;
        (key <= last.as_slice()).then(|| (first.clone(), last.clone()))
    }

    /// Notes a run, which includes every known run that it touches.
    pub(crate) fn note_run(&self, (first, last): Run) {
        let mut runs = self.runs.lock();
        runs.extract_if(&first..=&last, |_, _| true).for_each(drop);
        runs.insert(first, last);
    }
}
