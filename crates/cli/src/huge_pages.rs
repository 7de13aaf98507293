//! Which of a daemon's memory lies in huge pages: its code, and of its heap only what [`crate::allocator`] asks for.

#![allow(unsafe_code, reason = "madvise")]

use std::io;
use std::ops::Range;

/// Linux 6.1. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

pub(crate) fn configure() {
    refuse_unasked_huge_pages();
    // A debug build has several times as much code, all of which would become resident.
    if !cfg!(debug_assertions)
        && let Err(error) = collapse_code()
    {
        tracing::debug!(%error, "the code stays in small pages");
    }
}

/// Some kernels back the whole heap with huge pages, which doubles a daemon's memory. To refuse those is also to
/// refuse the few that it asks for, so it does this only there.
fn refuse_unasked_huge_pages() {
    let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if setting.is_ok_and(|setting| setting.contains("[always]")) {
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// A daemon wakes for one message, and runs a little code from each of hundreds of pages. Huge pages spare it those misses in
/// the TLB, which are dearest in a virtual machine (journal/fragment-cost.md). All daemons of a machine share them.
fn collapse_code() -> io::Result<()> {
    let (maps, own) = (std::fs::read_to_string("/proc/self/maps")?, configure as fn() as usize);
    let code = maps
        .lines()
        .filter_map(addresses)
        .find(|range| range.contains(&own))
        .ok_or(io::ErrorKind::NotFound)?;
    // SAFETY: this changes how the range is mapped, and none of its contents.
    let status = unsafe { libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn addresses(mapping: &str) -> Option<Range<usize>> {
    let (start, end) = mapping.split_once(' ')?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
