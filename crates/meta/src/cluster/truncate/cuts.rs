//! Truncates, from their bar until their cut is complete in every group that their file has reached.
//!
//! ```text
//!                   truncate                    delivered
//!         raise    .---------> Cut(n) ---------------------.
//!  idle --------> Bar(n)                                    +--> idle
//!                  `---------> Lift(n) --------------------'
//!                   no truncate in time         delivered
//! ```
//!
//! A file has one step under way at a time, so its generations become complete one by one. The log decides between a
//! truncate and the lift of its bar, and whichever comes second does nothing. `testing/model/truncates.cc` checks these rules.
//!
//! A bar is for one length, and callers that want that length share it. The first of them commits the cut, and the
//! others have then succeeded too. So 512 ranks that each open with `O_TRUNC` cost a few cuts.

use std::time::Duration;

use engine::{Error, Tables};
use layout::GroupId;
use protocol::history::Era;
use protocol::namespace::{Answer, Refusal, WriteBarrier};
use protocol::{FileEvent, FileId, Generation, Truncation};
use serde::{Deserialize, Serialize};

use crate::cluster::tables::{BARS, CUTS, GENERATIONS, UNWITNESSED};
use crate::cluster::{suspicion, tombstones};
use crate::rollback::history;

/// The step that a file's truncate is at.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub groups: Vec<GroupId>,
    pub generation: Generation,
    pub size: u64,
    pub step: Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Only the leadership that raised it lets it be used. Once it is complete, it waits for `patience`.
    WriteBarrier {
        leadership: u64,
        patience: Duration,
    },
    Truncation,
    /// With the file's last cut of this era.
    Lift(Option<Truncation>),
}

impl Pending {
    /// What the file's groups must be told.
    pub fn fact(&self) -> FileEvent {
        let Self { generation, size, .. } = *self;
        match self.step {
            Step::WriteBarrier { .. } => FileEvent::WriteBarrier(generation),
            Step::Truncation => FileEvent::Truncation(Truncation { generation, from: size, size }),
            Step::Lift(cut) => FileEvent::Lift(generation, cut),
        }
    }

    /// The bar, if that is its step.
    pub fn bar(&self, file: FileId) -> Option<WriteBarrier> {
        let Step::WriteBarrier { leadership, .. } = self.step else { return None };
        Some(WriteBarrier { file, generation: self.generation, leadership })
    }
}

/// What has become of a file's bars.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Numbers {
    /// No later one has been raised.
    issued: Generation,
    /// The last that was lifted.
    lifted: Generation,
    /// The cut of the last that was used.
    used: Option<Truncation>,
}

fn numbers(tables: &Tables, file: FileId) -> Result<Numbers, Error> {
    Ok(tables.get(BARS, &file.0)?.unwrap_or_default())
}

/// The highest number that any file's bar has had.
pub fn highest_bar(tables: &Tables) -> Result<Generation, Error> {
    tables.range(BARS, ..).try_fold(Generation::default(), |highest, row| Ok(highest.max(row?.1.issued)))
}

/// The generation of a file's newest complete cut.
pub fn generation(tables: &Tables, file: FileId) -> Result<Generation, Error> {
    Ok(tables.get(GENERATIONS, &file.0)?.unwrap_or_default())
}

/// Whether a cut to this length would take the place of the file's last one on the members, and so add no row there.
pub fn replaces_last_cut(tables: &Tables, file: FileId, size: u64) -> Result<bool, Error> {
    Ok(numbers(tables, file)?.used.is_some_and(|cut| size <= cut.size))
}

/// Commits a bar, unless the file has a step under way.
pub fn raise(
    tables: &mut Tables,
    file: FileId,
    groups: Vec<GroupId>,
    size: u64,
    patience: Duration,
) -> Result<(), Error> {
    if tables.get(CUTS, &file.0)?.is_none() && !tombstones::is_buried(tables, file)? {
        let (stamp, numbers) = (history::stamp(tables)?, numbers(tables, file)?);
        let generation = numbers.issued.next().max(suspicion::least_generation(tables)?);
        let step = Step::WriteBarrier { leadership: stamp.leadership, patience };
        tables.put(BARS, &file.0, &Numbers { issued: generation, ..numbers });
        tables.put(CUTS, &file.0, &Pending { groups, generation, size, step });
    }
    Ok(())
}

/// Has those of these bars that still stand go to more groups. So their cuts or lifts will too.
pub fn widen(tables: &mut Tables, bars: Vec<(FileId, Generation, Vec<GroupId>)>) -> Result<(), Error> {
    for (file, generation, groups) in bars {
        let stands = |pending: &Pending| pending.bar(file).is_some_and(|bar| bar.generation == generation);
        if let Some(pending) = tables.get(CUTS, &file.0)?.filter(stands) {
            tables.put(CUTS, &file.0, &Pending { groups, ..pending });
        }
    }
    Ok(())
}

/// Gives up those of these bars that still stand.
pub fn lift(tables: &mut Tables, bars: &[(FileId, Generation)]) -> Result<(), Error> {
    for &(file, generation) in bars {
        let stands = |pending: &Pending| pending.bar(file).is_some_and(|bar| bar.generation == generation);
        if let Some(pending) = tables.get(CUTS, &file.0)?.filter(stands) {
            let numbers = Numbers { lifted: generation, ..numbers(tables, file)? };
            let cut = numbers
                .used
                .filter(|cut| Era::of_generation(cut.generation) == Era::of_generation(generation));
            tables.put(CUTS, &file.0, &Pending { step: Step::Lift(cut), ..pending });
            tables.put(BARS, &file.0, &numbers);
        }
    }
    Ok(())
}

