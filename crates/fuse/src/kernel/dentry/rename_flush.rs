//! Lets a rename or a link wait for buffered writes while the kernel holds no lock for it.
//!
//! The mount first hears of such a call with its directories locked, and for a rename between directories with a lock on the
//! whole mount. If it waited then, one user's stuck buffer would hold up everyone's renames. So it answers `ESTALE`, and the
//! kernel drops its locks and makes the call once more:
//!
//! | request of the second attempt | locks | what the mount does |
//! |---|---|---|
//! | `GETATTR` of the directory, for the right to search it | none | waits for the writes |
//! | `LOOKUP` of the name | all | notes that it must no longer wait |
//! | `RENAME` or `LINK` | all | goes by the outcome of that wait |
//!
//! An outcome serves only its own call. That call may fail in the kernel, unseen by the mount, and be repeated after more
//! writes. But each attempt asks about the directory and then looks up the name, so a second such lookup voids the outcome.
//!
//! A directory's rename comes back in the same way if it could keep the mount from following another node's: see
//! [`client::namespace::AwaitTurn`]. It then waits for its turn at the same point.
//!
//! The kernel retries only once, and may have done so for a directory that another node has moved or removed. And the mount may be
//! unable to tell a caller's requests from another's. Such a call waits under the locks,
//! and fails if that holds up other users for long.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use client::namespace::{Kind, Place, Refusal, Rename};
use client::{Client, Publication};
use fuser::Errno;
use parking_lot::Mutex;
use protocol::FileId;
use tokio::time::{Instant, sleep};

use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::kernel::dentry::directories::Directories;
use crate::kernel::dentry::lifetimes::Lifetimes;
use crate::limits::recent_users::RecentUsers;

/// A thread that has not come back after this long never will.
const ABANDONED: Duration = Duration::from_secs(3600);
/// The most threads of one user that are remembered.
const RETRIES_MAX: usize = 4096;

/// How long a call may wait under the kernel's locks while several users are active.
const LOCKED_WAIT_LONG: Duration = Duration::from_secs(2);
/// The same, for a while after one of its user's has waited that long.
const LOCKED_WAIT_SHORT: Duration = Duration::from_millis(100);
/// How long that while is.
const LATELY: Duration = Duration::from_secs(60);

pub(crate) struct Publications {
    directories: Arc<Directories>,
    lifetimes: Arc<Lifetimes>,
    recent_users: Arc<RecentUsers>,
    retries: Mutex<HashMap<Thread, Retry>>,
    /// When each thread last seemed to use up its call's retry for another reason.
    spent: Mutex<HashMap<Thread, Instant>>,
    /// When a wait under the locks last ran out, by user.
    ran_out: Mutex<HashMap<u32, Instant>>,
}

/// A call that has been told `ESTALE`.
struct Retry {
    client: Client,
    publication: Publication,
    /// The kernel asks about the directory once for each of a rename's paths, and only the first request takes the turn.
    needs_turn: bool,
    has_turn: bool,
    stage: Stage,
    outcome: Option<Result<()>>,
    since: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unlocked,
    /// The kernel looks a name up twice in a row if it leads to another node than before.
    LookingUp,
    Locked,
}

impl Publications {
    pub(crate) fn new(
        directories: Arc<Directories>,
        lifetimes: Arc<Lifetimes>,
        recent_users: Arc<RecentUsers>,
    ) -> Self {
        let (retries, spent, ran_out) = Default::default();
        Self { directories, lifetimes, recent_users, retries, spent, ran_out }
    }

    fn with<T>(&self, caller: &Caller, work: impl FnOnce(&mut Retry) -> Option<T>) -> Option<T> {
        let mut retries = self.retries.lock();
        work(retries.get_mut(&caller.thread?).filter(|retry| retry.client.credentials().uid == caller.uid)?)
    }

    pub(crate) fn note_retry_spent(&self, caller: &Caller) {
        let mut spent = self.spent.lock();
        if spent.len() == spent.capacity() {
            spent.retain(|_, when| when.elapsed() < LATELY);
        }
        spent.extend(caller.thread.map(|thread| (thread, Instant::now())));
    }

    /// Whether a second attempt has yet to ask about this directory.
    pub(crate) fn is_expected_in(&self, directory: FileId) -> bool {
        self.retries.lock().values().any(|retry| retry.publication.place().parent == directory)
    }

    /// Call it for each `LOOKUP`.
    pub(crate) fn note_lookup(&self, caller: &Caller, place: &Place) {
        self.with(caller, |retry| {
            if retry.publication.place() == place {
                retry.outcome = retry.outcome.filter(|_| retry.stage != Stage::Locked);
                retry.stage = Stage::LookingUp;
            }
            Some(())
        });
    }

