//! Keeps few bytes in flight on a connection that loses packets.
//!
//! When many clients write to one server, the queue of its link overflows. That wastes none of the link, but
//! an unlucky connection then stalls for seconds, and a write waits for it. So such a connection is given a
//! send buffer of a few packets more than its path holds. The sum of those does not grow with the work that
//! waits, which stays in this process, where it can still be reordered or withdrawn.
//!
//! A connection that has lost nothing lately, or is fast or long, has the buffer that the kernel chooses. A packet that was
//! sent again and then arrived twice was not lost. Busy machines answer late, and so cause many of those.

#![allow(unsafe_code, reason = "rustix has neither TCP_INFO nor SO_BUF_LOCK")]

use std::cmp::Ordering;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use tokio::io::AsyncWrite;
use tokio::net::TcpStream;

use crate::socket::Socket;

/// How often a connection that is being written to is looked at.
const REVIEW: Duration = Duration::from_millis(100);
/// One that has no window and is written to slowly is looked at only this often, or after so many bytes. Otherwise a client
/// of many servers would make a system call more for nearly every message.
const QUIET_REVIEW: Duration = Duration::from_secs(1);
const QUIET_REVIEW_BYTES: usize = 512 << 10;
/// How long a loss is remembered.
const MEMORY: Duration = Duration::from_secs(60);
/// A round trip is taken to last this much longer than twice the shortest, for busy machines answer late.
const SLACK: Duration = Duration::from_millis(2);
/// What each connection may add to the queue, if that is enough packets not to wait for a delayed
/// acknowledgement.
const SPARE: usize = 24 << 10;
const LEAST_PACKETS: usize = 3;
/// On a longer path, a review sees too few round trips to tell the rate.
const LONGEST_TRIP: Duration = Duration::from_millis(10);
/// A connection that needs more than this is left to the kernel, which may grant no more on request.
const WIDEST: usize = 256 << 10;
/// The most that the kernel would choose by default. It lowers this to twice `net.core.wmem_max`.
const UNTUNED: usize = 4 << 20;

/// The sending half of a socket.
pub(crate) struct Windowed {
    socket: Socket,
    reviewed: Instant,
    offered_since_review: usize,
    window: Window,
    /// The size that the kernel had chosen, while ours is in force.
    displaced: Option<usize>,
}

/// What the kernel has seen of a connection since it began.
#[derive(Clone, Copy, Default)]
struct Totals {
    delivered: u64,
    /// The time for which some byte was undelivered.
    busy: Duration,
    /// The packets that were sent again and have been acknowledged, and how many the receiver has reported as duplicates.
    resent: u32,
    duplicates: u32,
    shortest_trip: Duration,
    packet: usize,
}

#[derive(Default)]
struct Window {
    seen: Totals,
    /// When a loss was last seen, and the time before that.
    lost: Option<Instant>,
    lost_before: Option<Instant>,
}

impl Window {
    /// How many bytes to keep in flight from now on, if they need a limit.
    fn review(&mut self, totals: Totals, now: Instant) -> Option<usize> {
        let before = std::mem::replace(&mut self.seen, totals);
        let losses = |it: Totals| it.resent.saturating_sub(it.duplicates);
        match losses(totals).cmp(&losses(before)) {
            Ordering::Greater => self.lost_before = self.lost.replace(now),
            // The report of a duplicate can come after the review that saw the acknowledgement.
            Ordering::Less => self.lost = self.lost_before,
            Ordering::Equal => {}
        }
        self.lost.filter(|&lost| now < lost + MEMORY && totals.shortest_trip <= LONGEST_TRIP)?;
        // A short burst may pass a slow link at any speed.
        let busy = totals.busy.saturating_sub(before.busy).max(REVIEW);
        let trips = busy.div_duration_f64(totals.shortest_trip * 2 + SLACK);
        let on_path = totals.delivered.saturating_sub(before.delivered) as f64 / trips;
        Some(on_path as usize + SPARE.max(LEAST_PACKETS * totals.packet)).filter(|&bytes| bytes <= WIDEST)
    }
}

impl Windowed {
    pub(crate) fn new(socket: Socket) -> Self {
        Self {
            socket,
            reviewed: Instant::now(),
            offered_since_review: 0,
            window: Window::default(),
            displaced: None,
        }
    }

