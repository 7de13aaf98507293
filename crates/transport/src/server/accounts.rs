//! Each user's share of a port: connections, and memory for requests and replies.
//!
//! A guest is charged to its user's account, whichever node it runs on and however many connections the user has.
//! So a user who sends or reads slowly holds up only their own requests. Callers that hold the cluster key have an
//! account of their own for each service, which no guest can touch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use host::Budget;
use parking_lot::Mutex;

use crate::Service;

const REQUEST_BYTES_PER_USER: usize = 32 << 20;
const REPLY_BYTES_PER_USER: usize = 16 << 20;
/// All guests together may hold this many users' shares of memory.
const FULL_SHARES: usize = 16;
/// A user's replies that wait to be sent, including the small ones, for which handlers reserve nothing. It is
/// more than can be reserved, so only a user who does not read their replies reaches it.
const UNSENT_BYTES_PER_USER: usize = 64 << 20;

/// What one user, or all who hold the key, may have at one service.
pub(super) struct Account {
    pub connections: Budget,
    pub requests: Budget,
    pub replies: Budget,
    unsent: AtomicUsize,
    max_unsent: usize,
}

impl Account {
    pub(super) fn for_key_holders(service: Service, connections: usize) -> Self {
        let (requests, replies) = match service {
            Service::Store => (64 << 20, 32 << 20),
            Service::Meta | Service::Raft | Service::Relay => (16 << 20, 8 << 20),
        };
        Self {
            connections: Budget::new(connections),
            requests: Budget::new(requests),
            replies: Budget::new(replies),
            unsent: AtomicUsize::new(0),
            max_unsent: usize::MAX,
        }
    }
}

/// The accounts of the users who are connected.
pub(super) struct Users {
    accounts: Mutex<BTreeMap<u32, Weak<Account>>>,
    connections_per_user: usize,
    all_connections: Budget,
    all_requests: Budget,
    all_replies: Budget,
}

impl Users {
    /// Of the port's `connections`, one user may have an eighth, and all guests together three quarters.
    pub(super) fn new(connections: usize) -> Self {
        Self {
            accounts: Mutex::default(),
            connections_per_user: connections / 8,
            all_connections: Budget::new(connections / 4 * 3),
            all_requests: Budget::new(FULL_SHARES * REQUEST_BYTES_PER_USER),
            all_replies: Budget::new(FULL_SHARES * REPLY_BYTES_PER_USER),
        }
    }

    pub(super) fn account(&self, user: u32) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(&user).and_then(Weak::upgrade) {
            return account;
        }
        let account = Arc::new(Account {
            connections: self.all_connections.share(self.connections_per_user),
            requests: self.all_requests.share(REQUEST_BYTES_PER_USER),
            replies: self.all_replies.share(REPLY_BYTES_PER_USER),
            unsent: AtomicUsize::new(0),
            max_unsent: UNSENT_BYTES_PER_USER,
        });
        accounts.retain(|_, account| account.strong_count() > 0);
        accounts.insert(user, Arc::downgrade(&account));
        account
    }
}

/// One connection's part of its account's unsent replies.
pub(super) struct Unsent {
    account: Arc<Account>,
    bytes: usize,
}

impl Unsent {
    pub(super) fn new(account: Arc<Account>) -> Self {
        Self { account, bytes: 0 }
    }

    pub(super) fn set(&mut self, bytes: usize) {
        // The difference wraps when the connection's part shrinks, and so does the sum.
        self.account.unsent.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }

    pub(super) fn is_over_limit(&self) -> bool {
        self.account.unsent.load(Relaxed) > self.account.max_unsent
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.set(0);
    }
}
