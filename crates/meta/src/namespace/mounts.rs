//! The committed list of mounts, and of those that have been evicted: see [`protocol::mounts`].

use std::collections::BTreeSet;

use engine::{Error, Table, Tables};
use protocol::mounts::{MAX_EVICTIONS, MountName};
use protocol::namespace::LeaseId;
use protocol::{ClientId, FileId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{holds, lapses, writers};
use crate::cluster;

const MOUNTS: Table<u64, Mount> = Table::new(185);
/// By lease, until that lapses, ends or is replaced.
const MOUNT_OF_LEASE: Table<u64, ClientId> = Table::new(186);
/// By mount and file: what a mount had open for writing when its lease lapsed. It may be writing those files still.
const LEFT_OPEN: Table<(u64, u64), ()> = Table::new(187);
/// By mount: the position in the service's history at which it was evicted.
const EVICTED: Table<u64, u64> = Table::new(188);
/// By mount, while its eviction is under way: the seconds for which leaders have refused it, at least.
const REFUSED_SECONDS: Table<u64, u64> = Table::new(189);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mount {
    pub name: MountName,
    pub mounted: Timestamp,
    /// Its latest.
    pub lease: LeaseId,
    pub lapsed: Option<Timestamp>,
}

/// Each is harmless to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "MountCommand")]
pub enum Command {
    Introduce {
        id: ClientId,
        name: MountName,
        lease: LeaseId,
        now: Timestamp,
    },
    Evict(ClientId),
    /// Takes a mount off the list, if this lease has lapsed and is its latest.
    Forget(ClientId, LeaseId),
    /// An evicted mount has been refused for at least so many seconds.
    NoteRefused(ClientId, u64),
    /// A dead mount's lease is about to lapse early, and would have run out at this time. Takeovers infer from the time of a
    /// lapse when its node fell silent, so that time is noted as a lapse too.
    NoteLapseDue(Timestamp),
}

/// The outcome is whether the command was carried out.
impl crate::Proposal for Command {
    type Outcome = bool;
}

pub fn apply(tables: &mut Tables, command: Command) -> Result<bool, Error> {
    match command {
        Command::Introduce { id, name, lease, now }
            if holds::exists(tables, lease)? && !is_evicted(tables, id)? =>
        {
            let mounted = remove(tables, id)?.map_or(now, |earlier| earlier.mounted);
            tables.put(MOUNTS, &id.0, &Mount { name, mounted, lease, lapsed: None });
            tables.put(MOUNT_OF_LEASE, &lease.0, &id);
        }
        Command::Evict(id) if get(tables, id)?.is_some() && !is_evicted(tables, id)? => evict(tables, id)?,
        Command::Forget(id, lease) if get(tables, id)?.is_some_and(|mount| mount.lease == lease) => {
            remove(tables, id)?;
        }
        Command::NoteRefused(id, seconds) if get(tables, id)?.is_some() => {
            tables.put(REFUSED_SECONDS, &id.0, &seconds);
        }
        Command::NoteLapseDue(time) => lapses::note(tables, time)?,
        _ => return Ok(false),
    }
    Ok(true)
}

fn evict(tables: &mut Tables, id: ClientId) -> Result<(), Error> {
    let earlier: Vec<_> = tables.range(EVICTED, ..).collect::<Result<_, _>>()?;
    if earlier.len() >= MAX_EVICTIONS
        && let Some((oldest, _)) = earlier.into_iter().min_by_key(|&(_, position)| position)
    {
        tables.delete(EVICTED, &oldest);
    }
    tables.put(EVICTED, &id.0, &writers::position(tables)?.0);
    cluster::renew_peer_list(tables)
}

fn remove(tables: &mut Tables, id: ClientId) -> Result<Option<Mount>, Error> {
    let Some(mount) = get(tables, id)? else { return Ok(None) };
    for file in left_open(tables, id)? {
        tables.delete(LEFT_OPEN, &(id.0, file.0));
    }
    tables.delete(MOUNT_OF_LEASE, &mount.lease.0);
    tables.delete(REFUSED_SECONDS, &id.0);
    tables.delete(MOUNTS, &id.0);
    Ok(Some(mount))
}

/// For a lease that begins to lapse, and still has its writers.
pub(super) fn note_lapse(tables: &mut Tables, lease: LeaseId, now: Timestamp) -> Result<(), Error> {
    let Some(id) = tables.get(MOUNT_OF_LEASE, &lease.0)? else { return Ok(()) };
    tables.delete(MOUNT_OF_LEASE, &lease.0);
    let Some(mount) = get(tables, id)? else { return Ok(()) };
    tables.put(MOUNTS, &id.0, &Mount { lapsed: Some(now), ..mount });
    for file in holds::files_of(tables, lease)? {
        if writers::is_written_under(tables, file, lease)? {
            tables.put(LEFT_OPEN, &(id.0, file.0), &());
        }
    }
    Ok(())
}

/// A mount that gives its lease back has been unmounted.
pub(super) fn note_end(tables: &mut Tables, lease: LeaseId) -> Result<(), Error> {
    tables.get(MOUNT_OF_LEASE, &lease.0)?.map_or(Ok(()), |id| remove(tables, id).map(drop))
}

pub fn get(tables: &Tables, id: ClientId) -> Result<Option<Mount>, Error> {
    tables.get(MOUNTS, &id.0)
}

pub fn all(tables: &Tables) -> Result<Vec<(ClientId, Mount)>, Error> {
    tables.range(MOUNTS, ..).map(|row| row.map(|(id, mount)| (ClientId(id), mount))).collect()
}

pub fn left_open(tables: &Tables, id: ClientId) -> Result<Vec<FileId>, Error> {
    tables.range(LEFT_OPEN, (id.0, 0)..=(id.0, u64::MAX)).map(|row| Ok(FileId(row?.0.1))).collect()
}

pub fn is_evicted(tables: &Tables, id: ClientId) -> Result<bool, Error> {
    Ok(tables.get(EVICTED, &id.0)?.is_some())
}

pub fn refused_seconds(tables: &Tables, id: ClientId) -> Result<u64, Error> {
    Ok(tables.get(REFUSED_SECONDS, &id.0)?.unwrap_or(0))
}

pub fn evicted(tables: &Tables) -> Result<BTreeSet<ClientId>, Error> {
    tables.range(EVICTED, ..).map(|row| Ok(ClientId(row?.0))).collect()
}