    /// The socket, with its buffer up to date. Any size is correct, so a kernel that refuses is no matter.
    fn reviewed(&mut self, offered: usize) -> Pin<&mut Socket> {
        let now = Instant::now();
        self.offered_since_review += offered;
        let is_quiet = self.displaced.is_none() && self.offered_since_review < QUIET_REVIEW_BYTES;
        if now >= self.reviewed + if is_quiet { QUIET_REVIEW } else { REVIEW } {
            (self.reviewed, self.offered_since_review) = (now, 0);
            if let Err(error) = self.resize(now) {
                tracing::debug!(%error, "cannot resize a connection's send buffer");
            }
        }
        Pin::new(&mut self.socket)
    }

    fn resize(&mut self, now: Instant) -> io::Result<()> {
        let socket = &*self.socket.here()?;
        match (self.window.review(totals(socket)?, now), self.displaced) {
            (Some(bytes), Some(_)) => set_buffer(socket, bytes),
            (Some(bytes), None) => {
                self.displaced = Some(sockopt::socket_send_buffer_size(socket)?);
                set_buffer(socket, bytes)
            }
            (None, Some(bytes)) => {
                self.displaced = None;
                // Before Linux 5.15 the kernel cannot take the buffer back, so it gets the largest that is allowed.
                set_buffer(socket, bytes)
                    .and_then(|()| let_kernel_tune(socket))
                    .or_else(|_| set_buffer(socket, UNTUNED))
            }
            (None, None) => Ok(()),
        }
    }
}

impl Drop for Windowed {
    fn drop(&mut self) {
        self.socket.end_writing();
    }
}

impl AsyncWrite for Windowed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.reviewed(bytes.len()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.reviewed(parts.iter().map(|part| part.len()).sum()).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The kernel doubles what it is asked for.
fn set_buffer(socket: &TcpStream, bytes: usize) -> io::Result<()> {
    Ok(sockopt::set_socket_send_buffer_size(socket, bytes / 2)?)
}

fn let_kernel_tune(socket: &TcpStream) -> io::Result<()> {
    let (locks, len): (libc::c_int, _) = (0, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes, which is the size of `locks`.
    outcome(unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_BUF_LOCK,
            (&raw const locks).cast(),
            len,
        )
    })
}

fn totals(socket: &TcpStream) -> io::Result<Totals> {
    // SAFETY: it is all integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `len` bytes, which is the size of `info`.
    outcome(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut len,
        )
    })?;
    Ok(Totals {
        delivered: info.tcpi_bytes_acked,
        busy: Duration::from_micros(info.tcpi_busy_time),
        resent: info.tcpi_total_retrans.saturating_sub(info.tcpi_retrans),
        duplicates: info.tcpi_dsack_dups,
        shortest_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
        packet: info.tcpi_snd_mss as usize,
    })
}

fn outcome(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET: usize = 1500;

    /// The windows of a connection whose link takes `rate` bytes a second, and which loses a packet once.
    fn windows(rate: f64, trip: Duration) -> impl Iterator<Item = Option<usize>> {
        let (mut window, start) = (Window::default(), Instant::now());
        let mut totals = Totals { shortest_trip: trip, packet: PACKET, ..Totals::default() };
        let mut limit = Some(PACKET);
        (1..).map(move |review| {
            let allowed = limit.map_or(rate, |bytes| rate.min(bytes as f64 / trip.as_secs_f64()));
            totals.delivered += (allowed * REVIEW.as_secs_f64()) as u64;
            (totals.busy, totals.resent) = (REVIEW * review, 1);
            limit = window.review(totals, start + totals.busy);
            limit
        })
    }

    #[test]
    fn a_connection_that_has_lost_nothing_lately_is_left_alone() {
        assert_eq!(Window::default().review(Totals::default(), Instant::now()), None);
        let mut windows = windows(1e6, Duration::from_micros(100));
        assert!(windows.nth(100).flatten().is_some_and(|bytes| bytes < SPARE + 2 * PACKET));
        assert_eq!(windows.nth(600), Some(None));
    }

    #[test]
    fn a_packet_that_arrived_twice_is_no_loss_even_if_that_is_reported_late() {
        let mut window = Window::default();
        let mut has_window = |(resent, duplicates)| {
            window.review(Totals { resent, duplicates, ..Totals::default() }, Instant::now()).is_some()
        };
        assert_eq!(
            [(1, 1), (2, 1), (2, 2), (3, 2), (4, 2), (4, 3)].map(&mut has_window),
            [false, true, false, true, true, true]
        );
    }

    #[test]
    fn a_window_never_holds_back_a_long_or_fast_path() {
        let settled = |rate, micros| windows(rate, Duration::from_micros(micros)).nth(10).flatten();
        assert!(settled(1e7, 8000).is_some_and(|bytes| bytes > 80_000));
        assert_eq!((settled(1e6, 80_000), settled(1e9, 100)), (None, None));
    }
}
