//! Table changes that are not yet in the index.
//!
//! Each table keeps its changes in a hash table, because most operations name one key. A sorted list of its rows is
//! built only when the table is first scanned, and is kept up to date from then on. So a table that is only written and
//! looked up between two checkpoints never pays for its order.
//!
//! Deletions are not in that list, so a scan meets one only where it hides a row beneath. What lies
//! beneath an overlay never changes, and a row once hidden stays hidden: so a run of hidden rows that one
//! scan has walked can be jumped by all later ones.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::sync::OnceLock;

use indexmap::IndexMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::batch::{Change, take_change};
use crate::scan::Span;

/// About what an entry costs in memory, besides its bytes.
const ENTRY_BYTES: usize = 96;

/// A key. Most lie inline, so that a search follows no pointer for each that it compares.
/// A record's key has 63 bytes, and the bound just after it has one more.
pub(crate) type RawKey = SmallVec<[u8; 64]>;
/// A value. The shortest need no allocation.
type RawValue = SmallVec<[u8; 16]>;

/// The first and last keys of a run of hidden rows.
pub(crate) type Run = (Vec<u8>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Overlay {
    /// By the table's number, which is the first byte of its keys.
    tables: Vec<TableChanges>,
    /// Disjoint runs, by first key.
    runs: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    bytes: usize,
}

#[derive(Clone, Default)]
struct TableChanges {
    /// The latest change of each key, where `None` is a deletion. No entry is ever removed, so each keeps its position.
    latest: IndexMap<RawKey, Option<RawValue>>,
    /// The positions in `latest` of the rows that are not deleted.
    sorted: OnceLock<BTreeMap<RawKey, usize>>,
}

impl TableChanges {
    /// Returns the length of the old value, if the key had been changed before.
    fn apply(&mut self, (key, value): Change) -> Option<usize> {
        let known = self.latest.len();
        let entry = self.latest.entry(RawKey::from_slice(key));
        let position = entry.index();
        let stored = entry.or_default();
        let old_length = stored.as_ref().map(|old| old.len());
        match (stored, value) {
            (Some(old), Some(value)) => overwrite(old, value),
            (stored, value) => *stored = value.map(RawValue::from_slice),
        }
        match (self.sorted.get_mut(), old_length, value) {
            (Some(sorted), None, Some(_)) => drop(sorted.insert(RawKey::from_slice(key), position)),
            (Some(sorted), Some(_), None) => drop(sorted.remove(key)),
            _ => {}
        }
        (position < known).then(|| old_length.unwrap_or_default())
    }

    fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.latest.iter().map(|(key, value)| (&key[..], value.as_deref()))
    }

    fn rows_in(&self, span: &Span) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + use<'_> {
        let sorted = self.sorted.get_or_init(|| {
            let rows = self.latest.iter().enumerate().filter(|(_, (_, value))| value.is_some());
            rows.map(|(position, (key, _))| (key.clone(), position)).collect()
        });
        sorted.range::<[u8], _>(span.bounds()).map(|(key, &position)| {
            (&key[..], self.latest[position].as_deref().expect("no deleted row is listed"))
        })
    }
}

fn table_of(key: &[u8]) -> usize {
    key.first().copied().unwrap_or_default().into()
}

impl Overlay {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub(crate) fn copy(&self) -> Self {
        Self { tables: self.tables.clone(), runs: Mutex::default(), ..*self }
    }

    pub(crate) fn apply(&mut self, (key, value): Change) {
        if self.tables.len() <= table_of(key) {
            self.tables.resize_with(table_of(key) + 1, TableChanges::default);
        }
        match self.tables[table_of(key)].apply((key, value)) {
            Some(old_length) => self.bytes -= old_length,
            None => self.bytes += ENTRY_BYTES + key.len(),
        }
        self.bytes += value.map_or(0, <[u8]>::len);
    }

    /// Applies a run of encoded changes. Returns false if it is malformed.
    pub(crate) fn apply_all(&mut self, mut changes: &[u8]) -> bool {
        while !changes.is_empty() {
            let Some(change) = take_change(&mut changes) else { return false };
            self.apply(change);
        }
        true
    }

    /// The latest change of each key. The order is not that of the keys, but is the same in every run.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.tables.iter().flat_map(TableChanges::changes)
    }

    /// The deletions, and then the rows, each in the order of their keys.
    pub(crate) fn sorted_changes(&self) -> Vec<Change<'_>> {
        let mut changes = Vec::from_iter(self.changes());
        changes.sort_unstable_by_key(|&(key, value)| (value.is_some(), key));
        changes
    }

    /// The key's value or its absence, if this overlay decides it.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.tables.get(table_of(key))?.latest.get(key).map(Option::as_deref)
    }

    pub(crate) fn is_deleted(&self, key: &[u8]) -> bool {
        self.get(key) == Some(None)
    }

    /// The deleted keys of one table.
    pub(crate) fn deleted_in(&self, table: u8) -> impl Iterator<Item = &[u8]> {
        let changes = self.tables.get(usize::from(table)).into_iter().flat_map(TableChanges::changes);
        changes.filter_map(|(key, value)| value.is_none().then_some(key))
    }

    /// The rows in a span, which must not be reversed, and must lie within one table.
    pub(crate) fn rows_in(&self, span: &Span) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> + use<'_> {
        self.tables.get(table_of(&span.start)).map(|table| table.rows_in(span)).into_iter().flatten()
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

/// Replaces a value, in the same memory if that fits it closely.
fn overwrite(old: &mut RawValue, value: &[u8]) {
    if (value.len()..=value.len() + ENTRY_BYTES / 4).contains(&old.capacity()) {
        old.clear();
        old.extend_from_slice(value);
    } else {
        *old = RawValue::from_slice(value);
    }
}
