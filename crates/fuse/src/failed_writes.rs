//! Makes `fsync` fail after a failed write, because language runtimes drop the write's own error.
//!
//! For example, gfortran reports nothing when it cannot flush its buffer, and numpy does not check `fclose`. A program that then
//! syncs its checkpoint and renames it over the last one would lose both. So an open file's `fsync` fails until this mount has
//! seen the bytes written after all, or cut off. A program that repeats the write is thus not punished.
//!
//! Two kinds of program go on differently:
//!
//! - stdio drops a buffer that it could not write, and puts the *next* one in its place. So if other bytes take the place of failed
//!   ones, one more `fsync` fails.
//! - A database sees the error, and abandons the end of its log by writing further back. No runtime drops the error of a `pwrite`, so
//!   after one of those that is enough. To rewrite the file's header is not: one more `fsync` fails.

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

/// A repeat of a failed write is known by this many of its first bytes.
const SAMPLE_MAX: usize = 1024;

/// The caller was killed, or asked for what no file here can do, as a program does that probes for a limit or a flag.
const HARMLESS: [Errno; 4] = [Errno::EINTR, Errno::EFBIG, Errno::EINVAL, Errno::EOPNOTSUPP];

/// Where a write's bytes were to go.
#[derive(Clone)]
pub(crate) enum Target {
    Range(Range<u64>),
    /// An append of this many bytes. It has no place, so as many bytes appended through the same open file make up for it.
    End(u64),
}

impl Target {
    /// `None` for an append.
    fn start(&self) -> Option<u64> {
        if let Self::Range(range) = self { Some(range.start) } else { None }
    }
}

/// A write through the kernel, with its first bytes.
pub(crate) struct Attempt {
    target: Target,
    sample: Vec<u8>,
}

impl Attempt {
    /// Whether another write has the same bytes where it meets the sample. `None` if it does not meet it.
    fn is_repeated_by(&self, target: &Target, bytes: &[u8]) -> Option<bool> {
        let (own, other) = match (self.target.start(), target.start()) {
            (None, None) => (0, 0),
            (own, other) => own.zip(other)?,
        };
        let sample = self.sample.get(other.saturating_sub(own) as usize..)?;
        let mut pairs = sample.iter().zip(bytes.get(own.saturating_sub(other) as usize..)?);
        (pairs.len() > 0).then(|| pairs.all(|(failed, written)| failed == written))
    }
}

/// The kind of call that has failed. The later ones are the likelier to have their errors dropped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Manner {
    AtOffset,
    Unknown,
    AtPosition,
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
    /// The earliest failed write that no later one has met.
    unrepeated: Option<Attempt>,
    /// One `fsync` must fail for bytes from this offset on, even if none are missing.
    doubted_from: Option<u64>,
}

impl Missing {
    fn is_of(&self, file: &Arc<OpenFile>) -> bool {
        self.file.as_ptr() == Arc::as_ptr(file)
    }

    fn still_matters(&self) -> bool {
        self.file.strong_count() > 0
            && (self.at_end > 0 || !self.ranges.is_empty() || self.doubted_from.is_some())
    }

    fn doubt(&mut self, from: u64) {
        self.doubted_from = Some(from.min(self.doubted_from.unwrap_or(u64::MAX)));
    }

    /// For a write through the same open file.
    fn abandon_if_rewound(&mut self, written: &Range<u64>) {
        if self.manner == Manner::AtPosition || self.ranges.meets(&(0..written.end)) {
            return;
        }
        if let Some(first) = self.ranges.take(&(0..u64::MAX)).first()
            && (self.manner == Manner::Unknown || written.start == 0)
        {
            self.doubt(first.start);
        }
    }
}

impl FailedWrites {
    /// For a write that has come from the kernel.
    pub(crate) fn begin(&self, file: &Arc<OpenFile>, target: Target, bytes: &[u8]) -> Attempt {
        self.reduce(file.handle.id(), |missing| {
            let failed = missing.unrepeated.as_ref().filter(|_| missing.is_of(file));
            if let Some(is_repeated) = failed.and_then(|failed| failed.is_repeated_by(&target, bytes))
                && let Some(replaced) = missing.unrepeated.take().filter(|_| !is_repeated)
            {
                missing.doubt(replaced.target.start().unwrap_or(u64::MAX));
            }
        });
        Attempt { target, sample: bytes[..bytes.len().min(SAMPLE_MAX)].to_vec() }
    }

    /// Like [`Self::note`] for such a write, whose caller is in this call.
    pub(crate) fn conclude(
        &self,
        file: &Arc<OpenFile>,
        call: Option<Call>,
        attempt: Attempt,
        outcome: Result<(), Errno>,
    ) {
        let manner = match call {
            Some(call) if call.writes_at_offset() => Manner::AtOffset,
            Some(_) => Manner::AtPosition,
            None => Manner::Unknown,
        };
        match outcome {
            Ok(()) => self.note(file, attempt.target, outcome),
            Err(errno) => self.add(
                file,
                attempt.target.clone(),
                errno,
                manner,
                (manner != Manner::AtOffset).then_some(attempt),
            ),
        }
    }

    /// Call it before a write's caller learns the outcome.
    pub(crate) fn note(&self, file: &Arc<OpenFile>, target: Target, outcome: Result<(), Errno>) {
        match outcome {
            Ok(()) => self.reduce(file.handle.id(), |missing| match &target {
                Target::Range(range) => {
                    if missing.is_of(file) {
                        missing.abandon_if_rewound(range);
                    }
                    missing.ranges.take(range);
                }
                Target::End(length) if missing.is_of(file) => missing.at_end -= missing.at_end.min(*length),
                Target::End(_) => {}
            }),
            Err(errno) => self.add(file, target, errno, Manner::Unknown, None),
        }
    }

    pub(crate) fn note_truncated(&self, file: FileId, size: u64) {
        self.reduce(file, |missing| {
            missing.ranges.take(&(size..u64::MAX));
            missing.at_end = 0;
            missing.doubted_from.take_if(|from| *from >= size);
            missing.unrepeated.take_if(|failed| failed.target.start().is_none_or(|start| start >= size));
        });
    }

    /// What an `fsync` of this open file must report.
    pub(crate) fn check(&self, file: &Arc<OpenFile>) -> Result<(), Errno> {
        let mut outcome = Ok(());
        self.reduce(file.handle.id(), |missing| {
            if missing.is_of(file) {
                (outcome, missing.doubted_from) = (Err(missing.errno), None);
            }
        });
        outcome
    }

    /// Whether the mount must see this file's writes, because they may make up for a failed one.
    pub(crate) fn has_any(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_some_and(|all| all.iter().any(Missing::still_matters))
    }

    fn add(
        &self,
        file: &Arc<OpenFile>,
        target: Target,
        errno: Errno,
        manner: Manner,
        attempt: Option<Attempt>,
    ) {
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
                unrepeated: None,
                doubted_from: None,
            });
            all.len() - 1
        });
        all[place].manner = manner.max(all[place].manner);
        all[place].unrepeated = all[place].unrepeated.take().or(attempt);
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
