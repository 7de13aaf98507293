//! Keeps `stat` true while another thread on this node is in `truncate`, `ftruncate` or `fallocate`.
//!
//! During such a call the kernel gives every `stat` of that file the size that it keeps, and takes none from us. So each
//! resize first has the kernel take a fresh size, for the sake of a `stat` that is already under way, and fails if it
//! cannot. The mount hears of it in time, and with the inode's lock held: see [`super::rollbacks`]. A `stat` that comes
//! later is answered only when the kept size is true. That goes on until the lock is known to have passed on.
//!
//! A node's ranks wait in line for that lock, and each refresh asks every server of the file. So a rank makes none if an earlier
//! rank's began after its own call, and no program has been answered since. Every `stat` under way has then either found a size
//! that is older than the kernel's, or has yet to be answered.
//!
//! A rank that writes as soon as its truncate has returned usually gets the lock ahead of those that wait. Such a write leaves the
//! size near, because to lower a far one costs the next rank a refresh after all. It is also [answered early](crate::kernel::early_answers).

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::FutureExt;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::{Failure, Result};
use crate::kernel::files::Files;
use crate::kernel::leads::Lead;
use crate::kernel::notices::untold;
use crate::kernel::size::state::{Holder, KernelSize};
use crate::nodes::file_of;

/// How long a `stat` waits after a look or a refresh that has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(20);

impl Files {
    /// For the last request before a resize, which holds the inode's lock. The call had begun by `since`, if that is known.
    pub(crate) async fn prepare_resize(
        &self,
        caller: &Caller,
        node: INodeNo,
        since: Option<Instant>,
    ) -> Result<()> {
        self.turns.end(node);
        let is_fresh = |size: &mut KernelSize| {
            size.note_lock(Some(Holder::Resize));
            since.is_some() && size.refreshed > since.max(size.last_shown)
        };
        match self.inodes.size(node, is_fresh) {
            None => return Ok(()),
            Some(true) => {}
            Some(false) => self.refresh_before_resize(caller, node).await?,
        }
        match self.inodes.size(node, KernelSize::must_fall) {
            Some(true) => self.fall(caller.uid, node).await,
            _ => Ok(()),
        }
    }

    async fn refresh_before_resize(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        let began = Instant::now();
        let resized = self.reach(caller, node).await?;
        let refresh = move || resized.refresh_size();
        // The refresh is a call of the mount's own, with a whole deadline. This one may have used up its own in a queue.
        blocking_pool::require(caller.uid, client::shortened(self.deadline()), refresh).await?.map_err(
            |error| match error.raw_os_error() {
                Some(libc::ESTALE) => Failure(fuser::Errno::ESTALE),
                _ => untold("a file's size before a resize")(error),
            },
        )?;
        self.inodes.size(node, |size| size.refreshed = Some(began));
        Ok(())
    }

    /// Holds up a `stat` that has found this size, for as long as the kernel might give it an older one.
    pub(crate) async fn outlast_resize(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        size: u64,
    ) -> Result<()> {
        if !caller.is_ours() {
            self.inodes.size(node, |size| size.last_shown = Some(Instant::now()));
        }
        let is_resizing = || self.inodes.size(node, |size| size.is_resizing()) == Some(true);
        if !is_resizing() || !may_be_programs_stat(caller).await? {
            return Ok(());
        }
        self.settle_soon(caller.uid, node);
        let find = || async {
            if !is_resizing() {
                return Ok(None);
            }
            self.reach(caller, node).await.map(|lead| Some((lead.kept.size, lead)))
        };
        let measure =
            || async { Ok(self.client.as_user(caller.without_groups()).stat(file_of(node)).await?.size) };
        let wait = refresh_until_true(size, find, refresh, measure);
        self.client.servers().in_time(wait.boxed()).await.map_err(Failure::of_inode)
    }
}

