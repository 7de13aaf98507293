//! A session that slept through the takeover of an inode may not undo it.
//!
//! A process *takes an inode over* if it makes it, truncates it, renames it into place, or opens it for writing while no other
//! node does. Suppose that this happens in a *gap*, while some node has no lease. A session that was running on that node may
//! be a requeued job's old self, or a paused rank of the very job that took the inode. [`Takeover::taker`] tells which it is:
//!
//! | The taker | The sleeper may |
//! |---|---|
//! | is in the same run of a Slurm job, and is no later launch in it | do anything |
//! | is in an old session that has just come back from a gap itself | do anything |
//! | was running already, and began together with the sleeper | do anything, but set no attribute of a fenced file until it has opened it again |
//! | began after the sleeper fell silent | change nothing |
//! | was running already | write and move the inode. Once a sleeper has opened it for writing or renamed it, all may do anything. |
//!
//! An open that neither makes, truncates nor fences the file is a *mere open*, as of a log or a lock file. It counts as having
//! begun when its session did.
//!
//! An earlier run of the taker's own Slurm job is refused before it comes to this: see [`super::runs`].
//!
//! A rename hands the takeovers of what it replaces on to the new inode. So a successor's later checkpoints are safe too.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::namespace::{LEASE_TIME, Point, Refusal};
use protocol::{FileId, Timestamp};
use serde::{Deserialize, Serialize};

pub use super::actor::Actor;
use super::actor::{START_ALLOWANCE, before};
use super::{Stop, lapses, writers};

/// By inode, oldest first.
const TAKEOVERS: Table<u64, Vec<Takeover>> = Table::new(100);

/// Beyond this many, an inode forgets a takeover. Merging distant ones would make up a takeover in a gap that had none.
const TAKEOVERS_MAX: usize = 6;
/// It keeps up to this many more that [may be a successor's](may_succeed_a_lapse).
const SUCCESSORS_MAX: usize = 18;
/// Nodes that one outage has cut off are back within this time of one another.
const RETURN_SKEW: Duration = Duration::from_secs(60);

#[derive(Clone, Serialize, Deserialize)]
pub struct Takeover {
    /// Shorter than any gap. For a mere open, the end has no position.
    when: RangeInclusive<Point>,
    by: Actor,
    /// Whether it shut out every other node's writers.
    was_alone: bool,
    /// Whether a session that slept through it has since written or renamed the inode, or the taker had just slept too.
    is_joined: bool,
}

/// What a change does to an inode.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// Opens it for writing.
    Write,
    /// Gives it another name.
    Move,
    /// Truncates it, or takes a name from it.
    Undo,
    /// Sets an attribute, perhaps through a descriptor that has been fenced.
    Describe,
}

/// What a taker is to a sleeper.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Taker {
    Harmless,
    /// A rank of the same job, whose open or truncate has fenced a writer.
    FencingSibling,
    /// Perhaps a rank of the same job.
    Contemporary,
    Successor,
}

impl Takeover {
    /// One by a process whose session has slept through `gaps`.
    pub fn new(
        mut by: Actor,
        gaps: &[Range<Point>],
        now: Point,
        was_alone: bool,
        is_mere_open: bool,
    ) -> Self {
        let outage = gaps.last().filter(|gap| before(now.time, RETURN_SKEW) < gap.end.time);
        if outage.is_some_and(|gap| gap.start.time < by.began) {
            by.began = by.session_began;
        }
        let end = if is_mere_open { Point { time: now.time, ..Point::default() } } else { now };
        Self { when: now..=end, by, was_alone, is_joined: outage.is_some() }
    }

    fn precedes(&self, gap: &Range<Point>) -> bool {
        self.when.start().position < gap.end.position
    }

    fn lies_in(&self, gap: &Range<Point>) -> bool {
        let (first, last) = (self.when.start().position, self.when.end().position);
        gap.start.position < last.max(first) && first <= gap.end.position
    }

    fn is_mere_open(&self) -> bool {
        self.when.end().position < self.when.start().position
    }

    /// When the taker's session began, and when the taker counts as having begun.
    fn starts(&self) -> [Timestamp; 2] {
        [self.by.session_began, if self.is_mere_open() { self.by.session_began } else { self.by.began }]
    }

    /// Whether the same session has done the same kind of thing again.
    fn repeats(&self, earlier: &Self) -> bool {
        let kind = |it: &Self| (it.by.session, it.by.job, it.is_mere_open());
        kind(self) == kind(earlier)
    }

