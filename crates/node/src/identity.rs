//! A node's identity, kept in its directory, which stays locked for as long as the node runs.
//!
//! There are two copies, each replaced by a rename, and either is enough. A copy is
//! `magic, format (u32), identity, CRC-32C of all that`, and only the identity may differ in a later format.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use engine::DISK_VERSION;
use host::{Access, Disk, Hazard, Host};
use protocol::meta::{AddressError, Directory, Edition, Process};
use protocol::{ProcessId, ServerId, Timestamp, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::folders::Owner;
use crate::{Error, RECORDS};

const MAGIC: &[u8; 16] = b"stripeline node\n";
/// In the order in which they are written, so the first is never the older.
const COPIES: [&str; 2] = ["identity", "identity.spare"];
const DRAFT: &str = "identity.new";
pub(crate) const RECOVERED: &str = "recovered";
/// Its presence keeps a node from starting, because another process has run on a copy of its directory.
const REFUSED: &str = "refused-copy";
const LED_SINCE: &str = "led-since";
const MAX_BYTES: usize = 64 << 10;

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A metadata node.
    Metadata,
    /// A storage server.
    Storage,
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Metadata => "metadata node",
            Self::Storage => "storage server",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub role: Role,
    pub server: ServerId,
    /// The cluster that it belongs to, and the voters when it last heard.
    pub directory: Option<Directory>,
    /// The address that it last advertised. If a node of this name still answers there, this is a copy.
    pub address: Option<String>,
}

/// What one copy holds.
#[derive(Debug, PartialEq, Eq)]
enum Copy {
    Intact(Identity),
    OtherFormat(u32),
    Damaged,
}

/// A node's directory.
pub(crate) struct Home {
    host: Host,
    disk: Arc<dyn Disk>,
    identity: Identity,
    process: ProcessId,
    /// The last `stripeline recover` that was run on this directory.
    pub recovered: Option<Edition>,
    /// See [`protocol::meta::NodeReport::led_since`].
    pub led_since: Timestamp,
}

impl Home {
    /// Locks a directory and reads its identity, or gives it one if it is new.
    pub async fn open(host: &Host, dir: &Path, role: Role) -> Result<Self, Error> {
        let (machine, dir) = (host.clone(), dir.to_owned());
        host.unblock(move || Self::load(machine, dir, role)).await
    }

