//! Keeps the kernel from taking a rename for done, when another node has made it between the kernel's two lookups.
//!
//! For `rename(a, b)` the kernel looks up `a` and then `b`. If another node renames `a` to `b` in between, both give one inode. The
//! kernel takes the names for hard links, and returns 0 without asking the mount. Two nodes would then both have claimed one task.
//!
//! So the mount watches for a lookup that finds a file under a second name:
//!
//! | the caller | the second lookup gives |
//! |---|---|
//! | is seen in a rename of a file | a *stand-in*: another node id for the file, so that the service gets the rename and decides |
//! | is seen in another call | the file |
//! | may be in a rename, and its thread's last request was the first lookup | `ESTALE`, so that the kernel looks up both names again |
//! | has no thread id, and the first name still leads to the file | the file |
//! | has no thread id | `ESTALE`, until the first name's directory has been unlocked, which proves that any such rename is over |

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use client::namespace::{Attributes, Kind, Place, Time};
use fuser::{Errno, INodeNo};
use parking_lot::Mutex;
use protocol::FileId;

use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::last_request::{Caller, LookedUp, Step, Trails};
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::kernel::dentry::moves::Moves;

/// How long the mount's own thread is given to join the queue for a directory's lock. The kernel's second attempt then queues behind it.
const QUEUEING_TIME: Duration = Duration::from_millis(100);
/// How often a lookup checks on that thread, which must wake no task.
const UNLOCK_POLL: Duration = Duration::from_millis(1);
/// With this many files remembered for callers that have no thread id, the older half is forgotten.
const FILES_MAX: usize = 1 << 16;
/// A file that has been found under more names than this in one directory may have lost any of them.
const NAMES_MAX: usize = 4;

pub(crate) struct DoubleLookups {
    trails: Arc<Trails>,
    moves: Arc<Moves>,
    hasher: RandomState,
    anonymous: Arc<Mutex<Anonymous>>,
}

/// What callers with no thread id have been told.
#[derive(Default)]
struct Anonymous {
    /// For each file, its last lookup in each directory.
    finds: HashMap<FileId, HashMap<FileId, Find>>,
    /// When each of those directories was last known to have no rename between its lookups.
    quiet_at: HashMap<FileId, Instant>,
}

#[derive(Clone)]
struct Find {
    /// `None` if there are too many.
    places: Option<Vec<Place>>,
    ctime: Time,
    at: Instant,
}

/// Whether a file that was found under another name, with this ctime, may have lost that name. A rename sets the ctime.
fn may_have_moved(file: &Attributes, ctime: Time) -> bool {
    file.links <= 1 || file.kind == Kind::Directory || file.ctime != ctime
}

impl DoubleLookups {
    pub(crate) fn new(trails: Arc<Trails>, moves: Arc<Moves>) -> Self {
        Self { trails, moves, hasher: RandomState::new(), anonymous: Arc::default() }
    }

    /// Call it for each `LOOKUP`, with what that has found. Returns the stand-in to answer with, if one is needed.
    pub(crate) async fn check(
        &self,
        caller: &Caller,
        place: &Place,
        found: Option<&Attributes>,
    ) -> Result<Option<INodeNo>> {
        let hash = self.hasher.hash_one((place.parent, &place.name));
        let first = self.note_in_trail(caller, hash, found);
        let Some(file) = found else { return Ok(None) };
        if caller.thread.is_none() {
            return Box::pin(self.check_anonymous(caller.uid, place, file)).await.map(|()| None);
        }
        if !first.is_some_and(|(id, ctime)| id == file.id && may_have_moved(file, ctime)) || caller.is_ours()
        {
            return Ok(None);
        }
        let may_replace = |call: Call| {
            call.number != libc::SYS_renameat2 || call.argument(4) as u32 & libc::RENAME_NOREPLACE == 0
        };
        match Call::of(caller).await? {
            Some(call) if !call.is_rename() => Ok(None),
            // A directory may be only on the way to the names, and must not have a second inode there.
            Some(call) if may_replace(call) && file.kind != Kind::Directory => {
                Ok(Some(INodeNo(3 << FileId::BITS | file.id.0)))
            }
            _ => {
                // The second attempt thus begins with a `GETATTR`, which ends the trail.
                self.moves.lifetimes.expire_attributes(Some(&[place.parent]));
                self.moves.publications.note_retry_spent(caller);
                Err(Errno::ESTALE.into())
            }
        }
    }

    /// Returns what the thread had found under the name before this one. The kernel looks a name up twice if its cached entry was wrong.
    fn note_in_trail(
        &self,
        caller: &Caller,
        place: u64,
        found: Option<&Attributes>,
    ) -> Option<(FileId, Time)> {
        let before = match caller.previous {
            Some((Step::LookedUp(last), _)) if last.place == place => last.before,
            Some((Step::LookedUp(last), _)) => last.found,
            _ => None,
        };
        let found = found.map(|file| (file.id, file.ctime));
        self.trails.leave(caller, Step::LookedUp(LookedUp { place, found, before }));
        before
    }

