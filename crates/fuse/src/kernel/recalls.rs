//! Passes the service's recalls on to the kernel.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;

use client::namespace::{Recall, Subject};
use fuser::OpenFlags;
use protocol::{FileId, users};

use crate::caller::blocking_pool;
use crate::caller::descriptors::run_apart;
use crate::caller::last_request::{Caller, Thread};
use crate::kernel::inodes::node_of;
use crate::volume::Volume;

/// The flags of an open that breaks a file's leases, and does not wait for their holders.
const BREAKING: i32 = libc::O_WRONLY | libc::O_NONBLOCK;

/// Such an open reaches the mount only if the leases have gone meanwhile. It must not count as a writer.
pub(crate) fn is_lease_break(caller: &Caller, flags: OpenFlags) -> bool {
    flags.0 & BREAKING == BREAKING && caller.thread.is_some_and(Thread::is_ours)
}

impl Volume {
    pub(crate) async fn act_on(&self, recall: Recall) {
        match recall.subject {
            Subject::Place(directory) => self.follow_recall(directory, recall).await,
            Subject::Mode(file) => {
                self.client.describe_patiently(file).await.iter().for_each(|it| self.observe(it))
            }
            Subject::Unwritten(file) if self.inodes.is_open(node_of(file)) => self.break_leases(file).await,
            Subject::Unwritten(_) => {}
        }
    }

    /// The kernel grants `F_SETLEASE` by itself, and shows it only in `/proc/locks`.
    async fn break_leases(&self, file: FileId) {
        let (alias, number) = (self.alias(node_of(file)), format!(":{} ", file.0));
        let break_any = move || {
            if !fs::read_to_string("/proc/locks")?
                .lines()
                .any(|it| it.contains("LEASE") && it.contains(&number))
            {
                return Ok(());
            }
            run_apart(move || {
                alias.pinned(|path| File::options().write(true).custom_flags(BREAKING).open(path).map(drop))
            })
        };
        if let Some(Err(error)) = blocking_pool::notify(users::ROOT, break_any).await
            && error.kind() != std::io::ErrorKind::WouldBlock
        {
            tracing::warn!(%file, "cannot break the leases on a file that another node writes: {error}");
        }
    }
}
