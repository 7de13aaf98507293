//! Tells an old copy of an engine from the real one, by a note that is kept on another disk.
//!
//! Nothing on a disk can show that the disk has gone back in time. So each engine has an *anchor* elsewhere: an empty file
//! whose name has the engine's identity and how far its log was durable. The engine's own directory has a *birthmark*:
//! an empty file whose name has its own time of birth, which a copy that is made file by file cannot keep.
//!
//! | anchor | birthmark | the engine is |
//! |---|---|---|
//! | ahead of the log | any | old |
//! | not ahead, but a scar is, and the directory has no note of that | any | old |
//! | not ahead | any | current, even if it has been copied to a larger disk |
//! | missing | another file's | taken for old, because nothing shows when the copy was made |
//! | missing | its own, missing, or the file system has no such times | current, as after an upgrade or on a reinstalled machine |
//!
//! An old copy that goes on moves the anchor back, and leaves a *scar* where the anchor was, with a note of that scar in its own
//! directory. Say that the anchor is at Wednesday, Monday's copy is started, and then Tuesday's is put back. Tuesday's is ahead of
//! the anchor, but behind a scar that it has no note of. Wednesday's own disk is still current, until Monday's has been accepted.
//!
//! An anchor follows the log in the background, and never leads it. So nothing waits for it, and neither a power cut nor
//! an anchor that cannot be written makes a sound engine look old. A rename cannot be torn, and needs no room.

use std::sync::Arc;
use std::{fmt, io};

use host::{Access, Disk};
use parking_lot::Mutex;
use protocol::{Sabotage, sabotaged};

use crate::disk::directory::Directory;
use crate::error::Result;
use crate::wal::ids::{Identity, Lsn};

pub(crate) const BIRTHMARK: &str = "born-";
pub(crate) const SCAR_NOTE: &str = "went-back-from-";
/// No log reaches a scar that lies beyond this.
const OUT_OF_REACH: u64 = 1 << 62;

/// A directory of anchors, which should be on another disk than their engines.
///
/// The anchor of an engine that has been erased stays, because a copy of that engine may yet be put back.
#[derive(Clone)]
pub struct Anchors {
    disk: Arc<dyn Disk>,
    failure: Arc<Mutex<Option<String>>>,
}

impl fmt::Debug for Anchors {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Anchors")
    }
}

/// Why an engine counts as an old copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OldCopy {
    /// Its log ends before its anchor.
    #[error("it is an old copy, since its anchor shows {0} later commits")]
    Behind(u64),
    /// An operator has chosen to go on from an earlier copy.
    #[error("it is an old copy, since an earlier one has been accepted and has gone on in its place")]
    Abandoned,
    /// It has been copied, and has no anchor.
    #[error(
        "it may be an old copy, since it has been copied and its anchor has not; copy the anchors too, or delete its file `born-*` if it is current"
    )]
    Unanchored,
}

