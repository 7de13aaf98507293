//! Table changes that are not yet in the index.
//!
//! Deletions are kept apart from rows, so a scan meets one only where it hides a row beneath. What lies
//! beneath a memtable never changes, and a row once hidden stays hidden: so a run of hidden rows that one
//! scan has walked can be jumped by all later ones.
//!
//! Each table has trees of its own. A small table that every step reads then stays in the processor's cache, however
//! many rows the others have.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use parking_lot::Mutex;

use crate::index::span::{RawKey, Span};
use crate::wal::batch::{Change, take_change};

/// About what an entry costs in memory, besides its bytes.
const ENTRY_BYTES: usize = 96;

/// The first and last keys of a run of hidden rows.
pub(crate) type Run = (Vec<u8>, Vec<u8>);

#[derive(Default)]
pub(crate) struct Memtable {
    /// By the table's number, which is the first byte of its keys.
    tables: Vec<TableChanges>,
    /// Disjoint runs, by first key.
    runs: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Never zero after a change, even one that was undone, because the log still needs its checkpoint.
    bytes: usize,
}

#[derive(Clone, Default)]
struct TableChanges {
    rows: BTreeMap<RawKey, Row>,
    /// No key is both here and in `rows`.
    deleted: BTreeSet<RawKey>,
}

#[derive(Clone)]
struct Row {
    value: Vec<u8>,
    /// Whether it is known that no row with this key lies beneath the memtable. Deleting it then leaves no trace.
    is_new: bool,
}

fn table_of(key: &[u8]) -> usize {
    key.first().copied().unwrap_or_default().into()
}

impl Memtable {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub(crate) fn copy(&self) -> Self {
        Self { tables: self.tables.clone(), runs: Mutex::default(), ..*self }
    }

    pub(crate) fn apply(&mut self, change: Change) {
        self.apply_knowing(change, false);
    }

    /// `is_absent` says that the key has no row now, here or beneath.
    pub(crate) fn apply_knowing(&mut self, (key, value): Change, is_absent: bool) {
        if self.tables.len() <= table_of(key) {
            self.tables.resize_with(table_of(key) + 1, TableChanges::default);
        }
        let TableChanges { rows, deleted } = &mut self.tables[table_of(key)];
        let (old_length, is_known) = match value {
            Some(value) => match rows.entry(RawKey::from_slice(key)) {
                Entry::Occupied(mut row) => (overwrite(&mut row.get_mut().value, value), true),
                Entry::Vacant(row) => {
                    let was_deleted = deleted.remove(key);
                    row.insert(Row { value: value.to_vec(), is_new: is_absent && !was_deleted });
                    (0, was_deleted)
                }
            },
            None => {
                let old = rows.remove(key);
                let leaves_trace = !old.as_ref().is_some_and(|row| row.is_new);
                let was_deleted = leaves_trace && !deleted.insert(RawKey::from_slice(key));
                (old.as_ref().map_or(0, |row| row.value.len()), old.is_some() || was_deleted)
            }
        };
        if !is_known {
            self.bytes += ENTRY_BYTES + key.len();
        }
        self.bytes += value.map_or(0, <[u8]>::len);
        self.bytes -= old_length;
    }

    /// Applies a run of encoded changes. Returns false if it is malformed.
    pub(crate) fn apply_all(&mut self, mut changes: &[u8]) -> bool {
        while !changes.is_empty() {
            let Some(change) = take_change(&mut changes) else { return false };
            self.apply(change);
        }
        true
    }

    /// The deletions and the rows, in the order of their keys.
    pub(crate) fn changes(&self) -> Vec<Change<'_>> {
        let deletes = self.tables.iter().flat_map(|table| &table.deleted).map(|key| (&key[..], None));
        let rows = self.tables.iter().flat_map(|table| &table.rows);
        let mut changes =
            Vec::from_iter(deletes.chain(rows.map(|(key, row)| (&key[..], Some(&row.value[..])))));
        changes.sort_by_key(|&(key, _)| key);
        changes
    }

    /// The key's value or its absence, if this memtable decides it.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let table = self.tables.get(table_of(key))?;
        match table.rows.get(key) {
            Some(row) => Some(Some(&row.value)),
            None => table.deleted.contains(key).then_some(None),
        }
    }

    pub(crate) fn is_deleted(&self, key: &[u8]) -> bool {
        self.tables.get(table_of(key)).is_some_and(|table| table.deleted.contains(key))
    }

    /// The deleted keys in a span, which must not be reversed.
    pub(crate) fn deleted_in<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a RawKey> {
        self.tables_in(span).flat_map(|table| table.deleted.range::<[u8], _>(span.bounds()))
    }

    /// The rows in a span, which must not be reversed.
    pub(crate) fn rows_in(
        &self,
        span: &Span,
    ) -> impl DoubleEndedIterator<Item = (&RawKey, &Vec<u8>)> + use<'_> {
        let (tables, span) = (self.tables_in(span), span.clone());
        tables
            .flat_map(move |table| table.rows.range::<[u8], _>(span.bounds()))
            .map(|(key, row)| (key, &row.value))
    }

    fn tables_in(&self, span: &Span) -> std::slice::Iter<'_, TableChanges> {
        let end = self.tables.len().min(table_of(&span.end) + 1);
        self.tables[table_of(&span.start).min(end)..end].iter()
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

/// Replaces a value, in the same memory if that fits it closely. Returns the old length.
fn overwrite(old: &mut Vec<u8>, value: &[u8]) -> usize {
    let length = old.len();
    if (value.len()..=value.len() + ENTRY_BYTES / 4).contains(&old.capacity()) {
        value.clone_into(old);
    } else {
        *old = value.to_vec();
    }
    length
}
