//! Answers the preload library and the C API, which ask by ioctl before they go straight to the servers.
//!
//! The kernel names the open file, and said at its `open` what it may be used for. A guest's word decides
//! nothing. Whatever needs more than the data path gets no pass, and so goes through the kernel.

use std::sync::atomic::Ordering;

use fuser::{Errno, FileHandle, INodeNo, IoctlFlags};
use layout::MAX_FILE_SIZE;
use protocol::guest::{self, AfterAppend, LARGE_BUFFER, Question, Right, Told, Transfer};
use protocol::timelines::{Activity, Synchronous};
use protocol::{Group, GroupId, wire};
use transport::Credential;

use crate::caller::last_request::{Caller, Step};
use crate::caller::lock_holders::ASK_LOST_LOCK;
use crate::caller::signals::unless_guest_may_end;
use crate::failed_writes::{Manner, Target};
use crate::failure::Result;
use crate::kernel::open_files::{OpenFile, has};
use crate::ops::seeks::may_shift;
use crate::volume::Volume;

/// The most groups in a page of a layout. An id takes at most five bytes.
const LAYOUT_PAGE: usize = LARGE_BUFFER / 8;

/// An ioctl, in the kernel's terms.
pub(crate) struct Ioctl {
    node: INodeNo,
    file: Option<FileHandle>,
    question: Option<Question>,
    command: u32,
    room: usize,
}

impl Ioctl {
    /// A directory's handle is no open file's, though it may have the number of one.
    pub(crate) fn new(
        node: INodeNo,
        file: FileHandle,
        flags: IoctlFlags,
        command: u32,
        input: &[u8],
    ) -> Self {
        let is_ours = command == guest::ioctl(input.len());
        Self {
            node,
            file: (!flags.contains(IoctlFlags::FUSE_IOCTL_DIR)).then_some(file),
            command,
            room: input.len(),
            question: is_ours.then(|| postcard::from_bytes(input).ok()).flatten(),
        }
    }
}

impl Volume {
    /// Whether plain writes through this descriptor may be buffered under claims.
    fn writes_behind(&self, file: &OpenFile) -> bool {
        file.handle.writes_behind()
            && self.connection.may_buffer.load(Ordering::Relaxed)
            && !has(file.flags, libc::O_SYNC | libc::O_DSYNC | libc::O_DIRECT)
    }

