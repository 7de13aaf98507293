//! Making, recognising and erasing a vault.
//!
//! While the file `void` exists, the vault's other files mean nothing: that makes creation and wiping
//! atomic. Without it, a directory that has any of the vault's files must have them all.
//!
//! In every release, the file `format` begins with the magic and the version and ends with its checksum.

use std::sync::Arc;

use host::{Access, BLOCK};

use crate::batch::{Identity, checksum};
use crate::directory::{BALLAST, Directory};
use crate::error::{Error, Result};
use crate::index::{self, Index};
use crate::key::Key;
use crate::segments::SegmentId;

const FORMAT: &str = "format";
const VOID: &str = "void";
const MAGIC: u64 = u64::from_be_bytes(*b"SLVAULT\n");
const VERSION: u32 = 1;

/// Checks the vault's format, making an empty vault first if there is none.
pub(crate) fn establish(directory: &Arc<Directory>, fresh: Identity) -> Result<Identity> {
    let names = directory.list()?;
    let has = |wanted: &str| names.iter().any(|name| name == wanted);
    if has(VOID) || !names.iter().any(|name| is_ours(name)) {
        create(directory, fresh)?;
        return Ok(fresh);
    }
    let missing = |name| Error::Corrupt(format!("the file `{name}` is missing"));
    if !has(FORMAT) {
        return Err(missing(FORMAT));
    }
    let identity = read(directory)?;
    if has(index::FILE) { Ok(identity) } else { Err(missing(index::FILE)) }
}

/// The version in the file `format`, if it is later than ours.
pub(crate) fn newer(directory: &Directory) -> Option<u32> {
    let exists = directory.list().ok()?.iter().any(|name| name == FORMAT);
    match exists.then(|| read(directory))? {
        Err(Error::NewerFormat { found, .. }) => Some(found),
        _ => None,
    }
}

pub(crate) fn wipe(directory: &Directory) -> Result<()> {
    erase(directory)?;
    lift_void(directory)
}

/// Renames the vault's files, and returns the prefix that their names now have.
pub(crate) fn set_aside(directory: &Directory) -> Result<String> {
    let names = directory.list()?;
    let mut ours: Vec<_> = names.iter().filter(|name| is_ours(name)).collect();
    // Without its format the rest cannot be opened, so a crash leaves no vault with half of its files.
    ours.sort_by_key(|name| !name.starts_with(FORMAT));
    let prefix = |number: u32| format!("damaged-{number}.");
    let is_used = |number| names.iter().any(|name| name.starts_with(&prefix(number)));
    let last = (2..).take_while(|&number| is_used(number)).last().unwrap_or(1);
    let collides = ours.iter().any(|name| names.contains(&(prefix(last) + name)));
    let prefix = prefix(last + u32::from(collides));
    for name in ours {
        directory.rename(name, &format!("{prefix}{name}"))?;
        directory.sync()?;
    }
    Ok(prefix)
}

fn is_ours(name: &str) -> bool {
    [FORMAT, BALLAST, index::FILE, index::DRAFT].contains(&name) || SegmentId::from_name(name).is_some()
}

fn erase(directory: &Directory) -> Result<()> {
    directory.file(VOID, Access::Cached)?;
    directory.sync()?;
    directory.list()?.iter().filter(|name| is_ours(name)).try_for_each(|name| directory.remove(name))?;
    directory.sync()
}

fn lift_void(directory: &Directory) -> Result<()> {
    directory.sync()?;
    directory.remove(VOID)?;
    directory.sync()
}

fn create(directory: &Arc<Directory>, identity: Identity) -> Result<()> {
    erase(directory)?;
    Index::create(directory, identity)?;
    directory.file(&SegmentId::default().name(), Access::Direct)?;
    write(directory, identity)?;
    lift_void(directory)
}

/// Writes the file `format` again if it has rotted. It is read only at opening, which may be months away.
pub(crate) fn mend(directory: &Directory, identity: Identity) -> Result<()> {
    match read(directory) {
        Err(Error::Corrupt(_)) => {
            tracing::warn!(rare = "format file mended", "the file `{FORMAT}` was damaged");
            write(directory, identity)
        }
        outcome => outcome.map(drop),
    }
}

fn write(directory: &Directory, identity: Identity) -> Result<()> {
    let mut bytes = Vec::new();
    (MAGIC, VERSION, identity.0).encode(&mut bytes);
    checksum(&bytes).encode(&mut bytes);
    let file = directory.file(FORMAT, Access::Cached)?;
    file.write_at(0, &bytes)?;
    file.sync().map_err(Error::failed_sync)
}

fn read(directory: &Directory) -> Result<Identity> {
    let damaged = || Error::Corrupt(format!("the file `{FORMAT}` is damaged"));
    let mut bytes = [0; BLOCK];
    let length = directory.file(FORMAT, Access::Cached)?.read_at(0, &mut bytes)?;
    let (mut body, sum) = bytes[..length].split_last_chunk().ok_or_else(damaged)?;
    if checksum(body) != u32::from_be_bytes(*sum) {
        return Err(damaged());
    }
    match Key::decode(&mut body) {
        Some((MAGIC, VERSION)) => u64::decode(&mut body).map(Identity).ok_or_else(damaged),
        Some((MAGIC, found)) if found > VERSION => Err(Error::NewerFormat { found, supported: VERSION }),
        _ => Err(damaged()),
    }
}
