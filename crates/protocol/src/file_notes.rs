//! Rare changes to a file that the storage servers remember for the metadata service, because a restored service that had
//! forgotten one would lose the file's bytes.
//!
//! Half of the servers store a note before its change is answered, and each keeps it until the file is deleted. A restored service
//! hears more than the other half before it serves names.

use layout::Layout;
use serde::{Deserialize, Serialize};

use crate::FileId;
use crate::history::Era;
use crate::namespace::trash::TrashId;

/// All that is noted of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNote {
    /// The layout that `fsck` last gave it, and in which era. Its later chunks lie by that layout, whatever an older backup says.
    pub inferred: Option<(Era, Layout)>,
    /// The last entry from which it was taken out of the trash.
    pub left_trash: Option<TrashId>,
}

impl FileNote {
    /// The later of each change.
    pub fn merge(self, other: Self) -> Self {
        Self {
            inferred: self.inferred.into_iter().chain(other.inferred).max_by_key(|(era, _)| *era),
            left_trash: self.left_trash.max(other.left_trash),
        }
    }
}

/// Has a storage server put notes on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepNotes(pub Vec<(FileId, FileNote)>);

/// Gives a restored service some of a server's notes. All follow its [`Remind`](crate::cluster::Remind), before it registers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemindOfFiles(pub Vec<(FileId, FileNote)>);