/// Returns once the kernel keeps a size that is no older than `size`, or `find` shows that the resize is over.
/// `find` otherwise gives the kept size and a way to refresh it. The caller sets the deadline.
async fn refresh_until_true<Way, Found, Refreshed, Measured>(
    mut size: u64,
    find: impl Fn() -> Found,
    refresh: impl Fn(Way) -> Refreshed,
    measure: impl Fn() -> Measured,
) -> client::Result<()>
where
    Found: Future<Output = Result<Option<(u64, Way)>>>,
    Refreshed: Future<Output = bool>,
    Measured: Future<Output = client::Result<u64>>,
{
    let mut kept_before = None;
    loop {
        match find().await {
            Ok(None) => return Ok(()),
            Ok(Some((kept, way))) => {
                if let Some(before) = kept_before.replace(kept).filter(|_| kept != size) {
                    let has_risen = kept > size.max(before);
                    size = measure().await?;
                    // A file that keeps growing may never be measured twice at one size. But a rise alone is not enough, for
                    // it can be the late answer to a resize that another node has since undone.
                    if has_risen && kept <= size {
                        return Ok(());
                    }
                }
                if kept == size {
                    return Ok(());
                }
                if refresh(way).await {
                    continue;
                }
            }
            Err(_) => {}
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// The mount's own are the refreshes, which must not wait for each other.
pub(crate) async fn may_be_programs_stat(caller: &Caller) -> Result<bool> {
    if caller.is_ours() {
        return Ok(false);
    }
    Ok(Call::of(caller).await?.is_none_or(|call| call.is_stat()))
}

/// False if it could not be tried.
async fn refresh(resized: Lead) -> bool {
    let Some(outcome) = blocking_pool::run(resized.uid, JOB_TIMEOUT, move || resized.refresh_size()).await
    else {
        return false;
    };
    outcome.inspect_err(|error| tracing::debug!("cannot tell the kernel a file's size: {error}")).is_ok()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use fuser::Errno;

    use super::*;

    /// The kernel keeps 791 bytes of a file that has 800. Returns what it keeps when the `stat` is let through.
    async fn kept_after_failures(looks: u32, refreshes: u32) -> Option<u64> {
        let (kept, looks, refreshes) = (Cell::new(791), Cell::new(looks), Cell::new(refreshes));
        let fails = |left: &Cell<u32>| left.replace(left.get().saturating_sub(1)) > 0;
        let find = || ready(if fails(&looks) { Err(Errno::EIO.into()) } else { Ok(Some((kept.get(), ()))) });
        let refresh = |()| ready((!fails(&refreshes)).then(|| kept.set(800)).is_some());
        let wait = refresh_until_true(800, find, refresh, || ready(Ok(800)));
        tokio::time::timeout(10 * JOB_TIMEOUT, wait).await.ok()?.unwrap();
        Some(kept.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_look_or_refresh_lets_no_stat_through_to_an_old_size() {
        for (looks, refreshes) in [(0, 0), (0, 1), (1, 0), (3, 3)] {
            assert_eq!(kept_after_failures(looks, refreshes).await, Some(800));
        }
        assert_eq!(kept_after_failures(0, u32::MAX).await, None);
        assert_eq!(kept_after_failures(u32::MAX, 0).await, None);
    }

    /// The kernel takes these sizes one by one, and the file has those, of which the first was measured before the wait.
    async fn kept_when_let_through(kept: &[u64], sizes: &[u64]) -> u64 {
        let (looks, measures) = (Cell::new(0), Cell::new(1));
        let find = || ready(Ok(Some((kept[looks.replace(looks.get() + 1)], ()))));
        let measure = || ready(Ok(sizes[measures.replace(measures.get() + 1)]));
        refresh_until_true(sizes[0], find, |()| ready(true), measure).await.unwrap();
        kept[looks.get() - 1]
    }

    #[tokio::test]
    async fn a_rise_lets_a_stat_through_only_if_the_file_is_that_long() {
        assert_eq!(kept_when_let_through(&[5, 100, 100, 10], &[10; 3]).await, 10);
        assert_eq!(kept_when_let_through(&[5, 20], &[10, 30]).await, 20);
    }
}
