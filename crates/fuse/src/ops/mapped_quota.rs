//! Stops stores through shared mappings in an account that is full.
//!
//! Refusing a page as it is written back would lose its stores, and FUSE does not tell of a store any earlier. But the kernel reads
//! each page before the first store to it. So the read of a hole fails, which gives `SIGBUS`, as on a full tmpfs. The read does not
//! say whether it is for a store, so it fails for every process that could store there. If the mount cannot see a process's
//! mappings, that is any whose descriptor has `O_RDWR`.

use std::ops::Range;

use futures::future::OptionFuture;
use protocol::guest::Right;
use rustix::param::page_size;

use crate::caller::blocking_pool::{self, OPTIONAL_JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::open_files::OpenFile;

/// Call it before reading pages for a fault. If a read of several pages fails, the kernel asks again for the one that it needs.
pub(super) async fn admit_fault(caller: &Caller, file: &OpenFile, wanted: Range<u64>) -> Result<()> {
    let (handle, inode) = (&file.handle, file.handle.id().0);
    if handle.try_admit(0).is_some() || caller.is_ours() {
        return Ok(());
    }
    let look = caller.thread.map(|thread| {
        blocking_pool::run(caller.uid, OPTIONAL_JOB_TIMEOUT, move || thread.may_store_to(inode))
    });
    let may_store = OptionFuture::from(look).await.flatten().and_then(|seen| seen.ok());
    if !may_store.unwrap_or(file.allows(Right::Write)) {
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
