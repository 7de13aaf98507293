//! Makes `fsync` fail after a failed write, because language runtimes drop the write's own error.
//!
//! For example, gfortran reports nothing when it cannot flush its buffer, and numpy does not check `fclose`. A program that then
//! syncs its checkpoint and renames it over the last one would lose both. So an open file's `fsync` fails until this mount has
//! seen the bytes written after all, or cut off. A program that repeats the write is thus not punished.
//!
//! Two kinds of program go on differently:
//!
//! - stdio drops a buffer that it could not write, and puts the *next* one in its place. So if other bytes take the place of failed
//!   ones, one more `fsync` fails. The failed bytes are gone by then, so each write's [`Fingerprint`] is taken as it arrives.
//!   Only a whole repeat can match that, so a part of one counts as other bytes, even if the rest is cut off.
//! - A database sees the error, and abandons the end of its log by writing further back. But Open MPI drops the error, and PnetCDF
//!   then goes back to its header. So a write further back abandons only those failures that an `fsync` has already reported.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use fuser::Errno;
use layout::Fingerprint;
use parking_lot::Mutex;
use protocol::{FileId, Ranges};

use crate::caller::syscall::Call;
use crate::kernel::open_files::OpenFile;

/// An open file that has more separate failures than this also lacks the bytes between them.
const RANGES_MAX: usize = 4096;

/// The repeats of this many of an open file's failed writes are checked. If there are more, one more `fsync` fails.
const UNREPEATED_MAX: usize = 256;

/// The caller was killed, or asked for what no file here can do, as a program does that probes for a limit or a flag.
const HARMLESS: [Errno; 4] = [Errno::EINTR, Errno::EFBIG, Errno::EINVAL, Errno::EOPNOTSUPP];

/// Where a write's bytes were to go.
#[derive(Clone)]
pub(crate) enum Target {
    Range(Range<u64>),
    /// An append of this many bytes. It has no place, so as many bytes appended through the same open file make up for it.
    End(u64),
}

/// A write, with the fingerprint of its bytes if other bytes could be taken for a repeat of them.
pub(crate) struct Attempt {
    pub target: Target,
    pub fingerprint: Option<u64>,
}

/// A failed write, and how far the same open file has come in writing its place again.
struct Unrepeated {
    is_append: bool,
    /// For an append, it is counted like [`Missing::appended`].
    place: Range<u64>,
    expected: u64,
    found: Fingerprint,
    found_until: u64,
}

impl Unrepeated {
    /// Takes in a later write. Returns whether the bytes are the same, once all have come. A repeat may come in other pieces.
    fn compare(&mut self, start: u64, bytes: &[u8]) -> Option<bool> {
        let end = self.place.end.min(start + bytes.len() as u64);
        if (start..end).contains(&self.place.start) {
            (self.found, self.found_until) = (Fingerprint::default(), self.place.start);
        }
        (start..end).contains(&self.found_until).then_some(())?;
        let found = self.found.add(&bytes[(self.found_until - start) as usize..(end - start) as usize]);
        self.found_until = end;
        (end == self.place.end).then_some(found == self.expected)
    }

    /// Whether some of its place has been written again. Those bytes count as other bytes until the rest has come.
    fn is_begun(&self) -> bool {
        self.found_until > self.place.start
    }

    fn offset(&self) -> u64 {
        if self.is_append { u64::MAX } else { self.place.start }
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
    /// Whether an `fsync` has failed since the last write did.
    is_reported: bool,
    unrepeated: Vec<Unrepeated>,
    /// How many bytes it has appended since its first failure.
    appended: u64,
    /// One `fsync` must fail for bytes from this offset on, even if none are missing.
    doubted_from: Option<u64>,
}

impl Missing {
    fn is_of(&self, file: &Arc<OpenFile>) -> bool {
        self.file.as_ptr() == Arc::as_ptr(file)
    }

    fn still_matters(&self) -> bool {
        let has_doubt = self.doubted_from.is_some() || self.unrepeated.iter().any(Unrepeated::is_begun);
        self.file.strong_count() > 0 && (self.lacks_bytes() || has_doubt)
    }

