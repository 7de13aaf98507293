//! Tells an old copy of an engine from the real one, by a note that is kept on another disk.
//!
//! Nothing on a disk can show that the disk has gone back in time. So each engine has an *anchor* elsewhere: an empty file
//! whose name has the engine's identity and how far its log was durable. The engine's own directory has a *birthmark*:
//! an empty file whose name has its own time of birth, which a copy that is made file by file cannot keep.
//!
//! | anchor | birthmark | the engine is |
//! |---|---|---|
//! | ahead of the log | any | old |
//! | not ahead | any | current, even if it has been copied to a larger disk |
//! | missing | another file's | taken for old, because nothing shows when the copy was made |
//! | missing | its own, missing, or the file system has no such times | current, as after an upgrade or on a reinstalled machine |
//!
//! An anchor follows the log in the background, and never leads it. So nothing waits for it, and neither a power cut nor
//! an anchor that cannot be written makes a sound engine look old. A rename cannot be torn, and needs no room.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use host::{Access, Disk};
use protocol::{Sabotage, sabotaged};
use tokio::time::{sleep, timeout};

use crate::disk::directory::Directory;
use crate::error::Result;
use crate::state::Shared;
use crate::wal::batch::{Identity, Lsn};

/// How long an anchor rests after it has moved. A copy that has lost no more than this can pass for current.
const PERIOD: Duration = Duration::from_secs(1);
/// How long a closing engine waits for its anchor's disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const BIRTHMARK: &str = "born-";

/// A directory of anchors, which should be on another disk than their engines.
///
/// The anchor of an engine that has been erased stays, because a copy of that engine may yet be put back.
#[derive(Clone)]
pub struct Anchors(pub Arc<dyn Disk>);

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
    /// It has been copied, and has no anchor.
    #[error("it may be an old copy, since it has been copied and its anchor has not")]
    Unanchored,
}

impl Anchors {
    /// Judges an engine whose log ends at `end`. It changes nothing. What cannot be read is no evidence.
    pub(crate) fn judge(&self, directory: &Directory, identity: Identity, end: Lsn) -> Option<OldCopy> {
        let found =
            self.find(identity).inspect_err(|error| tracing::warn!(%error, "cannot read the anchor")).ok()?;
        let verdict = match found.iter().max() {
            Some(&anchor) => (anchor > end.0).then(|| OldCopy::Behind(anchor - end.0)),
            None => is_copy(directory)
                .inspect_err(|error| tracing::warn!(%error, "cannot read the birthmark"))
                .ok()?
                .then_some(OldCopy::Unanchored),
        };
        verdict.filter(|_| !sabotaged(Sabotage::IgnoreAnchor))
    }

    /// The positions that an engine's anchors name. It has several only if someone has copied one directory over another.
    fn find(&self, identity: Identity) -> io::Result<Vec<u64>> {
        let prefix = prefix(identity);
        Ok(self.0.list()?.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    /// Moves the anchor, durably.
    pub(crate) fn set(&self, identity: Identity, lsn: Lsn) -> io::Result<()> {
        let (mut old, name) = (self.find(identity)?, |at: u64| format!("{}{at}", prefix(identity)));
        if !old.contains(&lsn.0) {
            match old.pop() {
                Some(at) => self.0.rename(&name(at), &name(lsn.0))?,
                None => drop(self.0.open(&name(lsn.0), Access::Cached)?),
            }
        }
        old.into_iter().filter(|&at| at != lsn.0).try_for_each(|at| self.0.remove(&name(at)))?;
        self.0.sync()
    }
}

fn prefix(identity: Identity) -> String {
    format!("anchor-{:016x}-at-", identity.0)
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
fn mark_birth(directory: &Directory) -> Result<()> {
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

/// Anchors an engine that has just opened. If it was old, that must be on its disk already, because this ends the evidence.
pub(crate) fn begin(shared: &Shared) {
    let Some(anchors) = &shared.options.anchors else { return };
    if let Err(error) = anchors.set(shared.identity, shared.committed().lsn) {
        tracing::warn!(%error, "cannot write the anchor, so an old copy of this disk may go unnoticed");
    } else if let Err(error) = mark_birth(&shared.directory) {
        tracing::warn!(%error, "cannot write the birthmark");
    }
}

/// Keeps the anchor close behind the log, until the engine stops.
pub(crate) async fn follow(shared: Arc<Shared>) {
    let Some(anchors) = &shared.options.anchors else { return };
    let (mut anchored, mut was_failing) = (shared.committed().lsn, false);
    loop {
        let is_due = async {
            sleep(PERIOD).await;
            shared.progress.until(|| shared.committed().lsn > anchored).await;
        };
        let is_last = shared.unless_stopped(is_due).await.is_err();
        let (anchors, identity, lsn) = (anchors.clone(), shared.identity, shared.committed().lsn);
        if lsn > anchored {
            let outcome = shared.host.unblock(move || anchors.set(identity, lsn)).await;
            match (&outcome, std::mem::replace(&mut was_failing, outcome.is_err())) {
                (Ok(()), _) => anchored = lsn,
                (Err(error), false) => tracing::warn!(%error, "cannot move the anchor, and keeps trying"),
                (Err(_), true) => {}
            }
        }
        if is_last {
            return;
        }
    }
}

/// Waits for [`follow`] to make its last move, unless the anchor's disk hangs.
pub(crate) async fn await_last_move(following: host::Task) {
    if timeout(CLOSE_TIMEOUT, following).await.is_err() {
        tracing::warn!("the anchor's disk does not answer");
    }
}
