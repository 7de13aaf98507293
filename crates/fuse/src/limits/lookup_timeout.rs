//! How long a lookup may wait for the storage servers.
//!
//! The kernel holds a directory's lock through a lookup, and whoever waits for that lock cannot be killed. Through the
//! lookups of a rename between directories it holds one lock for the whole mount, which all users need.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::limits::recent_users::RecentUsers;

/// More than a busy cluster takes, for work that is given up must be done again.
const LONG: Duration = Duration::from_secs(5);
/// For a rename. And for a while after a long wait has run out, so that those who queued behind it do not each add another.
const SHORT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Patience {
    /// When a long wait last ran out.
    ran_out: Mutex<Option<Instant>>,
    /// When a rename's wait last did, by user. For a while, that user's renames do not wait at all.
    renames: Mutex<HashMap<u32, Instant>>,
}

/// A user can hide a call from the mount, as a 32-bit program does. That counts as a rename if it could hold up another user.
pub(crate) async fn may_be_renaming(caller: &Caller, users: &RecentUsers) -> bool {
    match Call::of(caller).await {
        Ok(Some(call)) => call.is_rename(),
        Ok(None) | Err(_) => users.share_the_mount(),
    }
}

impl Patience {
    /// None if `work` takes too long.
    pub(crate) async fn wait_for<T>(
        &self,
        users: &RecentUsers,
        caller: &Caller,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        let is_renaming = || may_be_renaming(caller, users);
        let is_recent = |ran_out: &Instant| ran_out.elapsed() < LONG;
        if self.renames.lock().get(&caller.uid).is_some_and(is_recent) && is_renaming().await {
            return work.now_or_never();
        }
        let is_hurried = self.ran_out.lock().as_ref().is_some_and(is_recent);
        if let Ok(outcome) = timeout(SHORT, &mut work).await {
            return Some(outcome);
        }
        if is_renaming().await {
            let mut renames = self.renames.lock();
            renames.retain(|_, ran_out| is_recent(ran_out));
            renames.insert(caller.uid, Instant::now());
            return None;
        }
        if is_hurried {
            return None;
        }
        timeout(LONG - SHORT, work).await.inspect_err(|_| *self.ran_out.lock() = Some(Instant::now())).ok()
    }
}
