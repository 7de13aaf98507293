//! Keeps the kernel's count of a file's links above zero while the file has a name, and no longer.
//!
//! After an `unlink` the kernel lowers its count, even if a reply has already done so, and at zero it refuses `link` with
//! `ENOENT`. A [guarded](super::size::moves) file's later replies are often dropped, and would not correct that. So the kernel is
//! given spare links. They must go with the last name, because `IN_DELETE_SELF` comes only at zero.

use client::namespace::{Attributes, Kind};
use fuser::INodeNo;
use protocol::FileId;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::kernel::files::Files;
use crate::nodes::node_of;

const SPARE_LINKS: u32 = 1024;

/// A write or an eviction makes the kernel drop a `stat`, so it is made up to this often.
const STATS_MAX: usize = 8;

/// For the attributes in a reply to a lookup.
pub(crate) fn is_last_beside_spares(sent: &Attributes) -> bool {
    sent.kind == Kind::File && sent.links == 1 + SPARE_LINKS
}

impl Files {
    /// How many links to add in a reply that only the kernel sees.
    pub(crate) fn spare_links(&self, node: INodeNo, attributes: &Attributes) -> u32 {
        let was_linked = self.inodes.if_open(node, |open| {
            open.was_linked |= attributes.links > 1;
            open.was_linked
        });
        if was_linked == Some(true) && attributes.links > 0 && self.is_guarded(node) {
            SPARE_LINKS
        } else {
            0
        }
    }

    /// Before the answer to a call that has removed this file's last name. The call has succeeded whatever happens here.
    pub(crate) async fn take_back_spare_links(&self, caller: &Caller, victim: Option<FileId>) {
        let Some(node) = victim.map(node_of) else { return };
        let take_back = async {
            for _ in 0..STATS_MAX {
                let Ok(Some(lead)) = self.try_lead_by_node(caller.uid, node).await else { return };
                let stat = blocking_pool::run(caller.uid, JOB_TIMEOUT, move || lead.takes_stat());
                if !matches!(stat.await, Some(Ok(taken)) if !taken.links) {
                    return;
                }
            }
        };
        let _only_an_event_is_missed = tokio::time::timeout(JOB_TIMEOUT, Box::pin(take_back)).await;
    }
}