    fn taker(&self, sleeper: &Actor, gaps: &[Range<Point>], fenced_at: protocol::FencingToken) -> Taker {
        let by = self.by;
        let [_, began] = self.starts();
        let mut taker = Taker::Harmless;
        for gap @ Range { start, end } in gaps {
            if by.session == sleeper.session
                || by.is_in_step_with(sleeper, start.time)
                || by.works_with(sleeper)
            {
                continue;
            }
            let is_new = |began| start.time < before(began, START_ALLOWANCE);
            let began_in_gap = self.starts().into_iter().any(|it| is_new(it) && it < end.time);
            let is_in_gap = self.lies_in(gap);
            let has_fenced = start.position < fenced_at && fenced_at <= end.position;
            if by.is_sibling_of(sleeper, start.time) {
                if is_in_gap && has_fenced && !self.is_joined {
                    taker = taker.max(Taker::FencingSibling);
                }
                continue;
            }
            if began_in_gap || is_in_gap && is_new(began) {
                return Taker::Successor;
            }
            if is_in_gap && !self.is_joined {
                taker = Taker::Contemporary;
            }
        }
        taker
    }

    /// Takes in one that [repeats](Self::repeats) it.
    fn merge(&mut self, next: Self) {
        self.when = *self.when.start()..=*next.when.end();
        self.by.began = self.by.began.max(next.by.began);
        self.was_alone |= next.was_alone;
        self.is_joined &= next.is_joined;
    }
}

/// Refuses a use of an inode that would undo a takeover. That takeover is then kept in preference to others.
pub fn check(
    tables: &mut Tables,
    id: FileId,
    usage: Use,
    actor: &Actor,
    gaps: &[Range<Point>],
) -> Result<(), Stop> {
    let (mut all, fenced_at) = (load(tables, id)?, writers::fenced_at(tables, id)?);
    let Some(index) = obstacle(&all, fenced_at, usage, actor, gaps) else { return Ok(()) };
    if all[index].taker(actor, gaps, fenced_at) == Taker::Successor && all[index].by.session.take().is_some()
    {
        tables.put(TAKEOVERS, &id.0, &all);
    }
    Err(Refusal::TakenOver.into())
}

/// Whether [`check`] would refuse.
pub fn forbid(
    tables: &Tables,
    id: FileId,
    usage: Use,
    actor: &Actor,
    gaps: &[Range<Point>],
) -> Result<bool, Error> {
    Ok(obstacle(&load(tables, id)?, writers::fenced_at(tables, id)?, usage, actor, gaps).is_some())
}

/// The first of an inode's takeovers that a use would undo.
fn obstacle(
    all: &[Takeover],
    fenced_at: protocol::FencingToken,
    usage: Use,
    actor: &Actor,
    gaps: &[Range<Point>],
) -> Option<usize> {
    // A caller of unknown age is taken for an old job only where its mount was at work.
    if actor.is_unseen()
        && !actor.is_in_job()
        && all.iter().all(|it| it.by.session != actor.session || !gaps.iter().any(|gap| it.precedes(gap)))
        && gaps.iter().all(|gap| fenced_at <= gap.start.position)
    {
        return None;
    }
    let allows = |takeover: &Takeover| match takeover.taker(actor, gaps, fenced_at) {
        Taker::Harmless => true,
        Taker::FencingSibling => usage != Use::Describe,
        Taker::Contemporary => matches!(usage, Use::Write | Use::Move),
        Taker::Successor => false,
    };
    all.iter().position(|it| !allows(it))
}

/// Notes that a session with these gaps has been let write or rename the inode, and so works with those who took it meanwhile.
pub fn join(tables: &mut Tables, id: FileId, gaps: &[Range<Point>]) -> Result<(), Error> {
    let mut all = load(tables, id)?;
    if !gaps.is_empty() && !all.is_empty() {
        for takeover in &mut all {
            takeover.is_joined |= gaps.iter().any(|gap| takeover.lies_in(gap));
        }
        tables.put(TAKEOVERS, &id.0, &all);
    }
    Ok(())
}

/// Notes a takeover. The inode also inherits those of the one that it has `replaced`.
pub fn note(
    tables: &mut Tables,
    id: FileId,
    new: Takeover,
    has_room: bool,
    replaced: Lineage,
) -> Result<(), Error> {
    let mut all = [load(tables, id)?, replaced.0].concat();
    let limit = TAKEOVERS_MAX + SUCCESSORS_MAX;
    let limit = if has_room { limit } else { all.len().clamp(1, limit) };
    all.sort_by_key(|it| it.when.start().position);
    let recently = before(new.when.start().time, START_ALLOWANCE);
    match all.last_mut().filter(|last| new.repeats(last) && recently < last.when.start().time) {
        Some(last) => last.merge(new),
        None => all.push(new),
    }
    while all.len() > limit.min(TAKEOVERS_MAX) {
        let successors = (0..all.len()).map(|index| may_succeed_a_lapse(tables, &all, index));
        let successors = successors.collect::<Result<Vec<_>, _>>()?;
        if all.len() <= limit && successors.iter().filter(|&&is_one| !is_one).count() <= TAKEOVERS_MAX {
            break;
        }
        all.remove(least_telling(&all, &successors, writers::fenced_at(tables, id)?));
    }
    tables.put(TAKEOVERS, &id.0, &all);
    Ok(())
}

