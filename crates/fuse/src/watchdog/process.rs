//! The watchdog's own process.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use fuser::INodeNo;
use protocol::watch::{SERVER_TERM, WATCHER_TERM};
use rustix::event::{PollFd, PollFlags, poll};

use crate::caller::apart::block_signals;
use crate::caller::liveness::is_connected;
use crate::kernel::ledger::{Shared, Use, uptime};
use crate::kernel::notices::grow;
use crate::kernel::pages::fanotify;
use crate::kernel::size::state::FAR;
use crate::limits::page_limit::max_request;
use crate::watchdog::eviction::{evict_around_locks, evict_whole};
use crate::watchdog::{READY, early_lapse};

/// The daemon does not wake the watchdog for a new lease, so it looks at the ledger this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);
/// After the deadline, a daemon that runs has this long to evict only what it must.
const GRACE: Duration = Duration::from_millis(50);

const _: () = assert!(
    WATCHER_TERM.as_millis() + 3 * (LONGEST_SLEEP.as_millis() + GRACE.as_millis()) <= SERVER_TERM.as_millis()
);

/// Runs the watchdog of the mount that has started this process, until that mount ends.
pub fn run_watchdog() -> io::Result<()> {
    let ledger = Shared::map(io::stdin())?;
    block_signals();
    rustix::process::setsid()?;
    rustix::thread::set_name(c"watchdog")?;
    // Only root may. Without it, the daemon is still the likelier victim.
    let _ = std::fs::write("/proc/self/oom_score_adj", "-1000");
    // As for the daemon: see `block_device::mount`.
    std::mem::forget(File::open("/proc/self/ns/mnt")?);
    let (connection, daemon) = (Arc::new(io::stdout().as_fd().try_clone_to_owned()?), io::stderr());
    // It starts now, because the machine may have no thread to spare when it is needed.
    let ((evictor, lapses), kernel) = (mpsc::channel(), connection.clone());
    thread::Builder::new()
        .spawn(move || evict_around_locks(&kernel, &lapses, || make_sizes_far(&kernel, ledger)))?;
    write!(&daemon, "{READY}")?;

    let mut handled = None;
    loop {
        let deadline = ledger.deadline().filter(|&deadline| Some(deadline) != handled);
        let left = deadline.map_or(LONGEST_SLEEP, |deadline| (deadline + GRACE).saturating_sub(uptime()));
        // At every look, because a call that makes one may have been under way as the daemon was paused.
        if ledger.deadline().is_some_and(|deadline| deadline <= uptime()) {
            end_exemptions(ledger);
        }
        if left.is_zero() {
            ledger.evictions.fetch_add(1, SeqCst);
            evictor.send(ledger.listed(Use::Leased)).map_err(io::Error::other)?;
            handled = deadline;
        }
        // With no event asked for, only the pipe's end is reported. The connection is looked at and not waited on, because the
        // kernel wakes whoever waits on it for every request.
        let (mut pipe, pause) = ([PollFd::new(&daemon, PollFlags::empty())], left.min(LONGEST_SLEEP));
        let has_daemon_ended = poll(&mut pipe, pause.try_into().ok().as_ref()).is_ok_and(|ended| ended > 0);
        let is_unmounted = !is_connected(&connection);
        if has_daemon_ended || is_unmounted {
            wind_up(&connection, ledger)?;
            // After an unmount the daemon ends its lease by itself, and may have exited since the last look.
            let is_orderly = is_unmounted && (!has_daemon_ended || ledger.has_stopped_serving());
            return if is_orderly { Ok(()) } else { early_lapse::request(ledger) };
        }
    }
}

/// A touch of a page that another node adds from now on would otherwise give `SIGBUS`.
fn make_sizes_far(connection: &OwnedFd, ledger: &Shared) {
    ledger.rises.fetch_add(1, SeqCst);
    // It fails only if the kernel has forgotten the inode, or the connection has ended.
    ledger.each_listed(Use::Followed).for_each(|node| _ = grow(connection, INodeNo(node), FAR));
    ledger.rises.fetch_add(1, SeqCst);
}

fn end_exemptions(ledger: &Shared) {
    ledger.listed(Use::Gate).into_iter().for_each(|gate| fanotify::end_exemptions(gate as RawFd));
}

/// Leaves the kernel nothing to answer from. The connection ends when this process does.
fn wind_up(connection: &OwnedFd, ledger: &Shared) -> io::Result<()> {
    let requests = File::from(connection.try_clone()?);
    thread::Builder::new().spawn(move || fail_requests(requests))?;
    end_exemptions(ledger);
    let open = ledger.listed(Use::Open);
    // No page stays locked now. A failure means that the kernel has forgotten the inode, or has ended the connection.
    ledger.listed(Use::Leased).union(&open).for_each(|&node| _ = evict_whole(connection, node));
    // A read at or beyond the kernel's size would end there with no request, and so with no error. At the
    // largest size, the kernel would refuse an append as too big.
    open.into_iter().for_each(|node| _ = grow(connection, INodeNo(node), FAR));
    // The gate opens when this process ends, and a copy that waits there has already been cut off at the old size.
    if let Some(&gate) = ledger.listed(Use::Gate).first().filter(|_| is_connected(connection)) {
        fanotify::refuse_all(gate as RawFd, ledger.listed(Use::HeldRead))?;
    }
    Ok(())
}

/// Answers as the kernel does for a connection that has ended.
fn fail_requests(mut connection: File) {
    // The kernel refuses a buffer that could not take the largest write with its headers.
    let mut request = vec![0; max_request() + 8192];
    while connection.read(&mut request).map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |_| true)
    {
        // A `fuse_out_header`. The kernel refuses it if the request takes no answer, or has been withdrawn.
        let reply = [&16u32.to_ne_bytes()[..], &(-libc::ENOTCONN).to_ne_bytes(), &request[8..16]].concat();
        let _ = connection.write(&reply);
    }
}