/// Makes sure that a number which the servers know is not given to another bar.
pub fn skip(tables: &mut Tables, file: FileId, generation: Generation) -> Result<(), Error> {
    let numbers = numbers(tables, file)?;
    if numbers.issued < generation && !tombstones::is_buried(tables, file)? {
        tables.put(BARS, &file.0, &Numbers { issued: generation, ..numbers });
    }
    Ok(())
}

/// Whether a number can still be given to a bar of this file.
pub fn may_issue(tables: &Tables, file: FileId, generation: Generation) -> Result<bool, Error> {
    Ok(generation > numbers(tables, file)?.issued.max(history::era(tables)?.base_generation()))
}

/// The cut that has already done what a truncate asks for, if there is one.
///
/// It was committed after the caller got its bar, and so during the call. The truncate then changes no byte by itself,
/// however late it comes.
pub fn shared_cut(
    tables: &Tables,
    file: FileId,
    bar: Option<WriteBarrier>,
    size: u64,
) -> Result<Option<Generation>, Error> {
    let era = history::era(tables)?;
    let bar = bar.filter(|bar| bar.file == file && Era::of_generation(bar.generation) == era);
    let Some((bar, cut)) = bar.zip(numbers(tables, file)?.used) else { return Ok(None) };
    Ok((cut.generation >= bar.generation && cut.size == size).then_some(cut.generation))
}

/// Commits a truncate if its bar still stands, and gives the generation to pass to
/// [`Service::await_cut`](crate::cluster::Service::await_cut).
pub fn truncate(
    tables: &mut Tables,
    file: FileId,
    bar: Option<WriteBarrier>,
    size: u64,
) -> Result<Answer<Generation>, Error> {
    let stamp = history::stamp(tables)?;
    let Some(bar) = bar.filter(|bar| bar.file == file) else { return Ok(Err(Refusal::Unbarred(file))) };
    if Era::of_generation(bar.generation) != stamp.era {
        // This may be a retry of a request that took effect before the restore, and was written over since.
        return Ok(Err(Refusal::Forgotten));
    }
    let stands = |pending: &Pending| {
        pending.bar(file) == Some(bar) && pending.size == size && bar.leadership == stamp.leadership
    };
    let Some(pending) = tables.get(CUTS, &file.0)?.filter(stands) else {
        return Ok(Err(Refusal::Unbarred(file)));
    };
    tables.put(CUTS, &file.0, &Pending { step: Step::Truncation, ..pending });
    let numbers = Numbers {
        used: Some(Truncation { generation: bar.generation, from: size, size }),
        ..numbers(tables, file)?
    };
    tables.put(BARS, &file.0, &numbers);
    Ok(Ok(bar.generation))
}

/// The generation of a file's newest cut, unless that is complete.
pub fn pending(tables: &Tables, file: FileId) -> Result<Option<Generation>, Error> {
    Ok(tables
        .get(CUTS, &file.0)?
        .filter(|pending| pending.step == Step::Truncation)
        .map(|pending| pending.generation))
}

/// The number of a file's bar or cut, if a truncate may still change the file under it.
pub fn under_way(tables: &Tables, file: FileId) -> Result<Option<Generation>, Error> {
    let pending = tables.get(CUTS, &file.0)?.filter(|pending| !matches!(pending.step, Step::Lift(_)));
    Ok(pending.map(|pending| pending.generation))
}

/// Whether the cut that [`truncate`] named is complete, or its file is buried. A restored service can tell that only
/// of the last cut in its copy, because any other number of that era may have been a bar that was never used.
pub fn is_complete(tables: &Tables, file: FileId, cut: Generation) -> Result<bool, Error> {
    let complete = generation(tables, file)?;
    let is_of_this_era = Era::of_generation(cut) == history::era(tables)?;
    let was_followed = is_of_this_era && complete > cut && numbers(tables, file)?.lifted != cut;
    Ok(complete == cut || was_followed || tombstones::is_buried(tables, file)?)
}

/// Notes that cuts and lifts are complete, which lets the next bars be raised.
pub fn complete(tables: &mut Tables, delivered: &[(FileId, Generation)]) -> Result<(), Error> {
    for (file, generation) in delivered {
        let in_flight = tables.get(CUTS, &file.0)?.filter(|pending| pending.generation == *generation);
        match in_flight.map(|pending| pending.step) {
            Some(Step::Truncation) => tables.put(GENERATIONS, &file.0, generation),
            Some(Step::Lift(_)) => {}
            Some(Step::WriteBarrier { .. }) | None => continue,
        }
        tables.delete(CUTS, &file.0);
    }
    Ok(())
}

/// Drops every step that is under way, because the history that was forgotten may have taken another: it may have used
/// a bar that is lifted here, or the reverse. The servers know which, and [`super::lost_bars`] asks them.
pub fn begin_era(tables: &mut Tables) -> Result<(), Error> {
    let files = tables.range(CUTS, ..).map(|row| Ok(row?.0)).collect::<Result<Vec<_>, Error>>()?;
    files.iter().for_each(|file| tables.delete(CUTS, file));
    Ok(())
}

/// Drops all that is kept about a file's truncates.
pub fn forget(tables: &mut Tables, file: FileId) {
    tables.delete(CUTS, &file.0);
    tables.delete(BARS, &file.0);
    tables.delete(GENERATIONS, &file.0);
    tables.delete(UNWITNESSED, &file.0);
}
