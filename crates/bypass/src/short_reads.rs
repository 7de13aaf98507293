//! Leaves short reads to the mount, which can fetch ahead of them and keep what it has fetched.
//!
//! A guest has no leases, and so no read-ahead: each of its calls waits for a lookup of its own, and its first calls also dial
//! every server. In calls of 64 KiB it reads at a tenth of the mount's rate, and in calls of 1 MiB at half. But one mount cannot
//! fetch large blocks ahead for dozens of ranks, so for calls of that size it is asked. See `journal/strided-reads.md`.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use protocol::guest::DIRECT_READS_VARIABLE;

use crate::descriptor::mount_reads_ahead;

/// A call of this length is as long as a block of read-ahead, and saves more by going around the kernel.
const CALL_MAX: u64 = 4 << 20;
/// A shorter call is faster through the mount however many ranks read.
const LARGE_CALL: u64 = 1 << 20;

/// See [`DIRECT_READS_VARIABLE`].
static ARE_DIRECT: AtomicBool = AtomicBool::new(false);

/// `getenv` may not be called from a signal handler, as `read` may. So this runs as the library loads.
#[used]
#[unsafe(link_section = ".init_array")]
static PREPARE: extern "C" fn() = {
    extern "C" fn prepare() {
        // SAFETY: the name is a C string.
        ARE_DIRECT.store(!unsafe { libc::getenv(DIRECT_READS_VARIABLE.as_ptr()) }.is_null(), Relaxed);
    }
    prepare
};

/// Whether a read of one range of this length should go through the kernel.
pub fn is_left_to_mount(file: BorrowedFd, len: u64) -> bool {
    !ARE_DIRECT.load(Relaxed) && (len < LARGE_CALL || len < CALL_MAX && mount_reads_ahead(file))
}
