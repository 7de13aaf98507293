//! Calls at the file position. That stays in the kernel, where `dup`, `fork` and `exec` share it as they should.
//!
//! Those who share a position never miss or repeat bytes, because each move is one step, and none is provisional but a
//! failed write's. A write claims its range before it begins, and the mount holds the next write back until it is over. A read
//! cannot claim, because the file may end inside it: it moves past what it has read, if nobody else has moved first.
//!
//! A call that loses a race goes to the kernel, where it waits its turn and cannot lose again. A read must by then have left its
//! buffer as it was, so one that is too long to be kept in memory of ours goes to the kernel at once.

use std::io;
use std::os::fd::AsRawFd;

use protocol::guest::{Question, Right};

use crate::transfer::WITHHELD_MAX;
use crate::{Extent, Shortcut};

impl Shortcut<'_> {
    /// Reads or writes one stretch of the file, at `start` or else at the position. The offsets of `parts` count from there.
    /// Returns how many bytes it has moved, or `None` if the call is left to the kernel.
    ///
    /// # Safety
    /// As for [`Self::transfer`].
    pub unsafe fn transfer_from(&self, start: Option<u64>, parts: &[Extent]) -> Option<io::Result<usize>> {
        // SAFETY: no memory is involved.
        let position = || unsafe { libc::lseek(self.descriptor.fd.as_raw_fd(), 0, libc::SEEK_CUR) };
        let from = start.or_else(|| position().try_into().ok())?;
        let to = from.checked_add(parts.last()?.end()).filter(|&to| to <= layout::MAX_FILE_SIZE)?;
        let extents = Vec::from_iter(parts.iter().map(|part| Extent { offset: from + part.offset, ..*part }));
        // SAFETY: the caller's promise.
        let end = unsafe {
            match (start, self.right) {
                (Some(_), _) => self.transfer(&extents),
                (None, Right::Read) if to - from > WITHHELD_MAX as u64 => return None,
                (None, Right::Read) => self.read_and_move(from, to, &extents)?,
                (None, Right::Write) => self.move_and_write(from, to, &extents)?.map(|()| None),
            }
        };
        Some(end.map(|end| (end.unwrap_or(to) - from) as usize))
    }

    unsafe fn read_and_move(
        &self,
        from: u64,
        to: u64,
        extents: &[Extent],
    ) -> Option<io::Result<Option<u64>>> {
        // SAFETY: the caller's promise.
        unsafe {
            match self.fetch(extents) {
                Ok(found) if !self.descriptor.shift(Question::Propose, from, found.end.unwrap_or(to)) => None,
                found => Some(found.map(|found| found.deliver())),
            }
        }
    }

    /// A write that fails gives its range back, unless the position has been moved since.
    unsafe fn move_and_write(&self, from: u64, to: u64, extents: &[Extent]) -> Option<io::Result<()>> {
        let descriptor = &self.descriptor;
        if !descriptor.shift(Question::Claim, from, to) {
            return None;
        }
        // To start over through the kernel would fail a waiting write that the mount cannot restart.
        self.tether.outlast_refusals();
        // SAFETY: the caller's promise.
        let stored = unsafe { self.store(extents, true) };
        if stored.is_err() {
            descriptor.tell(&Question::Yield);
            descriptor.shift(Question::Propose, to, from);
        }
        descriptor.tell(&Question::Release);
        Some(stored.map(|()| self.note_growth(extents)))
    }
}
