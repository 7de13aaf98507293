//! Reads for the page cache, which come from mappings and from [splices](crate::kernel::pages::splices).

use std::ops::Range;
use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::ops::io::Loaned;
use crate::volume::Volume;

impl Volume {
    /// A read for the page cache. The kernel keeps the pages locked until it is answered.
    pub(crate) async fn read_pages(
        self: &Arc<Self>,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        wanted: Range<u64>,
    ) -> Result<Loaned> {
        let notices = self.connection.notices()?;
        let begin_fault = || self.files.mappings.begin_fault(notices, node, wanted.clone());
        let fault = self.files.mappings.has(node).then(begin_fault);
        let starts_to_follow = match Call::of(caller).await? {
            // Advice to read ahead succeeds whatever the answer.
            Some(call) if matches!(call.number, libc::SYS_readahead | libc::SYS_fadvise64) => {
                return Err(Errno::EOPNOTSUPP.into());
            }
            // A splice from some other file can fault on an argument that lies in a mapping of this one.
            Some(call) if call.is_copy() && self.splices.divert(caller, call, node).await? => {
                if self.splices.will_restart(caller, &*self.files.opens.get(file)?).await? {
                    return Err(Errno::EIO.into());
                }
                self.files.has_blind_caller(node)
            }
            // Nobody can write a program that runs.
            _ if self.files.opens.get(file)?.is_running() => false,
            _ if self.files.has_blind_caller(node) => true,
            _ if self.files.mappings.is_followed(node) => false,
            Some(_) => true,
            // A size that rises beside a splice can make it give zeros.
            None => {
                let thread = caller.thread;
                blocking_pool::require(caller.uid, JOB_TIMEOUT, move || thread.is_some_and(Call::is_in_none))
                    .await?
            }
        };
        self.files.end_sweeps_of(caller.thread, node);
        let fault = fault.unwrap_or_else(begin_fault);
        let must_fall = self.files.prepare_for_pages(node)?;
        self.gate.exemptions.end(node);
        if starts_to_follow {
            self.files.begin_following(caller.uid, node).await;
        }
        if must_fall {
            fault.await_watch(&self.files).await;
            let fallen = self.files.fall(caller.uid, node).await;
            fallen.or_else(|failure| if fault.must_outwait_deadline() { Ok(()) } else { Err(failure) })?;
        }
        if self.files.may_be_stored_to(node) {
            super::mapped_quota::admit_fault(caller, &*self.files.opens.get(file)?, wanted.clone()).await?;
        }
        let read = self.read_for_fault(file, fault, (wanted.end - wanted.start) as usize).await?;
        let short_end = Some(wanted.start + read.len() as u64).filter(|&end| end < wanted.end);
        short_end.inspect(|&end| self.files.note_lowered_size(node, end));
        Ok(read)
    }
}
