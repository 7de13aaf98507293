//! Reads and writes. None of them asks the metadata service, except to append, to clear a set-id bit, or at the end of a quota.

use std::io::IoSlice;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileHandle, INodeNo, WriteFlags};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use host::Charge;
use protocol::guest::Right;
use protocol::mounts::Transfers;

use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::Call;
use crate::failed_writes::{Manner, Target};
use crate::failure::{Failure, Result};
use crate::kernel::append::placement::Intent;
use crate::kernel::open_files::OpenFile;
use crate::kernel::pages::mappings::Fault;
use crate::kernel::size::far::file_size_limit;
use crate::kernel::write::{Placement, Write, encoded_size};
use crate::limits::budget::Budget;
use crate::limits::page_limit::max_request;
use crate::volume::Volume;

impl Volume {
    /// Puts a write in the file's buffer, if that needs no waiting. Returns whether it did.
    pub(crate) fn try_buffer(&self, write: &Write, bytes: &[u8]) -> client::Result<bool> {
        let must_take_turn = write.placement == Placement::AtEnd && self.files.turns.has(write.file.node());
        if write.placement == Placement::Undecided
            || must_take_turn
            || write.admitted.is_none()
            || !write.may_buffer() && !write.may_stream()
            || self.drops_privileges(write)
        {
            return Ok(false);
        }
        if write.may_stream() {
            return Ok(write.placement == Placement::AtOffset
                && write.file.handle.try_stream(write.offset, bytes)?);
        }
        if write.placement == Placement::AtOffset {
            return write.file.handle.try_buffer(Some(write.offset), bytes);
        }
        let place = write.file.handle.try_buffer_append(bytes)?;
        Ok(place.inspect(|&place| write.file.drift.note(write.offset, place, bytes.len())).is_some())
    }

