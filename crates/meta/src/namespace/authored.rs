//! A change together with the process that makes it, so that it can be checked against [`takeovers`] and [`runs`].

use std::ops::Range;

use engine::{Error, Tables};
use protocol::namespace::{Answer, LeaseId, Place, Point, Refusal, RenameMode};
use protocol::{FileId, Timestamp, wire};
use serde::{Deserialize, Serialize};

use super::openers::{self, Opener, Relation};
use super::schema::Node;
use super::takeovers::{self, Actor, Lineage, Takeover, Use};
use super::{
    Change, Outcome, Stop, answer, cache, encode, ended_runs, entries, holds, lost_buffers, permits, require,
    runs, writers,
};

/// As the log holds it.
#[derive(Serialize, Deserialize)]
pub struct Command {
    pub(super) signature: Signature,
    pub(super) inner: super::Command,
}

/// The form in which a [`Command`] enters the log since disk format 13.
///
/// Voters may apply one log entry under different builds, so a bare one from an older log must keep its old effect. Only this one
/// follows the rules of [`openers`].
#[derive(Serialize, Deserialize)]
pub struct SignedCommand {
    command: Command,
    appends: bool,
}

impl SignedCommand {
    pub(super) fn new(signature: Signature, inner: super::Command) -> Self {
        Self { appends: signature.only_appends(), command: Command { signature, inner } }
    }
}

impl From<SignedCommand> for Command {
    fn from(SignedCommand { mut command, appends }: SignedCommand) -> Self {
        command.signature.appends = Some(appends);
        command
    }
}

/// A [`protocol::namespace::Author`], whose ages have become times.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Signature {
    pub lease: LeaseId,
    pub actor: Actor,
    pub gaps: Vec<Range<Point>>,
    pub doomed: Option<(Place, FileId)>,
    /// False if a voter is short of room. Files must then still be emptied, so a takeover may not make its row longer.
    pub has_room: bool,
    /// See [`protocol::namespace::Author::appends`]. It is stored in a [`SignedCommand`], and is `None` in older logs.
    #[serde(skip)]
    pub appends: Option<bool>,
}

/// What an open does to a file's lapsed writers.
enum Verdict {
    Spare,
    Fence,
    /// Fences them unless another node's writer is live.
    FenceIfAlone,
}

impl crate::Proposal for SignedCommand {
    type Outcome = Outcome;
}

/// Applies a committed command.
pub fn apply(tables: &mut Tables, Command { mut signature, mut inner }: Command) -> Result<Outcome, Error> {
    let (change, now) = (inner.change.clone(), inner.now);
    let is_ended = ended_runs::contains(tables, &signature.actor)?;
    runs::identify(tables, &mut signature.actor)?;
    if let Err(stop) = signature.check(tables, &change, is_ended) {
        return encode::<()>(Err(stop));
    }
    let written = written_by(tables, &change)?;
    runs::begin(tables, &signature.actor, written)?;
    if let Change::BeginWriting(call) = &change {
        match signature.judge_lapsed_writers(tables, call.file)? {
            Verdict::Spare => inner.change = Change::JoinWriting(call.clone()),
            Verdict::Fence if writers::has_other_live_writer(tables, call.file, signature.lease)? => {
                writers::renew_token(tables, call.file, false)?;
            }
            // With no other live writer, the change itself fences them.
            Verdict::Fence | Verdict::FenceIfAlone => {}
        }
    }
    let could_overwrite = match written {
        Some(file) if signature.only_appends() => may_overwrite(tables, file, signature.lease)?,
        _ => false,
    };
    let replaced = match &change {
        Change::Move(call, _) if call.mode == RenameMode::Replace => entries::id_at(tables, &call.to)?,
        _ => None,
    };
    let lineage = replaced.map(|id| takeovers::lineage(tables, id)).transpose()?.unwrap_or_default();
    let creates = matches!(&change, Change::Create(call) if entries::id_at(tables, &call.place)?.is_none());
    let outcome = super::apply(tables, inner)?;
    if !matches!(wire::decode(&outcome), Ok(Answer::<()>::Err(_))) {
        signature.note(tables, &change, now, creates, lineage)?;
        if !could_overwrite {
            signature.note_opener(tables, &change, now)?;
        }
    }
    Ok(outcome)
}

