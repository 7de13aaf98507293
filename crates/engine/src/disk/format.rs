//! Making, recognising and erasing an engine.
//!
//! The engine's identity is in two files, `format` and `format.spare`, and either is enough. Making an engine deletes
//! nothing. Only [`wipe`] does, which no damage leads to: it renames `format` to `void`, and that stays until the
//! other files are gone.
//!
//! In every release, the file `format` begins with the magic and the version and ends with its checksum.

use std::io::ErrorKind::{NotFound, PermissionDenied};

use cue::Cue;
use host::{Access, BLOCK};

use crate::disk::directory::{BALLAST, Directory, INCOMPLETE, INDEX_SUSPECT, Stage};
use crate::error::{Error, Result};
use crate::index::mirror;
use crate::key::Key;
use crate::wal::ids::{Identity, checksum};
use crate::wal::receipts;
use crate::wal::segments::SegmentId;

const FORMAT: &str = "format";
const SPARE: &str = "format.spare";
const DRAFT: &str = "format.new";
const VOID: &str = "void";
const MAGIC: u64 = u64::from_be_bytes(*b"SLVAULT\n");
/// The version of everything in a node's directory: these files, and all that is stored in their tables. A test
/// fails if any of that changes and this does not.
pub const DISK_VERSION: u32 = 13;
/// The oldest version that this build opens. [`crate::upgrade`] rewrites it. Each later one has only added tables and
/// variants to the one before, and so needs no more than the new number.
pub const PREVIOUS_DISK_VERSION: u32 = 9;

/// Checks the engine's format, beginning an empty engine first if there is none.
pub(crate) fn establish(directory: &Directory, fresh: Identity) -> Result<Identity> {
    match identify(directory) {
        Ok(Some(identity)) => return Ok(identity),
        Ok(None) => {}
        Err(error @ (Error::Corrupt(_) | Error::Io(_))) if is_unused(directory)? => {
            tracing::warn!("beginning an unfinished vault again: {error}");
        }
        Err(Error::Io(error)) if error.raw_os_error() == Some(libc::EIO) => {
            return Err(Error::Unreadable(format!("neither `{FORMAT}` nor `{SPARE}` can be read: {error}")));
        }
        Err(error) => return Err(error),
    }
    if directory.has(VOID)? && read(directory, VOID).is_ok() {
        finish_wipe(directory)?;
    }
    if !is_unused(directory)? {
        return Err(Error::Corrupt(format!("the files `{FORMAT}` and `{SPARE}` are missing")));
    }
    directory.file(&SegmentId::default().name(), Access::Direct)?;
    directory.sync()?;
    set_stage(directory, fresh, Stage::Current)?;
    Ok(fresh)
}

