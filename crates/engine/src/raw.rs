//! Rows as plain bytes, for copying tables from one engine to another without knowing their types.

use std::ops::RangeBounds;
use std::sync::Arc;

use crate::error::Result;
use crate::index::memtable::Memtable;
use crate::index::scan::View;
use crate::index::span::Span;
use crate::index::tree::Snapshot;
use crate::key::Key;
use crate::tables::{Table, Tables, Value};

/// The tables as they were at one moment, readable without the lock. Hold it for seconds, not hours: the
/// index cannot reuse its pages meanwhile.
pub struct Frozen {
    newer: Memtable,
    older: Option<Arc<Memtable>>,
    index: Arc<Snapshot>,
}

impl Frozen {
    /// The value of a key.
    pub fn get<K: Key, V: Value<K>>(&self, table: Table<K, V>, key: &K) -> Result<Option<V>> {
        table.value(self.view(), key)
    }

    /// The rows in a range of keys, in order.
    pub fn range<K: Key, V: Value<K>, R: RangeBounds<K>>(
        &self,
        table: Table<K, V>,
        range: R,
    ) -> impl Iterator<Item = Result<(K, V)>> + use<'_, K, V, R> {
        table.rows(self.view(), table.span(range))
    }

    /// A table's keys and values in order, from the start or after a key.
    pub fn raw_range(&self, table: u8, after: Option<&[u8]>) -> impl Iterator<Item = RawRow> + use<'_> {
        rows(self.view(), table, after)
    }

    fn view(&self) -> View<'_> {
        View { memtables: [Some(&self.newer), self.older.as_deref()], index: &self.index }
    }
}

type RawRow = Result<(Vec<u8>, Vec<u8>)>;

impl Tables<'_> {
    /// The tables as they are now. This copies the changes since the last checkpoint.
    pub fn freeze(&self) -> Frozen {
        let state = self.state();
        Frozen { newer: state.live.copy(), older: state.frozen.clone(), index: state.index.clone() }
    }

    /// A table's keys and values in order, from the start or after a key.
    pub fn raw_range(&self, table: u8, after: Option<&[u8]>) -> impl Iterator<Item = RawRow> + use<'_> {
        rows(self.state().view(), table, after)
    }

    /// Sets a row that [`Tables::raw_range`] gave.
    pub fn raw_put(&mut self, table: u8, key: &[u8], value: &[u8]) {
        self.change((&full_key(table, key), Some(value)));
    }

    /// Removes a row that [`Tables::raw_range`] gave.
    pub fn raw_delete(&mut self, table: u8, key: &[u8]) {
        self.change((&full_key(table, key), None));
    }
}

fn full_key(table: u8, key: &[u8]) -> Vec<u8> {
    [&Table::<(), ()>::new(table).encode_key(&())[..], key].concat()
}

fn rows<'a>(view: View<'a>, table: u8, after: Option<&[u8]>) -> impl Iterator<Item = RawRow> + use<'a> {
    let start = after.map_or(full_key(table, &[]), |key| full_key(table, &[key, &[0]].concat()));
    let scan = view.scan(Span::new(&start, &[table + 1]));
    scan.map(|row| row.map(|(key, value)| (key[1..].to_vec(), value.to_vec())))
}
