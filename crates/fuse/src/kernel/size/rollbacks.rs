//! Tells an `ftruncate` from the truncate with which the kernel undoes a failed asynchronous write.
//!
//! That *rollback* cuts the file to the size that the kernel keeps, and so erases what other nodes have written since.
//! The two requests are alike to the bit, and the write may have failed before the mount heard of it. So a truncate
//! through a descriptor is refused unless the kernel has *announced* it. Before each truncate that a program asks for, the
//! kernel probes the file for capabilities, and the mount claims that there are some. The kernel then takes the inode's
//! lock, asks for their removal, and sends the change while it still holds that lock.
//!
//! An announcement is proof if the mount sees that one thread has sent the probe, the removal and the change in a row, and
//! that the removal was not the program's own: `/proc` shows another call, or a thread that has no right to make that one.
//!
//! Otherwise an announcement may be left over from a caller that was killed, or from a `removexattr`. But a
//! rollback names the size that the kernel keeps. So at the announcement the mount has the kernel take a fresh size, and
//! it notes every size that it gives the kernel from then on. A truncate to any other size is a program's. A truncate to
//! one of those changes nothing. That is right for a program's too, because the file had that size during its call.
//! Whatever has moved the size since then counts as later, so it must not be a change that was over before the call. The mount
//! therefore waits for the changes that are under way before it measures. A mount that cannot trace everyone has the kernel
//! send an `O_TRUNC` open's truncate apart, for otherwise the kernel would set its size unasked.

use std::path::Path;
use std::sync::Weak;
use std::time::Instant;

use client::Movers;
use fuser::{Errno, INodeNo};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::descriptors::Kept;
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::{Call, can_trace_everyone, is_our_proc};
use crate::caller::thread::field;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::inodes::{Announced, Inodes};
use crate::kernel::leads::own_stat;
use crate::nodes::file_of;

pub(crate) const CAPABILITIES: &[u8] = b"security.capability";

/// Who has asked for a truncate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    Program,
    /// It may be a rollback, so it must not change the size.
    Either(Movers),
}

impl Announced {
    fn origin_of(&self, size: u64) -> Option<Origin> {
        match self.measured.contains(&size) {
            _ if !self.is_ready => None,
            true => Some(Origin::Either(self.movers)),
            false => (!self.others.contains(&size)).then_some(Origin::Program),
        }
    }
}

impl Inodes {
    fn begin_announcement(&self, node: INodeNo, movers: Movers) {
        let (measured, others) = Default::default();
        let announced = Announced { began: Instant::now(), movers, is_ready: false, measured, others };
        self.if_open(node, |open| open.announced = Some(announced));
    }

    /// For just before the kernel takes a fresh size. Only the raises that are still on their way can outlast that.
    fn review_raises(&self, node: INodeNo) {
        self.if_known(node, |inode| {
            if let Some(announced) = inode.open.as_mut().and_then(|open| open.announced.as_mut()) {
                announced.others = inode.raises.iter().filter_map(Weak::upgrade).map(|size| *size).collect();
            }
        });
    }
}

impl Files {
    /// The kernel asks only for the length. A program that is told one comes back with `room`, and finds nothing.
    pub(crate) async fn probe_capabilities(
        &self,
        caller: &Caller,
        node: INodeNo,
        room: u32,
    ) -> Result<Vec<u8>> {
        if matches!(caller.previous, Some((Step::OpenedTruncated, _))) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        // The kernel ignores an error here, so a look that fails counts as one that is not allowed.
        let call = Call::of(caller).await.ok().flatten();
        let is_file = self.inodes.size(node, |_| ()).is_some();
        match call.map(|call| call.number) {
            // This one probes under the inode's lock.
            Some(libc::SYS_fallocate) => self.prepare_resize(caller, node, None).await?,
            Some(
                libc::SYS_copy_file_range | libc::SYS_getxattr | libc::SYS_lgetxattr | libc::SYS_fgetxattr,
            ) => {}
            // Any call can truncate an open file: through `io_uring`, or by dumping core.
            Some(number) if number != libc::SYS_truncate && !self.inodes.is_open(node) => {}
            _ if !is_file => {}
            _ if room == 0 => {
                let first =
                    caller.previous.filter(|(step, _)| matches!(step, Step::Probed(it, _) if *it == node));
                if call.is_some_and(|call| call.number == libc::SYS_ftruncate || call.is_open()) {
                    self.inodes.size(node, |size| size.note_resize_probe(first.is_some()));
                }
                self.trails.leave(caller, Step::Probed(node, first.map(|(_, when)| when)));
                return Ok(vec![0]);
            }
            _ => return Err(Errno::ENODATA.into()),
        }
        Err(Errno::EOPNOTSUPP.into())
    }

