//! The kernel's limit on the size of one request.
//!
//! By default a request spans at most 256 pages. A call of 1 MiB from a buffer that is off a page boundary,
//! as `malloc`'s are, spans 257. The kernel then sends it as two requests, one after the other, and the few
//! bytes of the second cost a whole round trip and a record of their own.
//!
//! Since Linux 6.13 root can raise the limit. A mount keeps the value that it was born with, so the setting
//! is put back as soon as ours exists.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

const SETTING: &str = "/proc/sys/fs/fuse/max_pages_limit";
const USUAL_PAGES: usize = 256;

/// The largest read or write that the mount takes as one request: 8 MiB, at any alignment.
pub(crate) fn max_request() -> usize {
    (8 << 20) + rustix::param::page_size()
}

/// A request with fewer bytes than this is the last of its call. Each of a full request's pages gives it one byte at least.
/// With large pages, the mount itself asks for fewer than the kernel allows.
pub(crate) fn least_full_request() -> usize {
    (full_request() / rustix::param::page_size()).min(USUAL_PAGES)
}

/// The most bytes in one request, for a mount that is made now.
pub(crate) fn full_request() -> usize {
    let setting = std::fs::read_to_string(SETTING).ok().and_then(|text| text.trim().parse().ok());
    (setting.unwrap_or(USUAL_PAGES) * rustix::param::page_size()).min(max_request())
}

/// Puts the limit back when it is dropped.
pub(crate) struct RaisedLimit {
    /// Keeps two mounts that start together from taking each other's value for the original.
    _lock: File,
    original: usize,
}

impl RaisedLimit {
    /// Raises the limit, if it is too low and this process may.
    pub(crate) fn try_raise() -> Option<Self> {
        Self::raise().unwrap_or_else(|error| {
            tracing::info!("calls of 1 MiB may be cut in two, for {SETTING} cannot be raised: {error}");
            None
        })
    }

    fn raise() -> io::Result<Option<Self>> {
        let wanted = max_request() / rustix::param::page_size();
        let mut lock = File::open(SETTING)?;
        if !wait_for_lock(&lock) {
            return Err(io::Error::other("another process keeps it locked"));
        }
        let mut text = String::new();
        lock.read_to_string(&mut text)?;
        let original = text.trim().parse().map_err(io::Error::other)?;
        if original >= wanted {
            return Ok(None);
        }
        set(wanted)?;
        Ok(Some(Self { _lock: lock, original }))
    }
}

impl Drop for RaisedLimit {
    fn drop(&mut self) {
        if let Err(error) = set(self.original) {
            tracing::warn!("cannot put {SETTING} back to {}: {error}", self.original);
        }
    }
}

/// Any user can hold this lock, so it is not waited for without end.
fn wait_for_lock(file: &File) -> bool {
    (0..500).any(|_| file.try_lock().inspect_err(|_| std::thread::sleep(Duration::from_millis(10))).is_ok())
}

fn set(pages: usize) -> io::Result<()> {
    std::fs::write(SETTING, pages.to_string())
}
