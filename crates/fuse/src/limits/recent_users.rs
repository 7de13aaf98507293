//! Whether more than one user has lately been using the mount.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The mount counts as shared for this long after a second user's request.
const SHARED_FOR: Duration = Duration::from_secs(60);

/// The last two users to make a request, the latest first, and when they did.
#[derive(Default)]
pub(crate) struct RecentUsers(Mutex<[Option<(u32, Instant)>; 2]>);

impl RecentUsers {
    pub(crate) fn note(&self, user: u32) {
        let mut users = self.0.lock();
        if users[0].is_some_and(|(latest, _)| latest != user) {
            users[1] = users[0];
        }
        users[0] = Some((user, Instant::now()));
    }

    pub(crate) fn share_the_mount(&self) -> bool {
        self.are_several(SHARED_FOR)
    }

    /// Whether two users have made requests within this time.
    pub(crate) fn are_several(&self, within: Duration) -> bool {
        self.0.lock()[1].is_some_and(|(_, when)| when.elapsed() < within)
    }
}
