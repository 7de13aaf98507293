//! Finds out whether a write is an append, and makes one append of a call that the kernel sends in pieces.
//!
//! A request has the descriptor's `O_APPEND`, but not the call's `RWF_APPEND` or `RWF_NOAPPEND`. While the kernel's size is
//! [far](crate::kernel::size::state), the offset shows which it is. Otherwise the mount looks at the system call behind the
//! write. If it may not, or the call is made through `io_uring`, it goes by the descriptor, and takes care that a write
//! which may have `RWF_APPEND` replaces nothing.
//!
//! A request spans a limited number of pages, and each buffer of a `writev` takes at least one. A larger call comes as
//! several requests, each sent when the one before has been answered, and another node's append could land between
//! them. So at the first piece the mount reads the rest from the caller's memory, and appends it all. The later pieces
//! are then acknowledged as they come, because they are already in the file. Where it cannot do that, it keeps other
//! appends waiting until the call is over: see [`crate::kernel::append::pieces`].

use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::buffers::{Asked, Memory, read_submission, total};
use crate::caller::descriptors::{Descriptor, Kept};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::Result;
use crate::kernel::append::{Append, Appends, WHOLE_APPEND_MAX};
use crate::kernel::open_files::has;
use crate::kernel::size::state::Offset;
use crate::kernel::write::{Placement, Write};

/// What the call behind a write wants.
pub(crate) enum Intent {
    Plain,
    Append(Append),
    /// The mount cannot tell.
    Either,
}

impl Append {
    fn whole(bytes: &Bytes) -> Self {
        Self { bytes: bytes.clone(), may_go_on: false, joined: None }
    }
}

impl Write {
    /// Takes note that the append which began with this write is in the file.
    pub(crate) fn note_appended(&self, append: Append) {
        if let Some((call, _loan)) = append.joined {
            self.expect_pieces(call, self.offset + append.bytes.len() as u64);
        }
    }

    pub(crate) fn placement_by(&self, call: Option<Call>) -> Placement {
        let has_append_flag = self.has_append_flag();
        match call.and_then(Asked::by) {
            _ if call.is_some_and(|call| call.number == libc::SYS_io_submit) => Placement::Undecided,
            _ if self.offset_is == Offset::Far && !has_append_flag => Placement::Undecided,
            None if !has_append_flag && call.is_some_and(|call| call.is_copy()) => Placement::AtOffset,
            None => Placement::Undecided,
            Some(asked) if asked.appends(has_append_flag) != has_append_flag => Placement::Undecided,
            Some(_) if !has_append_flag => Placement::AtOffset,
            Some(Asked { memory: Memory::Whole(span), .. }) if span.length == self.length as u64 => {
                Placement::AtEnd
            }
            Some(_) => Placement::Undecided,
        }
    }

    fn has_append_flag(&self) -> bool {
        has(self.open_flags, libc::O_APPEND)
    }

    /// Whether `io_uring` would make it without the poll at which the mount brings the kernel's size up to date.
    fn is_never_polled(&self) -> bool {
        has(self.open_flags, libc::O_NONBLOCK) && has(self.open_flags, libc::O_DIRECT)
    }
}

impl Appends {
    /// Decides at once in the usual cases, so that the bytes need not be copied while the mount looks.
    pub(crate) fn glance_at_placement(&self, write: &Write) -> Placement {
        if write.is_of_mapped_pages() {
            return Placement::AtOffset;
        }
        if write.offset_is == Offset::Chosen && !write.has_append_flag() && !self.files.turns.expects(write) {
            return Placement::AtOffset;
        }
        Call::at_once(&write.caller).map_or(Placement::Undecided, |call| write.placement_by(call))
    }

    /// Takes the longer look.
    pub(crate) async fn intent_of(&self, write: &Write, bytes: &Bytes) -> Result<Intent> {
        match write.placement {
            Placement::AtOffset => return Ok(Intent::Plain),
            Placement::AtEnd => return Ok(Intent::Append(Append::whole(bytes))),
            Placement::Undecided => {}
        }
        let (Some(thread), Some(call)) = (write.caller.thread, write.call().await?) else {
            return self.intent_of_unseen(write, bytes).await;
        };
        if [libc::SYS_io_submit, libc::SYS_io_uring_enter].contains(&call.number) {
            self.files.note_asynchronous_write(write.file.node());
        }
        let (has_flag, is_far) = (write.has_append_flag(), write.offset_is == Offset::Far);
        let mut candidates = match Asked::by(call) {
            // The usual case, in which the call and the descriptor agree on a plain write.
            Some(asked) if !asked.appends(false) && !has_flag && !is_far => return Ok(Intent::Plain),
            None if call.is_copy() && !has_flag && !is_far => return Ok(Intent::Plain),
            Some(_) if self.is_elsewhere(write, call).await? => Vec::new(),
            Some(asked) => vec![asked],
            None if call.number == libc::SYS_io_submit => self.submitted(write, thread, call).await?,
            // The size has just become far. The program does not see this error: `io_uring` makes the write again.
            None if call.number == libc::SYS_io_uring_enter
                && write.is_never_polled()
                && (has_flag, write.offset_is) == (false, Offset::Near)
                && self.files.is_surely_far(write.file.node()) =>
            {
                return Err(Errno::EAGAIN.into());
            }
            None => Vec::new(),
        };
        candidates.retain(|asked| asked.appends(has_flag) || !is_far);
        let appends = candidates.iter().filter(|asked| asked.appends(has_flag)).count();
        match candidates[..] {
            [] => self.intent_of_unseen(write, bytes).await,
            _ if appends == 0 => Ok(Intent::Plain),
            [only] => self.join_pieces(write, (thread, call), only.memory, bytes).await.map(Intent::Append),
            _ if appends == candidates.len() => Ok(Intent::Append(self.piece(bytes))),
            _ => Ok(Intent::Either),
        }
    }