    fn load(host: Host, dir: PathBuf, role: Role) -> Result<Self, Error> {
        let trouble = |error: io::Error| match error.kind() {
            io::ErrorKind::WouldBlock => Error::InUse(dir.clone()),
            _ => Error::Disk { dir: dir.clone(), error },
        };
        let disk = host.open_disk(&dir).map_err(trouble)?;
        let names = disk.list().map_err(trouble)?;
        if names.iter().any(|name| name == REFUSED) {
            return Err(Error::RefusedCopy(dir.join(REFUSED)));
        }
        if let Some(owner) = names.iter().find_map(|name| Owner::from_name(name)) {
            return Err(Error::Folder { dir, owner: owner.to_string() });
        }
        let copies = read(&*disk).map_err(trouble)?;
        let identity = match copies.iter().find(|copy| **copy != Copy::Damaged) {
            Some(Copy::Intact(identity)) => identity.clone(),
            Some(&Copy::OtherFormat(found)) => return Err(Error::OtherFormat { dir, found }),
            _ if copies.is_empty() && !has_records(&*disk, role).map_err(trouble)? => {
                check_sectors(&*disk).map_err(trouble)?;
                Identity { role, server: ServerId(host.random()), directory: None, address: None }
            }
            _ => return Err(Error::Nameless(dir)),
        };
        if identity.role != role {
            return Err(Error::WrongRole { dir, found: identity.role });
        }
        let sound = copies.iter().filter(|copy| matches!(copy, Copy::Intact(it) if *it == identity)).count();
        if sound < COPIES.len() {
            // A node that has a name can do without the spare until its disk takes writes again.
            write(&*disk, &identity)
                .or_else(|error| if sound == 0 { Err(trouble(error)) } else { Ok(()) })?;
        }
        Ok(Self {
            process: ProcessId(host.random()),
            recovered: read_note(&*disk, RECOVERED),
            led_since: read_note(&*disk, LED_SINCE).unwrap_or_default(),
            host,
            disk,
            identity,
        })
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// This node, and the process that holds its directory.
    pub fn process(&self) -> Process {
        Process { node: self.identity.server, id: self.process }
    }

    /// Stores where this node and the voters are, if that has changed.
    pub async fn remember(&mut self, address: &str, directory: Option<Directory>) -> io::Result<()> {
        let identity = Identity { directory, address: Some(address.to_owned()), ..self.identity.clone() };
        if identity != self.identity {
            let disk = self.disk.clone();
            self.identity = self.host.unblock(move || write(&*disk, &identity).map(|()| identity)).await?;
        }
        Ok(())
    }

    /// Stores [`Self::led_since`], if it has changed.
    pub async fn remember_leader(&mut self, since: Timestamp) -> io::Result<()> {
        if since != self.led_since {
            let disk = self.disk.clone();
            self.host.unblock(move || write_note(&*disk, LED_SINCE, &since)).await?;
            self.led_since = since;
        }
        Ok(())
    }
}

/// Keeps a new node off a drive that can tear synced blocks. A node that already has data there must still open it, and
/// `status` names it instead.
fn check_sectors(disk: &dyn Disk) -> io::Result<()> {
    match disk.hazards().into_iter().find(|hazard| matches!(hazard, Hazard::LargeSectors(_))) {
        Some(hazard) => Err(io::Error::new(io::ErrorKind::Unsupported, hazard.to_string())),
        None => Ok(()),
    }
}

/// Under a new identity they would be another server's, and be of no use.
fn has_records(disk: &dyn Disk, role: Role) -> io::Result<bool> {
    Ok(role == Role::Storage && !disk.folder(RECORDS)?.list()?.is_empty())
}

/// Notes which cluster a recovered voter belongs to. It is apart from the identity, because an empty directory has no
/// role yet. Without it such a node would call itself unformatted until its voter had won an election.
pub(crate) fn note_recovery(disk: &dyn Disk, edition: Edition) -> io::Result<()> {
    write_note(disk, RECOVERED, &edition)
}

/// Marks the directory, if its node is stopping for a copy. Otherwise a supervisor would start it until the other one reboots.
pub(crate) async fn note_refusal(host: &Host, disk: Arc<dyn Disk>, error: AddressError) -> Error {
    if let AddressError::Copy { address, .. } = error.clone()
        && let Err(error) = host.unblock(move || write_note(&*disk, REFUSED, &address)).await
    {
        tracing::error!(%error, "cannot mark this directory as a copy; see that its node is not started again");
    }
    error.into()
}

/// Replaces a small file in one step.
pub(crate) fn write_note(disk: &dyn Disk, name: &str, value: &impl Serialize) -> io::Result<()> {
    // The identity may be being written meanwhile, so each note has a draft of its own.
    let draft_name = format!("{name}.new");
    let (body, draft) = (wire::encode(value), disk.open(&draft_name, Access::Cached)?);
    draft.set_length(0)?;
    draft.write_at(0, &[&body[..], &checksum(&body)].concat())?;
    draft.sync()?;
    disk.rename(&draft_name, name)?;
    disk.sync()
}

/// What [`write_note`] wrote. A node can start without it, so damage is only logged.
pub(crate) fn read_note<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Option<T> {
    let report = |error: &std::io::Error| tracing::warn!(%error, "cannot look into the file `{name}`");
    disk.list().inspect_err(report).ok()?.iter().find(|other| *other == name)?;
    let mut bytes = vec![0; MAX_BYTES];
    let read = disk.open(name, Access::Cached).and_then(|file| file.read_at(0, &mut bytes));
    let length = read.inspect_err(report).ok()?;
    let sound = bytes[..length].split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
    let value = sound.and_then(|(body, _)| wire::decode(body).ok());
    if value.is_none() {
        tracing::warn!("cannot read the file `{name}`, and goes on without it");
    }
    value
}

/// The identity of a stopped node. Damage is left for the node to report when it starts.
pub(crate) fn last(disk: &dyn Disk) -> io::Result<Option<Identity>> {
    Ok(read(disk)?.into_iter().find_map(|copy| if let Copy::Intact(it) = copy { Some(it) } else { None }))
}

/// The copies that exist.
fn read(disk: &dyn Disk) -> io::Result<Vec<Copy>> {
    let names = disk.list()?;
    let (mut copies, mut failure) = (Vec::new(), None);
    for name in COPIES.into_iter().filter(|name| names.iter().any(|it| it == name)) {
        let mut bytes = vec![0; MAX_BYTES];
        let length = disk.open(name, Access::Cached).and_then(|file| file.read_at(0, &mut bytes));
        let length = length.map_err(|error| failure = Some(error)).ok();
        copies.push(length.and_then(|length| decode(&bytes[..length])).unwrap_or(Copy::Damaged));
    }
    // A disk that cannot be read just now may be intact, and nobody must be told to empty it.
    let is_useless = copies.iter().all(|copy| matches!(copy, Copy::Damaged));
    failure.filter(|_| is_useless).map_or(Ok(copies), Err)
}

fn write(disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
    let bytes = encode(DISK_VERSION, identity);
    for name in COPIES {
        let draft = disk.open(DRAFT, Access::Cached)?;
        draft.set_length(0)?;
        draft.write_at(0, &bytes)?;
        draft.sync()?;
        disk.rename(DRAFT, name)?;
        disk.sync()?;
    }
    Ok(())
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

fn encode(format: u32, identity: &Identity) -> Vec<u8> {
    let body = [&MAGIC[..], &format.to_le_bytes(), &wire::encode(identity)].concat();
    [&body[..], &checksum(&body)].concat()
}

fn decode(bytes: &[u8]) -> Option<Copy> {
    let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum)?;
    let (format, identity) = body.strip_prefix(MAGIC)?.split_first_chunk()?;
    match u32::from_le_bytes(*format) {
        engine::PREVIOUS_DISK_VERSION..=DISK_VERSION => wire::decode(identity).ok().map(Copy::Intact),
        other => Some(Copy::OtherFormat(other)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn open(dir: &Path, role: Role) -> Result<Identity, Error> {
        Ok(Home::open(&Host::real(), dir, role).await?.identity)
    }

    #[tokio::test]
    async fn either_copy_is_enough_and_mends_the_other() {
        let dir = tempfile::tempdir().unwrap();
        let first = open(dir.path(), Role::Storage).await.unwrap();
        for name in COPIES {
            std::fs::write(dir.path().join(name), "rot").unwrap();
            assert_eq!(open(dir.path(), Role::Storage).await.unwrap(), first);
        }
        COPIES.iter().for_each(|name| std::fs::write(dir.path().join(name), "rot").unwrap());
        assert!(matches!(open(dir.path(), Role::Storage).await, Err(Error::Nameless(_))));
    }

    #[tokio::test]
    async fn records_that_have_lost_their_identity_are_not_given_a_new_one() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::create_dir(dir.path().join("records")).unwrap();
        std::fs::write(dir.path().join("records/index"), "precious").unwrap();
        assert!(matches!(open(dir.path(), Role::Storage).await, Err(Error::Nameless(_))));
    }

    #[tokio::test]
    async fn a_directory_in_use_or_of_another_role_or_another_format_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let home = Home::open(&Host::real(), dir.path(), Role::Storage).await.unwrap();
        assert!(matches!(open(dir.path(), Role::Storage).await, Err(Error::InUse(_))));
        let identity = home.identity().clone();
        drop(home);
        assert!(matches!(open(dir.path(), Role::Metadata).await, Err(Error::WrongRole { .. })));
        std::fs::write(dir.path().join(COPIES[0]), encode(DISK_VERSION + 1, &identity)).unwrap();
        assert!(matches!(open(dir.path(), Role::Storage).await, Err(Error::OtherFormat { .. })));
    }
}