/// Whether the directory holds no more than the making of an engine puts there before the index.
pub(crate) fn is_unused(directory: &Directory) -> Result<bool> {
    let first = SegmentId::default().name();
    for name in directory.list()?.iter().filter(|name| is_ours(name)) {
        // A write that finds the disk full looks for ballast, and so makes its file.
        let is_empty = [&first, BALLAST].contains(&name.as_str())
            && directory.file(name, Access::Direct)?.length()? == 0;
        if !is_empty && ![FORMAT, SPARE, DRAFT].iter().chain(&mirror::DRAFTS).any(|it| it == name) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The identity in whichever copies are sound, unless neither exists. The directory learns the earlier of their stages.
pub(crate) fn identify(directory: &Directory) -> Result<Option<Identity>> {
    let (mut identity, mut failure) = (None, None);
    for name in directory.list()?.iter().filter(|name| [FORMAT, SPARE].contains(&name.as_str())) {
        match read(directory, name) {
            Ok((found, stage)) if *identity.get_or_insert(found) == found => {
                let mut earliest = directory.stage.lock();
                *earliest = stage.min(*earliest);
            }
            Ok(_) => {
                return Err(Error::Corrupt(format!(
                    "`{FORMAT}` and `{SPARE}` are from different directories"
                )));
            }
            Err(error @ (Error::Corrupt(_) | Error::Io(_) | Error::Open { .. })) => failure = Some(error),
            Err(error) => return Err(error),
        }
    }
    failure.filter(|_| identity.is_none()).map_or(Ok(identity), Err)
}

/// The engine's version, if it is not ours.
pub(crate) fn other(directory: &Directory) -> Option<u32> {
    match identify(directory) {
        Err(Error::OtherFormat { found }) => Some(found),
        _ => (*directory.stage.lock() == Stage::Previous).then_some(PREVIOUS_DISK_VERSION),
    }
}

/// Whether an earlier release can still open the engine.
pub(crate) fn is_earlier(directory: &Directory) -> bool {
    identify(directory).is_ok() && matches!(*directory.stage.lock(), Stage::Previous | Stage::Unnumbered)
}

/// Writes both copies, durably.
pub(crate) fn set_stage(directory: &Directory, identity: Identity, stage: Stage) -> Result<()> {
    *directory.stage.lock() = stage;
    [FORMAT, SPARE].into_iter().try_for_each(|name| write(directory, name, identity))
}

pub(crate) fn wipe(directory: &Directory) -> Result<()> {
    let Some(identity) = identify(directory)? else { return Ok(()) };
    mend(directory, identity)?;
    directory.remove(SPARE)?;
    directory.sync()?;
    directory.rename(FORMAT, VOID)?;
    finish_wipe(directory)
}

fn finish_wipe(directory: &Directory) -> Result<()> {
    directory.sync()?;
    directory.list()?.iter().filter(|name| is_ours(name)).try_for_each(|name| directory.remove(name))?;
    directory.sync()?;
    directory.remove(VOID)?;
    directory.sync()
}

/// Renames the engine's files, and returns the prefix that their names now have.
pub(crate) fn set_aside(directory: &Directory) -> Result<String> {
    let mut ours = directory.list()?;
    ours.retain(|name| is_ours(name));
    // Without its format the rest cannot be opened, so a crash leaves no engine with half of its files.
    ours.sort_by_key(|name| !name.starts_with(FORMAT));
    let prefix = prefix_for(directory, &ours)?;
    for name in ours {
        directory.rename(&name, &format!("{prefix}{name}"))?;
        directory.sync()?;
    }
    Ok(prefix)
}

/// A prefix such as `damaged-1.`, under which these files can be kept without replacing any.
pub(crate) fn prefix_for(directory: &Directory, files: &[String]) -> Result<String> {
    let names = directory.list()?;
    let prefix = |number: u32| format!("damaged-{number}.");
    let number_of = |name: &String| name.strip_prefix("damaged-")?.split_once('.')?.0.parse::<u16>().ok();
    let last = names.iter().filter_map(number_of).max().map_or(1, u32::from);
    let collides = files.iter().any(|name| names.contains(&(prefix(last) + name)));
    Ok(prefix(last + u32::from(collides)))
}

fn is_ours(name: &str) -> bool {
    [FORMAT, SPARE, DRAFT, BALLAST, INDEX_SUSPECT, receipts::FILE, INCOMPLETE].contains(&name)
        || [mirror::FILES, mirror::DRAFTS].as_flattened().contains(&name)
        || name.starts_with(super::anchor::BIRTHMARK)
        || name.starts_with(super::anchor::SCAR_NOTE)
        || SegmentId::from_name(name).is_some()
}

/// Replaces a copy that is damaged or missing. The copies are needed only at opening, which may be months away.
pub(crate) fn mend(directory: &Directory, identity: Identity) -> Result<()> {
    for name in [FORMAT, SPARE] {
        let problem = match directory.has(name)?.then(|| read(directory, name)) {
            Some(Ok((_, Stage::Unnumbered))) => {
                write(directory, name, identity)?;
                continue;
            }
            Some(Ok(_)) => continue,
            Some(Err(error @ (Error::Corrupt(_) | Error::Io(_)))) => error.to_string(),
            // A link to nowhere, or a file that is another user's.
            Some(Err(Error::Open { cause, .. })) if matches!(cause.kind(), NotFound | PermissionDenied) => {
                cause.to_string()
            }
            Some(Err(error)) => return Err(error),
            None => "it is missing".to_owned(),
        };
        tracing::warn!(rare = Cue::FormatFileMended.text(), "writing the file `{name}` again: {problem}");
        write(directory, name, identity)?;
    }
    Ok(())
}

fn write(directory: &Directory, name: &str, identity: Identity) -> Result<()> {
    let mut bytes = Vec::new();
    match *directory.stage.lock() {
        Stage::Previous => (MAGIC, PREVIOUS_DISK_VERSION, identity.0).encode(&mut bytes),
        Stage::Rewriting => (MAGIC, DISK_VERSION, identity.0, PREVIOUS_DISK_VERSION).encode(&mut bytes),
        Stage::Current | Stage::Unnumbered => (MAGIC, DISK_VERSION, identity.0).encode(&mut bytes),
    }
    checksum(&bytes).encode(&mut bytes);
    directory.remove(DRAFT)?;
    let file = directory.file(DRAFT, Access::Cached)?;
    directory.with_room(|| file.write_at(0, &bytes))?;
    file.sync().map_err(Error::failed_sync)?;
    directory.rename(DRAFT, name)?;
    directory.sync()
}

fn read(directory: &Directory, name: &str) -> Result<(Identity, Stage)> {
    let damaged = || Error::Corrupt(format!("the file `{name}` is damaged"));
    let mut bytes = [0; BLOCK];
    let length = directory.file(name, Access::Cached)?.read_at(0, &mut bytes)?;
    let (mut body, sum) = bytes[..length].split_last_chunk().ok_or_else(damaged)?;
    if checksum(body) != u32::from_be_bytes(*sum) {
        return Err(damaged());
    }
    let Some((MAGIC, version)) = Key::decode(&mut body) else { return Err(damaged()) };
    let identity = u64::decode(&mut body).map(Identity);
    let stage = match (version, u32::decode(&mut body)) {
        (PREVIOUS_DISK_VERSION, None) => Stage::Previous,
        (DISK_VERSION, None) => Stage::Current,
        (PREVIOUS_DISK_VERSION..DISK_VERSION, None) => Stage::Unnumbered,
        (PREVIOUS_DISK_VERSION..=DISK_VERSION, Some(PREVIOUS_DISK_VERSION)) => Stage::Rewriting,
        (found, _) => return Err(Error::OtherFormat { found }),
    };
    Ok((identity.ok_or_else(damaged)?, stage))
}