    /// Call it for each `GETATTR`.
    pub(crate) fn note_getattr(&self, caller: &Caller) {
        if let Some(file) = caller.previous.and_then(|(step, _)| step.first_of_two_names()) {
            self.trails.leave(caller, Step::Checking(file));
        }
    }

    /// For a request that has these directories' locks to itself.
    pub(crate) fn note_locked(&self, directories: &[FileId]) {
        let mut anonymous = self.anonymous.lock();
        directories.iter().for_each(|&directory| anonymous.note_quiet(directory, Instant::now()));
    }

    async fn check_anonymous(&self, user: u32, place: &Place, file: &Attributes) -> Result<()> {
        let mut links = vec![place.clone()];
        loop {
            let Err((directory, find)) = self.anonymous.lock().note_find(place, &links, file) else {
                return Ok(());
            };
            let unchecked = find.places.into_iter().flatten().find(|earlier| !links.contains(earlier));
            match unchecked {
                Some(earlier) if self.is_hard_link(&earlier, file.id).await => links.push(earlier),
                _ => self.outlast_renames(user, directory, find.at).await?,
            }
        }
    }

    async fn is_hard_link(&self, place: &Place, file: FileId) -> bool {
        let found = self.moves.client.find(place.parent, &place.name).await;
        found.is_ok_and(|it| it.id == file && it.links > 1 && it.kind != Kind::Directory)
    }

    /// Fails unless the directory's lock can soon be taken. The caller may hold it, for a rename or for this very lookup.
    async fn outlast_renames(&self, user: u32, directory: FileId, found_at: Instant) -> Result<()> {
        let (began, reached) = (Instant::now(), Arc::new(OnceLock::new()));
        let (moves, anonymous, arrival) = (self.moves.clone(), self.anonymous.clone(), reached.clone());
        let note_quiet = move || anonymous.lock().note_quiet(directory, began);
        let probe = tokio::spawn(async move {
            let note_arrival = move || _ = arrival.set(Instant::now());
            if !moves.take_lock_of((user, directory), note_arrival, note_quiet.clone()).await {
                // The directory has been removed. Its files' new names must not fail for good.
                note_quiet();
            }
        });
        loop {
            let is_over = probe.is_finished()
                || reached.get().map_or(began + JOB_TIMEOUT, |&at| at + QUEUEING_TIME) < Instant::now();
            if self.anonymous.lock().was_quiet_since(directory, found_at) {
                return Ok(());
            } else if is_over {
                return Err(Errno::ESTALE.into());
            }
            tokio::time::sleep(UNLOCK_POLL).await;
        }
    }
}

impl Anonymous {
    fn was_quiet_since(&self, directory: FileId, then: Instant) -> bool {
        self.quiet_at.get(&directory).is_none_or(|&quiet| quiet > then)
    }

    fn note_quiet(&mut self, directory: FileId, at: Instant) {
        self.quiet_at.entry(directory).and_modify(|quiet| *quiet = at.max(*quiet));
    }

    /// Fails with where and when a rename that is still under way may have found the file under a name that it has lost.
    /// It is known to have the names in `links`.
    fn note_find(
        &mut self,
        place: &Place,
        links: &[Place],
        file: &Attributes,
    ) -> std::result::Result<(), (FileId, Find)> {
        self.make_room();
        let (mut finds, now) = (self.finds.remove(&file.id).unwrap_or_default(), Instant::now());
        finds.retain(|&directory, find| !self.was_quiet_since(directory, find.at));
        let is_kept =
            |find: &Find| find.places.as_ref().is_some_and(|all| all.iter().all(|it| links.contains(it)));
        let lost = finds.iter().find(|(_, find)| !is_kept(find) && may_have_moved(file, find.ctime));
        let (lost, parent) = (lost.map(|(&directory, find)| (directory, find.clone())), place.parent);
        if lost.is_none() {
            let mut places = finds.remove(&parent).map_or(Some(Vec::new()), |find| find.places);
            places.iter_mut().filter(|all| !all.contains(place)).for_each(|all| all.push(place.clone()));
            let places = places.filter(|all| all.len() <= NAMES_MAX);
            finds.insert(parent, Find { places, ctime: file.ctime, at: now });
            self.quiet_at.entry(parent).or_insert(now);
        }
        self.finds.insert(file.id, finds);
        lost.map_or(Ok(()), Err)
    }

    fn make_room(&mut self) {
        if self.finds.len().max(self.quiet_at.len()) < FILES_MAX {
            return;
        }
        let mut times = Vec::from_iter(self.finds.values().flat_map(HashMap::values).map(|find| find.at));
        times.sort_unstable();
        let oldest_kept = times.get(times.len().saturating_sub(FILES_MAX / 2)).copied();
        self.finds.values_mut().for_each(|finds| finds.retain(|_, find| Some(find.at) >= oldest_kept));
        self.finds.retain(|_, finds| !finds.is_empty());
        let directories = self.finds.values().flat_map(HashMap::keys);
        self.quiet_at =
            directories.filter_map(|directory| Some((*directory, *self.quiet_at.get(directory)?))).collect();
    }
}
