//! The directories that the kernel knows. The mount holds a lease on the place of each, until the kernel forgets it.

use std::collections::HashMap;

use client::InodeLeases;
use client::namespace::{Attributes, Kind, Place, Time};
use parking_lot::Mutex;
use protocol::FileId;

use crate::confinement::top;
use crate::ops::acls::AclMemory;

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
    /// Whether the kernel has been given `attributes` without a fetch, and whether the mode or an owner has changed
    /// since: see [`super::flock_guards`].
    pub is_echoed: bool,
    /// "It has no ACL" is an echo too.
    pub has_old_echo: bool,
    pub acls: AclMemory,
    /// How many directories may have left the mounted subdirectory since this one was last seen inside it.
    pub departures: u64,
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
            has_old_echo: false,
            acls: AclMemory::Unknown,
            departures: 0,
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

    pub(crate) fn observe(&self, attributes: &Attributes) {
        if attributes.kind != Kind::Directory {
            return;
        }
        if attributes.id == top() {
            self.0.lock().entry(top()).or_insert(Known::new(*attributes));
        }
        let rights = |it: &Attributes| (it.mode, it.uid, it.gid);
        self.change(attributes.id, |known| {
            known.has_old_echo |= known.is_echoed && rights(&known.attributes) != rights(attributes);
            known.has_old_echo |= known.acls.note(attributes);
            known.attributes = *attributes;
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