    fn lacks_bytes(&self) -> bool {
        self.at_end > 0 || !self.ranges.is_empty()
    }

    fn doubt(&mut self, from: u64) {
        self.doubted_from = Some(from.min(self.doubted_from.unwrap_or(u64::MAX)));
    }

    /// For a write through the same open file.
    fn compare(&mut self, target: &Target, bytes: &[u8]) {
        let (is_append, place) = self.place_of(target);
        for mut failed in std::mem::take(&mut self.unrepeated) {
            match (failed.is_append == is_append).then(|| failed.compare(place.start, bytes)).flatten() {
                Some(true) => {}
                Some(false) => self.doubt(failed.offset()),
                None => self.unrepeated.push(failed),
            }
        }
    }

    fn expect_repeat(&mut self, target: &Target, expected: u64) {
        let ((is_append, place), found) = (self.place_of(target), Fingerprint::default());
        let failed = Unrepeated { is_append, found_until: place.start, place, expected, found };
        if self.unrepeated.len() < UNREPEATED_MAX {
            self.unrepeated.push(failed);
        } else {
            self.doubt(failed.offset());
        }
    }

    /// Whether a write is an append, and its [place](Unrepeated::place).
    fn place_of(&self, target: &Target) -> (bool, Range<u64>) {
        match target {
            Target::Range(range) => (false, range.clone()),
            Target::End(length) => (true, self.appended..self.appended + length),
        }
    }

    /// For a write through the same open file.
    fn abandon_if_rewound(&mut self, written: &Range<u64>) {
        if self.is_reported && self.manner != Manner::AtPosition && !self.ranges.meets(&(0..written.end)) {
            self.ranges.take(&(0..u64::MAX));
        }
    }
}

impl FailedWrites {
    /// For a write that has come from the kernel.
    pub(crate) fn begin(&self, file: &Arc<OpenFile>, target: &Target, bytes: &[u8]) {
        self.reduce(file.handle.id(), |missing| {
            if missing.is_of(file) {
                missing.compare(target, bytes);
            }
        });
    }

    /// Like [`Self::note`] for a write whose caller is in this call.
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
            Err(errno) => self.add(file, attempt, errno, manner),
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
                Target::End(length) if missing.is_of(file) => {
                    missing.at_end -= missing.at_end.min(*length);
                    missing.appended += length;
                }
                Target::End(_) => {}
            }),
            Err(errno) => self.add(file, Attempt { target, fingerprint: None }, errno, Manner::Unknown),
        }
    }

    pub(crate) fn note_truncated(&self, file: FileId, size: u64) {
        self.reduce(file, |missing| {
            missing.ranges.take(&(size..u64::MAX));
            missing.at_end = 0;
            // Where appends have landed is not known, so only emptying the file is sure to remove them.
            let keeps_appends = size > 0 && missing.appended > 0;
            missing
                .doubted_from
                .take_if(|from| if *from == u64::MAX { !keeps_appends } else { *from >= size });
            missing.unrepeated.retain(|failed| match failed.is_append {
                true => size > 0 && missing.appended > failed.place.start,
                false => failed.place.start < size,
            });
        });
    }

    /// What an `fsync` of this open file must report.
    pub(crate) fn check(&self, file: &Arc<OpenFile>) -> Result<(), Errno> {
        let mut outcome = Ok(());
        self.reduce(file.handle.id(), |missing| {
            if missing.is_of(file) {
                (outcome, missing.doubted_from, missing.is_reported) = (Err(missing.errno), None, true);
                if !missing.lacks_bytes() {
                    missing.unrepeated.clear();
                }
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

    fn add(
        &self,
        file: &Arc<OpenFile>,
        Attempt { target, fingerprint }: Attempt,
        errno: Errno,
        manner: Manner,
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
                is_reported: false,
                unrepeated: Vec::new(),
                appended: 0,
                doubted_from: None,
            });
            all.len() - 1
        });
        (all[place].manner, all[place].is_reported) = (manner.max(all[place].manner), false);
        if let Some(expected) = fingerprint.filter(|_| manner != Manner::AtOffset) {
            all[place].expect_repeat(&target, expected);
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
