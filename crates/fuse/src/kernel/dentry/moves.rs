//! Tells the kernel when another node has moved a directory that it knows.
//!
//! The kernel answers `getcwd` and follows `..` from its own tree of names, which only a lookup corrects. So a directory's
//! rename recalls its lease, and waits while the mount walks to the new place.
//!
//! A mount that was paused or cut off has missed its recalls. But before each step from a directory the kernel asks for its
//! attributes, and a move changes its `ctime`. So `..` is right even then.
//!
//! A lookup of a directory that is just being moved fails in the kernel while any rename between directories is under way,
//! even the caller's own. The kernel then makes the call once more, and the mount walks at the first request of that attempt.

use std::collections::HashMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::Client;
use client::namespace::{Attributes, MAX_NAME, Place, ROOT, Recall};
use fuser::Errno;
use parking_lot::Mutex;
use protocol::{FileId, users};
use rustix::fs::AtFlags;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::{descend, uncovered};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::confinement::{check_inside, top};
use crate::failure::{Failure, Result};
use crate::kernel::dentry::directories::Directories;
use crate::kernel::dentry::lifetimes::Lifetimes;
use crate::kernel::dentry::rename_flush::Publications;
use crate::kernel::root::Root;

/// The directory may be moved again while the mount walks.
const ATTEMPTS: usize = 5;
/// A recall waits for the kernel's locks as a rename on this node would: for as long as it takes. The mover has the deadline.
const RECALL_TIMEOUT: Duration = Duration::MAX;
/// A rename of this mount's has usually returned by then, and has left its recall nothing to do.
const OWN_RECALL_DELAY: Duration = Duration::from_millis(250);
/// A caller that has not come back after this long is forgotten.
const ABANDONED: Duration = Duration::from_secs(60);

pub(crate) struct Moves {
    pub client: Client,
    pub root: Root,
    pub directories: Arc<Directories>,
    pub lifetimes: Arc<Lifetimes>,
    pub publications: Arc<Publications>,
    pub sightings: Sightings,
}

/// The moved directory that each thread's last lookup has found.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<HashMap<(u32, Thread), (Attributes, Instant)>>);

impl Sightings {
    /// Whether a second attempt may be about to begin.
    pub(crate) fn are_fresh(&self) -> bool {
        self.0.lock().values().any(|(_, since)| since.elapsed() < JOB_TIMEOUT)
    }

    pub(crate) fn note(&self, caller: &Caller, directory: Attributes) {
        let mut sightings = self.0.lock();
        if sightings.len() == sightings.capacity() {
            sightings.retain(|_, (_, since)| since.elapsed() < ABANDONED);
        }
        sightings.extend(caller.thread.map(|thread| ((caller.uid, thread), (directory, Instant::now()))));
    }
}

impl Moves {
    /// Call it for each `GETATTR`. One that is not about the moved directory just found may begin a second attempt.
    pub(crate) async fn follow_sighting(&self, caller: &Caller, asked: FileId) {
        let sighting = caller.thread.and_then(|thread| self.sightings.0.lock().remove(&(caller.uid, thread)));
        if let Some((directory, _)) = sighting.filter(|(directory, _)| directory.id != asked) {
            self.publications.note_retry_spent(caller);
            // If this fails, so will the lookup.
            _ = self.follow_move(caller, &directory).await;
        }
    }

    /// Returns once the kernel has this inode in its true place, if it is a directory.
    pub(crate) async fn follow_move(&self, caller: &Caller, directory: &Attributes) -> Result<()> {
        let Some(known) = self.directories.get(directory.id).filter(|_| directory.id != top()) else {
            return Ok(());
        };
        // The move of an ancestor changes nothing in this directory's attributes.
        let may_have_left =
            known.departures > 0 || top() != ROOT && !caller.is_ours() && self.client.may_have_missed_moves();
        if may_have_left && directory.links > 0 {
            Box::pin(check_inside(&self.client.as_user(caller.without_groups()), directory.id))
                .await
                .map_err(Failure::of_inode)?;
            self.directories.change(directory.id, |now| {
                if now.departures == known.departures {
                    now.departures = 0;
                }
            });
        }
        if known.confirmed == Some(directory.ctime) || directory.links == 0 || caller.is_ours() {
            return Ok(());
        }
        if let Some(place) = known.confirmed.and(self.client.inode_leases().place(directory.id))
            // The answer that gave `directory` has just confirmed the cache.
            && (self.client.name_cache().id_unconfirmed(&place) == Some(directory.id)
                || self.client.found_at(place.parent, &place.name).await? == Some(directory.id))
            && self.confirm(directory, &place)
        {
            return Ok(());
        }
        // A rename asks about its source once it has looked up both names, and then holds the locks that the walk needs.
        if matches!(caller.previous, Some((step, _)) if step.first_of_two_names() == Some(directory.id))
            && Call::of(caller).await?.is_some_and(|call| call.is_rename())
        {
            return Ok(());
        }
        // Any other caller may hold them too. So the wait is short, and then the kernel is made to let go and try again.
        let began = Instant::now();
        let walked = Box::pin(self.walk_to(caller.uid, directory, None, JOB_TIMEOUT)).await;
        walked.map_err(|failure| if began.elapsed() < JOB_TIMEOUT { failure } else { Errno::ESTALE.into() })
    }

