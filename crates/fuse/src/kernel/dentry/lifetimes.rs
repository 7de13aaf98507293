//! Lets the kernel keep the attributes of directories that the mount caches, so that each name of a path costs one request.
//!
//! A recall takes them back with a notification that needs no lock, and that also voids a reply on its way. The kernel
//! starts a lifetime only when the caller next runs, so the [watchdog](crate::watchdog) ends it if the mount falls silent.
//!
//! Names get no lifetime. To take one back needs its directory's lock, which a call that waits for another mount may hold.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use client::namespace::{Attributes, CACHE_TERM, InodeFlags, Kind};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use protocol::FileId;
use tokio::time::{Instant, sleep};

use crate::confinement::{squashes_root, top};
use crate::kernel::connection::Connection;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::ledger::{LEDGER, Row, Use};
use crate::kernel::notices::{NO_PAGES, invalidate};
use crate::nodes::node_of;

/// Lifetimes end this long before the term, which gives the watchdog time to act.
const MARGIN: Duration = Duration::from_millis(200);
/// How often the watchdog is told of the term's new end.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// With less of the term left than this, the mount takes everything back by itself.
const TERM_LEFT_MIN: Duration = Duration::from_secs(1);
/// With more directories than this it does so too, because the watchdog needs a thread for each.
const DIRECTORIES_MAX: usize = 1024;
/// Names the term in the ledger.
const TERM: u64 = u64::MAX;

/// A user whom the servers have held back may have stuck writes for this long.
pub(crate) const AT_LIMIT_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Lifetimes {
    client: Client,
    connection: Arc<Connection>,
    directories: Arc<Directories>,
    /// The directories whose attributes the kernel may be keeping. None while no task reviews the term.
    given: Mutex<Option<HashMap<FileId, Row>>>,
}

impl Lifetimes {
    pub(crate) fn new(client: Client, connection: Arc<Connection>, directories: Arc<Directories>) -> Self {
        Self { client, connection, directories, given: Mutex::default() }
    }

    /// How long the kernel may keep these attributes. The inode is listed before its lease is checked, so a recall either
    /// finds it listed or has ended the lease.
    ///
    /// `is_retry_due` says whether the mount must hear of the next path through the directory, to help a call's second attempt.
    pub(crate) fn grant(
        self: &Arc<Self>,
        attributes: &Attributes,
        is_retry_due: impl Fn() -> bool,
    ) -> Duration {
        let cache = self.client.name_cache();
        let left = || match cache.leased(attributes.id, |inode| inode.attributes == *attributes) {
            Some((true, left))
                if left > TERM_LEFT_MIN && !self.needs_each_search(attributes) && !is_retry_due() =>
            {
                Some(left - MARGIN)
            }
            _ => None,
        };
        if attributes.kind != Kind::Directory || !self.connection.may_use_leases || left().is_none() {
            return Duration::ZERO;
        }
        let begin = || {
            self.tell_watchdog_of_term();
            tokio::spawn(self.clone().review_term());
            HashMap::new()
        };
        let list = || LEDGER.list(node_of(attributes.id).0, Use::Leased);
        self.given.lock().get_or_insert_with(begin).entry(attributes.id).or_insert_with(list);
        left().filter(|_| LEDGER.is_in_time()).unwrap_or_default()
    }

    /// Has the kernel forget what it keeps of these inodes under the cache's leases, or of all. Returns what is left to wait for.
    pub(crate) fn drop_cached(self: Arc<Self>, inodes: Option<&[FileId]>) -> Option<BoxFuture<'static, ()>> {
        let mut unreached = self.expire_attributes(inodes);
        // The kernel has dropped such an inode, and a reply may be bringing it back. Otherwise a `FORGET` is on its way.
        (!unreached.is_empty()).then(|| {
            let end = Instant::now() + CACHE_TERM;
            async move {
                while !unreached.is_empty() && Instant::now() < end {
                    sleep(Duration::from_millis(1)).await;
                    unreached = self.expire_attributes(Some(&unreached));
                }
            }
            .boxed()
        })
    }

    /// Returns those that the kernel should have, and has not.
    pub(crate) fn expire_attributes(&self, inodes: Option<&[FileId]>) -> Vec<FileId> {
        let (Some(given), Some(connection)) = (&mut *self.given.lock(), self.connection.fuse.get()) else {
            return Vec::new();
        };
        let mut inodes = inodes.map_or_else(|| given.keys().copied().collect(), <[_]>::to_vec);
        inodes.retain(|&id| {
            let is_unreached = given.contains_key(&id)
                && invalidate(connection, node_of(id).0, NO_PAGES, 0)
                    .is_err_and(|error| error.kind() == ErrorKind::NotFound)
                && self.directories.get(id).is_some();
            if !is_unreached {
                given.remove(&id);
            }
            is_unreached
        });
        inodes
    }

    /// Some work must be done when a path passes through a directory, because the kernel holds no lock then.
    fn needs_each_search(&self, directory: &Attributes) -> bool {
        let is_in_place =
            || self.directories.get(directory.id).is_some_and(|it| it.confirmed == Some(directory.ctime));
        // See `crate::ops::permissions`.
        let may_be_misjudged = directory.flags.contains(InodeFlags::IMMUTABLE) || squashes_root();
        directory.id != top() && !is_in_place()
            || may_be_misjudged
            || self.client.servers().was_any_held_back(AT_LIMIT_FOR)
    }

    /// Returns whether enough of it is left.
    fn tell_watchdog_of_term(&self) -> bool {
        let (now, left) =
            (Instant::now(), self.client.name_cache().term_left().filter(|&left| left > TERM_LEFT_MIN));
        left.inspect(|&left| LEDGER.set_end(TERM, Some(now + left - MARGIN))).is_some()
    }

    async fn review_term(self: Arc<Self>) {
        loop {
            sleep(REVIEW_INTERVAL).await;
            let count = self.given.lock().as_ref().map_or(0, HashMap::len);
            let is_over = self.client.name_cache().term_left().is_none();
            let is_at_limit = self.client.servers().was_any_held_back(AT_LIMIT_FOR);
            if !self.tell_watchdog_of_term() || is_over || is_at_limit || count > DIRECTORIES_MAX {
                self.expire_attributes(None);
            }
            let mut given = self.given.lock();
            if given
                .take_if(|given| {
                    given.is_empty() || is_over && self.client.name_cache().term_left().is_none()
                })
                .is_some()
            {
                return LEDGER.set_end(TERM, None);
            }
        }
    }
}
