//! Keeps a compaction waiting for an append that began before a truncate.
//!
//! Such an append stays in its generation, and so beneath the compaction's floor, where no member may store it. It holds
//! its file's turn to append from before it measures until it ends. So the server asks in its heartbeats who has that
//! turn. Once nobody has, or it has changed hands, no append of an earlier generation is left.
//!
//! Nothing but that append's success rests on this.

use std::collections::BTreeMap;

use protocol::namespace::AppendTurnId;
use protocol::{FileId, Generation};

/// The other files wait for a later pass.
const FILES_MAX: usize = 1024;

#[derive(Default)]
struct Watch {
    /// No append of an earlier generation than this is under way.
    ended_before: Generation,
    /// The generation that the file was in when it was first asked about.
    asked_in: Generation,
    /// Who had the turn in the first answer since then.
    holder: Option<AppendTurnId>,
    /// Whether the compactor has looked at it in this pass.
    is_wanted: bool,
}

#[derive(Default)]
pub(crate) struct Appends(BTreeMap<FileId, Watch>);

impl Appends {
    /// Whether a file's appends of generation `past` and earlier ones are known to have ended. If not, that is asked.
    pub(crate) fn have_ended(&mut self, file: FileId, past: Generation, present: Generation) -> bool {
        if self.0.len() >= FILES_MAX && !self.0.contains_key(&file) {
            return false;
        }
        let watch = self.0.entry(file).or_default();
        watch.is_wanted = true;
        if past >= watch.ended_before && watch.asked_in == watch.ended_before {
            (watch.asked_in, watch.holder) = (present, None);
        }
        past < watch.ended_before
    }

    /// What the next heartbeat asks about.
    pub(crate) fn questions(&self) -> BTreeMap<FileId, Generation> {
        let open = self.0.iter().filter(|(_, watch)| watch.asked_in > watch.ended_before);
        open.map(|(&file, watch)| (file, watch.asked_in)).collect()
    }

    /// Takes the answers to those [`Self::questions`].
    pub(crate) fn hear(
        &mut self,
        questions: &BTreeMap<FileId, Generation>,
        turns: &[(FileId, Option<AppendTurnId>)],
    ) {
        for &(file, holder) in turns {
            if let Some(watch) = self.0.get_mut(&file).filter(|it| questions.get(&file) == Some(&it.asked_in))
                && holder.is_none_or(|holder| holder != *watch.holder.get_or_insert(holder))
            {
                watch.ended_before = watch.asked_in;
            }
        }
    }

    /// Forgets the files that the compactor no longer looks at.
    pub(crate) fn end_pass(&mut self) {
        self.0.retain(|_, watch| std::mem::take(&mut watch.is_wanted));
    }
}

#[cfg(test)]
mod tests {
    use protocol::namespace::{LeaseId, LockOwner};

    use super::*;

    #[test]
    fn appends_have_ended_once_the_turn_is_free_or_has_changed_hands() {
        let (file, turn) =
            (FileId(5), |owner| Some(AppendTurnId { lease: LeaseId(1), owner: LockOwner(owner) }));
        let mut appends = Appends::default();
        let mut have_ended_after = |past, holder| {
            appends.have_ended(file, Generation(past), Generation(past + 1));
            appends.hear(&appends.questions(), &[(file, holder)]);
            appends.have_ended(file, Generation(past), Generation(past + 1))
        };
        assert_eq!([turn(1), turn(1), turn(2)].map(|it| have_ended_after(0, it)), [false, false, true]);
        assert_eq!([turn(2), None].map(|it| have_ended_after(1, it)), [false, true]);
    }
}
