//! Sees that a `read` into a shared mapping of one of the mount's files leaves its bytes there.
//!
//! The kernel pins the caller's pages before it sends the request, and fills them at the reply. But any eviction takes even a
//! pinned page out of its file, and the bytes then go to a page that belongs to nothing. The mount cannot hold evictions
//! back, because each `mmap` and each write makes one unasked.
//!
//! So before it replies, the mount stores the bytes through the caller's own mapping, and reads them back. The reply then
//! only repeats them.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use fuser::INodeNo;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::caller::buffers::{Span, destinations};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::kernel::files::Files;

/// A read fails if one of its pages has lost its bytes this often.
const TRIES: usize = 1000;

/// The parts of a read that go to such mappings.
pub(crate) struct Pinned {
    thread: Thread,
    /// The address of each, and its place among the read's bytes. None crosses a page.
    parts: Vec<(u64, Range<usize>)>,
}

impl Files {
    /// Whether any program may have a mapping that it can store to.
    pub(crate) fn may_pin_pages(&self) -> bool {
        let mut nodes = self.mappings.storable.lock();
        while nodes.first().is_some_and(|&node| !self.may_have_dirty_pages(node)) {
            nodes.pop_first();
        }
        !nodes.is_empty()
    }

    /// For a read of `node` that has found these offsets. None if its buffer is elsewhere, or cannot be seen.
    pub(crate) async fn find_pinned(
        &self,
        caller: &Caller,
        node: INodeNo,
        found: Range<u64>,
    ) -> Result<Option<Pinned>> {
        let is_due = !found.is_empty() && self.may_pin_pages();
        let (Some(thread), Some(&device), true) = (caller.thread, self.connection.device.get(), is_due)
        else {
            return Ok(None);
        };
        let Some(call) = Call::of(caller).await? else { return Ok(None) };
        let look =
            blocking_pool::require(caller.uid, self.deadline(), move || thread.shared_mappings(device));
        let mapped = look.await?.map_err(unfilled)?;
        if mapped.is_empty() {
            return Ok(None);
        }
        let mut parts = Vec::new();
        for (descriptor, spans) in self.touch(caller, move || destinations(thread, call, found)).await? {
            let is_mapped = |(address, _): &(u64, _)| mapped.iter().any(|range| range.contains(address));
            let inside = Vec::from_iter(by_page(&spans).into_iter().filter(is_mapped));
            if !inside.is_empty() && self.connection.descriptor(caller, descriptor, node).await?.is_some() {
                parts.extend(inside);
            }
        }
        Ok((!parts.is_empty()).then_some(Pinned { thread, parts }))
    }

    /// The mount's store pins each page too, but only for an instant. If the bytes are there afterwards, then either that page
    /// is still the file's and is dirty, or they have been written back.
    pub(crate) async fn fill_pinned(&self, caller: &Caller, pinned: Pinned, bytes: Bytes) -> Result<()> {
        let fill = move || {
            let memory =
                File::options().read(true).write(true).open(format!("/proc/{}/mem", pinned.thread.0))?;
            pinned.parts.into_iter().try_for_each(|(address, part)| store(&memory, address, &bytes[part]))
        };
        self.touch(caller, fill).await
    }

    /// Runs a job that can fault on the mount's own files.
    async fn touch<T: Send + 'static>(
        &self,
        caller: &Caller,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        blocking_pool::require(caller.uid, self.deadline(), || run_apart(job)).await?.map_err(unfilled)
    }
}

fn store(memory: &File, address: u64, bytes: &[u8]) -> io::Result<()> {
    let mut found = vec![0; bytes.len()];
    for _ in 0..TRIES {
        memory.write_all_at(bytes, address)?;
        memory.read_exact_at(&mut found, address)?;
        if found == bytes {
            return Ok(());
        }
    }
    Err(io::Error::other("its bytes keep changing"))
}

fn by_page(spans: &[Span]) -> Vec<(u64, Range<usize>)> {
    let (page, mut parts, mut done) = (rustix::param::page_size() as u64, Vec::new(), 0);
    for span in spans {
        let (mut address, end) = (span.address, span.address.saturating_add(span.length));
        while address < end {
            let length = (end - address).min(page - address % page);
            parts.push((address, done..done + length as usize));
            (address, done) = (address + length, done + length as usize);
        }
    }
    parts
}

fn unfilled(error: io::Error) -> Failure {
    Failure::because(format_args!(
        "the mount cannot reach the buffer of a read beside a shared mapping: {error}"
    ))
}
