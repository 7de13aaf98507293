//! A second process, which acts for a daemon that has been paused or killed.
//!
//! The kernel answers some calls from its caches, and those have no expiry: a mapped page is read without even a system
//! call. Other nodes wait for this one only for the length of a lease. So somebody must empty the caches when a lease
//! runs out, even if the daemon cannot.
//!
//! The daemon writes in the [ledger](crate::kernel::ledger) which inodes are cached, and until which instant that is valid. The watchdog
//! ([`process`]) reads it. Neither ever waits for the other. See `journal/watchdog.md`.

mod early_lapse;
pub(crate) mod eviction;
mod headroom;
pub(crate) mod process;

use std::io::{self, BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStderr, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use client::DeathNotice;

use crate::caller::liveness::is_connected;
use crate::kernel::ledger::LEDGER;
use crate::kernel::notices::clone_connection;

/// The first line that the watchdog prints, once no signal to the daemon's process group can reach it.
const READY: &str = "ready\n";

/// The pause after a watchdog could not be started again.
const RESTART_RETRY: Duration = Duration::from_millis(100);

/// Starts the watchdog, and another whenever it dies. A new one needs no briefing, because the ledger has everything.
pub(crate) fn start(connection: Arc<OwnedFd>, notice: &DeathNotice) -> io::Result<()> {
    LEDGER.write_appendix(&protocol::wire::encode(notice))?;
    let mut running = spawn(&connection);
    running.as_ref().map_err(|error| io::Error::other(format!("the watchdog does not start: {error}")))?;
    let supervise = move || {
        loop {
            let ended = running.and_then(|(mut child, output)| {
                output
                    .lines()
                    .map_while(Result::ok)
                    .for_each(|line| tracing::warn!("the watchdog says: {line}"));
                child.wait()
            });
            if !is_connected(&connection) {
                return;
            }
            match ended {
                Ok(status) => {
                    tracing::warn!("starting another watchdog, because the last one ended with {status}")
                }
                Err(error) => {
                    tracing::error!("the watchdog does not start: {error}");
                    std::thread::sleep(RESTART_RETRY);
                }
            }
            running = spawn(&connection);
        }
    };
    std::thread::Builder::new().name("watchdog".into()).spawn(supervise).map(drop)
}

/// The watchdog's standard streams are the ledger, the connection, and a pipe whose closing means that the daemon has died.
fn spawn(connection: &OwnedFd) -> io::Result<(Child, BufReader<ChildStderr>)> {
    let mut child = Command::new("/proc/self/exe")
        .arg0("stripeline")
        .arg("watchdog")
        .current_dir("/")
        .stdin(LEDGER.share()?)
        .stdout(clone_connection(connection)?)
        .stderr(Stdio::piped())
        .spawn()?;
    let (mut output, mut said) = (BufReader::new(child.stderr.take().expect("it is piped")), String::new());
    // The dynamic loader may complain first, for example of a missing library in `LD_PRELOAD`.
    while said.split_inclusive('\n').next_back() != Some(READY) {
        if output.read_line(&mut said)? == 0 {
            return Err(io::Error::other(format!("{}: {}", child.wait()?, said.trim())));
        }
    }
    Ok((child, output))
}