impl Signature {
    fn check(&self, tables: &mut Tables, change: &Change, is_ended: bool) -> Result<(), Stop> {
        require(holds::exists(tables, self.lease)?, Refusal::UnknownGap)?;
        require(!is_ended && !runs::is_over(tables, &self.actor)?, Refusal::TakenOver)?;
        if let Some((place, id)) = &self.doomed
            && answer(Node::load(tables, *id))?.is_ok()
        {
            let present = entries::id_at(tables, place)?;
            // A call that fails anyway misleads no kernel, and need not be repeated.
            if let Some(other) = present.filter(|present| present != id) {
                super::remove::require_no_entries(tables, other)?;
            }
            require(present == Some(*id), Refusal::Displaced)?;
        }
        // Another node's buffer may yet be lost, and then the file must not have taken another's place.
        if let Change::Move(call, _) = change
            && matches!(call.mode, RenameMode::Replace | RenameMode::Exchange)
            && let Some((source, target)) =
                entries::id_at(tables, &call.from)?.zip(entries::id_at(tables, &call.to)?)
        {
            for file in [source].into_iter().chain((call.mode == RenameMode::Exchange).then_some(target)) {
                permits::require_none_but(tables, file, Some(self.lease))?;
            }
        }
        if !self.gaps.is_empty() {
            for (id, usage) in uses(tables, change)? {
                takeovers::check(tables, id, usage, &self.actor, &self.gaps)?;
            }
        }
        Ok(())
    }

    fn only_appends(&self) -> bool {
        self.appends == Some(true)
    }

    /// Follows the rules of [`openers`].
    fn judge_lapsed_writers(&self, tables: &Tables, file: FileId) -> Result<Verdict, Error> {
        // A sleeper whose node writes the file already asks only to be checked.
        if self.only_appends() || !self.gaps.is_empty() && may_overwrite(tables, file, self.lease)? {
            return Ok(Verdict::Spare);
        }
        let is_owned = takeovers::is_owned_by_step(tables, file, &self.actor)?;
        if self.appends.is_none() || !writers::has_lapsed_writer(tables, file)? {
            return Ok(if is_owned { Verdict::Spare } else { Verdict::FenceIfAlone });
        }
        let mut may_spare = true;
        for lapsed in writers::lapsed_leases(tables, file)? {
            match openers::relation(tables, file, lapsed, &self.actor)? {
                Relation::LaterStep => return Ok(Verdict::Fence),
                Relation::SameLaunch => {}
                Relation::SameRun => may_spare = false,
                Relation::Unrelated => may_spare &= is_owned,
            }
        }
        if may_spare {
            return Ok(Verdict::Spare);
        }
        for live in writers::live_leases(tables, file)? {
            if live != self.lease && !openers::only_appends(tables, file, live)? {
                return Ok(Verdict::FenceIfAlone);
            }
        }
        Ok(Verdict::Fence)
    }

    /// For a change that has succeeded, and may have made its caller a writer.
    fn note_opener(&self, tables: &mut Tables, change: &Change, time: Timestamp) -> Result<(), Error> {
        let Some(appends) = self.appends else { return Ok(()) };
        if matches!(change, Change::Create(_) | Change::Open(_) | Change::BeginWriting(_))
            && let Some(file) = written_by(tables, change)?
            && writers::is_written_under(tables, file, self.lease)?
        {
            return match appends {
                true => openers::replace(tables, file, self.lease, Opener::Appending),
                false => openers::note(tables, file, self.lease, self.actor, time),
            };
        }
        Ok(())
    }