    /// If this fails, so does the change that follows.
    pub(crate) async fn note_removal_of_capabilities(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        self.inodes.withdraw_announcement(node);
        let probed = match caller.previous {
            Some((Step::Probed(probed, begun), _))
                if probed == node && is_removal_by_kernel(caller).await =>
            {
                Some(begun)
            }
            _ => None,
        };
        self.prepare_resize(caller, node, probed.flatten()).await?;
        if let Some(begun) = probed {
            self.trails.leave(caller, Step::Announced(node, begun));
        } else if !can_trace_everyone() && self.inodes.is_open(node) {
            let _already_logged = self.announce_by_size(caller, node).await;
        }
        self.announce_truncate(node).await
    }

    async fn announce_by_size(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        // A change that is over must not be taken for one that came after the truncate.
        let movers = self.client.outlast_changes(file_of(node)).await?;
        self.inodes.begin_announcement(node, movers);
        let refresh = async {
            self.raises.outlast(node).await;
            self.inodes.review_raises(node);
            loop {
                let stat = |path: &Path| own_stat(|| path.metadata()).and_then(|_| Kept::at(path));
                let kept = self.through_alias(caller, node, stat).await?.size;
                let check = |announced: &mut Announced| {
                    announced.is_ready = announced.measured.contains(&kept);
                    announced.is_ready
                };
                if self.inodes.announcement(node, check) != Some(false) {
                    return Ok(());
                }
            }
        };
        self.client.servers().in_time(async { Ok(refresh.await) }).await?
    }

    /// Fails if a truncate through a descriptor is a rollback, or if that cannot be told and would matter.
    pub(crate) async fn origin_of_truncate(
        &self,
        caller: &Caller,
        node: INodeNo,
        size: u64,
        announced: Option<Announced>,
    ) -> Result<Origin> {
        let origin = match (Call::of(caller).await?, caller.previous) {
            (Some(call), _) if call.number == libc::SYS_io_submit => None,
            (_, Some((Step::Announced(changed, _), _))) if changed == node => Some(Origin::Program),
            _ => announced.and_then(|announced| announced.origin_of(size)),
        };
        origin.ok_or_else(|| {
            tracing::warn!("refused a truncate, because it may be the kernel's own after a failed write");
            Errno::EIO.into()
        })
    }
}

/// False unless it is sure that the caller has not asked for the removal itself.
async fn is_removal_by_kernel(caller: &Caller) -> bool {
    const CAP_SETFCAP: u64 = 1 << 31;
    let (Some(thread), Ok(call)) = (caller.thread, Call::of(caller).await) else { return false };
    if call.is_some() || can_trace_everyone() {
        return !call.is_some_and(|call| call.is_removal_of_xattr());
    }
    // Anybody may read these, whatever Yama says, and a thread that sleeps cannot change its own.
    let effective = move || {
        let status = thread.status().ok().filter(|_| is_our_proc())?;
        u64::from_str_radix(field(&status, "CapEff:")?, 16).ok()
    };
    let effective = blocking_pool::run(caller.uid, JOB_TIMEOUT, effective).await.flatten();
    effective.is_some_and(|capabilities| capabilities & CAP_SETFCAP == 0)
}
