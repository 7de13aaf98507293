//! A list of ranges: all at once by the shortcut, or else one by one through the kernel.

use std::ffi::c_void;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::{io, slice};

use bypass::{Extent, HeldSignals, Right, Transfer};
use rustix::io::Errno;

/// `struct stripeline_range`.
#[repr(C)]
pub struct Range {
    extent: Extent,
    done: usize,
}

impl Range {
    pub(crate) fn new(offset: u64, buffer: *mut c_void, len: usize) -> Self {
        Self { extent: Extent { offset, base: buffer.cast(), len }, done: 0 }
    }
}

/// Returns the bytes that were moved. It must run inside [`bypass::deferring_handlers`], which unblocks the signals.
///
/// # Safety
/// Each range's buffer must be there to be read, or for a read to be written.
pub(crate) unsafe fn transfer(
    file: &File,
    (right, may_return_early): (Right, bool),
    ranges: &mut [Range],
) -> io::Result<isize> {
    let extents = Vec::from_iter(ranges.iter().map(|range| range.extent));
    check(&extents)?;
    let signals = HeldSignals::hold();
    let bytes = extents.iter().map(|extent| extent.len as u64).sum();
    let call = Transfer { right, bytes, is_at_position: false, may_return_early };
    // SAFETY: the caller's promise.
    let go_direct = |shortcut: &bypass::Shortcut| Some(unsafe { shortcut.transfer(&extents) });
    let direct = match extents[..] {
        [_] if right == Right::Read && bypass::is_left_to_mount(file.as_fd(), bytes) => None,
        _ => bypass::delegate(file.as_fd(), call, &signals, go_direct),
    };
    if let Some(end) = direct.transpose()? {
        ranges.iter_mut().for_each(|range| range.done = range.extent.len_before(end));
    } else {
        signals.release();
        for range in ranges.iter_mut() {
            // SAFETY: the caller's promise.
            range.done = unsafe { through_kernel(file, call, range.extent) }?;
        }
    }
    Ok(ranges.iter().map(|range| range.done as isize).sum())
}

fn check(extents: &[Extent]) -> io::Result<()> {
    if extents.iter().any(|extent| extent.len > 0 && extent.base.is_null()) {
        return Err(Errno::FAULT.into());
    }
    let total = extents.iter().try_fold(0isize, |sum, extent| sum.checked_add_unsigned(extent.len));
    total.map(drop).ok_or(Errno::INVAL.into())
}

unsafe fn through_kernel(
    file: &File,
    call: Transfer,
    extent @ Extent { offset, base, len }: Extent,
) -> io::Result<usize> {
    // SAFETY: the caller's promise.
    unsafe {
        match call.right {
            _ if len == 0 => Ok(0),
            Right::Read => read_fully(file, slice::from_raw_parts_mut(base, len), offset),
            Right::Write if call.may_return_early => {
                file.write_all_at(slice::from_raw_parts(base, len), offset).map(|()| len)
            }
            Right::Write => bypass::write_durably(file.as_fd(), extent).map(|()| len),
        }
    }
}

fn read_fully(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    let mut done = 0;
    while done < buffer.len() {
        match file.read_at(&mut buffer[done..], offset + done as u64) {
            Ok(0) => break,
            Ok(read) => done += read,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(done)
}
