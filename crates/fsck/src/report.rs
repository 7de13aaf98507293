//! What a check finds.

use std::fmt;
use std::ops::Range;

use protocol::GroupId;
use serde::Serialize;

/// The outcome of a check.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Regular files that have a name.
    pub files: u64,
    /// Regular files in the trash. The other counts and the problems include theirs.
    pub trashed_files: u64,
    /// Records that still supply bytes.
    pub records: u64,
    /// The bytes that they supply.
    pub bytes: u64,
    /// Records that can be read, but lack a sound fragment on some member. Servers heal these by themselves.
    pub weakened_records: u64,
    /// Records that were being written, or were abandoned by their writer, and so were passed over.
    pub undecided_records: u64,
    /// Deleted files that still hold space. Servers free these by themselves.
    pub unfreed_files: u64,
    /// Where it has linked the files that are newer than the restored metadata.
    pub linked: Vec<String>,
    /// The old paths of the files that may have left the trash since then. They stay there until they are restored.
    pub rescued: Vec<String>,
    /// Whether all that was in the trash of an earlier release's backup stays there until it is restored or released.
    pub trash_held: bool,
    /// The names that it has removed, because their files were deleted after the restored metadata was copied.
    pub removed: Vec<String>,
    /// The addresses of servers that did not answer.
    pub silent_servers: Vec<String>,
    /// For each server without which a group cannot recover, what `status` advises.
    pub awaited_servers: Vec<String>,
    /// Why the usage counters could not be checked, if they were due to be.
    pub usage_unchecked: Option<String>,
    /// What will not mend by itself, by path.
    pub problems: Vec<Problem>,
}

/// Something that is wrong with one file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Problem {
    /// This range cannot be read until servers that do not answer are back.
    Unreachable { path: String, range: Range<u64> },
    /// A file that is newer than the restored metadata could not be linked yet. Its path is only its id.
    Orphan { path: String, reason: String },
    /// Too few sound fragments are left to give all of this range, even if every silent server has its own.
    Lost { path: String, range: Range<u64> },
    /// A write to this range may have returned, and the members have too few fragments of it.
    Stranded { path: String, range: Range<u64> },
    /// The same, but a server that has been replaced may know whether it did. Reads wait for its return or removal.
    InDoubt { path: String, range: Range<u64> },
    /// The file was extended over a write in doubt, which was then ruled out. Or a node went silent while it had
    /// [claimed](protocol::claim) this range. Reads of it fail.
    Unwritten { path: String, range: Range<u64> },
    /// A write to the file may have been lost in a forced removal. Reads of its older bytes and of its end fail.
    Suspect { path: String },
    /// No member of one of its groups knows of its last truncate, so bytes that were cut off may be back.
    LostTruncate { path: String },
    /// The fragments of this range pass their checksums, yet the parity is not that of the data.
    WrongParity { path: String, range: Range<u64> },
    /// Too few members of one of the file's groups answer to tell what it has there.
    Unchecked { path: String, group: GroupId },
    /// A group has a chunk, at this offset, that the file's layout puts elsewhere.
    Misplaced { path: String, group: GroupId, offset: u64 },
    /// The file was deleted before a restore brought its name back, and that could not be removed.
    Deleted { path: String },
    /// After a restore, so many groups have not said which files they have. The path is the root.
    Unsearched { path: String, groups: usize },
    /// A name leads to no inode.
    Dangling { path: String },
    /// A usage counter is wrong. No data is affected, and the path is the root.
    Miscounted { path: String, detail: String },
}

impl Report {
    /// Adds what was found in one chunk.
    pub(crate) fn absorb(&mut self, chunk: Self) {
        self.records += chunk.records;
        self.bytes += chunk.bytes;
        self.weakened_records += chunk.weakened_records;
        self.undecided_records += chunk.undecided_records;
        self.problems.extend(chunk.problems);
    }

