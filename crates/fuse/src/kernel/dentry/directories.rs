//! The directories that the kernel knows. The mount holds a lease on the place of each, until the kernel forgets it.

use std::collections::HashMap;

use client::InodeLeases;
use client::namespace::{Acls, Attributes, Kind, Place, Time};
use parking_lot::Mutex;
use protocol::FileId;

use crate::confinement::top;
use crate::kernel::dentry::modes::rights_in;

#[derive(Default)]
pub(crate) struct Directories(Mutex<HashMap<FileId, Known>>);

#[derive(Clone, Copy)]
pub(crate) struct Known {
    /// How often the kernel was told of it. It forgets as many.
    pub lookups: u64,
    /// What the kernel was last told.
    pub attributes: Attributes,
    /// Its `ctime` when it was last seen in its leased place. None if the kernel may have failed to move it there.
    pub confirmed: Option<Time>,
    /// The first parent that lookups have found it in, since a walk or a rename last put it in its place.
    pub found_in: Option<FileId>,
    /// Whether the kernel may drop a reply, because of an [echo](super::flock_guards) or an [ACL](crate::ops::acls).
    pub is_echoed: bool,
    /// Whether the mode or an owner has changed since the kernel surely took them.
    pub has_new_rights: bool,
    /// This is final, because older attributes can be noted after newer ones.
    pub has_had_acl: bool,
    /// How many directories may have left the mounted subdirectory since this one was last seen inside it.
    pub departures: u64,
    /// Whether the service has said that it is gone. A metadata restore can bring it back.
    pub is_removed: bool,
    /// Whether a program has opened it since the kernel learnt of it.
    pub was_opened: bool,
}

impl Known {
    fn new(attributes: Attributes) -> Self {
        let confirmed = Some(attributes.ctime);
        Self {
            lookups: 0,
            attributes,
            confirmed,
            found_in: None,
            is_echoed: false,
            has_new_rights: false,
            has_had_acl: attributes.flags.intersects(Acls::FLAGS),
            departures: 0,
            is_removed: false,
            was_opened: false,
        }
    }
}

impl Directories {
    /// Takes note of a name that the kernel is about to be given, if `keep` can keep its lease. Returns whether the kernel
    /// may then have a directory to move.
    pub(crate) fn note(
        &self,
        leases: &InodeLeases,
        place: &Place,
        found: &Attributes,
        keep: impl FnOnce() -> bool,
    ) -> Option<bool> {
        let (mut directories, earlier) = (self.0.lock(), leases.place(found.id));
        keep().then_some(())?;
        let known = directories.entry(found.id).or_insert(Known::new(*found));
        let is_certain =
            known.confirmed.is_some() && earlier.as_ref().is_none_or(|it| it.parent == place.parent);
        (known.lookups, known.confirmed) = (known.lookups + 1, is_certain.then_some(found.ctime));
        if earlier.as_ref() != Some(place) {
            known.found_in.get_or_insert(earlier.map_or(place.parent, |it| it.parent));
        }
        Some(!is_certain)
    }

    /// The same for a directory that the kernel has asked for by its handle.
    pub(crate) fn note_by_handle(&self, found: &Attributes) {
        self.0.lock().entry(found.id).or_insert(Known::new(*found)).lookups += 1;
    }

    pub(crate) fn observe(&self, attributes: &Attributes) {
        if attributes.kind != Kind::Directory {
            return;
        }
        if attributes.id == top() {
            self.0.lock().entry(top()).or_insert(Known::new(*attributes));
        }
        self.change(attributes.id, |known| {
            known.has_new_rights |= rights_in(&known.attributes) != rights_in(attributes);
            known.has_had_acl |= attributes.flags.intersects(Acls::FLAGS);
            known.attributes = *attributes;
            known.is_removed = false;
        });
    }

    pub(crate) fn forget(&self, leases: &InodeLeases, id: FileId, lookups: u64) {
        let mut directories = self.0.lock();
        let Some(known) = directories.get_mut(&id).filter(|_| id != top()) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            directories.remove(&id);
            leases.release_place(id);
        }
    }

    /// See [`Known::departures`].
    pub(crate) fn note_departure(&self) {
        self.0.lock().values_mut().for_each(|known| known.departures += 1);
    }

    /// Returns the directory as it then is.
    pub(crate) fn change(&self, id: FileId, change: impl FnOnce(&mut Known)) -> Option<Known> {
        self.0.lock().get_mut(&id).map(|known| {
            change(known);
            *known
        })
    }

    pub(crate) fn get(&self, id: FileId) -> Option<Known> {
        self.0.lock().get(&id).copied()
    }
}
