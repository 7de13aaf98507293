//! Keeps writes at one file position in order, while a guest makes one of them around the kernel.
//!
//! The kernel holds the position's lock for the whole of its own write. A guest cannot, so it moves the position past its bytes
//! first, which *claims* them. The next write starts where the claim ends. If it landed first, readers would see zeros in the
//! claimed range, so it waits here.
//!
//! It waits with the kernel's locks. If the guest needs those, or has died, the waiting write fails and leaves no gap. To keep that
//! rare, only the process that opened the file may claim, and none may once a write has had to wait.

use std::time::Duration;

use parking_lot::Mutex;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::kernel::open_files::OpenFile;

/// How often a waiting write looks at the claim. Nothing tells the mount of a guest's death.
const CLAIM_POLL: Duration = Duration::from_millis(10);

/// The claim on one open file's position.
#[derive(Default)]
pub(crate) struct Claims(Mutex<State>);

#[derive(Default)]
struct State {
    claim: Option<Claim>,
    was_contended: bool,
}

#[derive(Clone, Copy)]
struct Claim {
    thread: Thread,
    end: u64,
    has_yielded: bool,
}

impl Claims {
    pub(crate) fn is_available(&self) -> bool {
        let state = self.0.lock();
        state.claim.is_none() && !state.was_contended
    }

    /// Call it while the kernel has the position locked. Returns whether the claim stands.
    pub(crate) fn claim(&self, thread: Thread, end: u64) -> bool {
        self.is_available()
            .then(|| self.0.lock().claim = Some(Claim { thread, end, has_yielded: false }))
            .is_some()
    }

    /// See [`protocol::guest::Question::Yield`].
    pub(crate) fn yield_locks(&self, thread: Option<Thread>) {
        if let Some(claim) = self.0.lock().claim.as_mut().filter(|claim| Some(claim.thread) == thread) {
            claim.has_yielded = true;
        }
    }

    pub(crate) fn release(&self, thread: Option<Thread>) {
        self.0.lock().claim.take_if(|claim| Some(claim.thread) == thread);
    }

    /// Whether a write at this offset must wait for [`outlast_claim`].
    pub(crate) fn ends_at(&self, offset: u64) -> bool {
        self.ending_at(offset).is_some()
    }

    fn ending_at(&self, offset: u64) -> Option<Claim> {
        let mut state = self.0.lock();
        state.claim.filter(|claim| claim.end == offset).inspect(|_| state.was_contended = true)
    }
}

/// For a seek to the end, which must not land inside a claimed write that is making the file longer.
pub(crate) async fn outlast_any_claim(client: &client::Client, file: &OpenFile) {
    let claim = file.claims.0.lock().claim;
    if let Some(Claim { end, .. }) = claim {
        let _size_is_true_anyway = Box::pin(outlast_claim(client, file, end)).await;
    }
}

/// Returns once a write at this offset would leave no claimed bytes before it unwritten.
pub(crate) async fn outlast_claim(client: &client::Client, file: &OpenFile, offset: u64) -> Result<()> {
    let leaves_gap = async {
        while let Some(Claim { thread, has_yielded, .. }) = file.claims.ending_at(offset) {
            let has_died = || blocking_pool::run(file.user, JOB_TIMEOUT, move || thread.is_exiting());
            if has_yielded || has_died().await == Some(true) {
                return Ok(file.handle.measure().await?.size < offset);
            }
            tokio::time::sleep(CLAIM_POLL).await;
        }
        Ok(false)
    };
    match client.servers().in_time(leaves_gap).await? {
        true => {
            Err(Failure::because("the direct write before it, at the same file position, has not finished"))
        }
        false => Ok(()),
    }
}
