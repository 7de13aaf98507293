//! One file's bytes, and every state in which a power loss could leave them.
//!
//! Until a sync, each sector may end up with any of the contents that it has had since the last one,
//! whatever became of its neighbours, and the file may have its old length or its new one. In an *ordered* file, a
//! sector beyond the old length has some contents that were written to it, if the file has its new length at all.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use host::BLOCK;

use crate::Dice;

const SECTOR: usize = 512;
const BLOCK_BYTES: u64 = BLOCK as u64;

/// Shared with snapshots until it is written.
type Block = Arc<[u8; BLOCK]>;

#[derive(Clone, Default)]
pub(crate) struct File {
    blocks: BTreeMap<u64, Block>,
    length: u64,
    /// Stands for its time of birth: how often it has been copied file by file.
    pub(crate) born: u64,
    /// What each changed block has held since the last sync, oldest first. `None` is a hole.
    former: BTreeMap<u64, Vec<Option<Block>>>,
    synced_length: u64,
    pub(crate) has_been_synced: bool,
    pub(crate) is_ordered: bool,
    /// Blocks with a bad sector. Each stays bad until it is overwritten whole, or freed.
    unreadable: BTreeSet<u64>,
}

/// The blocks that a range of bytes touches: each one's number, and the part of it.
fn parts(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let numbers =
        if range.is_empty() { 0..0 } else { range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) };
    numbers.map(move |number| {
        let start = number * BLOCK_BYTES;
        (number, range.start.saturating_sub(start) as usize..(range.end - start).min(BLOCK_BYTES) as usize)
    })
}

/// How much of a block comes before its padding, if any does. Padding is zeros, but for the log's stamp in the last 8 bytes
/// of each sector.
pub(crate) fn used_length(block: &[u8]) -> Option<usize> {
    (0..block.len()).rfind(|&at| block[at] != 0 && at % SECTOR < SECTOR - 8).map(|last| last + 1)
}

impl File {
    pub(crate) fn length(&self) -> u64 {
        self.length
    }

    pub(crate) fn allocated(&self) -> u64 {
        self.blocks.len() as u64 * BLOCK_BYTES
    }

    /// The space that writing this range would add.
    pub(crate) fn growth(&self, range: Range<u64>) -> u64 {
        parts(range).filter(|(number, _)| !self.blocks.contains_key(number)).count() as u64 * BLOCK_BYTES
    }

    pub(crate) fn is_readable(&self, range: Range<u64>) -> bool {
        self.unreadable.is_empty() || parts(range).all(|(number, _)| !self.unreadable.contains(&number))
    }

    /// To change part of a block, the kernel must first read the rest of it.
    pub(crate) fn is_writable(&self, range: Range<u64>) -> bool {
        parts(range).all(|(number, part)| part.len() == BLOCK || !self.unreadable.contains(&number))
    }

    pub(crate) fn read(&self, offset: u64, buffer: &mut [u8]) -> usize {
        let mut filled = 0;
        for (number, part) in parts(offset..self.length.min(offset.saturating_add(buffer.len() as u64))) {
            let target = &mut buffer[filled..filled + part.len()];
            filled += part.len();
            match self.blocks.get(&number) {
                Some(block) => target.copy_from_slice(&block[part]),
                None => target.fill(0),
            }
        }
        filled
    }

