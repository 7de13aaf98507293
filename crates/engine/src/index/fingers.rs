//! Remembers where each table was last searched, so that a search nearby need not begin at the root.
//!
//! One change to the namespace reads over a hundred rows. Most are in tables that are empty or have one row, and the rest are
//! beside the row that the previous change read. The descent from the root was most of the cost of each.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::index::node::Node;

/// One finger for each table, for one snapshot of the index.
pub(crate) struct Fingers(Box<[Mutex<Option<Finger>>]>);

struct Finger {
    leaf: Arc<Node>,
    /// The row that the last search found.
    nth: usize,
}

impl Default for Fingers {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Mutex::default()).collect())
    }
}

impl Fingers {
    /// Notes the leaf and the row at which a search for `key` has ended.
    pub(crate) fn place(&self, key: &[u8], leaf: &Arc<Node>, nth: usize) {
        *self.of(key).lock() = Some(Finger { leaf: leaf.clone(), nth });
    }

    /// Calls `found` with the index's first row that is not below `key`, if the table's finger is on the leaf that shows it.
    pub(crate) fn seek<T>(&self, key: &[u8], found: impl FnOnce(&Arc<Node>, usize) -> T) -> Option<T> {
        let mut finger = self.of(key).lock();
        let Finger { leaf, nth } = finger.as_mut()?;
        let is_first_not_below = |nth| {
            nth < leaf.len()
                && match leaf.key(nth).cmp(key) {
                    std::cmp::Ordering::Less => false,
                    std::cmp::Ordering::Equal => true,
                    // Before a leaf's first row, the previous leaf may have a nearer one.
                    std::cmp::Ordering::Greater => nth > 0 && leaf.key(nth - 1) < key,
                }
        };
        if !is_first_not_below(*nth) {
            let last = leaf.len().checked_sub(1)?;
            (leaf.key(0) <= key && key <= leaf.key(last)).then_some(())?;
            *nth = leaf.seek(key);
        }
        Some(found(leaf, *nth))
    }

    fn of(&self, key: &[u8]) -> &Mutex<Option<Finger>> {
        &self.0[usize::from(key.first().copied().unwrap_or_default())]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finger_answers_only_for_keys_within_its_leaf() {
        let mut leaf = Node::new(0);
        [[7, 2], [7, 4], [7, 6]].iter().for_each(|key| leaf.push(key, b""));
        let (fingers, leaf) = (Fingers::default(), Arc::new(leaf));
        for start in 0..=leaf.len() {
            let seek = |byte| {
                fingers.place(&[7], &leaf, start);
                fingers.seek(&[7, byte], |_, nth| nth)
            };
            assert_eq!(
                [1, 2, 3, 4, 5, 6, 7].map(seek),
                [None, Some(0), Some(1), Some(1), Some(2), Some(2), None]
            );
        }
        assert_eq!(fingers.seek(&[8, 4], |_, nth| nth), None);
    }
}