    fn drops_privileges(&self, write: &Write) -> bool {
        let is_squashed = write.caller.may_be_squashed() && !write.is_of_mapped_pages();
        (write.write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) || is_squashed)
            && write.file.handle.must_clear_set_id(|| write.caller.credentials())
    }

    /// Encodes the bytes, or copies them if it is too soon for that, and returns the rest of the work.
    pub(crate) fn start_write(
        self: &Arc<Self>,
        write: &Write,
        bytes: &[u8],
    ) -> BoxFuture<'static, Result<()>> {
        let stored = self.start_storing(write, bytes);
        if !write.syncs {
            return stored;
        }
        let volume = self.clone();
        Box::pin(async move {
            stored.await?;
            volume.client.servers().sync().await;
            Ok(())
        })
    }

    fn start_storing(self: &Arc<Self>, write: &Write, bytes: &[u8]) -> BoxFuture<'static, Result<()>> {
        if write.is_of_mapped_pages() {
            let (volume, write, pages) = (self.clone(), write.clone(), Bytes::copy_from_slice(bytes));
            return Box::pin(async move {
                let storers = || volume.files.opens.read_write(write.file.node());
                volume.files.mappings.write_back(&write.file, storers, write.offset, pages).await
            });
        }
        let handle = &write.file.handle;
        let (drops_privileges, may_buffer) = (self.drops_privileges(write), write.may_buffer());
        let awaits_stream = write.may_stream()
            && (handle.has_stream_at(write.offset) || handle.has_seam_in(write.offset, bytes.len()));
        if write.placement == Placement::AtOffset
            && !awaits_stream
            && !drops_privileges
            && write.admitted.is_some()
            && !may_buffer
            && self.files.cut_at(write).is_none()
        {
            return handle.write_through(write.offset, bytes).map(|outcome| Ok(outcome?)).boxed();
        }

        let (volume, write, bytes) = (self.clone(), write.clone(), Bytes::copy_from_slice(bytes));
        Box::pin(async move {
            let handle = &write.file.handle;
            if drops_privileges {
                handle.clear_set_id(write.caller.credentials()).await?;
            }
            let intent = volume.appends.intent_of(&write, &bytes).await?;
            let _admitted = admit_rest(&write, &intent).await?;
            // The kernel's offset for an append comes from its cached size, and is ignored.
            let append = match intent {
                Intent::Append(append) => append,
                Intent::Either => return volume.appends.write_if_vacant(&write, &bytes).await,
                Intent::Plain if may_buffer => return Ok(handle.write_all(write.offset, &bytes).await?),
                Intent::Plain if write.may_stream() && handle.stream(write.offset, &bytes).await? => {
                    drop(bytes);
                    write.note_buffered();
                    OptionFuture::from(write.await_stream_room()).await;
                    return Ok(());
                }
                Intent::Plain => {
                    return volume.files.write_with_next_pieces(&write, &bytes, &volume.writes).await;
                }
            };
            let place = if may_buffer && !append.may_go_on && !volume.files.turns.has(write.file.node()) {
                handle.append(&append.bytes).await?
            } else {
                volume.appends.append_in_turn(&write, &append).await?
            };
            write.file.drift.note(write.offset, place, append.bytes.len());
            // The next append's position starts from the kernel's size.
            if place > write.offset && !append.may_go_on {
                let end = place + append.bytes.len() as u64;
                let _is_appended_anyway =
                    volume.files.store_size(&write.caller, write.file.node(), end, None).await;
            }
            write.note_appended(append);
            Ok(())
        })
    }

    /// The result keeps its share of the budget until it is dropped.
    pub(crate) async fn read(
        &self,
        caller: &Caller,
        file: FileHandle,
        offset: u64,
        length: usize,
    ) -> Result<Loaned> {
        let file = self.files.opens.get(file)?;
        // The call is counted first, so that a program that makes only this one is looked at while it still runs.
        let count = |calls, bytes| {
            self.jobs.count(&file.account, caller.thread, Transfers::new(Right::Read, calls, bytes))
        };
        count(1, 0);
        let range = offset..offset.saturating_add(length as u64);
        let read = tokio::select! {
            biased;
            read = self.read_within(&self.reads, &file, offset, length) => read?,
            () = self.client.servers().await_stall(file.handle.id(), range) => {
                let again = self.read_within(&self.stalled_reads, &file, offset, length);
                Box::pin(again).await?
            }
        };
        count(0, read.len() as u64);
        Ok(read)
    }

    async fn read_within(
        &self,
        budget: &Budget,
        file: &OpenFile,
        offset: u64,
        length: usize,
    ) -> Result<Loaned> {
        let loan = budget.borrow_in_time(&self.client, file.user, 2 * length).await?;
        Ok(Loaned { parts: file.handle.read_parts(offset, length).await?, _loan: Some(loan) })
    }

    /// The same for a program's own buffer, which may lie in a mapping.
    pub(crate) async fn read_for_caller(
        &self,
        caller: &Caller,
        (node, file): (INodeNo, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Loaned> {
        let read = self.read(caller, file, offset, length).await?;
        let pinned = Box::pin(self.files.find_pinned(caller, node, offset..offset + read.len() as u64));
        let Some(pinned) = pinned.await? else { return Ok(read) };
        // Filling can fault, and a fault needs a loan of its own.
        let bytes = Bytes::from({ read }.parts.concat());
        self.files.fill_pinned(caller, pinned, bytes.clone()).await?;
        Ok(Loaned { parts: vec![bytes], _loan: None })
    }

    /// The same, if read-ahead has the bytes and nothing must be waited for.
    pub(crate) fn read_at_once(
        &self,
        caller: &Caller,
        file: FileHandle,
        offset: u64,
        length: usize,
    ) -> Option<Bytes> {
        let file = self.files.opens.get(file).ok().filter(|_| !self.files.may_pin_pages())?;
        let bytes = file.handle.read_at_once(offset, length)?;
        self.jobs.count(&file.account, caller.thread, Transfers::new(Right::Read, 1, bytes.len() as u64));
        Some(bytes)
    }

    /// The same for the page cache.
    pub(crate) async fn read_for_fault(
        &self,
        file: FileHandle,
        fault: Fault,
        length: usize,
    ) -> Result<Loaned> {
        let file = self.files.opens.get(file)?;
        let loan = loop {
            match self.reads.borrow_in_time(&self.client, file.user, 2 * length).await {
                Err(_) if fault.must_outwait_deadline() && self.client.identity().check().is_ok() => {}
                loan => break loan?,
            }
        };
        let pages = fault.read(&self.files, &file).await?;
        self.jobs.count(&file.account, None, Transfers::new(Right::Read, 1, pages.len() as u64));
        Ok(Loaned { parts: vec![pages], _loan: Some(loan) })
    }

    /// Copies the first part of a range. Left to itself, the kernel would do that in writes of 64 KiB.
    pub(crate) async fn copy(
        self: &Arc<Self>,
        caller: &Caller,
        from: (FileHandle, u64),
        to: (FileHandle, u64),
        length: u64,
    ) -> Result<u64> {
        let (source, target) = (self.files.opens.get(from.0)?, self.files.opens.get(to.0)?);
        self.files.inodes.withdraw_announcement(target.node());
        self.files.turns.end(target.node());
        self.files.note_lock_passed(target.node());
        let read = self.read(caller, from.0, from.1, length.min(max_request() as u64) as usize).await?;
        if read.len() > 0 {
            if self.would_discard_stores(&target, to.1..to.1.saturating_add(read.len() as u64)).await? {
                return self.leave_copy_to_kernel(caller, &source).await;
            }
            self.clear_set_id_unless_root(caller, &target.handle).await?;
            let written = async {
                let _admitted = target.handle.admit(Some(to.1), read.len() as u64).await?;
                let cost = encoded_size(&target, to.1, read.len());
                let _loan = self.writes.borrow_in_time(&self.client, target.user, cost).await?;
                Ok(target.handle.write_through(to.1, &read.parts.concat()).await?)
            };
            let written = written.await.map_err(|Failure(errno)| errno);
            let range = to.1..to.1.saturating_add(read.len() as u64);
            self.files.opens.failed_writes.note(
                &target,
                Target::Range(range.clone()),
                Manner::AtOffset,
                written,
            );
            let end = if written.is_ok() { range.end } else { 0 };
            OptionFuture::from(self.files.show_written(caller.uid, target.node(), range, end)).await;
            written?;
            self.jobs.count(
                &target.account,
                caller.thread,
                Transfers::new(Right::Write, 1, read.len() as u64),
            );
            self.files.note_written(target.node(), to.1, to.1 + read.len() as u64);
        }
        if length > max_request() as u64 {
            // The kernel's size covers the whole range, of which the last byte may not be the file's.
            self.files.inodes.note_told(source.node(), caller.thread, from.1 + length - 1);
            self.files
                .inodes
                .if_open(source.node(), |it| it.rises.note_passed(caller.thread, from.1 + length - 1));
        } else if read.len() > 0 {
            // The kernel may have cut this range off at its own size. It would give the next one no bytes.
            self.files.make_way_for_copy(caller, &source).await?;
        }
        self.trails.leave(caller, Step::Copied);
        Ok(read.len() as u64)
    }

    /// After a copy the kernel discards each page that it has touched, with no write-back. A first fault can come even after
    /// the reply, so that is safe only if those pages have no other bytes.
    async fn would_discard_stores(&self, target: &OpenFile, copied: std::ops::Range<u64>) -> Result<bool> {
        let is_inside_page = |offset: u64| !offset.is_multiple_of(rustix::param::page_size() as u64);
        Ok(self.files.may_be_stored_to(target.node())
            && (self.files.mappings.has(target.node())
                || is_inside_page(copied.start)
                || is_inside_page(copied.end) && copied.end < target.handle.measure().await?.size))
    }

    /// The kernel then splices the range, by plain writes.
    async fn leave_copy_to_kernel(&self, caller: &Caller, source: &OpenFile) -> Result<u64> {
        if let Some(call) = Call::of(caller).await?.filter(Call::is_copy) {
            self.splices.divert(caller, call, source.node()).await?;
        }
        self.files.make_way_for_copy(caller, source).await?;
        Err(Errno::EOPNOTSUPP.into())
    }

    /// Records are never updated in place, so no space can be set aside. The service only counts it as promised.
    pub(crate) async fn allocate(
        &self,
        caller: &Caller,
        file: FileHandle,
        range: std::ops::Range<u64>,
        mode: FallocateFlags,
    ) -> Result<()> {
        let file = self.files.opens.get(file)?;
        let handle = &file.handle;
        self.files.inodes.withdraw_announcement(file.node());
        self.files.note_lock_passed(file.node());
        // The kernel ignores a failure of the preparation, and an old one does not ask for it.
        if self.files.inodes.size(file.node(), |size| size.must_fall() && size.is_resizing()) == Some(true) {
            return Err(Failure::because("the kernel has not taken the file's true size"));
        }
        self.files.follow_if_blind(file.node()).await;
        self.clear_set_id_unless_root(caller, handle).await?;
        let end = range.end;
        // The kernel checks the limit only for a call that goes beyond its own size, which may be far.
        let is_over_limit = mode.is_empty() && file_size_limit(caller).is_some_and(|limit| end > limit);
        if is_over_limit && end > handle.measure().await?.size {
            return Err(Errno::EFBIG.into());
        }
        if (mode & !FallocateFlags::FALLOC_FL_KEEP_SIZE).is_empty() {
            if end <= layout::MAX_FILE_SIZE {
                handle.admit(Some(range.start), end - range.start).await?;
            }
            self.reader_for(caller).allocate(handle.id(), range).await?;
        }
        match mode {
            FallocateFlags::FALLOC_FL_KEEP_SIZE => Ok(()),
            _ if mode.is_empty() => {
                handle.extend(end).await?;
                self.files.inodes.size(file.node(), |size| size.note_written(0, end));
                // Some kernels discard the pages between their old size and the new.
                if self.files.is_guarded(file.node()) {
                    self.files.extend_guarded(caller.uid, file.node(), end).await;
                }
                Ok(())
            }
            _ => Err(Errno::EOPNOTSUPP.into()),
        }
    }
}

/// Bytes that count against a budget.
pub(crate) struct Loaned {
    parts: Vec<Bytes>,
    _loan: Option<Charge>,
}

impl Loaned {
    pub(crate) fn len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    pub(crate) fn slices(&self) -> Vec<IoSlice<'_>> {
        self.parts.iter().map(|part| IoSlice::new(part)).collect()
    }
}

/// Counts or refuses what [`Write::try_admit`] has left. An append may have brought the next pieces of its call along.
async fn admit_rest(write: &Write, intent: &Intent) -> client::Result<client::Admitted> {
    let (offset, length) = match intent {
        Intent::Append(append) => (None, append.bytes.len()),
        Intent::Either | Intent::Plain => (Some(write.offset), write.length),
    };
    let rest = length.saturating_sub(if write.admitted.is_some() { write.length } else { 0 });
    write.file.handle.admit(offset, rest as u64).await
}
