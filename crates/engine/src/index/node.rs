//! A node of the tree: sorted rows. A leaf has the tables' rows. Any other node has a [`Link`] for each child, under that
//! child's first key.
//!
//! ```text
//! | height | where its parity is | number of rows | each key and value, as a `delta` | zeros, to a whole page |
//! ```

use std::ops::Range;

use host::BLOCK;

use crate::index::delta;
use crate::index::mirror::Extent;
use crate::key::Key;

/// The [weight](weigh) of the rows that one page takes. The rest is for the header, and for the first row, which has no
/// neighbour to be coded against.
pub(crate) const PAGE_WEIGHT: u32 = BLOCK as u32 - 128;
/// A node is at most this many times as large in memory as on disk.
const EXPANSION_MAX: usize = 4;

#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub extent: Extent,
    pub weight: u32,
    /// The end of the last page that the child or anything beneath it takes.
    pub reach: u32,
}

impl Key for Link {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.extent, self.weight, self.reach).encode(out);
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Key::decode(input).map(|(extent, weight, reach)| Self { extent, weight, reach })
    }
}

#[derive(Clone, Default)]
pub(crate) struct Node {
    /// Zero for a leaf.
    pub height: u8,
    /// One page with the XOR of all its children's pages. A leaf has none.
    pub parity: Extent,
    bytes: Vec<u8>,
    /// Where each row's key and value end in `bytes`.
    ends: Vec<(u32, u32)>,
}

/// How much of a page a row takes after `before`. Its coding is appended to `coded`.
pub(crate) fn weigh(coded: &mut Vec<u8>, before: (&[u8], &[u8]), (key, value): (&[u8], &[u8])) -> u32 {
    let start = coded.len();
    delta::put(coded, before.0, key);
    delta::put(coded, before.1, value);
    (coded.len() - start).max((key.len() + value.len()) / EXPANSION_MAX) as u32
}

impl Node {
    pub(crate) fn new(height: u8) -> Self {
        Self { height, ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.ends.len()
    }

    pub(crate) fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    fn start(&self, nth: usize) -> u32 {
        nth.checked_sub(1).map_or(0, |before| self.ends[before].1)
    }

    pub(crate) fn key(&self, nth: usize) -> &[u8] {
        &self.bytes[self.start(nth) as usize..self.ends[nth].0 as usize]
    }

    pub(crate) fn value(&self, nth: usize) -> &[u8] {
        &self.bytes[self.ends[nth].0 as usize..self.ends[nth].1 as usize]
    }

    pub(crate) fn row(&self, nth: usize) -> (&[u8], &[u8]) {
        (self.key(nth), self.value(nth))
    }

    pub(crate) fn link(&self, nth: usize) -> Link {
        Link::decode(&mut self.value(nth)).expect("links are checked when a node is decoded")
    }

    pub(crate) fn links(&self) -> impl Iterator<Item = Link> {
        (0..if self.height > 0 { self.len() } else { 0 }).map(|nth| self.link(nth))
    }

    /// The first row whose key is not below `key`.
    pub(crate) fn seek(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.key(middle) < key { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The child that has `key`, if any has.
    pub(crate) fn child_for(&self, key: &[u8]) -> usize {
        let nth = self.seek(key);
        if nth < self.len() && self.key(nth) == key { nth } else { nth.saturating_sub(1) }
    }

    pub(crate) fn push(&mut self, key: &[u8], value: &[u8]) {
        self.bytes.extend_from_slice(key);
        let key_end = self.bytes.len() as u32;
        self.bytes.extend_from_slice(value);
        self.ends.push((key_end, self.bytes.len() as u32));
    }

    pub(crate) fn pop(&mut self) {
        self.ends.pop();
        self.bytes.truncate(self.start(self.len()) as usize);
    }

    /// Appends some rows of another node.
    pub(crate) fn extend(&mut self, other: &Self, rows: Range<usize>) {
        let (from, to) = (other.start(rows.start), self.bytes.len() as u32);
        self.bytes.extend_from_slice(&other.bytes[from as usize..other.start(rows.end) as usize]);
        self.ends.extend(other.ends[rows].iter().map(|(key, value)| (key - from + to, value - from + to)));
    }

    pub(crate) fn code(&self) -> Coded {
        let mut coded =
            Coded { bytes: Vec::with_capacity(2 * BLOCK), ends: Vec::with_capacity(self.len() + 1) };
        let (mut before, mut weight) = Default::default();
        coded.ends.push((0, 0));
        for row in (0..self.len()).map(|nth| self.row(nth)) {
            weight += weigh(&mut coded.bytes, before, row);
            coded.ends.push((coded.bytes.len(), weight));
            before = row;
        }
        coded
    }

    /// Appends the node as it is stored. Its rows are `rows` of `coded`.
    pub(crate) fn encode(&self, coded: &Coded, rows: Range<usize>, out: &mut Vec<u8>) {
        assert_eq!(rows.len(), self.len());
        (self.height, self.parity, self.len() as u32).encode(out);
        if !rows.is_empty() {
            weigh(out, Default::default(), self.row(0));
            out.extend_from_slice(&coded.bytes[coded.ends[rows.start + 1].0..coded.ends[rows.end].0]);
        }
    }

    pub(crate) fn decode(mut input: &[u8]) -> Option<Self> {
        let (height, parity, rows): (_, _, u32) = Key::decode(&mut input)?;
        let bytes = Vec::with_capacity(input.len().max(EXPANSION_MAX * BLOCK));
        let mut node =
            Self { height, parity, bytes, ends: Vec::with_capacity(input.len().min(rows as usize)) };
        let (mut key, mut value) = (Vec::new(), Vec::new());
        for _ in 0..rows {
            delta::take(&mut input, &mut key)?;
            delta::take(&mut input, &mut value)?;
            if height > 0 {
                Link::decode(&mut &value[..])?;
            }
            node.push(&key, &value);
        }
        node.bytes = node.bytes.as_slice().into();
        (height == 0 || rows > 0).then_some(node)
    }
}

/// Any number of rows, each coded against the one before.
pub(crate) struct Coded {
    bytes: Vec<u8>,
    /// The length and the weight of the first n rows.
    ends: Vec<(usize, u32)>,
}

impl Coded {
    pub(crate) fn weight(&self, rows: Range<usize>) -> u32 {
        self.ends[rows.end].1 - self.ends[rows.start].1
    }

    /// Cuts the rows into as few pages as will hold them, of about equal weight. A part has `least` rows even if those
    /// take several pages.
    pub(crate) fn parts(&self, least: usize) -> impl Iterator<Item = Range<usize>> {
        let (mut start, count) = (0, self.ends.len() - 1);
        std::iter::from_fn(move || {
            let left = Some(self.weight(start..count)).filter(|_| start < count)?;
            let (share, mut end) = (left / left.div_ceil(PAGE_WEIGHT), count.min(start + least));
            while end < count && self.weight(start..end) < share && self.weight(start..end + 1) <= PAGE_WEIGHT
            {
                end += 1;
            }
            Some(std::mem::replace(&mut start, end)..end)
        })
    }
}
