//! A cache of one decoded row.

use std::cell::RefCell;

use crate::error::Result;
use crate::{Key, Table, Tables, Value};

/// Reads a table, and remembers the last answer until that table changes. Use it with one engine only.
pub struct LastRow<K, V> {
    table: Table<K, V>,
    /// The table's revision, the key, and its value.
    last: RefCell<Option<(u64, K, Option<V>)>>,
}

impl<K: Key + Copy + PartialEq, V: Value<K> + Clone> LastRow<K, V> {
    /// One that remembers nothing yet.
    pub fn of(table: Table<K, V>) -> Self {
        Self { table, last: RefCell::new(None) }
    }

    /// The same as [`Tables::get`].
    pub fn get(&self, tables: &Tables, key: &K) -> Result<Option<V>> {
        let (mut last, revision) = (self.last.borrow_mut(), tables.revision(self.table));
        match &*last {
            Some((read_in, known, value)) if *read_in == revision && known == key => Ok(value.clone()),
            _ => Ok(last.insert((revision, *key, tables.get(self.table, key)?)).2.clone()),
        }
    }
}
