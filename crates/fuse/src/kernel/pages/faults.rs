//! Reads pages for the kernel, again and again until no change has overtaken the read.

use bytes::Bytes;
use tokio::time::sleep;

use crate::caller::descriptors::DISPLACED;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::ledger::LEDGER;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::{Fault, Mapped, PATIENCE, TRIES};

impl Fault {
    /// A failure would end a program with `SIGBUS`. So a page that the mount has taken from it is waited for without limit.
    pub(crate) fn must_outwait_deadline(&self) -> bool {
        self.mapped.pages.state.lock().withdrawn.overlaps(&self.range)
    }

    /// The bytes must be given to the kernel at once.
    pub(crate) async fn read(mut self, files: &Files, file: &OpenFile) -> Result<Bytes> {
        let (Mapped { watch, pages }, range) = (self.mapped.clone(), self.range.clone());
        let mut lowerings = 0;
        loop {
            while files.must_fault_wait(pages.node) {
                pages.state.lock().reads.entry(self.date).and_modify(|read| read.is_outdated = true);
                sleep(PATIENCE / 20).await;
                let mut state = pages.state.lock();
                state.reads.remove(&self.date);
                self.date = state.begin_read(range.clone());
            }
            let mut read = file
                .handle
                .read_watched(watch.clone(), range.start, (range.end - range.start) as usize)
                .await;
            let end = read.as_ref().map_or(range.end, |bytes| range.start + bytes.len() as u64);
            let mut may_show_zeros = false;
            if end < range.end
                && lowerings < TRIES
                && end < files.inodes.with(pages.node, |it| it.size.most())
            {
                lowerings += 1;
                match files.size_after_stat(file.user, &pages, end).await {
                    Ok(kept) => may_show_zeros = kept > Some(end),
                    Err(DISPLACED) => return Err(DISPLACED),
                    Err(_) => read = Err(client::Error::Unavailable),
                }
            }
            if let Ok(bytes) = &read
                && files.mappings.has_twins
                && files.may_be_stored_to(pages.node)
            {
                files
                    .mappings
                    .keep_twins(pages.node, range.start, bytes, (range.end - range.start) as usize)
                    .await?;
                Box::pin(pages.clone().trim_twins()).await;
            }
            // A lapse that is overdue will soon mark this read, if it rests on that session.
            while !LEDGER.is_in_time() {
                sleep(PATIENCE / 10).await;
            }
            let mut state = pages.state.lock();
            let is_outdated = state.reads.remove(&self.date).is_none_or(|read| read.is_outdated);
            match read {
                Ok(bytes) if !is_outdated && !may_show_zeros => {
                    state.withdrawn.take(&range);
                    state.served.add(range);
                    return Ok(bytes);
                }
                Ok(_) => {}
                Err(client::Error::Unavailable) if state.withdrawn.overlaps(&range) => {}
                Err(error) => return Err(error.into()),
            }
            self.date = state.begin_read(range.clone());
        }
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        self.mapped.pages.state.lock().reads.remove(&self.date);
        self.mapped.pages.read_ended.notify_waiters();
    }
}