    /// Whether the call that a thread is shown in is surely about another file, by its first argument. `io_uring` can make a
    /// write on a thread that is on its way out of any call, and `/proc` then still shows that one.
    async fn is_elsewhere(&self, write: &Write, call: Call) -> Result<bool> {
        let file @ (Some(_), _) = self.files.connection.locate(write.file.node()) else { return Ok(false) };
        Ok(Descriptor::of(&write.caller, call.descriptor(0)).await?.is_some_and(|it| !it.kept.is(file)))
    }

    async fn intent_of_unseen(&self, write: &Write, bytes: &Bytes) -> Result<Intent> {
        let (most, may_be_size) = self
            .files
            .inodes
            .with(write.file.node(), |inode| (inode.size.most(), inode.size.may_hold(write.offset)));
        match write.offset_is {
            Offset::Far => {}
            Offset::Near if may_be_size && !write.has_append_flag() => return Ok(Intent::Either),
            _ if !write.has_append_flag() => {
                // Otherwise this write would end at the kernel's size, and the next in order would be in doubt.
                if write.offset > most && !write.may_buffer() {
                    self.pass_old_end(write).await?;
                }
                return Ok(Intent::Plain);
            }
            Offset::Near if may_be_size => {}
            _ if self.files.turns.expects(write) || self.kept_size(write).await? == write.offset => {}
            // It is refused and not placed, so that no mistake here can make an append overwrite.
            _ => {
                tracing::warn!(
                    "refused a write with RWF_NOAPPEND, because the mount cannot trace its caller"
                );
                return Err(Errno::EOPNOTSUPP.into());
            }
        }
        Ok(Intent::Append(self.piece(bytes)))
    }

    /// An append from a call of unknown length.
    fn piece(&self, bytes: &Bytes) -> Append {
        Append { may_go_on: bytes.len() >= self.files.connection.least_full_request, ..Append::whole(bytes) }
    }

    /// The writes of an `io_submit` from which this request may come.
    async fn submitted(&self, write: &Write, thread: Thread, call: Call) -> Result<Vec<Asked>> {
        let (offset, has_append_flag) = (write.offset, write.has_append_flag());
        let file = self.files.connection.locate(write.file.node());
        look(write, JOB_TIMEOUT, move || {
            let memory = thread.memory()?;
            let mut writes = read_submission(&memory, call);
            if writes.iter().all(|it| !it.asked.appends(has_append_flag)) {
                return Ok(writes.into_iter().map(|it| it.asked).collect());
            }
            writes.retain(|it| {
                let length = it.asked.memory.spans(&memory).map_or(u64::MAX, |spans| total(&spans));
                let covers_offset = offset.checked_sub(it.offset).is_some_and(|into| into < length);
                (covers_offset || it.asked.appends(has_append_flag))
                    && Kept::behind(thread, it.descriptor).is_ok_and(|kept| kept.is(file))
            });
            Ok(writes.into_iter().map(|it| it.asked).collect())
        })
        .await
    }

    /// The whole call of which `first` is the first piece, or else that piece alone.
    async fn join_pieces(
        &self,
        write: &Write,
        (thread, call): (Thread, Call),
        asked: Memory,
        first: &Bytes,
    ) -> Result<Append> {
        let (offset, first, piece) = (write.offset, first.clone(), self.piece(first));
        let spans = look(write, JOB_TIMEOUT, move || asked.spans(&thread.memory()?)).await?;
        if total(&spans) == write.length as u64 {
            return Ok(Append::whole(&first));
        }
        if !(write.length as u64..=WHOLE_APPEND_MAX as u64).contains(&total(&spans)) {
            return Ok(piece);
        }
        let loan = self
            .whole_appends
            .borrow_in_time(&self.files.client, write.file.user, total(&spans) as usize)
            .await?;
        let read = move || {
            // The kernel cuts the call short at the caller's limit on the size of files.
            let length = total(&spans).min(thread.size_limit()?.saturating_sub(offset)) as usize;
            if length <= first.len() {
                return Ok(None);
            }
            let (memory, mut bytes) = (thread.memory()?, vec![0; length]);
            let mut unread = &mut bytes[..];
            for span in spans {
                let (part, later) = unread.split_at_mut(unread.len().min(span.length as usize));
                memory.read_exact_at(part, span.address)?;
                unread = later;
            }
            // Otherwise the request is not of this call.
            Ok(bytes.starts_with(&first).then_some(bytes))
        };
        // The memory may be a mapping of a file on this mount, whose pages take as long as any read.
        look(write, self.files.deadline(), move || {
            let join =
                |bytes: Vec<u8>| Append { bytes: bytes.into(), may_go_on: false, joined: Some((call, loan)) };
            Ok(run_apart(read)?.map_or(piece, join))
        })
        .await
    }
}

/// Runs a job that reads the caller's memory. Nothing has been written if that fails.
async fn look<T: Send + 'static>(
    write: &Write,
    limit: Duration,
    job: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    blocking_pool::require(write.caller.uid, limit, job).await?.map_err(|error| {
        tracing::info!("refused a write whose buffers cannot all be read: {error}");
        Errno::EFAULT.into()
    })
}
