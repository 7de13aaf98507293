//! Ranges of keys, and the rows that a cursor gives for one.

use std::cmp::Ordering;
use std::ops::{Bound, Deref};
use std::sync::Arc;

use smallvec::SmallVec;

use crate::error::Result;
use crate::index::node::Node;

/// A key. Most lie within the nodes of the tree, so that a search follows no pointer for each that it compares.
/// A record's key has 63 bytes, and the bound just after it has one more.
pub(crate) type RawKey = SmallVec<[u8; 64]>;

/// A key or a value, wherever it lies.
pub(crate) enum Slice<'a> {
    Memtable(&'a [u8]),
    Key(Arc<Node>, usize),
    Value(Arc<Node>, usize),
}

impl Deref for Slice<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Memtable(bytes) => bytes,
            Self::Key(node, nth) => node.key(*nth),
            Self::Value(node, nth) => node.value(*nth),
        }
    }
}

pub(crate) type Row<'a> = (Slice<'a>, Slice<'a>);

pub(crate) type Cursor<'a> = Box<dyn Iterator<Item = Result<Row<'a>>> + 'a>;

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Forward,
    Backward,
}

impl Direction {
    pub(crate) fn step<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        match self {
            Self::Forward => items.next(),
            Self::Backward => items.next_back(),
        }
    }

    /// `Less` if `a` is met before `b`.
    pub(crate) fn order(self, a: &[u8], b: &[u8]) -> Ordering {
        match self {
            Self::Forward => a.cmp(b),
            Self::Backward => b.cmp(a),
        }
    }
}

/// A range of keys, from `start` up to but not including `end`.
pub(crate) struct Span {
    pub start: RawKey,
    pub end: RawKey,
}

/// A `SmallVec` would clone itself byte by byte.
impl Clone for Span {
    fn clone(&self) -> Self {
        Self::new(&self.start, &self.end)
    }
}

impl Span {
    pub(crate) fn new(start: &[u8], end: &[u8]) -> Self {
        Self { start: RawKey::from_slice(start), end: RawKey::from_slice(end) }
    }

    pub(crate) fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.start[..]), Bound::Excluded(&self.end[..]))
    }

    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && key < self.end.as_slice()
    }

    /// Leaves only what comes after `key` in that direction.
    pub(crate) fn pass(&mut self, key: &[u8], direction: Direction) {
        match direction {
            Direction::Forward => {
                self.start = RawKey::from_slice(key);
                self.start.push(0);
            }
            Direction::Backward => self.end = RawKey::from_slice(key),
        }
    }
}
