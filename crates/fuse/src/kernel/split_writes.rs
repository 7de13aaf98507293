//! Joins the pieces of a plain write, where the kernel's [limit on a request](crate::limits::page_limit) is low.
//!
//! The kernel sends a piece only when the one before has been answered. So a call of 1 MiB from `malloc`'s memory would
//! wait for the disks twice, the second time for a few bytes. At a full request, the mount therefore reads what follows
//! from the caller's memory, and stores both together. The later pieces are acknowledged as they come, like an append's.
//! Whenever that cannot be done, the pieces are simply written one by one.

use std::io;

use bytes::Bytes;
use host::Charge;
use rustix::param::page_size;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, OPTIONAL_JOB_TIMEOUT};
use crate::caller::descriptors::Kept;
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::Result;
use crate::kernel::files::Files;
use crate::kernel::write::Write;
use crate::limits::budget::Budget;
use crate::limits::page_limit::max_request;

impl Files {
    /// The length of a full request, if this write is one, and a longer call than it should be joined.
    pub(crate) fn cut_at(&self, write: &Write) -> Option<usize> {
        let full = *self
            .connection
            .full_request
            .get()
            .filter(|&&full| full < max_request() && write.length + page_size() > full)?;
        // Otherwise each piece is answered early, which matters more.
        let keeps_lock = self.connection.has_parallel_writes.get() == Some(&true)
            || self.inodes.size(write.file.node(), |size| size.writers) == Some(1);
        (keeps_lock && write.caller.thread.is_some() && !write.may_buffer() && !write.is_of_mapped_pages())
            .then_some(full)
    }

    /// Stores a plain write with no buffer.
    pub(crate) async fn write_with_next_pieces(
        &self,
        write: &Write,
        piece: &Bytes,
        budget: &Budget,
    ) -> Result<()> {
        let Some((bytes, call, _loan, _admitted)) = self.with_next_pieces(write, piece, budget).await else {
            return Ok(write.file.handle.write_through(write.offset, piece).await?);
        };
        let (store, end) =
            (write.file.handle.write_through(write.offset, &bytes), write.offset + bytes.len() as u64);
        drop(bytes);
        store.await?;
        write.expect_pieces(call, end);
        // A killed caller sends no later pieces, whose answers would see to this.
        if let Some(eviction) = self.mappings.evict_written(write.file.handle.id(), write.offset..end) {
            eviction.await;
        }
        Ok(())
    }

    /// The request's bytes and the next pieces of its call, with the loan of their memory and their room under quotas.
    async fn with_next_pieces(
        &self,
        write: &Write,
        piece: &Bytes,
        budget: &Budget,
    ) -> Option<(Vec<u8>, Call, Charge, client::Admitted)> {
        let (full, thread) = (self.cut_at(write)? as u64, write.caller.thread?);
        let call = Call::of(&write.caller).await.ok()??;
        let is_simple = call.word == 8 && [libc::SYS_write, libc::SYS_pwrite64].contains(&call.number);
        let (address, length) = (call.argument(1), call.argument(2));
        let most = (write.length as u64 + max_request() as u64 / full * full).min(length);
        if !is_simple || most <= write.length as u64 {
            return None;
        }
        let loan = budget.try_borrow(write.file.user, 2 * most as usize)?;
        let (offset, piece) = (write.offset, piece.clone());
        let file = self.connection.locate(write.file.node());
        let read = move || {
            let done = offset.checked_sub(call.start_of_write(thread)?)?;
            // The kernel cuts a call short at 2 GiB, and at the caller's limit on the size of files.
            let length = length.min((1 << 31) - page_size() as u64).checked_sub(done)?;
            let length = length.min(most).min(thread.size_limit().ok()?.checked_sub(offset)?);
            // `io_uring` can make a write on a thread that is leaving some other call.
            Kept::behind(thread, call.descriptor(0)).ok().filter(|kept| kept.is(file))?;
            let bytes = read_memory(thread, address.checked_add(done)?, length as usize)?;
            (bytes.len() > piece.len() && bytes.starts_with(&piece)).then_some(bytes)
        };
        // The memory may be a mapping of a file on this mount.
        let apart = move || run_apart(move || io::Result::Ok(read())).ok()?;
        let bytes = blocking_pool::run(write.caller.uid, OPTIONAL_JOB_TIMEOUT, apart).await??;
        write.file.handle.try_admit((bytes.len() - write.length) as u64).map(|room| (bytes, call, loan, room))
    }
}

/// None unless all of it can be read. This can wait for a page fault.
#[allow(unsafe_code, reason = "no library of ours wraps this call, and /proc copies each page twice")]
fn read_memory(thread: Thread, address: u64, length: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::<u8>::with_capacity(length);
    let own = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
    let theirs = libc::iovec { iov_base: address as _, iov_len: length };
    // SAFETY: the kernel writes at most `length` bytes, and the vector takes them only if it has written them all.
    unsafe {
        (libc::process_vm_readv(thread.0 as _, &own, 1, &theirs, 1, 0) == length as isize)
            .then(|| bytes.set_len(length))?;
    }
    Some(bytes)
}
