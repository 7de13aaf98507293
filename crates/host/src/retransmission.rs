//! Shortens the time after which TCP sends a lost packet again.
//!
//! A connection carries one short fragment at a time. If its last packet is lost, no later packet reveals the loss, and the
//! kernel waits for its retransmission timeout, which is at least 200 ms by default. A write waits for 18 of 20 fragments, so at
//! 1% loss most writes would take that long. See `journal/lost-packets.md`.

#![allow(unsafe_code, reason = "rustix does not have TCP_RTO_MIN_US")]

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use libc::{c_int, socklen_t};

/// The socket option, from Linux 6.15.
const TCP_RTO_MIN_US: c_int = 45;
/// The least margin of the timeout over the measured round trip. The kernel rounds it up to whole timer ticks.
const TIMEOUT_MIN_MICROS: c_int = 5000;

/// A kernel that refuses the option only loses speed on a lossy network.
pub(crate) fn shorten_timeout(socket: &impl AsFd) {
    let (micros, len) = (TIMEOUT_MIN_MICROS, size_of::<c_int>() as socklen_t);
    // SAFETY: the kernel reads `len` bytes, which is the size of `micros`.
    let outcome = unsafe {
        libc::setsockopt(
            socket.as_fd().as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MIN_US,
            (&raw const micros).cast(),
            len,
        )
    };
    if outcome != 0 {
        tracing::trace!(error = %io::Error::last_os_error(), "cannot shorten TCP's retransmission timeout");
    }
}
