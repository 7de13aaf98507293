//! One call around the kernel, as its deputy makes it. Where the servers or the mount object, it ends through the kernel.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;

use protocol::guest::{Right, Transfer};
use protocol::mounts::Transfers;
use protocol::revocation::GrantId;
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use crate::deputy::Caller;
use crate::descriptor::Descriptor;
use crate::mount_liveness::Tether;
use crate::mount_session::Visit;
use crate::process::Process;
use crate::transfer::{Found, Plan};
use crate::{Extent, write_durably};

/// Leave to make one call on an open file without the kernel.
pub struct Shortcut<'a> {
    pub(crate) descriptor: Descriptor<'a>,
    pub(crate) right: Right,
    caller: &'a Caller,
    visit: Arc<Visit>,
    /// Whether its capability is good beyond the file's first group.
    width: layout::Width,
    pub(crate) tether: Arc<Tether>,
}

impl<'a> Shortcut<'a> {
    /// `None` unless `fd` is the open file that has this grant, and the mount allows the call.
    pub(crate) fn new(
        process: &'static Process,
        caller: &'a Caller,
        fd: BorrowedFd<'a>,
        call: Transfer,
        grant: GrantId,
    ) -> Option<Self> {
        let descriptor = Descriptor::recognize(fd)?;
        let asked = clock_gettime(ClockId::Boottime).try_into().ok()?;
        let pass = descriptor.begin(call).filter(|pass| pass.capability.terms.grant == grant)?;
        let width = pass.capability.terms.width;
        let visit = process.visit(&descriptor, pass)?;
        let tether = Arc::new(Tether::new(visit.annex.host(), asked));
        Some(Self { descriptor, right: call.right, caller, visit, width, tether })
    }

    /// A copy of another of the program's descriptors, which this thread can use. Check what it leads to.
    pub fn copy_descriptor(&self, number: RawFd) -> Option<OwnedFd> {
        self.caller.copy_descriptor(number)
    }

    /// For a call that is made of many transfers. Returns whether it should make another.
    pub fn may_go_on(&self) -> bool {
        self.tend();
        self.tether.is_slack() == Ok(true)
    }

    /// Reads or writes the extents, all at once. Returns where the file ends, if that cut any of them short.
    ///
    /// # Safety
    /// Each extent's memory must be there to be read, or for a read to be written, until this returns.
    pub unsafe fn transfer(&self, extents: &[Extent]) -> io::Result<Option<u64>> {
        // SAFETY: the caller's promise.
        unsafe {
            if self.right == Right::Read {
                return Ok(self.fetch(extents)?.deliver());
            }
            self.store(extents, false)?;
        }
        self.note_growth(extents);
        Ok(None)
    }

    /// # Safety
    /// As for [`Self::transfer`].
    pub(crate) unsafe fn fetch(&self, extents: &[Extent]) -> io::Result<Found> {
        // SAFETY: the caller's promise.
        unsafe {
            self.go_direct(extents)?
                .map_or_else(|| self.descriptor.read_through_kernel(extents).map(Found::until), Ok)
        }
    }

    /// Writes the extents. If that must go through the kernel after all, a write that `is_at_position` first yields its claim.
    ///
    /// # Safety
    /// As for [`Self::transfer`].
    pub(crate) unsafe fn store(&self, extents: &[Extent], is_at_position: bool) -> io::Result<()> {
        let Self { descriptor, caller, visit, width, .. } = self;
        let store = || {
            let end = end_of(extents);
            let is_wide_enough =
                visit.file.layout().width_for(end) <= *width || visit.widen(descriptor, caller, end)?;
            // SAFETY: the caller's promise.
            if is_wide_enough && unsafe { self.go_direct(extents) }?.is_some() {
                return Ok(());
            }
            if is_at_position {
                descriptor.tell(&protocol::guest::Question::Yield);
            }
            // SAFETY: the caller's promise.
            extents.iter().try_for_each(|&extent| unsafe { write_durably(descriptor.fd, extent) })
        };
        store().inspect_err(|error| {
            for extent in extents {
                descriptor.note_failure(extent, error, is_at_position && extent.len > 0);
            }
        })
    }

    /// Call it after a write.
    pub(crate) fn note_growth(&self, extents: &[Extent]) {
        if end_of(extents) > self.descriptor.cached_size() {
            self.descriptor.note_growth(end_of(extents) - 1);
        }
    }

    /// `None` if only the mount can decide the call. For example, the servers find a capability expired or a version far ahead
    /// of their clocks, the metadata has been restored, or the account is full and some bytes may be overwrites.
    unsafe fn go_direct(&self, extents: &[Extent]) -> io::Result<Option<Found>> {
        let Self { descriptor, right, visit, tether, .. } = self;
        let Some(plan) = Plan::new(visit, tether, *right, extents) else { return Ok(None) };
        // The annex returns only when the last task that has these addresses is gone.
        match visit.annex.run(|errand| plan.carry_out(errand), || self.tend())? {
            Ok(found) => {
                visit.tally.add(Transfers::new(*right, 1, 0));
                descriptor.report(&visit.tally);
                descriptor.note_exposed(&found.exposed)?;
                Ok(Some(found))
            }
            Err(_) if self.caller.is_end_due() => Err(Errno::INTR.into()),
            Err(error) if matches!(error.raw_os_error(), Some(libc::EACCES | libc::EDQUOT)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn tend(&self) {
        match self.caller.is_end_due() {
            true => self.tether.cut(Errno::INTR),
            false => self.visit.tend(&self.descriptor, self.right, &self.tether),
        }
    }
}

fn end_of(extents: &[Extent]) -> u64 {
    extents.iter().filter(|extent| extent.len > 0).map(Extent::end).max().unwrap_or(0)
}
