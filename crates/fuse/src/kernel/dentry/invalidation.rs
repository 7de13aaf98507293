//! What the kernel was last told about each name, and about each inode's permissions.
//!
//! An answer that was fetched earlier in a system call is fresh enough for that call. But the kernel shares it
//! with all others: an old "no such name" would unhook a directory that another process has just made and
//! entered. So an answer is used only if the kernel has been told nothing different since it was fetched.
//!
//! Subjects share a fixed number of slots. Two that collide only make each other's answers look outdated.

use std::hash::{BuildHasher, Hash, RandomState};
use std::ops::Deref;
use std::sync::Arc;

use client::namespace::{Attributes, Place};
use parking_lot::Mutex;
use protocol::FileId;

const SLOTS: usize = 4096;

/// Counts the times that the kernel has been told something new.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(crate) struct Moment(u64);

#[derive(Clone)]
pub(crate) struct Told {
    hasher: RandomState,
    state: Arc<Mutex<State>>,
}

struct State {
    now: Moment,
    /// The digest of a subject and its answer, and when that was first given.
    slots: Vec<(u64, Moment)>,
}

/// An answer about a subject.
struct Statement {
    slot: usize,
    digest: u64,
}

impl Default for Told {
    fn default() -> Self {
        let state = State { now: Moment::default(), slots: vec![Default::default(); SLOTS] };
        Self { hasher: RandomState::new(), state: Arc::new(Mutex::new(state)) }
    }
}

impl Told {
    pub(crate) fn now(&self) -> Moment {
        self.state.lock().now
    }

    pub(crate) fn note_name(&self, place: &Place, leads_to: Option<FileId>) {
        self.note(self.about_name(place, leads_to));
    }

    pub(crate) fn allows_name(&self, place: &Place, leads_to: Option<FileId>, fetched: Moment) -> bool {
        self.allows(self.about_name(place, leads_to), fetched)
    }

    pub(crate) fn note_attributes(&self, attributes: &Attributes) {
        self.note(self.about_inode(attributes));
    }

    pub(crate) fn allows_attributes(&self, attributes: &Attributes, fetched: Moment) -> bool {
        self.allows(self.about_inode(attributes), fetched)
    }

    /// A name that a request is about to make, move or remove.
    pub(crate) fn changing(&self, place: Place) -> Changing {
        Changing { told: self.clone(), place }
    }

    fn about_name(&self, place: &Place, answer: impl Hash) -> Statement {
        self.statement((place.parent, &place.name), answer)
    }

    fn about_inode(&self, inode: &Attributes) -> Statement {
        self.statement(inode.id, (inode.mode, inode.uid, inode.gid))
    }

    fn statement(&self, subject: impl Hash, answer: impl Hash) -> Statement {
        let subject = self.hasher.hash_one(subject);
        Statement { slot: subject as usize % SLOTS, digest: self.hasher.hash_one((subject, answer)) }
    }

    fn note(&self, Statement { slot, digest }: Statement) {
        let mut state = self.state.lock();
        if state.slots[slot].0 != digest {
            state.now.0 += 1;
            state.slots[slot] = (digest, state.now);
        }
    }

    fn allows(&self, Statement { slot, digest }: Statement, fetched: Moment) -> bool {
        let (told, since) = self.state.lock().slots[slot];
        told == digest || since <= fetched
    }
}

/// Dereferences to the name. Dropping it outdates every answer about that name, whatever became of the change.
pub(crate) struct Changing {
    told: Told,
    place: Place,
}

impl Deref for Changing {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.place.name
    }
}

impl Drop for Changing {
    fn drop(&mut self) {
        let unlike_any_answer = ("changed", self.told.now().0);
        self.told.note(self.told.about_name(&self.place, unlike_any_answer));
    }
}

#[cfg(test)]
mod tests {
    use client::namespace::ROOT;

    use super::*;

    #[test]
    fn an_answer_is_outdated_only_by_a_different_one_that_was_given_after_its_fetch() {
        let (told, place) = (Told::default(), Place::new(ROOT, b"a"));
        let (old, new) = (Some(FileId(7)), Some(FileId(8)));
        told.note_name(&place, None);
        let fetched = told.now();
        assert!(told.allows_name(&place, old, fetched));
        told.note_name(&place, old);
        assert!(told.allows_name(&place, old, fetched));
        told.note_name(&place, new);
        assert!(!told.allows_name(&place, old, fetched));
    }

    #[test]
    fn each_change_outdates_what_was_fetched_before_it_ended() {
        let (told, place) = (Told::default(), Place::new(ROOT, b"a"));
        for _ in 0..2 {
            let change = told.changing(place.clone());
            let fetched = told.now();
            drop(change);
            assert!(!told.allows_name(&place, None, fetched));
            assert!(told.allows_name(&place, None, told.now()));
        }
    }
}