    /// Call it for each `GETATTR`.
    pub(crate) async fn wait_before_locks(&self, caller: &Caller, id: FileId) {
        let due = self.with(caller, |retry| {
            if retry.stage != Stage::Unlocked {
                retry.stage = Stage::Locked;
                return None;
            }
            (retry.publication.place().parent == id).then(|| {
                retry.outcome = None;
                let needs_turn = retry.needs_turn && !std::mem::replace(&mut retry.has_turn, true);
                (retry.client.clone(), retry.publication.clone(), needs_turn)
            })
        });
        let Some((client, publication, needs_turn)) = due else { return };
        let outcome = Box::pin(async {
            client.prepare(&publication).await?;
            if needs_turn { client.take_turn().await } else { Ok(()) }
        });
        let outcome = outcome.await.map_err(Failure::from);
        self.with(caller, |retry| retry.outcome.replace(outcome));
    }

    /// Returns false if the caller cannot be recognized when it comes back.
    fn expect_retry(
        &self,
        caller: &Caller,
        client: &Client,
        publication: &Publication,
        needs_turn: bool,
    ) -> bool {
        let mut retries = self.retries.lock();
        retries.retain(|_, retry| retry.since.elapsed() < ABANDONED);
        let own = retries.values().filter(|retry| retry.client.credentials().uid == caller.uid).count();
        let Some(thread) = caller.thread.filter(|_| own < RETRIES_MAX) else { return false };
        let (client, publication) = (client.clone(), publication.clone());
        let retry = Retry {
            client,
            publication,
            needs_turn,
            has_turn: false,
            stage: Stage::Unlocked,
            outcome: None,
            since: Instant::now(),
        };
        retries.insert(thread, retry);
        true
    }

    pub(crate) async fn rename(&self, caller: &Caller, client: Client, rename: Rename) -> Result<()> {
        let publication = Publication::Rename(rename.from.clone(), rename.to.clone(), rename.mode);
        let has_turn = self.with(caller, |retry| Some(retry.has_turn)).unwrap_or(false);
        self.prepare(caller, &client, &publication).await?;
        let moved = client.rename_prepared(rename, has_turn).await;
        if matches!(moved, Err(client::Error::Refused(Refusal::Recalling))) {
            self.expect_retry(caller, &client, &publication, true);
            self.lifetimes.expire_attributes(Some(&[publication.place().parent]));
        }
        moved?.iter().for_each(|&(id, _)| _ = self.directories.change(id, |known| known.found_in = None));
        Ok(())
    }

    /// Returns once a rename or a link may be sent, or fails with `ESTALE` to have the kernel come back.
    pub(crate) async fn prepare(
        &self,
        caller: &Caller,
        client: &Client,
        publication: &Publication,
    ) -> Result<()> {
        let retry = caller.thread.and_then(|thread| self.retries.lock().remove(&thread));
        let retry = retry.filter(|retry| retry.client.credentials().uid == caller.uid);
        let spent = caller.thread.and_then(|thread| self.spent.lock().remove(&thread));
        let has_retried = retry.is_some() || spent.is_some_and(|when| when.elapsed() < LATELY);
        if let Some(Retry { publication: prepared, outcome: Some(outcome), .. }) = &retry
            && prepared == publication
        {
            return *outcome;
        }
        if !client.must_prepare(publication).await? {
            return Ok(());
        }
        // The only retry must also serve if another node moves a directory meanwhile.
        let Place { parent, name } = publication.place();
        let needs_turn = client.find(*parent, name).await.is_ok_and(|found| found.kind == Kind::Directory);
        if !has_retried && self.expect_retry(caller, client, publication, needs_turn) {
            self.lifetimes.expire_attributes(Some(&[*parent]));
            return Err(Errno::ESTALE.into());
        }
        tokio::select! {
            biased;
            prepared = Box::pin(client.prepare(publication)) => Ok(prepared?),
            () = self.until_others_have_waited(caller.uid) => Err(Errno::EIO.into()),
        }
    }

    async fn until_others_have_waited(&self, user: u32) {
        let ran_out = &self.ran_out;
        let is_hurried = ran_out.lock().get(&user).is_some_and(|when| when.elapsed() < LATELY);
        sleep(if is_hurried { LOCKED_WAIT_SHORT } else { LOCKED_WAIT_LONG }).await;
        while !self.recent_users.share_the_mount() {
            sleep(LOCKED_WAIT_SHORT).await;
        }
        tracing::warn!(user, "refused a rename or a link whose buffered writes are stuck; call fsync first");
        let mut ran_out = ran_out.lock();
        ran_out.retain(|_, when| when.elapsed() < LATELY);
        ran_out.insert(user, Instant::now());
    }
}
