//! Tells the mount how much has gone past it, for `top --by job`.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use protocol::mounts::Transfers;

use crate::lock;

/// A report costs an ioctl, so it waits for this much time or this many bytes. A file's last calls may thus go uncounted.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_BYTES: u64 = 32 << 20;

/// What a process has moved to and from one file and not yet reported, and when it last did report.
#[derive(Default)]
pub(crate) struct Tally(Mutex<(Transfers, Option<Instant>)>);

impl Tally {
    pub(crate) fn add(&self, transfers: Transfers) {
        lock(&self.0).0 += transfers;
    }

    /// What to report, if it is time.
    pub(crate) fn take_due(&self) -> Option<Transfers> {
        let (unreported, reported) = &mut *lock(&self.0);
        let is_due =
            unreported.bytes() >= REPORT_BYTES || reported.is_none_or(|at| at.elapsed() >= REPORT_INTERVAL);
        (is_due && *unreported != Transfers::default()).then(|| {
            *reported = Some(Instant::now());
            std::mem::take(unreported)
        })
    }
}
