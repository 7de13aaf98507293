//! Moving a file to another erasure code, as `stripeline migrate` does.
//!
//! A layout never changes, so the bytes are copied into a new file that has no name. One command then gives that copy all the
//! original's names and attributes, and deletes the original. The file so gets a new inode number.
//!
//! Writes ask nothing of the service, so it cannot know whether one has come during the copy. But every write needs an open.
//! So a copy begins only if nobody has the file open, and any open from then on makes the swap fail. A writer whose lease has
//! lapsed is [fenced](super::FenceWriters) first.

use layout::Code;
use serde::{Deserialize, Serialize};

use super::{Inode, Place};
use crate::FileId;

/// What is to be moved. Only its owner or root may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recode {
    /// A regular file, or a directory whose default is to change.
    pub id: FileId,
    /// Every name of a regular file. The service has no way to find them.
    pub names: Vec<Place>,
    /// The code that it is to have.
    pub code: Code,
}

/// Makes the nameless copy. There is none for a file that has the code already, or for a directory, which changes at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginRecode(pub Recode);

/// What [`BeginRecode`] returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recoding {
    /// The file to read.
    pub original: Inode,
    /// It is deleted like any file without a name, so it must be opened at once and kept open.
    pub copy: FileId,
}

/// Has the storage servers [note](crate::file_notes::EmptyCopy) a copy of which they have no chunk. It precedes the swap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeclareEmpty(pub FileId);

/// Puts a copy in its original's place, unless that has been opened or changed since [`BeginRecode`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinishRecode {
    /// It must have all the bytes, and the mtime.
    pub copy: FileId,
    /// Every name of the original.
    pub names: Vec<Place>,
}
