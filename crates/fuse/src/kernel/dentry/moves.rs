//! Tells the kernel when another node has moved a directory that is in use here.
//!
//! The kernel follows `..` in its own tree of names, which only a lookup corrects. A process that works in a moved
//! directory never looks that directory up, so `rm ../x` would remove the old parent's file. But before each step from a
//! directory the kernel asks for its attributes, and a move changes its `ctime`. If the directory is then no longer where
//! the kernel has it, the mount itself walks to the new place before it answers.
//!
//! A lookup of a moved directory fails in the kernel while any rename between directories is under way, even the caller's
//! own. The kernel then makes the call once more. So the mount also walks there at the first request of that attempt.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::hash::Hash;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use client::namespace::{Attributes, Cookie, Kind, Place, ROOT, Refusal, Time};
use fuser::Errno;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::FileId;
use tokio::time::timeout;

use crate::caller::blocking_pool;
use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::walk_below;
use crate::caller::last_request::{Caller, Thread};
use crate::volume::{Result, Volume};

/// The directory may be moved again while the mount walks.
const ATTEMPTS: usize = 5;
/// Directories are nested no deeper than 256. A path that seems longer was put together while they moved.
const DEPTH_MAX: usize = 512;
const PAGE: u32 = 1024;
/// A caller that has not come back after this long is forgotten.
const ABANDONED: Duration = Duration::from_secs(60);
/// How long an unseen caller waits for a walk, if it may be a rename that holds the lock that the walk needs.
const CONTESTED_WAIT: Duration = Duration::from_millis(250);

/// The directories that the kernel knows.
#[derive(Default)]
pub(crate) struct Directories(Mutex<HashMap<FileId, Known>>);

/// The moved directories that lookups have found.
#[derive(Default)]
pub(crate) struct Sightings {
    /// The last of each thread.
    seen: Mutex<HashMap<(u32, Thread), Sighting>>,
    /// A user's unseen callers cannot be told apart, so all of theirs are kept, by directory.
    unseen: Mutex<HashMap<(u32, FileId), Sighting>>,
}

struct Sighting {
    directory: Attributes,
    parent: FileId,
    since: Instant,
    /// Whether an unseen caller has since looked a name up in that parent, as a rename does once it has the locks.
    is_contested: bool,
}

impl Sightings {
    /// Call it for each `LOOKUP`, before it is answered.
    pub(crate) fn note_lookup(&self, caller: &Caller, parent: FileId) {
        if caller.thread.is_none() {
            for (&(user, _), sighting) in self.unseen.lock().iter_mut() {
                sighting.is_contested |= (user, sighting.parent) == (caller.uid, parent);
            }
        }
    }

    pub(crate) fn note(&self, caller: &Caller, parent: FileId, directory: Attributes) {
        let sighting = Sighting { directory, parent, since: Instant::now(), is_contested: false };
        match caller.thread {
            Some(thread) => keep(&mut self.seen.lock(), (caller.uid, thread), sighting),
            None => keep(&mut self.unseen.lock(), (caller.uid, directory.id), sighting),
        }
    }

    /// What a user's unseen callers have found in this parent, and how long a request may wait for a walk to each.
    fn due(&self, user: u32, parent: FileId) -> Vec<(Attributes, Duration)> {
        let unseen = self.unseen.lock();
        let due = unseen.iter().filter(|&(&(finder, _), it)| (finder, it.parent) == (user, parent));
        due.map(|(_, it)| (it.directory, if it.is_contested { CONTESTED_WAIT } else { Duration::MAX }))
            .collect()
    }
}

fn keep<K: Eq + Hash>(sightings: &mut HashMap<K, Sighting>, key: K, sighting: Sighting) {
    if sightings.len() == sightings.capacity() {
        sightings.retain(|_, sighting| sighting.since.elapsed() < ABANDONED);
    }
    sightings.insert(key, sighting);
}

#[derive(Clone)]
struct Known {
    /// How often the kernel was told of it. It forgets as many.
    lookups: u64,
    place: Place,
    /// Its `ctime` when it was last seen there. None if the kernel may have failed to move it there.
    confirmed: Option<Time>,
}

impl Directories {
    /// Takes note of a name that the kernel is about to be given. Returns whether it may have a directory to move.
    pub(crate) fn note(&self, place: Place, found: &Attributes) -> bool {
        if found.kind != Kind::Directory {
            return false;
        }
        let mut directories = self.0.lock();
        let earlier = directories.get(&found.id);
        let is_certain = earlier.is_none_or(|it| it.confirmed.is_some() && it.place.parent == place.parent);
        let lookups = earlier.map_or(0, |it| it.lookups) + 1;
        directories.insert(found.id, Known { lookups, place, confirmed: is_certain.then_some(found.ctime) });
        !is_certain
    }

    pub(crate) fn forget(&self, id: FileId, lookups: u64) {
        if let Entry::Occupied(mut known) = self.0.lock().entry(id) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 {
                known.remove();
            }
        }
    }

    fn get(&self, id: FileId) -> Option<Known> {
        self.0.lock().get(&id).cloned()
    }

    /// False if the kernel has since been told of another place.
    fn confirm(&self, directory: &Attributes, place: &Place) -> bool {
        let mut directories = self.0.lock();
        let known = directories.get_mut(&directory.id).filter(|known| known.place == *place);
        known.map(|known| known.confirmed = Some(directory.ctime)).is_some()
    }
}

