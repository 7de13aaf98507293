//! Typed tables, and the guard through which they are read and changed.
//!
//! All tables share one ordered space of keys: a row's key is its table's number, then its own bytes.

use std::cell::RefCell;
use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use parking_lot::MutexGuard;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, Result};
use crate::index::scan::View;
use crate::index::span::{RawKey, Span};
use crate::key::Key;
use crate::signal::Urgency;
use crate::space::headroom::Growth;
use crate::state::{Shared, State};
use crate::wal::batch::{Blob, Change};
use crate::wal::ids::Lsn;
use crate::wal::payload::Payload;
use crate::wal::segments::Position;

/// Tables from this number on are the engine's own.
pub const FIRST_PRIVATE_TABLE: u8 = 250;

/// The most memory that is kept from one `put` to the next, for encoding values.
const VALUE_BUFFER_MAX: usize = 4096;

thread_local! {
    /// Where keys are encoded. This saves an allocation in every table operation.
    static KEY_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The length of each live blob.
pub(crate) const BLOBS: Table<Position, u64> = Table { number: FIRST_PRIVATE_TABLE, types: PhantomData };

/// What a table can hold under keys `K`. A type that implements this by hand can leave out what its key says.
pub trait Value<K>: Sized {
    /// Appends the value's bytes.
    fn encode(&self, out: Vec<u8>) -> Vec<u8>;
    /// The value that has these bytes under this key.
    fn decode(key: &K, bytes: &[u8]) -> Option<Self>;
}

impl<K, V: Serialize + DeserializeOwned> Value<K> for V {
    fn encode(&self, out: Vec<u8>) -> Vec<u8> {
        postcard::to_extend(self, out).expect("a table's values suit postcard")
    }

    fn decode(_: &K, bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// The name of a table with keys `K` and values `V`.
pub struct Table<K, V> {
    number: u8,
    types: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

impl<K, V> Table<K, V> {
    /// The table with this number, which must be below 250.
    pub const fn new(number: u8) -> Self {
        assert!(number < FIRST_PRIVATE_TABLE, "that table number is reserved");
        Self { number, types: PhantomData }
    }

    /// Its number.
    pub const fn number(self) -> u8 {
        self.number
    }
}

impl<K: Key, V> Table<K, V> {
    pub(crate) fn encode_key(self, key: &K) -> RawKey {
        KEY_BUFFER.with_borrow_mut(|bytes| {
            bytes.clear();
            bytes.push(self.number);
            key.encode(bytes);
            RawKey::from_slice(bytes)
        })
    }

    pub(crate) fn decode_key(self, bytes: &[u8]) -> Result<K> {
        let decode = |mut rest| K::decode(&mut rest).filter(|_| rest.is_empty());
        bytes.strip_prefix(&[self.number]).and_then(decode).ok_or(Error::WrongType(self.number))
    }

    pub(crate) fn span(self, range: impl RangeBounds<K>) -> Span {
        let just_after = |key| {
            let mut bytes = self.encode_key(key);
            bytes.push(0);
            bytes
        };
        let start = match range.start_bound() {
            Bound::Included(key) => self.encode_key(key),
            Bound::Excluded(key) => just_after(key),
            Bound::Unbounded => RawKey::from_slice(&[self.number]),
        };
        let end = match range.end_bound() {
            Bound::Included(key) => just_after(key),
            Bound::Excluded(key) => self.encode_key(key),
            Bound::Unbounded => RawKey::from_slice(&[self.number + 1]),
        };
        Span { start, end }
    }
}

impl<K: Key, V: Value<K>> Table<K, V> {
    fn decode_value(self, key: &K, bytes: &[u8]) -> Result<V> {
        V::decode(key, bytes).ok_or(Error::WrongType(self.number))
    }

    pub(crate) fn value(self, view: View, key: &K) -> Result<Option<V>> {
        view.get(&self.encode_key(key))?.map(|value| self.decode_value(key, &value)).transpose()
    }

    pub(crate) fn rows(self, view: View, span: Span) -> impl DoubleEndedIterator<Item = Result<(K, V)>> {
        view.scan(span).map(move |row| {
            let (key, value) = row?;
            let key = self.decode_key(&key)?;
            self.decode_value(&key, &value).map(|value| (key, value))
        })
    }
}

/// The lock on an engine's tables. Reads see every change so far, durable or not.
pub struct Tables<'a> {
    shared: &'a Shared,
    state: MutexGuard<'a, State>,
    /// How urgent a commit and a checkpoint were before this guard's first change, if it made any.
    before: Option<(Urgency, Urgency)>,
}

impl<'a> Tables<'a> {
    pub(crate) fn new(shared: &'a Shared) -> Self {
        Self { shared, state: shared.state.lock(), before: None }
    }

    /// The value of a key.
    pub fn get<K: Key, V: Value<K>>(&self, table: Table<K, V>, key: &K) -> Result<Option<V>> {
        table.value(self.state.view(), key)
    }

    /// The rows in a range of keys, in order, read as they are asked for. It ends after a failed read.
    pub fn range<K: Key, V: Value<K>, R: RangeBounds<K>>(
        &self,
        table: Table<K, V>,
        range: R,
    ) -> impl DoubleEndedIterator<Item = Result<(K, V)>> + use<'_, K, V, R> {
        table.rows(self.state.view(), table.span(range))
    }

    /// Rises whenever the table changes. What was derived from the table holds for as long as this stays the same, and
    /// the engine stays open.
    pub fn revision<K, V>(&self, table: Table<K, V>) -> u64 {
        self.state.revisions[usize::from(table.number)]
    }

    /// Sets the value of a key.
    pub fn put<K: Key, V: Value<K>>(&mut self, table: Table<K, V>, key: &K, value: &V) {
        self.put_encoded(&table.encode_key(key), value, false);
    }

    /// Like [`Self::put`], for a key that the caller knows to have no row. If the row is deleted again before the next
    /// checkpoint, as most in a queue are, it costs that checkpoint nothing.
    pub fn insert<K: Key, V: Value<K>>(&mut self, table: Table<K, V>, key: &K, value: &V) {
        let key = table.encode_key(key);
        debug_assert!(!matches!(self.state.view().get(&key), Ok(Some(_))), "an inserted key has no row");
        self.put_encoded(&key, value, true);
    }

    fn put_encoded<K>(&mut self, key: &[u8], value: &impl Value<K>, is_absent: bool) {
        let buffer = std::mem::take(&mut self.state.value_buffer);
        let mut buffer = value.encode(buffer);
        self.log((key, Some(&buffer)));
        self.state.live.apply_knowing((key, Some(&buffer)), is_absent);
        buffer.clear();
        buffer.shrink_to(VALUE_BUFFER_MAX);
        self.state.value_buffer = buffer;
    }

    /// Removes a key, if it is there.
    pub fn delete<K: Key, V>(&mut self, table: Table<K, V>, key: &K) {
        self.change((&table.encode_key(key), None));
    }

    /// Has the engine hold room for so many more bytes of rows, within limits. They can then be put even if the disk has filled up.
    pub fn provide_for(&self, row_bytes: u64) {
        self.shared.provision.expect(self.shared, row_bytes);
    }

    /// Whether the tables may grow in this way. Nothing stops a `put`, so the owner must ask before it adds rows that
    /// nothing else bounds.
    pub fn has_room(&self, growth: Growth) -> bool {
        self.fits(|| growth.fits(self.shared, &self.state))
    }

    /// Whether [`Self::append_blob`] would take so many bytes.
    pub fn has_room_for_blobs(&self, bytes: u64) -> bool {
        self.fits(|| bytes <= self.shared.usage(&self.state).free)
    }

    /// The last measurement of the disk is trusted only if it says yes.
    fn fits(&self, test: impl Fn() -> bool) -> bool {
        test() || {
            self.shared.directory.measure();
            test()
        }
    }

    /// Stores bytes until they are freed. [`Error::Full`] leaves room for table changes.
    pub fn append_blob(&mut self, bytes: impl Into<Payload>) -> Result<Blob> {
        self.append_blob_within(bytes.into(), |shared, state| shared.usage(state).free)
    }

    /// Like [`Self::append_blob`], but may use half of the reserve. It is for the few bytes that must be stored before
    /// others can be deleted.
    pub fn append_urgent_blob(&mut self, bytes: impl Into<Payload>) -> Result<Blob> {
        self.append_blob_within(bytes.into(), Shared::room_for_urgent_blobs)
    }

    fn append_blob_within(&mut self, bytes: Payload, room: impl Fn(&Shared, &State) -> u64) -> Result<Blob> {
        self.shared.directory.check()?;
        if bytes.is_empty() {
            return Ok(Blob { at: Position::default(), len: 0 });
        }
        if !self.fits(|| bytes.len() as u64 <= room(self.shared, &self.state)) {
            return Err(Error::Full);
        }
        let blob = self.state.filling.push_blob(bytes, self.shared.alignment);
        self.put(BLOBS, &blob.at, &blob.len);
        Ok(blob)
    }

    /// Gives up a blob. Its space comes back within seconds, or after a burst of writes. Freeing it again does nothing.
    pub fn free_blob(&mut self, blob: Blob) {
        // A failed read of the index stops the engine, so it needs no handling here.
        if let Ok(Some(length)) = self.get(BLOBS, &blob.at) {
            let live_bytes = &mut self.state.filling.outline.live_bytes;
            *live_bytes = live_bytes.checked_sub(length).expect("a live blob is counted");
            self.delete(BLOBS, &blob.at);
            self.state.last_freed = self.lsn();
        }
    }

    /// Fails if the engine has stopped. Nothing that is changed after that reaches the disk.
    pub fn check(&self) -> Result<()> {
        self.shared.directory.check()
    }

    /// Stops the engine, so that this guard's changes never reach the disk. Returns the first reason that was given.
    pub fn stop(&self, reason: Error) -> Error {
        self.shared.stop(reason)
    }

    /// Covers every change so far, this guard's included.
    pub fn lsn(&self) -> Lsn {
        self.state.head().lsn
    }

    /// Whether anything has been changed through this guard.
    pub fn has_changes(&self) -> bool {
        self.before.is_some()
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    pub(crate) fn change(&mut self, change: Change) {
        self.log(change);
        self.state.live.apply(change);
    }

    fn log(&mut self, change: Change) {
        if self.before.is_none() {
            self.before = Some(self.urgencies());
        }
        self.state.revisions[usize::from(change.0[0])] += 1;
        self.state.filling.push_change(change);
    }

    fn urgencies(&self) -> (Urgency, Urgency) {
        (self.shared.commit_urgency(&self.state), self.shared.checkpoint_urgency(&self.state))
    }
}

impl Drop for Tables<'_> {
    fn drop(&mut self) {
        let Some((commit_before, checkpoint_before)) = self.before else { return };
        if self.state.filling.outline.length() >= self.shared.options.batch_bytes {
            self.state.seal(&self.shared.options);
        }
        // Work can turn urgent between guards too, as when the disk fills, so `Now` is always signalled.
        let (commit, checkpoint) = self.urgencies();
        if commit == Urgency::Now || commit != commit_before {
            self.shared.commit_due.raise();
        }
        if checkpoint == Urgency::Now || checkpoint != checkpoint_before {
            self.shared.checkpoint_due.raise();
        }
    }
}