    pub(crate) fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        let end = offset + bytes.len() as u64;
        for (number, part) in parts(offset..end) {
            let (now, later) = bytes.split_at(part.len());
            self.change(number)[part].copy_from_slice(now);
            self.unreadable.remove(&number);
            self.length = self.length.max(end);
            bytes = later;
        }
    }

    pub(crate) fn punch(&mut self, range: Range<u64>) {
        let present = self.blocks.range(range.start / BLOCK_BYTES..).map(|(&number, _)| number * BLOCK_BYTES);
        for start in present.take_while(|&start| start < range.end).collect::<Vec<_>>() {
            for (number, part) in parts(range.start.max(start)..range.end.min(start + BLOCK_BYTES)) {
                if part.len() == BLOCK {
                    self.former.entry(number).or_default().push(self.blocks.remove(&number));
                    self.unreadable.remove(&number);
                } else {
                    self.change(number)[part].fill(0);
                }
            }
        }
    }

    pub(crate) fn set_length(&mut self, length: u64) {
        if length < self.length {
            self.punch(length..u64::MAX);
        }
        self.length = length;
    }

    pub(crate) fn sync(&mut self) {
        self.former.clear();
        self.synced_length = self.length;
        self.has_been_synced = true;
    }

    /// Settles every change that was not synced, one way or the other.
    pub(crate) fn tear(&mut self, dice: &Dice) {
        let loss = dice.pick(&[0.0, 0.1, 0.5, 1.0, 1.0]);
        let grain = dice.pick(&[SECTOR, BLOCK]);
        for (number, mut former) in std::mem::take(&mut self.former) {
            if self.is_ordered && number * BLOCK_BYTES >= self.synced_length {
                former.retain(Option::is_some);
            }
            if former.is_empty() {
                continue;
            }
            for start in (0..BLOCK).step_by(grain).filter(|_| dice.chance(loss)) {
                let old = if loss == 1.0 { former[0].clone() } else { dice.pick(&former) };
                let part = start..start + grain;
                self.change(number)[part.clone()]
                    .copy_from_slice(&old.as_deref().unwrap_or(&[0; BLOCK])[part]);
            }
            if former[0].is_none() && self.blocks.get(&number).is_some_and(|block| **block == [0; BLOCK]) {
                self.blocks.remove(&number);
            }
        }
        self.length = if dice.chance(loss) && dice.chance(0.7) { self.synced_length } else { self.length };
        self.punch(self.length..u64::MAX);
        self.sync();
    }

    /// Flips a bit, and returns its byte's offset. Padding is spared, for rot there would test nothing.
    pub(crate) fn rot(&mut self, dice: &Dice) -> Option<u64> {
        let used = |block: &Block| used_length(&block[..]);
        let blocks: Vec<_> =
            self.blocks.iter().filter_map(|(&number, block)| Some((number, used(block)?))).collect();
        let (number, used) = (!blocks.is_empty()).then(|| dice.pick(&blocks))?;
        let byte = dice.range(0..used);
        Arc::make_mut(self.blocks.get_mut(&number)?)[byte] ^= 1 << dice.range(0..8);
        Some(number * BLOCK_BYTES + byte as u64)
    }

    /// The offset of a random block that holds something other than zeros.
    pub(crate) fn pick_block(&self, dice: &Dice) -> Option<u64> {
        let in_use = self.blocks.iter().filter(|(_, block)| used_length(&block[..]).is_some());
        let offsets: Vec<_> = in_use.map(|(&number, _)| number * BLOCK_BYTES).collect();
        (!offsets.is_empty()).then(|| dice.pick(&offsets))
    }

    /// Replaces the block at `offset`, as the medium might: the file's length stays, and no sync is needed.
    pub(crate) fn overwrite_block(&mut self, offset: u64, bytes: &[u8; BLOCK]) {
        if let Some(block) = self.blocks.get_mut(&(offset / BLOCK_BYTES)) {
            let within = (self.length.saturating_sub(offset) as usize).min(BLOCK);
            Arc::make_mut(block)[..within].copy_from_slice(&bytes[..within]);
        }
    }

    /// Returns false if `offset` is in a hole, which has no sector to go bad.
    pub(crate) fn make_unreadable(&mut self, offset: u64) -> bool {
        let number = offset / BLOCK_BYTES;
        let allocated = self.blocks.contains_key(&number);
        self.unreadable.extend(allocated.then_some(number));
        allocated
    }

    pub(crate) fn unreadable_offsets(&self) -> impl Iterator<Item = u64> {
        self.unreadable.iter().map(|number| number * BLOCK_BYTES)
    }

    fn change(&mut self, number: u64) -> &mut [u8; BLOCK] {
        self.former.entry(number).or_default().push(self.blocks.get(&number).cloned());
        Arc::make_mut(self.blocks.entry(number).or_insert_with(|| Arc::new([0; BLOCK])))
    }
}