    /// Sorts the problems, and joins lost ranges that touch.
    pub(crate) fn put_in_order(&mut self) {
        self.problems.sort_by(|a, b| a.order().cmp(&b.order()));
        self.problems.dedup_by(|next, kept| match (next, kept) {
            (Problem::Lost { path, range }, Problem::Lost { path: same, range: before })
            | (Problem::Unreachable { path, range }, Problem::Unreachable { path: same, range: before })
                if path == same && range.start <= before.end =>
            {
                before.end = before.end.max(range.end);
                true
            }
            (next, kept) => next == kept,
        });
    }
}

impl Problem {
    /// The same problem, with this path.
    pub(crate) fn at(mut self, found: &str) -> Self {
        let (Self::Lost { path, .. }
        | Self::Unreachable { path, .. }
        | Self::Stranded { path, .. }
        | Self::InDoubt { path, .. }
        | Self::Unwritten { path, .. }
        | Self::WrongParity { path, .. }
        | Self::Unchecked { path, .. }
        | Self::Misplaced { path, .. }
        | Self::LostTruncate { path }
        | Self::Suspect { path }
        | Self::Orphan { path, .. }
        | Self::Deleted { path }
        | Self::Unsearched { path, .. }
        | Self::Miscounted { path, .. }
        | Self::Dangling { path }) = &mut self;
        found.clone_into(path);
        self
    }

    fn order(&self) -> (&str, Option<GroupId>, u64) {
        match self {
            Self::Lost { path, range }
            | Self::Unreachable { path, range }
            | Self::Stranded { path, range }
            | Self::InDoubt { path, range }
            | Self::Unwritten { path, range }
            | Self::WrongParity { path, range } => (path, None, range.start),
            Self::Unchecked { path, group } | Self::Misplaced { path, group, .. } => (path, Some(*group), 0),
            Self::LostTruncate { path }
            | Self::Suspect { path }
            | Self::Orphan { path, .. }
            | Self::Deleted { path }
            | Self::Unsearched { path, .. }
            | Self::Miscounted { path, .. }
            | Self::Dangling { path } => (path, None, 0),
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable { path, range } => {
                write!(out, "{path}: bytes {range:?} are out of reach until more servers answer")
            }
            Self::Orphan { path, reason } => {
                write!(out, "{path}: it has data and no name, and is not linked yet, because {reason}")
            }
            Self::Suspect { path } => {
                write!(out, "{path}: a write to it may have been lost in a forced removal, or on an old disk")
            }
            Self::Lost { path, range } => write!(out, "{path}: bytes {range:?} are lost"),
            Self::Stranded { path, range } => {
                write!(
                    out,
                    "{path}: bytes {range:?} were being written when two servers were lost, and cannot be read"
                )
            }
            Self::InDoubt { path, range } => {
                write!(
                    out,
                    "{path}: bytes {range:?} were being written when a server stopped, and wait for that server"
                )
            }
            Self::Unwritten { path, range } => {
                write!(
                    out,
                    "{path}: a write to bytes {range:?} never finished; write them again, or truncate the file"
                )
            }
            Self::LostTruncate { path } => {
                write!(out, "{path}: its last truncate is lost; write the file anew")
            }
            Self::WrongParity { path, range } => {
                write!(out, "{path}: bytes {range:?} disagree with their parity")
            }
            Self::Unchecked { path, group } => {
                write!(
                    out,
                    "{path}: whatever it has in group {group} is out of reach, as too few members answer"
                )
            }
            Self::Misplaced { path, group, offset } => {
                write!(out, "{path}: group {group} has a chunk at {offset} that the layout puts elsewhere")
            }
            Self::Deleted { path } => {
                write!(
                    out,
                    "{path}: it was deleted before the metadata was restored; check its directory, to remove the name"
                )
            }
            Self::Unsearched { path, groups } => {
                write!(
                    out,
                    "{path}: {groups} groups do not answer, and may have files that are newer than the restored metadata"
                )
            }
            Self::Miscounted { detail, .. } => write!(out, "usage: {detail}"),
            Self::Dangling { path } => write!(out, "{path}: the name leads to no inode"),
        }
    }
}
