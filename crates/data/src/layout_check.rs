//! Stops the use of a layout that a restore of the metadata has forgotten.
//!
//! `fsck` links such a file into `lost+found` under a layout that it infers from the chunks that exist. For a chunk
//! that is written later, that layout may name another group than the original did, and the write would then read as
//! a hole. A restore lifts every group's epoch into a new era, so a writer notices it at its first attempt. It then
//! asks the metadata service, once, whether the file still has this layout.
//!
//! A reader has the converse trouble: it would miss what others write under the new layout. It asks after each read or size
//! that may have been answered in a later era. Until `fsck` has linked the file nobody else can write it, so such a read is
//! right, and may be a program's only way to save the file.

use layout::Layout;
use parking_lot::Mutex;
use protocol::history::Era;
use protocol::namespace::{Body, Describe, Refusal};
use protocol::{Epoch, FileId};

use crate::{Error, Result};
use link::MetaLink;

/// The latest era in which an open file's layout is known to be right.
pub struct LayoutCheck {
    era: Mutex<Era>,
    opened_in: Era,
    /// A user's own process has none. Its write fails instead, and its next goes through its mount.
    service: Option<MetaLink>,
}

impl LayoutCheck {
    /// For a layout that a mount vouched for in `era`.
    pub fn valid_in(era: Era) -> Self {
        Self { era: Mutex::new(era), opened_in: era, service: None }
    }

    /// For a layout that the service has just given.
    pub fn new(service: &MetaLink) -> Self {
        Self { service: Some(service.clone()), ..Self::valid_in(era_of(service)) }
    }

    /// Whether the metadata has been restored since the file was opened.
    pub(crate) fn predates_restore(&self) -> bool {
        self.service.as_ref().is_some_and(|service| era_of(service) > self.opened_in)
    }

    /// That era, unless the service is known to be in a later one.
    pub(crate) fn current_era(&self) -> Option<Era> {
        Some(*self.era.lock())
            .filter(|&era| self.service.as_ref().is_none_or(|service| era_of(service) <= era))
    }

    /// Allows an attempt to write in `epoch`.
    pub(crate) async fn admit(&self, file: FileId, layout: &Layout, epoch: Epoch) -> Result<()> {
        if self.is_linked(file, layout, Era::of_epoch(epoch)).await? {
            return Ok(());
        }
        tracing::warn!(%file, "the file is newer than the restored metadata, and can no longer be written here");
        Err(Error::Stale)
    }

    /// Allows the result of a read or a size. `era` is the latest of any group, as known after the answers came.
    pub(crate) async fn admit_answer(&self, file: FileId, layout: &Layout, era: Era) -> Result<()> {
        // A proxy does not say in which era it was answered.
        let era = self.service.as_ref().map_or(era, |service| era.max(era_of(service)));
        self.is_linked(file, layout, era).await.map(drop)
    }

    /// Whether the service knows the file in `era`. It fails if the file has another layout there.
    async fn is_linked(&self, file: FileId, layout: &Layout, era: Era) -> Result<bool> {
        if era <= *self.era.lock() {
            return Ok(true);
        }
        let described = Box::pin(self.service.as_ref().ok_or(Error::Denied)?.call(Describe(file)));
        match described.await?.map(|inode| inode.body) {
            Ok(Body::File(contents)) if contents.layout == *layout => {
                let mut checked = self.era.lock();
                *checked = era.max(*checked);
                Ok(true)
            }
            Err(Refusal::NotFound) => Ok(false),
            Ok(_) => {
                tracing::warn!(%file, "the file is in lost+found under another layout; close it here, and open it again");
                Err(Error::Stale)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }
}

fn era_of(service: &MetaLink) -> Era {
    service.directory().borrow().as_ref().map(|directory| directory.era).unwrap_or_default()
}
