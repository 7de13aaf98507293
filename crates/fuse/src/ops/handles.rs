//! File handles, as NFS servers give to their clients.
//!
//! A handle is a node id, and file ids are never reused. So it stays good after the kernel has forgotten the inode, after a restart of
//! the mount, and on any other mount. The kernel asks for a forgotten inode with a lookup of `.` in it.
//!
//! Before it gives a directory, the mount walks to it from the root. That takes the leases on those places, and puts it in the kernel's
//! tree. Otherwise the kernel would do that by lookups of `..`, and would open and list each parent to learn a name.
//!
//! A handle needs no path, so a mount of a subdirectory must check for itself that the file is inside:
//!
//! | the kernel | the check |
//! |---|---|
//! | has forgotten the inode | in the lookup of `.` |
//! | has a directory | as for any directory that may have moved out: see [`crate::kernel::dentry::moves`] |
//! | has any other inode, and so asks nothing before it uses that | in each request about it, unless a name has just led to it |
//!
//! See `journal/file-handles.md`.

use std::sync::Arc;

use client::Client;
use client::namespace::{Attributes, GetPaths, Kind, ROOT};
use fuser::{Errno, INodeNo};
use protocol::FileId;

use crate::caller::last_request::Caller;
use crate::confinement::{check_inside, top};
use crate::failure::{Failure, Result};
use crate::nodes::{Found, file_of, node_of};
use crate::volume::Volume;

/// What the service knows of a file's names.
#[derive(PartialEq)]
enum Whereabouts {
    Inside,
    Outside,
    Deleted,
    /// After an upgrade, until the names have been indexed.
    Unknown,
}

async fn whereabouts(client: &Client, id: FileId) -> client::Result<Whereabouts> {
    let mut from = Default::default();
    loop {
        let page = client.ask(GetPaths { id, directory: top(), from }).await?;
        from = match page.next {
            _ if !page.paths.is_empty() => return Ok(Whereabouts::Inside),
            Some(next) => next,
            None if page.links.is_none_or(|links| links == 0) => return Ok(Whereabouts::Deleted),
            None if page.is_counting => return Ok(Whereabouts::Unknown),
            None => return Ok(Whereabouts::Outside),
        };
    }
}

impl Volume {
    /// Answers a lookup of `.`, or with `wants_parent` of `..`. Only a handle makes the kernel ask for those.
    pub(crate) async fn look_up_handle(
        &self,
        caller: &Caller,
        node: INodeNo,
        wants_parent: bool,
    ) -> Result<Found> {
        self.gate.await_gate().await?;
        // The mount's hidden nodes have no handles, and the root's parent is outside. The mount itself opens handles only of what
        // the kernel should have, and must not wait for the service then.
        if caller.is_ours() || node_of(file_of(node)) != node || wants_parent && node == INodeNo::ROOT {
            return Err(Errno::ESTALE.into());
        }
        let attributes =
            self.find_by_id(caller, file_of(node), wants_parent).await.map_err(Failure::of_inode)?;
        let attributes = attributes.ok_or(Errno::ESTALE)?;
        if attributes.kind == Kind::Directory {
            if attributes.id != top() {
                self.moves.connect(caller, &attributes).await?;
            }
            self.directories.note_by_handle(&attributes);
        }
        Ok(self.found(attributes))
    }

    /// `None` if it is deleted, or outside the mount. Whoever may open handles is judged by no directory above the file.
    async fn find_by_id(
        &self,
        caller: &Caller,
        mut id: FileId,
        wants_parent: bool,
    ) -> client::Result<Option<Attributes>> {
        if wants_parent {
            id = self.client.find(id, b"..").await?.id;
        }
        let attributes = self.reader_for(caller).stat(id).await?;
        let is_inside = match attributes.kind {
            _ if top() == ROOT => true,
            Kind::Directory => check_inside(&self.client, id).await.map(|()| true)?,
            _ => whereabouts(&self.client, id).await? == Whereabouts::Inside,
        };
        Ok(Some(attributes).filter(|_| is_inside && attributes.links > 0))
    }

    /// Whether a request may come from a handle of a file that has left the subdirectory. Descriptors that are open go on working.
    pub(crate) fn may_have_left(&self, operation: &str, caller: &Caller, node: INodeNo) -> bool {
        let id = file_of(node);
        top() != ROOT
            && id != top()
            && self.directories.get(id).is_none()
            && !self.seen_inside.has(id)
            && (matches!(operation, "open" | "link") || !self.files.inodes.is_open(node_of(id)))
            && !matches!(operation, "lookup" | "statfs" | "write" | "read" | "flush" | "fsync")
            && !caller.is_ours()
    }

    /// Fails if it has. A deleted file is let through, since a descriptor of it can be opened again through `/proc`.
    pub(crate) async fn check_has_not_left(self: Arc<Self>, node: INodeNo) -> Result<()> {
        let id = file_of(node);
        match whereabouts(&self.client, id).await? {
            Whereabouts::Inside => self.seen_inside.note(id),
            Whereabouts::Outside => return Err(Errno::ESTALE.into()),
            Whereabouts::Deleted | Whereabouts::Unknown => {}
        }
        Ok(())
    }
}
