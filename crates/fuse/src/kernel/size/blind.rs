//! Keeps the kernel's size true for callers whose calls the mount can neither see nor hold.
//!
//! The kernel places an append, ends a copy and counts a lock's `SEEK_END` by its own size, before it asks anything. A mount
//! that is *blind* to a caller cannot correct that afterwards. So there is one rule: **a blind caller's file has a far size,
//! or one that [follows its end](crate::kernel::pages::ends).** Another node's write or truncate then returns only once this
//! kernel has the new size, and a call that went by the old one counts as earlier.
//!
//! Other nodes do not wait for a mount that is paused or cut off. If the size cannot become far then, it [lags](Lag), and the
//! mount refuses the requests that may have gone by it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use tokio::time::{sleep, timeout};

use crate::caller::blocking_pool::JOB_TIMEOUT;
use crate::caller::descriptors::DISPLACED;
use crate::caller::last_request::Caller;
use crate::kernel::files::Files;
use crate::kernel::inodes::Inode;
use crate::kernel::ledger::LEDGER;
use crate::kernel::size::moves::pauses;
use crate::kernel::size::state::{KernelSize, Lag};

/// How long another node's write waits for the inode's lock to pass here.
const LOCK_WAIT_MAX: Duration = Duration::from_millis(200);

impl Files {
    /// Whether a caller to which the mount is blind has opened or written the node, since its first open.
    pub(crate) fn has_blind_caller(&self, node: INodeNo) -> bool {
        self.inodes.size(node, |size| size.has_blind_caller) == Some(true)
    }

    /// Before the answer to any request after which the size may be near.
    pub(crate) async fn follow_if_blind(self: &Arc<Self>, node: INodeNo) {
        if self.has_blind_caller(node) {
            self.follow_unless_far(node).await;
        }
    }

    pub(crate) async fn follow_unless_far(self: &Arc<Self>, node: INodeNo) {
        let is_due = self.inodes.size(node, |size| size.far().is_none());
        if is_due != Some(true) || self.mappings.was_end_watched(node, Instant::now()) {
            return;
        }
        let (Ok(notices), Ok(open)) = (self.connection.notices(), self.opens.any_of(node, None)) else {
            return;
        };
        // Nobody can write a program that runs.
        if open.is_running() {
            return;
        }
        self.mappings.watch_if(notices, node, || self.opens.any_of(node, None).is_ok());
        self.set_follower(node);
        match timeout(JOB_TIMEOUT, Box::pin(self.raise_to_end(&open, true))).await {
            Ok(Ok(size)) => {
                // A seek or a resize lowers the size by itself.
                let is_too_large =
                    |kept: &mut KernelSize| !kept.may_be_in_use() && kept.after_writes() > size;
                if !self.covers(node, size) || self.inodes.size(node, is_too_large) == Some(true) {
                    self.clone().catch_up(node);
                }
            }
            _ => self.clone().lose_end(node),
        }
    }

    /// A far size needs no watch.
    pub(crate) fn stop_following_if_far(&self, node: INodeNo) {
        let stop = |inode: &mut Inode| {
            let is_far = inode.size.is_surely_far();
            inode.open.iter_mut().for_each(|open| open.is_followed &= !is_far);
            is_far
        };
        self.mappings.forget_unread_if(node, || self.inodes.if_known(node, stop) == Some(true));
    }

    /// Whether the kernel will reach this size by itself, at the end of an append that the raise would otherwise wait for.
    pub(crate) fn is_left_to_append(&self, node: INodeNo, measured: u64) -> bool {
        self.turns.has(node)
            && self.inodes.size(node, |size| size.has_blind_caller && measured <= size.after_writes())
                == Some(true)
    }

    /// After a truncate to this size, unless it is this mount's own.
    pub(crate) async fn follow_cut(self: &Arc<Self>, user: u32, node: INodeNo, measured: u64) {
        let is_too_large = |size: &mut KernelSize| {
            size.has_blind_caller
                && size.far().is_none()
                && !size.is_resizing()
                && size.after_writes() > measured
        };
        if self.inodes.size(node, is_too_large) != Some(true) {
            return;
        }
        self.inodes.size(node, |size| size.must_fall_to = Some(measured));
        self.probe_unless_written(user, node, JOB_TIMEOUT, |size| size.must_fall_to.is_some()).await;
        if self.inodes.size(node, is_too_large) == Some(true) {
            self.inodes.size(node, |size| size.note_lag(Lag::TooLarge));
            self.clone().catch_up(node);
        }
    }

