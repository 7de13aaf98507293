//! Writes to a real file from several buffers at once.

#![allow(
    unsafe_code,
    reason = "std has no stable pwritev, and a preloaded stand-in for the disk would not see rustix's"
)]

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::{BLOCK, SECTOR};

pub(crate) fn write_all(file: &File, mut offset: u64, parts: &[IoSlice<'_>]) -> io::Result<()> {
    let mut parts = &mut parts.to_vec()[..];
    IoSlice::advance_slices(&mut parts, 0);
    while !parts.is_empty() {
        let count = parts.len().min(libc::UIO_MAXIOV as usize);
        // SAFETY: an `IoSlice` is laid out as an `iovec`, and `parts` has at least `count` of them.
        let written =
            unsafe { libc::pwritev(file.as_raw_fd(), parts.as_ptr().cast(), count as _, offset as _) };
        match usize::try_from(written).map_err(|_| io::Error::last_os_error()) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => {
                offset += written as u64;
                IoSlice::advance_slices(&mut parts, written);
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// What direct I/O on this file needs. Linux reports that since 6.1, for most file systems. A whole block suits every disk
/// that we accept.
pub(crate) fn direct_alignment(file: &File) -> usize {
    let reported = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
        .map_or(0, |it| it.stx_dio_offset_align.max(it.stx_dio_mem_align) as usize);
    if reported == 0 { BLOCK } else { reported.clamp(SECTOR, BLOCK) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, Host};

    #[tokio::test]
    async fn more_parts_than_one_call_takes_are_written_in_order() {
        const PARTS: usize = 2 * libc::UIO_MAXIOV as usize + 8;
        let scratch = tempfile::tempdir().unwrap();
        let file = Host::real().open_disk(scratch.path()).unwrap().open("file", Access::Direct).unwrap();
        let mut memory = memmap2::MmapMut::map_anon(PARTS * file.alignment()).unwrap();
        memory.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
        let backwards = Vec::from_iter(memory.chunks(file.alignment()).rev());

        let parts = Vec::from_iter(backwards.iter().map(|part| IoSlice::new(part)));
        file.write_gathered(BLOCK as u64, &parts).unwrap();
        assert!(std::fs::read(scratch.path().join("file")).unwrap()[BLOCK..] == backwards.concat());
    }
}
