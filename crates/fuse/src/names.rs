//! Lookups, and the requests that make names.

use client::namespace::{Attributes, Kind, Permissions, RenameMode};
use fuser::{Errno, FileType, INodeNo, Mode, Owner, RenameFlags};

use crate::lanes::file_of;
use crate::trails::{Caller, Step};
use crate::volume::{Result, Volume};

/// What a name leads to.
pub(crate) struct Found {
    pub node: INodeNo,
    pub attributes: Attributes,
}

impl Volume {
    pub(crate) async fn lookup(&self, caller: &Caller, parent: INodeNo, name: &[u8]) -> Result<Found> {
        let attributes = self.client.lookup(file_of(parent), name).await?;
        self.trails.leave(caller, Step::Found(attributes));
        Ok(self.found(caller, attributes))
    }

    /// Introduces an inode to the kernel.
    pub(crate) fn found(&self, caller: &Caller, attributes: Attributes) -> Found {
        self.set_id.observe(&attributes);
        Found { node: self.lanes.node_for(attributes.id, caller.thread), attributes }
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
