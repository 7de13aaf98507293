//! Lets a file's reads pass the [read gate](super::read_gate) unasked while the kernel's size for it is true.
//!
//! The gate costs a small read twice as much as all the rest, and plain reads do not need it. It is there for calls that go by
//! the kernel's size. So once many of a file's reads have been held, the mount watches the file's end, makes that size true,
//! and *exempts* the file. It ends the exemption before another node's write or truncate returns, and the
//! [watchdog](crate::watchdog) does so for a daemon that cannot.
//!
//! A file with mapped pages is not exempt, because a splice would find those.

use std::collections::HashMap;
use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use client::{Cache, Cause, Watch};
use fuser::{Errno, INodeNo};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use protocol::watch::Kind;
use tokio::sync::watch;

use crate::caller::apart::{apart_with, finish};
use crate::caller::blocking_pool;
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::pages::fanotify;
use crate::nodes::file_of;

/// To hold this many reads costs about as much as to measure a wide file.
const READS_PER_TRY: u32 = 256;
/// An exemption keeps sessions going, so it is given up after this long in case the reader has finished.
const LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct Exemptions {
    files: Arc<Files>,
    /// The gate's descriptor. It stays unset if the kernel may not answer by itself under a lease.
    pub group: OnceLock<RawFd>,
    nodes: Mutex<HashMap<INodeNo, Candidate>>,
    /// Counts the times that exemptions have been ended. They all end together, because that needs no path and cannot block.
    endings: watch::Sender<u64>,
}

#[derive(Default)]
struct Candidate {
    held_reads: u32,
    /// Whether it is exempt, or about to be.
    is_exempt: bool,
}

/// Takes the notices for one exemption.
struct Ender {
    exemptions: Arc<Exemptions>,
    /// Held while the kernel is being told of the exemption.
    beginning: tokio::sync::Mutex<()>,
}

impl Cache for Ender {
    fn evict(self: Arc<Self>, _: std::ops::Range<u64>, _: Cause) -> BoxFuture<'static, ()> {
        self.exemptions.end_all();
        async move { drop(self.beginning.lock().await) }.boxed()
    }
}

impl Exemptions {
    pub(crate) fn new(files: Arc<Files>) -> Self {
        Self { files, group: OnceLock::new(), nodes: Mutex::default(), endings: watch::Sender::default() }
    }

    /// For a node that gets pages, or has been closed.
    pub(crate) fn end(&self, node: INodeNo) {
        if self.nodes.lock().remove(&node).is_some_and(|it| it.is_exempt) {
            self.end_all();
        }
    }

    fn end_all(&self) {
        self.endings.send_modify(|count| *count += 1);
        self.group.get().copied().into_iter().for_each(fanotify::end_exemptions);
    }

    /// For each read that the gate holds. Returns work to be run, if the node deserves an exemption.
    pub(crate) fn count_held_read(self: &Arc<Self>, node: INodeNo) -> Option<BoxFuture<'static, ()>> {
        let (&group, mut nodes) = (self.group.get()?, self.nodes.lock());
        let candidate = nodes.entry(node).or_default();
        candidate.held_reads = candidate.held_reads.saturating_add((!candidate.is_exempt).into());
        if candidate.held_reads < READS_PER_TRY || self.files.inodes.may_have_pages(node) {
            return None;
        }
        *candidate = Candidate { held_reads: 0, is_exempt: true };
        let (exemptions, endings) = (self.clone(), self.endings.subscribe());
        Some(Box::pin(async move {
            let ender = Arc::new(Ender { exemptions: exemptions.clone(), beginning: Default::default() });
            let watch = exemptions.files.client.servers().watcher().watch(
                file_of(node),
                Kind::ToldAfterwards,
                ender.clone(),
            );
            let _stays_gated = exemptions.exempt((group, node), (&watch, &ender), endings).await;
            ender.exemptions.end(node);
            drop(watch);
        }))
    }

    /// Returns when the exemption has ended, or is due to.
    async fn exempt(
        &self,
        (group, node): (RawFd, INodeNo),
        (watch, ender): (&Watch, &Ender),
        mut endings: watch::Receiver<u64>,
    ) -> Result<()> {
        let (open, raising) = (self.files.opens.any_of(node, None)?, self.files.raises.begin(node));
        // The survey would recall their claims, and a program that reads what it writes would lose its stream each time.
        if open.handle.has_streams() {
            return Ok(());
        }
        let caller = &Caller::on_account_of(open.user);
        let size = open.handle.size_under(watch).await?;
        // A reply that is on its way may have been measured before the watch began.
        self.files.connection.void_replies(node)?;
        if self.files.inodes.size(node, |kept| kept.may_be_below(size)) == Some(true) {
            self.files.raise_size(caller, node, size).await?;
        }
        drop((open, raising));

        let (beginning, alias) = (ender.beginning.lock().await, self.files.connection.alias(node));
        let has_ended = |endings: &watch::Receiver<u64>| endings.has_changed().unwrap_or(true);
        if !has_ended(&endings) {
            let exempt = move || alias.pinned(|path| fanotify::exempt(group, path));
            // It fails if the node has just been closed. A time limit would not stop it from taking effect later.
            let exempted =
                blocking_pool::require(caller.uid, Duration::MAX, move || finish(apart_with(group, exempt)?));
            exempted.await?.map_err(Errno::from)?;
        }
        if has_ended(&endings) {
            ender.exemptions.end_all();
        }
        drop(beginning);
        let _has_expired = tokio::time::timeout(LIFETIME, endings.changed()).await;
        Ok(())
    }
}
