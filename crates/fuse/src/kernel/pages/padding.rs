//! Keeps the zeros that pad a file's last page from the splices of [blind](crate::kernel::size::blind) callers.
//!
//! Such a splice asks for pages just as a fault does, so it cannot be [kept out of the cache](super::splices). It takes a page,
//! then reads the kernel's size, and hands on every byte below that. So **the size must not pass padding that a splice may hold:**
//!
//! - a read is padded only at or beyond [`Bounds::given`];
//! - a larger size is given only once the padded pages have been evicted, and [`SPLICE_TIME`] has passed;
//! - no size is given beyond an unfinished sweep, because that pads too.

use std::time::Duration;

use fuser::INodeNo;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{sleep, timeout};

use crate::kernel::files::Files;
use crate::kernel::inodes::Inode;
use crate::kernel::size::bounds::Bounds;

/// How long a splice may take from a page to the size. It does not sleep in between, but it can lose its processor, and nothing
/// tells the mount when it has gone on.
const SPLICE_TIME: Duration = Duration::from_millis(100);

/// See [`Files::take_turn_to_raise`].
const GIVE_WAY_MAX: Duration = Duration::from_millis(500);

impl Files {
    /// Whether a splice may take the node's pages.
    pub(crate) fn may_be_spliced(&self, node: INodeNo) -> bool {
        self.has_blind_caller(node) && self.mappings.has(node)
    }

    /// Holds a raise back while it would pass the padding of a sweep or a read. Either may be waiting for the raise, hence the limit.
    pub(crate) async fn take_turn_to_raise<'a>(
        &self,
        node: INodeNo,
        turn: &'a Mutex<()>,
        size: u64,
    ) -> MutexGuard<'a, ()> {
        let is_in_the_way = |inode: &mut Inode| {
            size > inode.size.bounds.given() && inode.has_urgent_read()
                || inode.size.bounds.has_reply_below(size)
        };
        for _ in 0..GIVE_WAY_MAX.as_millis() {
            let turn = turn.lock().await;
            if !self.may_be_spliced(node) || self.inodes.if_known(node, is_in_the_way) != Some(true) {
                return turn;
            }
            drop(turn);
            sleep(Duration::from_millis(1)).await;
        }
        turn.lock().await
    }

    /// For a read that [`Bounds::given`] keeps out. A store counts until it has returned, though it may have moved the size long ago
    /// and be waiting for that read's page. So this looks at the size. If it is at most `end`, raises wait for the result.
    pub(super) async fn hold_size_at(&self, user: u32, node: INodeNo, end: u64) -> Option<impl Send + use<>> {
        let turn = self.inodes.if_open(node, |open| open.raising.clone())?;
        // Such a store keeps the turn if the size has been lowered again before anybody saw it rise.
        let turn = timeout(GIVE_WAY_MAX, turn.lock_owned()).await;
        (self.try_lead_by_node(user, node).await.ok()??.kept.size <= end).then_some(turn)
    }

    /// Before the kernel is given this size.
    pub(crate) async fn outlast_padding(&self, node: INodeNo, size: u64) {
        let give = |bounds: &mut Bounds| bounds.give(size);
        if let Some(padding) = self.inodes.bounds(node, give).flatten().filter(|_| self.may_be_spliced(node))
        {
            self.mappings.evict_from(node, padding).await;
            sleep(SPLICE_TIME).await;
            self.inodes.bounds(node, |bounds| bounds.forget_padding_below(size));
        }
    }
}
