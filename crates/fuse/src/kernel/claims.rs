//! Keeps writes at one file position in order, while a guest makes one of them around the kernel.
//!
//! The kernel holds the position's lock for the whole of its own write. A guest cannot, so it moves the position past its bytes
//! first, which *claims* them. The next write starts where the claim ends. If it landed first, readers would see zeros in the
//! claimed range, so it waits here.
//!
//! It waits with the kernel's locks. If the guest needs those, or has died, the mount [holds](crate::caller::hold) the waiting caller
//! outside them, and then restarts its call. After a death it first moves the position back to the end of what was written. A caller
//! that cannot be held gets `EIO`, and leaves no gap. To keep all this rare, only the process that opened the file may claim, and none
//! may once a write has had to wait.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use rustix::fs::{SeekFrom, seek, tell};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::hold::{Stopped, hold};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::kernel::connection::Connection;
use crate::kernel::open_files::OpenFile;
use crate::kernel::write::Write;

/// How often a waiting write looks at the claim. Nothing tells the mount of a guest's death.
const CLAIM_POLL: Duration = Duration::from_millis(10);

/// The claim on one open file's position.
#[derive(Clone, Default)]
pub(crate) struct Claims(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    claim: Option<Claim>,
    was_contended: bool,
}

#[derive(Clone, Copy)]
struct Claim {
    thread: Thread,
    start: u64,
    end: u64,
    has_yielded: bool,
}

impl Claims {
    pub(crate) fn is_available(&self) -> bool {
        let state = self.0.lock();
        state.claim.is_none() && !state.was_contended
    }

    /// Call it while the kernel has the position locked. Returns whether the claim stands.
    pub(crate) fn claim(&self, thread: Thread, Range { start, end }: Range<u64>) -> bool {
        self.is_available()
            .then(|| self.0.lock().claim = Some(Claim { thread, start, end, has_yielded: false }))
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

    /// Waits for a claim to end, and then has a held caller make its write again. This blocks.
    fn restart_after(&self, stopped: &Stopped) -> io::Result<()> {
        let (current, own) = (|| self.0.lock().claim, Thread::current());
        while let Some(claim) = current() {
            if stopped.has_died() {
                return Ok(());
            }
            // Of several held callers, one takes a dead guest's claim over.
            let take_over = || {
                let mut state = self.0.lock();
                let dead = state.claim.as_mut().filter(|now| now.thread == claim.thread);
                dead.map(|dead| *dead = Claim { thread: own, has_yielded: true, ..claim }).is_some()
            };
            if claim.thread.is_exiting() && take_over() {
                match give_back_unwritten(stopped, claim) {
                    Ok(()) => self.release(Some(own)),
                    Err(_) => return stopped.change_result(|_| (-libc::EIO).into()),
                }
            }
            std::thread::sleep(CLAIM_POLL);
        }
        stopped.restart_after(libc::EINTR)
    }

    fn ending_at(&self, offset: u64) -> Option<Claim> {
        let mut state = self.0.lock();
        state.claim.filter(|claim| claim.end == offset).inspect(|_| state.was_contended = true)
    }
}

fn give_back_unwritten(stopped: &Stopped, Claim { start, end, .. }: Claim) -> io::Result<()> {
    let file = std::fs::File::from(stopped.file()?);
    let size = file.metadata()?.len();
    if tell(&file)? == end {
        seek(&file, SeekFrom::Start(size.max(start).min(end)))?;
    }
    Ok(())
}

/// Waits for a claim that ends at this offset. Returns false if it has yielded, or its guest has died.
///
/// Like a wait for the position's lock, it has no deadline. The claimed write has its own, which stands still while its job is suspended.
async fn await_release(file: &OpenFile, offset: u64) -> bool {
    while let Some(Claim { thread, has_yielded, .. }) = file.claims.ending_at(offset) {
        if has_yielded
            || blocking_pool::run(file.user, JOB_TIMEOUT, move || thread.is_exiting()).await == Some(true)
        {
            return !file.claims.ends_at(offset);
        }
        tokio::time::sleep(CLAIM_POLL).await;
    }
    true
}

/// For a seek to the end, which must not land inside a claimed write that is making the file longer.
pub(crate) async fn outlast_any_claim(file: &OpenFile) {
    let claim = file.claims.0.lock().claim;
    if let Some(Claim { end, .. }) = claim {
        Box::pin(await_release(file, end)).await;
    }
}

/// Succeeds once this write would leave no claimed bytes before it unwritten.
pub(crate) async fn outlast_claim(
    connection: &Connection,
    Write { caller, file, offset, .. }: Write,
) -> Result<()> {
    if await_release(&file, offset).await
        || Call::of(&caller).await?.is_some_and(|call| call.writes_at_offset())
    {
        return Ok(());
    }
    let claims = file.claims.clone();
    let restart = move |stopped: Option<&Stopped>| stopped.map_or(Ok(()), |it| claims.restart_after(it));
    if hold((&caller, connection.locate(file.node())), Call::is_64_bit_write, true, restart).await.is_some() {
        return Err(Errno::EINTR.into());
    }
    match file.handle.measure().await?.size < offset {
        true => {
            Err(Failure::because("the direct write before it, at the same file position, has not finished"))
        }
        false => Ok(()),
    }
}
