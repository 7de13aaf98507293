//! Lookups, and the requests that make names.

use client::namespace::{Attributes, Kind, Permissions, RenameMode};
use fuser::{Errno, FileType, INodeNo, Mode, Owner, RenameFlags};

use crate::calls::Call;
use crate::lanes::{file_of, first_lane};
use crate::trails::{Caller, Step};
use crate::volume::{Result, Volume};

/// What a name leads to.
pub(crate) struct Found {
    pub node: INodeNo,
    pub attributes: Attributes,
}

impl Volume {
    /// Measuring a file waits behind its writes, and a creating open holds its directory's lock meanwhile. So
    /// a fresh lane is not measured: no other caller can reach it, and this one asks again before it opens.
    pub(crate) async fn lookup(&self, caller: &Caller, parent: INodeNo, name: &[u8]) -> Result<Found> {
        let mut lane = None;
        let needs_size = |found: &Attributes| {
            lane = self.lanes.fresh_lane_if_crowded(found.id, caller.thread);
            lane.is_none()
        };
        let attributes = self.client.lookup_measuring_if(file_of(parent), name, needs_size).await?;
        if let Some(node) = lane {
            return Ok(Found { node, attributes });
        }
        if let Some(call) = caller.thread.and_then(Call::at_a_glance) {
            self.trails.leave(caller, Step::Found(attributes, call));
        }
        Ok(self.found(attributes))
    }

    /// Introduces an inode to the kernel, in its first lane.
    pub(crate) fn found(&self, attributes: Attributes) -> Found {
        self.set_id.observe(&attributes);
        Found { node: first_lane(attributes.id), attributes }
    }
}

/// The kernel has already applied the umask to `mode`.
pub(crate) fn permissions(mode: Mode, owner: Owner) -> Permissions {
    Permissions { mode: mode.bits(), uid: owner.uid, gid: owner.gid }
}

pub(crate) fn rename_mode(flags: RenameFlags) -> Result<RenameMode> {
    match flags {
        RenameFlags::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        RenameFlags::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ if flags.is_empty() => Ok(RenameMode::Replace),
        _ => Err(Errno::EINVAL.into()),
    }
}

pub(crate) fn kind(file_type: FileType) -> Kind {
    match file_type {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::NamedPipe => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharDevice => Kind::CharDevice,
        FileType::BlockDevice => Kind::BlockDevice,
    }
}
