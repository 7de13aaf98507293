//! Bounds the mapped pages that are dirty or being written back.
//!
//! The kernel slows down whoever dirties more than the mount's share of memory, which grows with the machine. Each page
//! can become a request, and the kernel has at most 65,535 under way. A last close would wait behind any more.

use std::{fs, io};

use rustix::fs::{Dev, major, minor};

/// Half as many pages of 4 KiB, because the kernel lets each thread go a little beyond the limit.
const DIRTY_MAX: u64 = 128 << 20;

/// The setting is this mount's alone, and ends with it. It takes root.
pub(crate) fn lower(device: Dev, is_on_device: bool) {
    let suffix = if is_on_device { "-fuseblk" } else { "" };
    let setting = format!("/sys/class/bdi/{}:{}{suffix}/max_bytes", major(device), minor(device));
    let lower = || {
        let limit: u64 = fs::read_to_string(&setting)?.trim().parse().map_err(io::Error::other)?;
        if limit > DIRTY_MAX { fs::write(&setting, DIRTY_MAX.to_string()) } else { Ok(()) }
    };
    if let Err(error) = lower() {
        tracing::warn!("cannot lower {setting}, so many stuck mapped pages may delay last closes: {error}");
    }
}