    /// After the size has moved. An append may still be on its way with the old one, so a plain write at that offset is in
    /// doubt until the inode's lock has been free. A write that is under way shows that as it ends.
    pub(crate) async fn rule_out_old_sizes(self: &Arc<Self>, user: u32, node: INodeNo) {
        let is_due = |size: &mut KernelSize| {
            let has_plain_writer = size.writers > size.appenders;
            size.has_blind_caller
                && !size.is_in_write()
                && !size.may_be_in_use()
                && (has_plain_writer && !size.is_exact() || size.needs_lock() && !size.must_fall())
        };
        if self.inodes.size(node, is_due) == Some(true) {
            self.probe_unless_written(user, node, LOCK_WAIT_MAX, |size| size.is_lock_awaited).await;
        }
    }

    /// The same before the answer to a plain writer's open. Nothing has ruled them out while the node had no such writer.
    pub(crate) async fn rule_out_sizes_before_open(self: &Arc<Self>, user: u32, node: INodeNo) {
        let is_due =
            |size: &mut KernelSize| size.has_blind_caller && size.far().is_none() && !size.is_exact();
        if self.inodes.size(node, is_due) == Some(true) {
            self.probe_unless_written(user, node, JOB_TIMEOUT, |size| size.is_lock_awaited).await;
        }
    }

    /// Has the mount take the inode's lock, and waits while that `is_awaited`. It does not wait behind a write, which may itself
    /// be waiting for the node that waits for this.
    async fn probe_unless_written(
        self: &Arc<Self>,
        user: u32,
        node: INodeNo,
        limit: Duration,
        is_awaited: fn(&KernelSize) -> bool,
    ) {
        self.probe_lock(user, node);
        let wait = async {
            while self.inodes.size(node, |size| is_awaited(size) && !size.is_in_write()) == Some(true) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let _goes_on_anyway = timeout(limit, wait).await;
    }

    /// While the mount has the inode's lock. Only then is no append under way, whose pieces are known by the kernel's size.
    pub(super) async fn settle_under_lock(self: &Arc<Self>, user: u32, node: INodeNo) {
        self.stop_following_if_far(node);
        if !self.mappings.is_followed(node) {
            self.follow_if_blind(node).await;
        }
        while let Some(Some(end)) = self.inodes.size(node, |size| size.must_fall_to) {
            let _is_checked_later = self.lower_guarded(user, node, end).await;
            self.inodes.size(node, |size| size.note_fallen_to(end));
        }
    }

    /// How the size may have been wrong for a request that has just come.
    pub(crate) fn lag(&self, node: INodeNo) -> Option<Lag> {
        // After a pause, the kernel's requests can come before the lapse has been noticed.
        let is_overdue = !LEDGER.is_in_time();
        self.inodes.if_known(node, |inode| {
            if is_overdue && inode.lags_at_lapse() { Some(Lag::Any) } else { inode.size.lag() }
        })?
    }

    /// Before a refusal, so that the call succeeds when it is repeated.
    pub(super) async fn outlast_lag(&self, node: INodeNo) -> client::Result<()> {
        let wait = async {
            for pause in pauses().take_while(|_| self.lag(node).is_some()) {
                sleep(pause).await;
            }
            Ok(())
        };
        self.client.servers().in_time(wait).await
    }

    /// Makes the size true again in the background, and ends its lag once no call can be on its way with a wrong one.
    pub(crate) fn catch_up(self: Arc<Self>, node: INodeNo) {
        let Some(turn) = self.inodes.if_open(node, |open| open.catching_up.clone()) else { return };
        tokio::spawn(async move {
            let _turn = turn.lock().await;
            for pause in pauses() {
                let began = Instant::now();
                let Some((user, size)) = self.reach_end(node).await else { return };
                self.inodes.size(node, |kept| kept.must_fall_to = Some(size));
                match self.pass_lock(&Caller::on_account_of(user), node).await {
                    Err(DISPLACED) => return,
                    Ok(()) if self.is_within_file(node).await => {
                        self.inodes.size(node, |size| size.end_lag(began));
                        return;
                    }
                    _ => sleep(pause).await,
                }
            }
        });
    }

    /// Whether the kernel's size is no larger than the file's, or is meant to be far.
    async fn is_within_file(&self, node: INodeNo) -> bool {
        let most = self.inodes.size(node, |size| size.far().is_none().then(|| size.bounds.most())).flatten();
        let (Some(most), Ok(open)) = (most, self.opens.any_of(node, None)) else { return true };
        open.handle.measure().await.is_ok_and(|measure| most <= measure.size)
    }
}