/// Whether a taker may be the first of the inode's to have begun after some node fell silent. If any of them began in that node's
/// gap, that one did. A node falls silent between one and two leases before its lapse.
fn may_succeed_a_lapse(tables: &Tables, all: &[Takeover], index: usize) -> Result<bool, Error> {
    let others =
        || all.iter().enumerate().filter(|&(other, _)| other != index).flat_map(|(_, it)| it.starts());
    for start in all[index].starts() {
        let previous = others().filter(|&other| other <= start).max().unwrap_or_default();
        if previous < start
            && lapses::any_in(
                tables,
                after(previous, LEASE_TIME - START_ALLOWANCE)..=after(start, LEASE_TIME * 2),
            )?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Which of several takeovers to forget: a repetition if there is one that is not among the `successors`, and the one
/// whose neighbours are closest. Never the newest.
fn least_telling(all: &[Takeover], successors: &[bool], fenced_at: protocol::FencingToken) -> usize {
    let landmarks = [
        all.iter().rposition(|it| it.by.session.is_none()),
        all.iter().position(|it| fenced_at <= it.when.end().position),
        all.iter().rposition(|it| it.was_alone),
        all.iter().rposition(|it| !it.is_mere_open()),
    ];
    let worth = |&index: &usize| {
        let previous = all[..index].last();
        let since = previous.map_or(0, |it| it.when.end().time.0);
        (
            landmarks.contains(&Some(index)),
            successors[index],
            previous.is_none_or(|it| !all[index].repeats(it)),
            all[index + 1].when.start().time.0.saturating_sub(since),
        )
    };
    (0..all.len() - 1).min_by_key(worth).expect("there are several")
}

/// The takeovers of an inode that is about to be replaced.
#[derive(Default)]
pub struct Lineage(Vec<Takeover>);

pub fn lineage(tables: &Tables, id: FileId) -> Result<Lineage, Error> {
    load(tables, id).map(Lineage)
}

/// Whether the actor's own step has taken the file from all earlier writers. A silent writer is then taken for one of its paused
/// ranks, unless its [opener](super::openers) shows otherwise.
pub fn is_owned_by_step(tables: &Tables, file: FileId, actor: &Actor) -> Result<bool, Error> {
    Ok(owner(tables, file)?.is_some_and(|(owner, since)| actor.is_in_step_with(&owner, since)))
}

/// The same, but a process that began together with the actor counts as well.
pub fn is_owned_by_job(tables: &Tables, file: FileId, actor: &Actor) -> Result<bool, Error> {
    let is_own = |(owner, since)| actor.is_in_step_with(&owner, since) || actor.is_sibling_of(&owner, since);
    Ok(owner(tables, file)?.is_some_and(is_own))
}

/// Who last took the file from all earlier writers, and when.
fn owner(tables: &Tables, file: FileId) -> Result<Option<(Actor, Timestamp)>, Error> {
    Ok(load(tables, file)?.into_iter().rfind(|it| it.was_alone).map(|it| (it.by, it.when.start().time)))
}

/// Whether the actor is in a job, and the inode's last takeover was not by that run of it.
pub fn is_new_run(tables: &Tables, id: FileId, actor: &Actor) -> Result<bool, Error> {
    Ok(actor.job.is_some() && load(tables, id)?.last().is_none_or(|last| last.by.job != actor.job))
}

/// Gives a migration's copy the takeovers of its original, in place of those that making it has left.
pub fn copy_all(tables: &mut Tables, original: FileId, copy: FileId) -> Result<(), Error> {
    let all = load(tables, original)?;
    if all.is_empty() {
        return forget(tables, copy);
    }
    tables.put(TAKEOVERS, &copy.0, &all);
    Ok(())
}

/// Drops the row of an inode that is being buried.
pub fn forget(tables: &mut Tables, id: FileId) -> Result<(), Error> {
    if !load(tables, id)?.is_empty() {
        tables.delete(TAKEOVERS, &id.0);
    }
    Ok(())
}

fn load(tables: &Tables, id: FileId) -> Result<Vec<Takeover>, Error> {
    Ok(tables.get(TAKEOVERS, &id.0)?.unwrap_or_default())
}

fn after(time: Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(by.as_nanos().try_into().unwrap_or(u64::MAX)))
}
