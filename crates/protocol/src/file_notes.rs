//! Rare changes to a file that the storage servers remember for the metadata service, because a restored service that had
//! forgotten one would lose the file's bytes.
//!
//! Half of the servers store a note before its change is answered, and each keeps it until the file is deleted. A restored service
//! hears more than the other half before it serves names.

use std::collections::BTreeMap;

use layout::Layout;
use serde::{Deserialize, Serialize};

use crate::history::Era;
use crate::namespace::JobRun;
use crate::namespace::trash::TrashId;
use crate::{FencingToken, FileId, Timestamp};

/// All that is noted of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNote {
    /// The layout that `fsck` last gave it, and in which era. Its later chunks lie by that layout, whatever an older backup says.
    pub inferred: Option<(Era, Layout)>,
    /// The last entry from which it was taken out of the trash.
    pub left_trash: Option<TrashId>,
    /// Set if `migrate` made it from an empty file.
    pub empty_copy: Option<EmptyCopy>,
    /// Only in the root's note: the position at which a lease last lapsed, in each era. Files may have been taken over from then on.
    pub lapses: BTreeMap<Era, FencingToken>,
    /// Only in the root's note: the latest runs of requeued jobs, which have ended those jobs' earlier runs.
    pub restarts: Restarts,
}

/// By the time at which each run began, its user and its job's id.
pub type Restarts = BTreeMap<(Timestamp, u32, u64), JobRun>;

/// A note keeps only this many of the latest [`Restarts`].
pub const RESTARTS_MAX: usize = 256;

/// All that a restored service needs in order to put a copy that has no bytes in its original's place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EmptyCopy {
    /// The copy's.
    pub layout: Layout,
    /// The file that it replaces, the one that that had replaced, and so on.
    pub originals: Vec<FileId>,
}

impl FileNote {
    /// The later of each change.
    pub fn merge(mut self, other: Self) -> Self {
        for (era, lapse) in other.lapses {
            let last = self.lapses.entry(era).or_default();
            *last = lapse.max(*last);
        }
        self.restarts.extend(other.restarts);
        while self.restarts.len() > RESTARTS_MAX {
            self.restarts.pop_first();
        }
        Self {
            inferred: self.inferred.into_iter().chain(other.inferred).max_by_key(|(era, _)| *era),
            left_trash: self.left_trash.max(other.left_trash),
            empty_copy: self.empty_copy.or(other.empty_copy),
            lapses: self.lapses,
            restarts: self.restarts,
        }
    }
}

/// Has a storage server put notes on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepNotes(pub Vec<(FileId, FileNote)>);

/// Gives a restored service some of a server's notes. All follow its [`Remind`](crate::cluster::Remind), before it registers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemindOfFiles(pub Vec<(FileId, FileNote)>);
