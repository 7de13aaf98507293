//! Extended attributes.
//!
//! Those named `user.*` and `trusted.*` are stored. So are [ACLs](super::acls). Security labels and capabilities are not, so the
//! kernel's many questions about them never leave this node.

use client::namespace::{AclKind, XattrMode};
use fuser::{Errno, INodeNo, XattrFlags};

use crate::caller::last_request::{Caller, Step};
use crate::failure::{Failure, Result};
use crate::kernel::size::far::LOCK_PROBE;
use crate::kernel::size::rollbacks::CAPABILITIES;
use crate::nodes::file_of;
use crate::striping;
use crate::volume::Volume;

impl Volume {
    pub(crate) async fn get_xattr(
        &self,
        caller: &Caller,
        node: INodeNo,
        name: &[u8],
        room: u32,
    ) -> Result<Vec<u8>> {
        if let Some(kind) = AclKind::of_xattr(name) {
            // The kernel may check a permission between any two steps of one call.
            caller.previous.inspect(|&(step, _)| self.trails.leave(caller, step));
            return self.get_acl(caller, node, kind).await;
        }
        if name == crate::health::HEALTH.as_bytes() {
            return Ok(striping::encode(&self.client.obstacle_to_writes().await?));
        }
        if name == striping::LAYOUT.as_bytes() {
            return self.describe_stripes(&self.reader_for(caller), file_of(node)).await;
        }
        if name == striping::MAY_BUFFER.as_bytes() {
            let options = self.client.servers().options();
            let writes = match self.connection.may_buffer.load(std::sync::atomic::Ordering::Relaxed) {
                false => striping::MountWrites::UnreachedBySync,
                true if options.buffered => striping::MountWrites::Buffered,
                true if options.write_behind.is_some() => striping::MountWrites::Behind,
                true => striping::MountWrites::Synchronous,
            };
            return Ok(protocol::wire::encode(&writes).into());
        }
        if let Some(job) = name.strip_prefix(crate::recoding::PROGRESS.as_bytes()) {
            return self.recodings.report(caller.uid, job).await;
        }
        if name == CAPABILITIES {
            return self.files.probe_capabilities(caller, node, room).await;
        }
        if let Some((step @ (Step::OpenedTruncated | Step::Probed(..) | Step::Announced(..)), _)) =
            caller.previous
        {
            // A security module may read its label between two steps of one call.
            self.trails.leave(caller, step);
        }
        let name = stored(name)?;
        self.client_for(caller).get_xattr(file_of(node), name).await.map_err(Failure::of_inode)
    }

    /// Each name ends with a zero byte.
    pub(crate) async fn list_xattrs(&self, caller: &Caller, node: INodeNo) -> Result<Vec<u8>> {
        let mut names =
            self.reader_for(caller).list_xattrs(file_of(node)).await.map_err(Failure::of_inode)?;
        names.retain(|name| caller.uid == 0 || !name.starts_with(b"trusted."));
        Ok(names.into_iter().flat_map(|name| name.into_iter().chain([0])).collect())
    }

    pub(crate) async fn set_xattr(
        &self,
        caller: &Caller,
        node: INodeNo,
        (name, value): (&[u8], &[u8]),
        flags: XattrFlags,
    ) -> Result<()> {
        if name == striping::LAYOUT.as_bytes() {
            return self.order_stripes(caller, file_of(node), value).await;
        }
        if let Some(kind) = AclKind::of_xattr(name) {
            return self.set_acl(caller, node, kind, Some(value)).await;
        }
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ => XattrMode::Any,
        };
        self.client_for(caller)
            .set_xattr(file_of(node), stored(name)?, value, mode)
            .await
            .map_err(Failure::of_inode)
    }

    pub(crate) async fn remove_xattr(&self, caller: &Caller, node: INodeNo, name: &[u8]) -> Result<()> {
        if let Some(kind) = AclKind::of_xattr(name) {
            return self.set_acl(caller, node, kind, None).await;
        }
        if name == LOCK_PROBE.as_bytes() {
            self.files.note_lock_probe(caller, node).await?;
        }
        if name == CAPABILITIES {
            self.files.note_removal_of_capabilities(caller, node).await?;
        }
        self.client_for(caller).remove_xattr(file_of(node), stored(name)?).await.map_err(Failure::of_inode)
    }
}

fn stored(name: &[u8]) -> Result<&[u8]> {
    let is_stored = name.starts_with(b"user.") || name.starts_with(b"trusted.");
    is_stored.then_some(name).ok_or(Errno::EOPNOTSUPP.into())
}