    /// Puts a directory in the kernel's tree, for a caller that has only its handle, and so holds no lock.
    pub(crate) async fn connect(&self, caller: &Caller, directory: &Attributes) -> Result<()> {
        self.walk_to(caller.uid, directory, None, self.client.servers().options().deadline).await
    }

    /// Acts on the recall of a directory's place.
    pub(crate) async fn follow_recall(&self, id: FileId, Recall { place, is_own, .. }: Recall) {
        if is_own {
            tokio::time::sleep(OWN_RECALL_DELAY).await;
        }
        let Some(known) = self.directories.get(id) else { return };
        let leased = self.client.inode_leases().place(id);
        if known.found_in.is_none() && place.is_some() && place == leased {
            return;
        }
        let Some(directory) = self.client.describe_patiently(id).await else { return };
        // A lookup that was answered before the recall may have yet to put the directory in its old place.
        if let Some(parent) = known.found_in.or(leased.map(|place| place.parent))
            && let Ok(Some(way)) = self.client.way_up(top(), parent, None).await
        {
            _ = self.walk(users::ROOT, RECALL_TIMEOUT, way, outlast_lookups).await;
        }
        if self.walk_to(users::ROOT, &directory, place, RECALL_TIMEOUT).await.is_ok() {
            self.directories.change(id, |known| known.found_in = None);
        } else if top() != ROOT {
            // It may have left the mounted subdirectory, and taken others along.
            self.directories.note_departure();
            self.lifetimes.expire_attributes(None);
        }
    }

    /// Takes a directory's lock for an instant, on a thread that calls `before` and `after` around that. Returns false if the
    /// directory is no longer on this mount.
    pub(crate) async fn take_lock_of(
        &self,
        (uid, directory): (u32, FileId),
        before: impl FnOnce() + Send + 'static,
        after: impl FnOnce() + Send + 'static,
    ) -> bool {
        let take = |reached| {
            before();
            outlast_lookups(reached);
            after();
        };
        match self.client.way_up(top(), directory, None).await {
            Ok(Some(way)) => drop(self.walk(uid, JOB_TIMEOUT, way, take).await),
            Err(error) if matches!(error.errno(), libc::ENOENT | libc::ESTALE) => return false,
            Ok(None) | Err(_) => {}
        }
        true
    }

    async fn walk_to(
        &self,
        uid: u32,
        directory: &Attributes,
        mut guess: Option<Place>,
        limit: Duration,
    ) -> Result<()> {
        let (mut attempts, began) = (0, Instant::now());
        while attempts < ATTEMPTS {
            attempts += 1;
            let Some(way) = self.client.way_up(top(), directory.id, guess.take()).await? else { continue };
            guess = Some(way[0].clone());
            match self.walk(uid, limit, way.clone(), |_| ()).await? {
                Ok(()) if self.confirm(directory, &way[0]) => return Ok(()),
                Ok(()) => {}
                // The kernel moves a directory only at a moment when no call on this node holds the locks for that.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) && began.elapsed() < limit => {
                    attempts -= 1
                }
                Err(error) => tracing::debug!("cannot walk to a directory that was moved: {error}"),
            }
        }
        tracing::warn!("the kernel cannot be told where a directory was moved; change to it again");
        Err(Errno::ESTALE.into())
    }

    /// Has the kernel look up each name of a way, from the root down.
    async fn walk(
        &self,
        uid: u32,
        limit: Duration,
        way: Vec<Place>,
        at_end: impl FnOnce(OwnedFd) + Send + 'static,
    ) -> Result<io::Result<()>> {
        let root = self.root.clone();
        let walk = move || descend(&uncovered(root.open_writable()?), &way).map(at_end);
        blocking_pool::require(uid, limit, move || run_apart(walk)).await
    }

    /// False if the kernel has since been told of another place.
    fn confirm(&self, directory: &Attributes, place: &Place) -> bool {
        let mut is_there = true;
        self.directories.change(directory.id, |known| {
            is_there = self.client.inode_leases().place(directory.id).as_ref() == Some(place);
            known.confirmed = is_there.then_some(directory.ctime).or(known.confirmed);
        });
        is_there
    }
}

/// An unlink waits for the directory's lock, which each lookup holds until its result is in the tree. No file has this name.
fn outlast_lookups(directory: OwnedFd) {
    let _always_fails = rustix::fs::unlinkat(directory, &[b'x'; MAX_NAME + 1][..], AtFlags::empty());
}
