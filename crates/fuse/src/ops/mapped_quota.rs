//! Stops stores through shared mappings in an account that is full.
//!
//! Refusing a page as it is written back would lose its stores, and FUSE does not tell of a store any earlier. But the kernel reads
//! each page before the first store to it. So the read of a hole fails, which gives `SIGBUS`, as on a full tmpfs. The read does not
//! say whether it is for a store, so it fails for every process that could store there.

use std::ops::Range;

use client::Handle;
use rustix::param::page_size;

use crate::caller::blocking_pool::{self, OPTIONAL_JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::failure::Result;

/// Call it before reading pages for a fault. If a read of several pages fails, the kernel asks again for the one that it needs.
pub(super) async fn admit_fault(caller: &Caller, handle: &Handle, wanted: Range<u64>) -> Result<()> {
    let is_full = |_: &_| handle.try_admit(0).is_none() && !caller.is_ours();
    let (Some(thread), inode) = (caller.thread.filter(is_full), handle.id().0) else { return Ok(()) };
    let may_store = blocking_pool::run(caller.uid, OPTIONAL_JOB_TIMEOUT, move || thread.may_store_to(inode));
    if !matches!(may_store.await, Some(Ok(true))) {
        return Ok(());
    }
    let length = wanted.end.min(handle.measure().await?.size).saturating_sub(wanted.start);
    if length >= page_size() as u64
        && handle.holes_in(Some(wanted.start), length).await? >= page_size() as u64
    {
        handle.admit(None, 1).await?;
    }
    Ok(())
}
