//! Has a dead daemon's lease lapse at once, so that other nodes need not wait for it to run out.
//!
//! That is safe once nothing on this node relies on the lease. The daemon is dead, and the watchdog has emptied the kernel's
//! caches. But a guest's call goes on for some seconds after the daemon's last answer, perhaps under one of the mount's locks.
//! So a mount that has lately had a guest keeps its lease for the full time. See `journal/killed-mounts.md`.

use std::io;
use std::time::Duration;

use client::DeathNotice;
use client::namespace::LEASE_TIME;
use host::Host;

use crate::kernel::ledger::{Shared, read_appendix};

/// How long the watchdog tries. The dead mount's connection stays open meanwhile, so this does not cover an election.
const DEADLINE: Duration = Duration::from_secs(1);

/// The daemon must have died, and the kernel must have nothing left to answer from.
pub(super) fn request(ledger: &Shared) -> io::Result<()> {
    if ledger.has_had_guest_within(LEASE_TIME) {
        return Ok(());
    }
    let notice: DeathNotice =
        protocol::wire::decode(&read_appendix(io::stdin())?).map_err(io::Error::other)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async { notice.send(&Host::real(), DEADLINE).await });
    // A look-up of a host name may still be blocking one of its threads.
    runtime.shutdown_background();
    outcome.map_err(io::Error::other)
}
