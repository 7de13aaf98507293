//! Makes `fsync` fail after a failed write, because language runtimes drop the write's own error.
//!
//! For example, gfortran reports nothing when it cannot flush its buffer, and numpy does not check `fclose`. A program that then
//! syncs its checkpoint and renames it over the last one would lose both. So an open file's `fsync` fails until this mount has
//! seen the bytes written after all, or cut off. A program that repeats the write is thus not punished.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::Errno;
use parking_lot::Mutex;
use protocol::{FileId, Ranges};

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

#[derive(Default)]
pub(crate) struct FailedWrites(Mutex<HashMap<FileId, Vec<Missing>>>);

/// What one open file has failed to write.
struct Missing {
    file: Weak<OpenFile>,
    ranges: Ranges<u64>,
    at_end: u64,
    errno: Errno,
}

impl Missing {
    fn is_of(&self, file: &Arc<OpenFile>) -> bool {
        self.file.as_ptr() == Arc::as_ptr(file)
    }

    fn still_matters(&self) -> bool {
        self.file.strong_count() > 0 && (self.at_end > 0 || !self.ranges.is_empty())
    }
}

impl FailedWrites {
    /// Call it before a write's caller learns the outcome.
    pub(crate) fn note(&self, file: &Arc<OpenFile>, target: Target, outcome: Result<(), Errno>) {
        match outcome {
            Ok(()) => self.reduce(file.handle.id(), |missing| match &target {
                Target::Range(range) => drop(missing.ranges.take(range)),
                Target::End(length) if missing.is_of(file) => missing.at_end -= missing.at_end.min(*length),
                Target::End(_) => {}
            }),
            Err(errno) if HARMLESS.contains(&errno) => {}
            Err(errno) => self.add(file, target, errno),
        }
    }

    pub(crate) fn note_truncated(&self, file: FileId, size: u64) {
        self.reduce(file, |missing| {
            missing.ranges.take(&(size..u64::MAX));
            missing.at_end = 0;
        });
    }

    /// What an `fsync` of this open file must report.
    pub(crate) fn check(&self, file: &Arc<OpenFile>) -> Result<(), Errno> {
        let files = self.0.lock();
        let own = files.get(&file.handle.id()).and_then(|all| all.iter().find(|missing| missing.is_of(file)));
        own.map_or(Ok(()), |missing| Err(missing.errno))
    }

    /// Whether the mount must see this file's writes, because they may make up for a failed one.
    pub(crate) fn has_any(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_some_and(|all| all.iter().any(Missing::still_matters))
    }

    fn add(&self, file: &Arc<OpenFile>, target: Target, errno: Errno) {
        let mut files = self.0.lock();
        if files.len() == files.capacity() {
            files.retain(|_, all| all.iter().any(Missing::still_matters));
        }
        let all = files.entry(file.handle.id()).or_default();
        let place = all.iter().position(|missing| missing.is_of(file)).unwrap_or_else(|| {
            all.push(Missing { file: Arc::downgrade(file), ranges: Ranges::new(0..0), at_end: 0, errno });
            all.len() - 1
        });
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
