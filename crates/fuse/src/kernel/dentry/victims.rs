//! Which directory the kernel will take for deleted, if an `rmdir` or a `rename` succeeds.
//!
//! Those requests carry only names. The kernel then marks as dead the directory that its last lookup found, and lists it as empty
//! for good. If another node has moved that directory in between, the request must therefore fail with `ESTALE`.
//!
//! A file's last name is remembered too, if the kernel has [too many links](crate::kernel::links) for it.

use std::collections::HashMap;

use client::namespace::{Attributes, Kind, Place};
use parking_lot::Mutex;
use protocol::FileId;

use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::links::is_last_beside_spares;

/// What each caller's last lookup found, if that was such a victim.
#[derive(Default)]
pub(crate) struct Victims(Mutex<HashMap<Seeker, (Place, FileId, Kind)>>);

#[derive(PartialEq, Eq, Hash)]
enum Seeker {
    Thread(Thread),
    /// A caller that the mount cannot see is known by the parent directory, whose lock it holds from the lookup to the change.
    In(FileId),
}

impl Seeker {
    fn new(caller: &Caller, place: &Place) -> Self {
        caller.thread.map_or(Self::In(place.parent), Self::Thread)
    }
}

impl Victims {
    /// Call it with the outcome of each `LOOKUP`.
    pub(crate) fn note(
        &self,
        known: &Directories,
        caller: &Caller,
        place: Place,
        found: Option<&Attributes>,
    ) {
        let (mut last, seeker) = (self.0.lock(), Seeker::new(caller, &place));
        let Some(victim) = found.filter(|it| it.kind == Kind::Directory || is_last_beside_spares(it)) else {
            return drop(last.remove(&seeker));
        };
        if last.len() == last.capacity() {
            last.retain(|seeker, _| match seeker {
                Seeker::Thread(thread) => thread.exists(),
                Seeker::In(parent) => known.get(*parent).is_some(),
            });
            let kept = last.len();
            last.reserve(kept);
        }
        last.insert(seeker, (place, victim.id, victim.kind));
    }

    /// The directory that the kernel has at this place, for [`client::Client::dooming`].
    pub(crate) fn at(&self, caller: &Caller, place: &Place) -> Option<(Place, FileId)> {
        self.take(caller, place, Kind::Directory).map(|directory| (place.clone(), directory))
    }

    pub(crate) fn take(&self, caller: &Caller, place: &Place, kind: Kind) -> Option<FileId> {
        let (mut last, seeker) = (self.0.lock(), Seeker::new(caller, place));
        last.get(&seeker).filter(|(.., found)| *found == kind)?;
        last.remove(&seeker).filter(|(found_at, ..)| found_at == place).map(|(_, victim, _)| victim)
    }
}
