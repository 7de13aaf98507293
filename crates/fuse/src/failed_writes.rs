//! Makes `fsync` fail after a failed write, because language runtimes drop the write's own error.
//!
//! For example, gfortran reports nothing when it cannot flush its buffer, and numpy does not check `fclose`. A program that then
//! syncs its checkpoint and renames it over the last one would lose both. So an open file's `fsync` fails until this mount has
//! seen the bytes written after all, or cut off. A program that repeats a `pwrite` is thus not punished.
//!
//! Two kinds of program go on differently:
//!
//! - stdio drops a buffer that it could not write, and puts the *next* one in its place. That can be the same in every byte, and so
//!   look like a repeat. So after a failed write at the position, or a failed append, at least one `fsync` fails whatever follows.
//! - A database sees the error, and abandons the end of its log by writing further back. But Open MPI drops the error, and PnetCDF
//!   then goes back to its header. So a write further back abandons only those failures that an `fsync` has already reported.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::Errno;
use parking_lot::Mutex;
use protocol::{FileId, Ranges};

use crate::caller::syscall::Call;
use crate::kernel::open_files::OpenFile;

/// An open file that has more separate failures than this also lacks the bytes between them.
const RANGES_MAX: usize = 4096;

/// The caller was killed, or asked for what no file here can do, as a program does that probes for a limit or a flag.
const HARMLESS: [Errno; 4] = [Errno::EINTR, Errno::EFBIG, Errno::EINVAL, Errno::EOPNOTSUPP];

/// Where a write's bytes were to go.
#[derive(Clone)]
pub(crate) enum Target {
    Range(Range<u64>),
    /// An append of this many bytes. It has no place, so as many bytes appended through the same open file make up for it.
    End(u64),
}

/// The kind of call that has failed. The later ones are the likelier to have their errors dropped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Manner {
    AtOffset,
    Unknown,
    AtPosition,
}

impl Manner {
    pub(crate) fn of(call: Option<Call>) -> Self {
        call.map_or(
            Self::Unknown,
            |call| if call.writes_at_offset() { Self::AtOffset } else { Self::AtPosition },
        )
    }
}

#[derive(Default)]
pub(crate) struct FailedWrites(Mutex<HashMap<FileId, Vec<Missing>>>);

/// What one open file has failed to write.
struct Missing {
    file: Weak<OpenFile>,
    ranges: Ranges<u64>,
    at_end: u64,
    errno: Errno,
    manner: Manner,
    /// Whether an `fsync` has failed since the last write did.
    is_reported: bool,
    /// Whether it has appended since its first failure.
    has_appended: bool,
    /// One `fsync` must fail for bytes from this offset on, even if none are missing. It is `u64::MAX` for appends.
    doubted_from: Option<u64>,
}

impl Missing {
    fn is_of(&self, file: &Arc<OpenFile>) -> bool {
        self.file.as_ptr() == Arc::as_ptr(file)
    }

    fn still_matters(&self) -> bool {
        let lacks_bytes = self.at_end > 0 || !self.ranges.is_empty();
        self.file.strong_count() > 0 && (lacks_bytes || self.doubted_from.is_some())
    }

    /// For a write through the same open file.
    fn abandon_if_rewound(&mut self, written: &Range<u64>) {
        if self.is_reported && self.manner != Manner::AtPosition && !self.ranges.meets(&(0..written.end)) {
            self.ranges.take(&(0..u64::MAX));
        }
    }
}

impl FailedWrites {
    /// Call it before the caller of a write learns that it has succeeded.
    pub(crate) fn note_success(&self, file: &Arc<OpenFile>, target: &Target) {
        self.reduce(file.handle.id(), |missing| match target {
            Target::Range(range) => {
                if missing.is_of(file) {
                    missing.abandon_if_rewound(range);
                }
                missing.ranges.take(range);
            }
            Target::End(length) if missing.is_of(file) => {
                missing.at_end -= missing.at_end.min(*length);
                missing.has_appended = true;
            }
            Target::End(_) => {}
        });
    }

    /// The same for either outcome.
    pub(crate) fn note(
        &self,
        file: &Arc<OpenFile>,
        target: Target,
        manner: Manner,
        outcome: Result<(), Errno>,
    ) {
        match outcome {
            Ok(()) => self.note_success(file, &target),
            Err(errno) => self.add(file, target, errno, manner),
        }
    }

    pub(crate) fn note_truncated(&self, file: FileId, size: u64) {
        self.reduce(file, |missing| {
            missing.ranges.take(&(size..u64::MAX));
            missing.at_end = 0;
            // Where appends have landed is not known, so only emptying the file is sure to remove them.
            let keeps_appends = size > 0 && missing.has_appended;
            missing
                .doubted_from
                .take_if(|from| if *from == u64::MAX { !keeps_appends } else { *from >= size });
        });
    }

    /// What an `fsync` of this open file must report.
    pub(crate) fn check(&self, file: &Arc<OpenFile>) -> Result<(), Errno> {
        let mut outcome = Ok(());
        self.reduce(file.handle.id(), |missing| {
            if missing.is_of(file) {
                (outcome, missing.doubted_from, missing.is_reported) = (Err(missing.errno), None, true);
            }
        });
        outcome
    }

    /// The same for a call whose error may be ignored, such as `sync_file_range`. It does not count as a report.
    pub(crate) fn peek(&self, file: &Arc<OpenFile>) -> Result<(), Errno> {
        let files = self.0.lock();
        let own = files.get(&file.handle.id()).into_iter().flatten().find(|missing| missing.is_of(file));
        own.map_or(Ok(()), |missing| Err(missing.errno))
    }

    /// Whether the mount must see this file's writes, because they may make up for a failed one.
    pub(crate) fn has_any(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_some_and(|all| all.iter().any(Missing::still_matters))
    }

    fn add(&self, file: &Arc<OpenFile>, target: Target, errno: Errno, manner: Manner) {
        if HARMLESS.contains(&errno) {
            return;
        }
        let mut files = self.0.lock();
        if files.len() == files.capacity() {
            files.retain(|_, all| all.iter().any(Missing::still_matters));
        }
        let all = files.entry(file.handle.id()).or_default();
        let place = all.iter().position(|missing| missing.is_of(file)).unwrap_or_else(|| {
            all.push(Missing {
                file: Arc::downgrade(file),
                ranges: Ranges::new(0..0),
                at_end: 0,
                errno,
                manner,
                is_reported: false,
                has_appended: false,
                doubted_from: None,
            });
            all.len() - 1
        });
        (all[place].manner, all[place].is_reported) = (manner.max(all[place].manner), false);
        if manner != Manner::AtOffset {
            let from = if let Target::Range(range) = &target { range.start } else { u64::MAX };
            all[place].doubted_from = Some(from.min(all[place].doubted_from.unwrap_or(u64::MAX)));
        }
        match target {
            Target::Range(range) => all[place].ranges.add(range, RANGES_MAX),
            // It may be the same append that has failed again.
            Target::End(length) => all[place].at_end = length.max(all[place].at_end),
        }
        all.retain(Missing::still_matters);
    }

    fn reduce(&self, file: FileId, change: impl FnMut(&mut Missing)) {
        let mut files = self.0.lock();
        let Some(all) = files.get_mut(&file) else { return };
        all.iter_mut().for_each(change);
        all.retain(Missing::still_matters);
        if all.is_empty() {
            files.remove(&file);
        }
    }
}
