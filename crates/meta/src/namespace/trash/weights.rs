//! Estimates what each entry of the trash would give back if it left, and where.
//!
//! The figures err on the low side, so that no entry is dropped for a call that then fails all the same.

use std::collections::BTreeMap;

use engine::{Error, Tables};
use layout::{GroupId, Layout};
use protocol::{ServerId, wire};

use super::tables::Item;
use crate::cluster::Resource;
use crate::namespace::schema::INODES;
use crate::namespace::{allocation, holds, sizes, xattr};

/// About what an entry's rows take beside its inode, its name and its extended attributes.
const ROW_BYTES: usize = 128;
/// A file's chunks are followed to their groups this far. The rest count as evenly spread.
const CHUNKS_FOLLOWED: usize = 256;

/// Bytes by resource. It has no zeros.
#[derive(Clone, Default)]
pub struct Weight(pub BTreeMap<Resource, u64>);

impl Weight {
    pub fn on(&self, resource: Resource) -> u64 {
        self.0.get(&resource).copied().unwrap_or(0)
    }

    pub fn absorb(&mut self, other: &Self) {
        other.0.iter().for_each(|(&resource, &bytes)| self.add(resource, bytes));
    }

    fn add(&mut self, resource: Resource, bytes: u64) {
        if bytes > 0 {
            self.0.insert(resource, self.on(resource).saturating_add(bytes));
        }
    }
}

/// An open file weighs nothing, because it outlives its entry. `seating` gives a group's servers.
pub fn weigh(
    tables: &Tables,
    item: &Item,
    seating: impl Fn(GroupId) -> Vec<ServerId>,
) -> Result<Weight, Error> {
    let (file, mut weight) = (item.inode, Weight::default());
    let (Some(node), false) = (tables.get(INODES, &file.0)?, holds::is_held(tables, file)?) else {
        return Ok(weight);
    };
    let rows =
        ROW_BYTES + wire::encode(&node).len() + 2 * item.name.len() + xattr::total_bytes(tables, file)?;
    weight.add(Resource::Rows, rows as u64);
    let Ok(layout) = node.layout() else { return Ok(weight) };
    let bytes = allocation::charged(tables, file)?;
    let size = sizes::reported(tables, file)?.map_or(0, |written| written.reach.end).max(bytes);
    for (group, column) in columns(layout, size, bytes) {
        seating(group).into_iter().for_each(|server| weight.add(Resource::Disk(server), column));
    }
    Ok(weight)
}

/// What each member of each group holds of a file of this size, of which so many bytes are not holes.
fn columns(layout: &Layout, size: u64, bytes: u64) -> BTreeMap<GroupId, u64> {
    let (mut columns, mut followed) = (BTreeMap::<_, u64>::new(), 0);
    let mut add = |group, offset, length: u64| {
        let stored = u128::from(length) * u128::from(bytes) / u128::from(size);
        *columns.entry(group).or_default() += (stored as u64).div_ceil(layout.code_at(offset).k() as u64);
    };
    for piece in layout.pieces(0..size).take(CHUNKS_FOLLOWED) {
        let end = piece.in_file().end;
        add(piece.group, followed, end - followed);
        followed = end;
    }
    let later = &layout.groups[usize::from(layout.first_code.is_some())..];
    for &group in later.iter().filter(|_| followed < size) {
        add(group, followed, (size - followed) / later.len() as u64);
    }
    columns
}