impl Anchors {
    /// Keeps them in this directory.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, failure: Arc::default() }
    }

    /// Why the latest attempt to write an anchor failed, if it did.
    pub fn failure(&self) -> Option<String> {
        self.failure.lock().clone()
    }

    /// Judges an engine whose log ends at `end`. It changes nothing. What cannot be read is no evidence.
    pub(crate) fn judge(&self, directory: &Directory, identity: Identity, end: Lsn) -> Option<OldCopy> {
        let furthest = self.furthest(directory, identity);
        let verdict =
            match furthest.inspect_err(|error| tracing::warn!(%error, "cannot read the anchor")).ok()? {
                Some(OUT_OF_REACH..) => Some(OldCopy::Abandoned),
                Some(anchor) => (anchor > end.0).then(|| OldCopy::Behind(anchor - end.0)),
                None => is_copy(directory)
                    .inspect_err(|error| tracing::warn!(%error, "cannot read the birthmark"))
                    .ok()?
                    .then_some(OldCopy::Unanchored),
            };
        verdict.filter(|_| !sabotaged(Sabotage::IgnoreAnchor))
    }

    /// How far the log of a current directory must reach.
    fn furthest(&self, directory: &Directory, identity: Identity) -> Result<Option<u64>> {
        let (names, noted) = (self.disk.list()?, positions(&directory.list()?, SCAR_NOTE));
        let scars = positions(&names, &scar_prefix(identity)).into_iter().filter(|at| !noted.contains(at));
        Ok(scars.chain(positions(&names, &prefix(identity))).max())
    }

    /// Anchors an engine that has just opened, whose log ends at `end`. If it has gone back, that must be on its disk already.
    pub(crate) fn begin(&self, directory: &Directory, identity: Identity, end: Lsn) -> Result<()> {
        let (names, scar) = (self.disk.list()?, scar_prefix(identity));
        let all = [positions(&names, &prefix(identity)), positions(&names, &scar)].concat();
        for ahead in all.into_iter().filter(|&at| at > end.0) {
            self.disk.open(&format!("{scar}{ahead}"), Access::Cached)?;
            self.disk.sync()?;
            directory.file(&format!("{SCAR_NOTE}{ahead}"), Access::Cached)?;
            directory.sync()?;
        }
        Ok(self.set(identity, end)?)
    }

    /// Makes every directory old that has not gone back as this one has, however long its log is.
    pub(crate) fn abandon_others(&self, directory: &Directory, identity: Identity) -> Result<()> {
        for at in positions(&directory.list()?, SCAR_NOTE).into_iter().filter(|&at| at < OUT_OF_REACH) {
            directory.file(&format!("{SCAR_NOTE}{}", OUT_OF_REACH + at), Access::Cached)?;
            directory.sync()?;
            self.disk.open(&format!("{}{}", scar_prefix(identity), OUT_OF_REACH + at), Access::Cached)?;
            self.disk.sync()?;
        }
        Ok(())
    }

    /// Moves the anchor, durably.
    pub(crate) fn set(&self, identity: Identity, lsn: Lsn) -> io::Result<()> {
        let outcome = self.replace_all(identity, lsn);
        *self.failure.lock() = outcome.as_ref().err().map(io::Error::to_string);
        outcome
    }

    /// An engine has several anchors only if someone has copied one directory over another.
    fn replace_all(&self, identity: Identity, lsn: Lsn) -> io::Result<()> {
        let (mut old, name) =
            (positions(&self.disk.list()?, &prefix(identity)), |at: u64| format!("{}{at}", prefix(identity)));
        if !old.contains(&lsn.0) {
            match old.pop() {
                Some(at) => self.disk.rename(&name(at), &name(lsn.0))?,
                None => drop(self.disk.open(&name(lsn.0), Access::Cached)?),
            }
        }
        old.into_iter().filter(|&at| at != lsn.0).try_for_each(|at| self.disk.remove(&name(at)))?;
        self.disk.sync()
    }
}

fn prefix(identity: Identity) -> String {
    format!("anchor-{:016x}-at-", identity.0)
}

fn scar_prefix(identity: Identity) -> String {
    format!("scar-{:016x}-at-", identity.0)
}

/// The log positions in the names that have this prefix.
fn positions(names: &[String], prefix: &str) -> Vec<u64> {
    names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect()
}

/// Whether a birthmark names another time than its own.
fn is_copy(directory: &Directory) -> Result<bool> {
    for name in directory.list()? {
        if let Some(named) = name.strip_prefix(BIRTHMARK).and_then(|time| time.parse::<u64>().ok())
            && directory.file(&name, Access::Cached)?.born().is_some_and(|born| born != named)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Gives the directory a birthmark that is true.
pub(crate) fn mark_birth(directory: &Directory) -> Result<()> {
    let mut marks = directory.list()?;
    marks.retain(|name| name.starts_with(BIRTHMARK));
    let old = marks.pop().unwrap_or_else(|| BIRTHMARK.into());
    marks.iter().try_for_each(|name| directory.remove(name))?;
    let born = directory.file(&old, Access::Cached)?.born();
    match born.map(|born| format!("{BIRTHMARK}{born}")) {
        Some(new) if new != old => directory.rename(&old, &new).and_then(|()| directory.sync()),
        _ => Ok(()),
    }
}