impl Volume {
    /// Call it for each `GETATTR`. One that is not about the moved directory just found may begin a second attempt.
    pub(crate) async fn follow_sighting(&self, caller: &Caller, asked: FileId) {
        let Some(thread) = caller.thread else { return self.follow_unseen_sightings(caller, asked).await };
        let sighting = self.sightings.seen.lock().remove(&(caller.uid, thread));
        if let Some(Sighting { directory, .. }) = sighting.filter(|it| it.directory.id != asked) {
            self.publications.note_retry_spent(caller);
            // If this fails, so will the lookup.
            _ = Box::pin(self.follow_move(caller, &directory)).await;
        }
    }

    /// Before its lookup, a second attempt asks about the new parent. So all of the user's requests about that wait.
    async fn follow_unseen_sightings(&self, caller: &Caller, asked: FileId) {
        let follow = async |(directory, limit): (Attributes, Duration)| {
            // If the walk fails, so will the lookup.
            if timeout(limit, Box::pin(self.follow_move(caller, &directory))).await.is_ok() {
                self.sightings.unseen.lock().remove(&(caller.uid, directory.id));
            }
        };
        join_all(self.sightings.due(caller.uid, asked).into_iter().map(follow)).await;
    }

    /// Returns once the kernel has this inode in its true place, if it is a directory.
    pub(crate) async fn follow_move(&self, caller: &Caller, directory: &Attributes) -> Result<()> {
        let Some(known) = self.directories.get(directory.id) else { return Ok(()) };
        if known.confirmed == Some(directory.ctime)
            || directory.links == 0
            || caller.thread.is_some_and(Thread::is_ours)
        {
            return Ok(());
        }
        if known.confirmed.is_some() && self.is_at(directory.id, &known.place).await? {
            self.directories.confirm(directory, &known.place);
            return Ok(());
        }
        let (mut attempts, began) = (0, Instant::now());
        while attempts < ATTEMPTS {
            attempts += 1;
            let Some(places) = self.way_up(directory.id).await? else { continue };
            let path: PathBuf = places.iter().rev().map(|place| OsStr::from_bytes(&place.name)).collect();
            let root = self.root.clone();
            match blocking_pool::require(caller.uid, JOB_TIMEOUT, move || walk_below(root, path)).await? {
                Ok(()) if self.directories.confirm(directory, &places[0]) => return Ok(()),
                Ok(()) => {}
                // The kernel moves a directory only at a moment when no call on this node holds the locks for that.
                // The caller itself may hold them, so the wait must end.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) && began.elapsed() < JOB_TIMEOUT => {
                    attempts -= 1
                }
                Err(error) => tracing::debug!("cannot walk to a directory that was moved: {error}"),
            }
        }
        tracing::warn!(
            "a call failed, because the kernel cannot be told where a directory was moved; change to it again"
        );
        Err(Errno::ESTALE.into())
    }

    async fn is_at(&self, id: FileId, place: &Place) -> Result<bool> {
        Ok(self.found_at(place.parent, &place.name).await? == Some(id))
    }

    async fn found_at(&self, parent: FileId, name: &[u8]) -> Result<Option<FileId>> {
        match self.client.find(parent, name).await {
            Err(client::Error::Refused(Refusal::NotFound)) => Ok(None),
            found => Ok(Some(found?.id)),
        }
    }

    /// The places of a directory and of those above it. None if one is moved or removed meanwhile.
    async fn way_up(&self, mut id: FileId) -> Result<Option<Vec<Place>>> {
        let mut places = Vec::new();
        while id != ROOT {
            let Some(place) = self.place_of(id).await?.filter(|_| places.len() < DEPTH_MAX) else {
                return Ok(None);
            };
            id = place.parent;
            places.push(place);
        }
        Ok(Some(places))
    }

    async fn place_of(&self, id: FileId) -> Result<Option<Place>> {
        if let Some(known) = self.directories.get(id)
            && self.is_at(id, &known.place).await?
        {
            return Ok(Some(known.place));
        }
        let Some(parent) = self.found_at(id, b"..").await? else { return Ok(None) };
        let mut after = Cookie(0);
        loop {
            let page = self.client.readdir(parent, after, PAGE).await?;
            if let Some(entry) = page.iter().find(|entry| entry.id == id) {
                return Ok(Some(Place::new(parent, &entry.name)));
            }
            let Some(last) = page.last() else { return Ok(None) };
            after = last.cookie;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::aliases::hidden_attributes;

    /// The second attempt gives up together with the rename that holds the lock, and then fails as its first did.
    #[test]
    #[should_panic(expected = "S30: a second attempt may not outwait another rename")]
    fn known_bug_s30_an_unseen_call_is_led_to_its_moved_directory_beside_another_in_that_parent() {
        let (sightings, unseen) =
            (Sightings::default(), Caller { thread: None, uid: 1000, gid: 1000, previous: None });
        sightings.note(&unseen, ROOT, Attributes { id: FileId(7), ..hidden_attributes() });
        sightings.note_lookup(&unseen, ROOT);
        let (_, limit) = sightings.due(unseen.uid, ROOT)[0];
        assert!(limit >= JOB_TIMEOUT, "S30: a second attempt may not outwait another rename");
    }
}
