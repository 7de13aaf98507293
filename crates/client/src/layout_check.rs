//! Stops writes to an open file that a restore of the metadata has forgotten.
//!
//! `fsck` links such a file into `lost+found` under a layout that it infers from the chunks that exist. For a chunk
//! that is written later, that layout may name another group than the original did, and the write would then read as
//! a hole. A restore lifts every group's epoch into a new era, so a writer notices it at its first attempt. It then
//! asks the metadata service, once, whether the file still has this layout.

use layout::Layout;
use parking_lot::Mutex;
use protocol::history::Era;
use protocol::namespace::{Body, Describe, Refusal};
use protocol::{Epoch, FileId};

use crate::{Error, MetaLink, Result};

/// The latest era in which an open file's layout is known to be right.
pub struct LayoutCheck {
    era: Mutex<Era>,
    /// A user's own process has none. Its write fails instead, and its next goes through its mount.
    service: Option<MetaLink>,
}

impl LayoutCheck {
    /// For a layout that a mount vouched for in `era`.
    pub fn valid_in(era: Era) -> Self {
        Self { era: Mutex::new(era), service: None }
    }

    /// For a layout that the service has just given.
    pub(crate) fn new(service: &MetaLink) -> Self {
        Self { era: Mutex::new(era_of(service)), service: Some(service.clone()) }
    }

    /// That era, unless the service is known to be in a later one.
    pub(crate) fn current_era(&self) -> Option<Era> {
        Some(*self.era.lock())
            .filter(|&era| self.service.as_ref().is_none_or(|service| era_of(service) <= era))
    }

    /// Allows an attempt to write in `epoch`.
    pub(crate) async fn admit(&self, file: FileId, layout: &Layout, epoch: Epoch) -> Result<()> {
        let era = Era::of_epoch(epoch);
        if era <= *self.era.lock() {
            return Ok(());
        }
        match self.service.as_ref().ok_or(Error::Denied)?.call(Describe(file)).await?.map(|inode| inode.body)
        {
            Ok(Body::File(contents)) if contents.layout == *layout => {
                let mut checked = self.era.lock();
                *checked = era.max(*checked);
                Ok(())
            }
            Ok(_) | Err(Refusal::NotFound) => {
                tracing::warn!(%file, "the file is newer than the restored metadata, and can no longer be written here");
                Err(Error::Stale)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }
}

fn era_of(service: &MetaLink) -> Era {
    service.directory().borrow().as_ref().map(|directory| directory.era).unwrap_or_default()
}