    pub(crate) async fn answer_guest(&self, caller: &Caller, ioctl: Ioctl) -> Result<Vec<u8>> {
        if ioctl.command == ASK_LOST_LOCK {
            return Ok(vec![
                self.files
                    .opens
                    .get(ioctl.file.ok_or(Errno::ENOTTY)?)?
                    .handle
                    .has_lost_guarding_lock()
                    .into(),
            ]);
        }
        if ioctl.command == AfterAppend::IOCTL {
            let has_drifted = self.files.opens.get(ioctl.file.ok_or(Errno::ENOTTY)?)?.drift.exists();
            return if has_drifted { Ok(Vec::new()) } else { Err(Errno::ENXIO.into()) };
        }
        let question = ioctl.question.ok_or(Errno::ENOTTY)?;
        if matches!(question, Question::SyncAll) {
            self.client.sync_all().await?;
        }
        if matches!(question, Question::Hello | Question::SyncAll) {
            return Ok(wire::encode(&Told::<Credential>::Noted).into());
        }
        crate::kernel::ledger::LEDGER.note_guest();
        let file = self.files.opens.get(ioctl.file.ok_or(Errno::ENOTTY)?)?;
        if file.node() != ioctl.node {
            return Err(Errno::EBADF.into());
        }
        let failed_writes = &self.files.opens.failed_writes;
        let told: Told<Credential> = match question {
            Question::Begin(Transfer { right: Right::Write, .. })
                if failed_writes.has_any(file.handle.id()) =>
            {
                return Err(Errno::EOPNOTSUPP.into());
            }
            // A direct write waits for its servers, so the mount's streams are faster.
            Question::Begin(Transfer { may_return_early: true, .. }) if self.writes_behind(&file) => {
                return Err(Errno::EOPNOTSUPP.into());
            }
            Question::Begin(Transfer { is_at_position: true, right, .. })
                if !may_shift(caller, &file, right).await =>
            {
                return Err(Errno::EOPNOTSUPP.into());
            }
            // The call's capability is being revoked, so it must go on through the kernel.
            Question::Pass(Right::Write) if file.allows(Right::Write) && !file.handle.try_admit_guest(0) => {
                return Err(Errno::EDQUOT.into());
            }
            Question::Pass(right) | Question::Begin(Transfer { right, .. }) => {
                self.check_right(caller, &file, right)?;
                if right == Right::Write && self.files.inodes.may_have_pages(file.node()) {
                    // Only a write of the kernel's own drops the cached pages that it makes stale.
                    return Err(Errno::EOPNOTSUPP.into());
                }
                if right == Right::Write
                    && unless_guest_may_end(caller, file.handle.is_rerun_over_claims()).await?
                {
                    return Err(Errno::EOPNOTSUPP.into());
                }
                // While the file has streams here there is no pass, so the read goes through the kernel and they go on.
                if right == Right::Write || !file.handle.writes_behind() {
                    unless_guest_may_end(caller, file.handle.drain()).await?;
                }
                let bytes = if let Question::Begin(call) = question { call.bytes } else { 0 };
                // The program's own thread asks first, and names no bytes.
                if bytes > 0 {
                    file.deputies.note_call(caller.thread);
                }
                let fits = |_: &_| right == Right::Read || file.handle.try_admit_guest(bytes);
                Told::Pass(file.handle.pass(caller.uid, right).filter(fits).ok_or(Errno::EOPNOTSUPP)?)
            }
            Question::Layout(from) => {
                let mut layout = file.handle.layout().clone();
                layout.groups = layout.groups.into_iter().skip(from as usize).take(LAYOUT_PAGE).collect();
                Told::Layout(layout)
            }
            Question::Groups(wanted) => Told::Groups(self.groups_that_fit(wanted)),
            Question::Deserted(group) => {
                self.client.servers().consult_directory(group);
                Told::Groups(self.groups_that_fit(vec![group]))
            }
            Question::Grown { last } => {
                self.check_right(caller, &file, Right::Write)?;
                self.files.raise_size(caller, file.node(), last.min(MAX_FILE_SIZE - 1) + 1).await?;
                // As after a write through the kernel, any thread may copy these bytes.
                self.files.inodes.if_open(file.node(), |open| open.rises = Default::default());
                Told::Noted
            }
            Question::Widen(_) | Question::Claim(_) | Question::Failed { .. } | Question::Exposed(_)
                if !file.allows(Right::Write) =>
            {
                return Err(Errno::EBADF.into());
            }
            Question::Widen(end) => {
                unless_guest_may_end(caller, file.handle.widen(end)).await?;
                Told::Noted
            }
            Question::Hello | Question::SyncAll => Told::Noted,
            Question::Drain => {
                file.handle.drain().await?;
                failed_writes.peek(&file)?;
                Told::Noted
            }
            Question::ReadsAhead if file.handle.reads_far_ahead() => Told::Noted,
            Question::ReadsAhead => return Err(Errno::EOPNOTSUPP.into()),
            Question::Transferred(transfers) => {
                self.jobs.count(&file.account, caller.thread, transfers);
                if let Some(recording) = file.recording.clone().filter(|_| transfers.write_bytes > 0) {
                    let writes = (transfers.writes, transfers.write_bytes);
                    recording.begin(Activity::Write).end_writes(
                        &file.account,
                        writes,
                        Some(Synchronous::Bypassed),
                        0,
                    );
                }
                Told::Noted
            }
            Question::Propose(shift) => {
                self.trails.leave(caller, Step::Proposed(shift));
                Told::Noted
            }
            Question::Claim(shift) => {
                self.trails.leave(caller, Step::Claimed(shift));
                Told::Noted
            }
            Question::Yield => {
                file.claims.yield_locks(caller.thread);
                Told::Noted
            }
            Question::Release => {
                file.claims.release(caller.thread);
                Told::Noted
            }
            Question::Failed { range, errno, is_at_position } => {
                // The guest must not choose what the kernel is told: after `ENOSYS` it would send nobody's `fsync` again.
                let known = [Errno::EDQUOT, Errno::ENOSPC, Errno::EINTR, Errno::EFBIG, Errno::EINVAL];
                let errno = known.into_iter().find(|known| known.code() == errno).unwrap_or(Errno::EIO);
                let manner = if is_at_position { Manner::AtPosition } else { Manner::AtOffset };
                failed_writes.note(&file, Target::Range(range), manner, Err(errno));
                Told::Noted
            }
            Question::Exposed(positions) => {
                self.client.adopt_exposed(&positions);
                file.handle.file().note_change_returned();
                Told::Noted
            }
            Question::Hindered(obstacle) => {
                tracing::warn!(
                    "a process's reads and writes go through the mount instead of around it, because {obstacle}"
                );
                Told::Noted
            }
        };
        let told = wire::encode(&told);
        if told.len() <= ioctl.room { Ok(told.into()) } else { Err(Errno::ERANGE.into()) }
    }

    fn check_right(&self, caller: &Caller, file: &OpenFile, right: Right) -> Result<()> {
        if !file.allows(right) {
            return Err(Errno::EBADF.into());
        }
        // Only the kernel keeps a mapping coherent, and asks for set-id bits to be cleared.
        let is_set_id = right == Right::Write && file.handle.must_clear_set_id(|| caller.credentials());
        if self.options.no_capabilities || self.files.may_have_dirty_pages(file.node()) || is_set_id {
            Err(Errno::EOPNOTSUPP.into())
        } else {
            Ok(())
        }
    }

    fn groups_that_fit(&self, wanted: Vec<GroupId>) -> Vec<Group> {
        let mut size = wire::encode(&Told::<Credential>::Groups(Vec::new())).len() + size_of::<u32>();
        let known = wanted.into_iter().map_while(|group| self.client.servers().group(group));
        let fits = |group: &Group| {
            size += wire::encode(group).len();
            size <= LARGE_BUFFER
        };
        known.take_while(fits).collect()
    }
}