    /// Notes what a change that has succeeded has taken over.
    fn note(
        &self,
        tables: &mut Tables,
        change: &Change,
        time: Timestamp,
        creates: bool,
        replaced: Lineage,
    ) -> Result<(), Error> {
        let now = Point { position: writers::position(tables)?, time };
        let takeover =
            |is_alone, is_mere_open| Takeover::new(self.actor, &self.gaps, now, is_alone, is_mere_open);
        let mut arrive = |place, lineage| match entries::id_at(tables, place)? {
            Some(id) => {
                if matches!(change, Change::Move(..)) {
                    takeovers::join(tables, id, &self.gaps)?;
                }
                takeovers::note(tables, id, takeover(false, false), self.has_room, lineage)
            }
            None => Ok(()),
        };
        let written = match change {
            Change::Make(call) => return arrive(&call.place, replaced),
            Change::Link(call) => return arrive(&call.place, replaced),
            Change::Move(call, _) => {
                return arrive(&call.to, replaced).and(arrive(&call.from, Lineage::default()));
            }
            Change::SetAttributes(call) if call.changes.mtime.is_some() && !change.truncates() => {
                return lost_buffers::note_rewrite(tables, call.id);
            }
            _ => written_by(tables, change)?,
        };
        let Some(file) = written else { return Ok(()) };
        if writers::is_written_under(tables, file, self.lease)? {
            runs::note_writer(tables, file, &self.actor)?;
        } else if !change.truncates() {
            // An open that must wait for a fence makes no writer yet.
            return Ok(());
        }
        takeovers::join(tables, file, &self.gaps)?;
        let is_alone = !writers::has_other_live_writer(tables, file, self.lease)?;
        if change.truncates() {
            lost_buffers::forget(tables, file)?;
        } else if !writers::has_lapsed_writer(tables, file)? {
            // A rank that has joined its lapsed siblings has taken nothing from them.
            lost_buffers::note_takeover(tables, file)?;
        }
        if is_alone || change.truncates() || takeovers::is_new_run(tables, file, &self.actor)? {
            let is_mere_open =
                !creates && !change.truncates() && writers::fenced_at(tables, file)? != now.position;
            // An append leaves lapsed writers as they are, so its step does not come to own the file.
            let is_alone = is_alone && !(self.only_appends() && writers::has_lapsed_writer(tables, file)?);
            takeovers::note(tables, file, takeover(is_alone, is_mere_open), self.has_room, replaced)?;
        }
        Ok(())
    }
}

/// Whether a lease has a live writer of the file that can do more than append.
fn may_overwrite(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, Error> {
    Ok(writers::is_written_under(tables, file, lease)? && !openers::only_appends(tables, file, lease)?)
}

/// The file that a change opens for writing or truncates, if that exists.
fn written_by(tables: &Tables, change: &Change) -> Result<Option<FileId>, Error> {
    Ok(match change {
        Change::Create(call) if call.intent.is_writer => entries::id_at(tables, &call.place)?,
        Change::Open(call) if call.intent.is_writer => Some(call.id),
        Change::BeginWriting(call) => Some(call.file),
        _ => change.truncated_file(),
    })
}

/// What a change would do to the inodes that exist. A new name does not count as a use of its directory.
fn uses(tables: &Tables, change: &Change) -> Result<Vec<(FileId, Use)>, Error> {
    let at =
        |place, usage| Ok::<_, Error>(Vec::from_iter(entries::id_at(tables, place)?.map(|id| (id, usage))));
    Ok(match change {
        Change::Create(call) if call.intent.is_writer => at(&call.place, Use::Write)?,
        Change::Make(_) | Change::Create(_) | Change::Trash(_) => Vec::new(),
        Change::Open(call) if call.intent.is_writer && !call.truncate => vec![(call.id, Use::Write)],
        Change::BeginWriting(call) => vec![(call.file, Use::Write)],
        Change::Link(call) => vec![(call.id, Use::Move)],
        Change::Unlink(call) => at(&call.0, Use::Undo)?,
        Change::RemoveDirectory(call) => at(&call.0, Use::Undo)?,
        Change::Move(call, _) => [at(&call.from, Use::Move)?, at(&call.to, Use::Undo)?].concat(),
        _ if change.truncates() => Vec::from_iter(change.truncated_file().map(|id| (id, Use::Undo))),
        _ => cache::subjects(tables, change)?.into_iter().map(|id| (id, Use::Describe)).collect(),
    })
}
