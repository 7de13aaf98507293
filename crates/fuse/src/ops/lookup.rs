//! Lookups, and the requests that make names.

use std::time::Duration;

use client::namespace::{Attributes, Kind, Permissions, Place, RenameMode};
use fuser::{Errno, FileType, INodeNo, Mode, Owner, RenameFlags};

use crate::caller::last_request::Caller;
use crate::kernel::lanes::{file_of, first_lane};
use crate::volume::{Result, Volume};

/// A user whom the servers have held back may have stuck writes for this long.
const AT_LIMIT_FOR: Duration = Duration::from_secs(60);

/// What a name leads to.
pub(crate) struct Found {
    pub node: INodeNo,
    pub attributes: Attributes,
}

impl Volume {
    /// Measuring a file waits behind its writes, and a creating open holds its directory's lock meanwhile. So
    /// a fresh lane is not measured: no other caller can reach it, and this one asks again before it opens.
    /// A file that cannot be measured just now gets one too, and its caller then waits with no lock held.
    pub(crate) async fn lookup(&self, caller: &Caller, parent: INodeNo, name: &[u8]) -> Result<Found> {
        self.await_gate().await?;
        let (place, route) = (Place::new(file_of(parent), name), &mut self.routes.of(caller).route);
        self.publications.note_lookup(caller, &place);
        self.sightings.note_lookup(caller, place.parent);
        let mut buried = None;
        loop {
            let step = self.follow(&self.reader_for(caller), route, &place).await;
            self.told.note_name(&place, step.as_ref().ok().map(|inode| inode.attributes.id));
            let inode = step?;
            let attributes = inode.attributes;
            if let Some(node) = self.lanes.fresh_lane_if_crowded(attributes.id, caller.thread) {
                // The kernel lets one thread at a time put a new node under a name, and sends the others round.
                route.foresee(place, Some(inode));
                return Ok(Found { node, attributes });
            }
            if attributes.kind == Kind::File
                && self.is_renaming_at_limit(caller).await
                && let Some(node) = self.lanes.fresh_lane(attributes.id)
            {
                return Ok(Found { node, attributes });
            }
            let Some(measured) = self.patience.wait_for(self, caller, self.client.measured(inode)).await
            else {
                let Some(node) = self.lanes.fresh_lane(attributes.id) else { continue };
                return Ok(Found { node, attributes });
            };
            match measured {
                // A file that is buried before it is measured has lost the name, perhaps to another. If the
                // name still leads to it, the metadata was restored from before the file was deleted.
                Err(client::Error::Stale) if buried.replace(attributes.id) != Some(attributes.id) => {
                    route.clear()
                }
                measured => return Ok(self.found(measured?)),
            }
        }
    }

    /// A rename takes its files' locks while it holds the whole mount's, and a write that is stuck may have those. It does not
    /// have a fresh lane's.
    async fn is_renaming_at_limit(&self, caller: &Caller) -> bool {
        self.client.servers().was_held_back(caller.uid, AT_LIMIT_FOR) && self.may_be_renaming(caller).await
    }

    /// Introduces an inode to the kernel, in its first lane.
    pub(crate) fn found(&self, attributes: Attributes) -> Found {
        self.observe(&attributes);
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
