//! The one rule of the counters.
//!
//! Each inode has a [`Charge`], which records what it has added to them. After any change to an inode's owner, names,
//! holds or bytes, [`recharge`] derives the charge anew and moves the difference. It is idempotent, so it does not matter
//! whether a count or a user's change reaches an inode first.

use engine::{Error, Key, Table, Tables};
use protocol::namespace::{Account, Amount, Attributes, Cookie, Kind, MAX_DEPTH};
use protocol::{FileId, Sabotage, sabotaged};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::tables::{CHARGES, Charge, Ledger, Payer, SUBDIRECTORIES, TOTALS, Tally, are_kept, charge_of};
use crate::namespace::schema::INODES;
use crate::namespace::{allocation, holds, lock_file, paths};

/// Brings the counters up to date with an inode, which may have been erased.
pub fn recharge(tables: &mut Tables, id: FileId) -> Result<(), Error> {
    recharge_as(tables, id, id)
}

/// The same for an inode that has taken over the names of `original`, and so is charged to the same directory.
pub fn recharge_as(tables: &mut Tables, id: FileId, original: FileId) -> Result<(), Error> {
    if !are_kept(tables)? {
        return Ok(());
    }
    let old = charge_of(tables, id)?;
    let directory = if original == id { old } else { charge_of(tables, original)? }.directory;
    let new = derive(tables, id, Charge { directory, ..old })?;
    if new == old {
        return Ok(());
    }
    store(tables, CHARGES, &id.0, new);

    if old.payer == new.payer {
        add_to_payer(tables, new.payer, new.own - old.own)?;
    } else {
        add_to_payer(tables, old.payer, -old.own)?;
        add_to_payer(tables, new.payer, new.own)?;
    }
    if old.directory == new.directory {
        let directory = new.directory.filter(|_| !sabotaged(Sabotage::MiscountDirectories));
        return add_to_directories(tables, directory, new.own - old.own);
    }
    if let Some(parent) = old.listed_in() {
        tables.delete(SUBDIRECTORIES, &(parent.0, id.0));
    }
    if let Some(parent) = new.listed_in() {
        tables.put(SUBDIRECTORIES, &(parent.0, id.0), &());
    }
    add_to_directories(tables, old.directory, -old.weight())?;
    add_to_directories(tables, new.directory, new.weight())
}

/// For a new hold, which matters only to a deleted file that had none.
pub fn note_hold(tables: &mut Tables, id: FileId) -> Result<(), Error> {
    match charge_of(tables, id)?.payer {
        Payer::Owner { .. } => Ok(()),
        Payer::Nobody | Payer::Trash { .. } => recharge(tables, id),
    }
}

/// What an inode's charge should be.
pub fn derive(tables: &Tables, id: FileId, old: Charge) -> Result<Charge, Error> {
    let free = Charge { below: old.below, ..Charge::default() };
    let Some(node) = tables.get(INODES, &id.0)? else { return Ok(free) };
    let Attributes { uid, gid, links, kind, .. } = node.attributes;
    let payer = if links > 0 || holds::is_held(tables, id)? && lock_file::id(tables)? != Some(id) {
        // An open file can grow, even in the trash.
        Payer::Owner { uid, gid }
    } else if node.attributes.is_trashed() {
        Payer::Trash { uid }
    } else {
        // It is in limbo. A user who deletes a file to make room need not wait for its burial.
        return Ok(free);
    };
    let bytes = allocation::charged(tables, id)?;
    Ok(Charge {
        payer,
        directory: directory_of(tables, id, old.directory)?,
        is_directory: kind == Kind::Directory,
        own: Tally { bytes: bytes.into(), files: 1 },
        below: old.below,
    })
}

/// An inode stays with its directory while it has a name there, so a new hard link changes no counter.
fn directory_of(tables: &Tables, id: FileId, old: Option<FileId>) -> Result<Option<FileId>, Error> {
    let first_from = |directory| {
        let entry = paths::entries_of(tables, id, (directory, Cookie::START)).next().transpose()?;
        Ok::<_, Error>(entry.map(|(directory, _)| directory))
    };
    match old {
        Some(old) if first_from(old)? == Some(old) => Ok(Some(old)),
        _ => first_from(FileId(0)),
    }
}

fn add_to_payer(tables: &mut Tables, payer: Payer, change: Tally) -> Result<(), Error> {
    for key in payer.keys().filter(|_| change != Tally::default()) {
        let total = tables.get(TOTALS, &key)?.unwrap_or_default();
        store(tables, TOTALS, &key, total + change);
    }
    Ok(())
}

/// Adds to a directory and all above it. The walk ends early at one that a count has not reached, which passes its
/// total on when its turn comes.
fn add_to_directories(tables: &mut Tables, mut next: Option<FileId>, change: Tally) -> Result<(), Error> {
    for _ in 0..=MAX_DEPTH {
        let Some(id) = next.filter(|_| change != Tally::default()) else { break };
        let charge = charge_of(tables, id)?;
        store(tables, CHARGES, &id.0, Charge { below: charge.below + change, ..charge });
        next = charge.directory;
    }
    Ok(())
}

fn store<K: Key, V>(tables: &mut Tables, table: Table<K, V>, key: &K, value: V)
where
    V: Default + PartialEq + Serialize + DeserializeOwned,
{
    if value == V::default() { tables.delete(table, key) } else { tables.put(table, key, &value) }
}

/// What an account holds. During a count it is too low.
pub fn used(tables: &Tables, account: Account) -> Result<Amount, Error> {
    match account {
        Account::User(uid) => total(tables, Ledger::Users, uid),
        Account::Group(gid) => total(tables, Ledger::Groups, gid),
        Account::Directory(id) if are_kept(tables)? => Ok(charge_of(tables, id)?.below.into()),
        Account::Directory(_) => Ok(Amount::default()),
    }
}

pub fn total(tables: &Tables, ledger: Ledger, id: u32) -> Result<Amount, Error> {
    let total = if are_kept(tables)? { tables.get(TOTALS, &(ledger as u8, id))? } else { None };
    Ok(total.unwrap_or_default().into())
}

/// The accounts that an inode is charged to: its user, its group, and its directories from the nearest to the root.
pub fn accounts_of(tables: &Tables, id: FileId) -> Result<Vec<Account>, Error> {
    let charge = derive(tables, id, charge_of(tables, id)?)?;
    let Payer::Owner { uid, gid } = charge.payer else { return Ok(Vec::new()) };
    let directories = charge.directory.map(|directory| directories_above(tables, directory)).transpose()?;
    Ok([Account::User(uid), Account::Group(gid)].into_iter().chain(directories.unwrap_or_default()).collect())
}

/// The accounts of a directory and of each above it, up to the root.
pub fn directories_above(tables: &Tables, directory: FileId) -> Result<Vec<Account>, Error> {
    let (mut accounts, mut next) = (Vec::new(), Some(directory));
    while let Some(id) = next.filter(|_| accounts.len() <= MAX_DEPTH) {
        accounts.push(Account::Directory(id));
        let parent = tables.get(INODES, &id.0)?.and_then(|node| Some(node.directory().ok()?.parent));
        next = parent.filter(|&parent| parent != id);
    }
    Ok(accounts)
}

/// What an inode adds to each directory above it: itself, and a directory's whole subtree.
pub fn weight_of(tables: &Tables, id: FileId) -> Result<Amount, Error> {
    Ok(charge_of(tables, id)?.weight().into())
}
