//! ACLs, which the kernel reads and writes as two extended attributes.
//!
//! The kernel keeps each answer, "none" included, with no time-out, and shows it to `fgetxattr` without asking. So it may
//! keep one only where it may keep the attributes, [under a lease](crate::kernel::dentry::lifetimes). Elsewhere:
//!
//! - A permission check of an inode with no ACL gets [`GO_BY_MODE`]. That is the usual request, for each inode on a path that
//!   the caller does not own. It costs no message, because the kernel has just been given attributes that show there is none.
//! - Before any other answer the mount invalidates the inode. The kernel then uses the answer once, and does not keep it.
//!
//! See `journal/acls.md` and `journal/kernel-rights.md`.

use std::sync::Arc;

use client::namespace::{Acl, AclKind, ExtendedEntries};
use fuser::{Errno, INodeNo};

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::{Failure, Result};
use crate::nodes::file_of;
use crate::volume::Volume;

/// The kernel caches no error, and its `acl_permission_check` takes this one to mean that there is no ACL.
const GO_BY_MODE: Errno = Errno::EAGAIN;

/// From `linux/posix_acl_xattr.h` and `linux/posix_acl.h`. Each entry is a tag, rights and an id, all little-endian.
const HEADER: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;
const NO_ID: u32 = u32::MAX;

impl Volume {
    /// The answer to a question about an ACL, if it takes no waiting.
    pub(crate) fn acl_at_once(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        kind: AclKind,
    ) -> Option<Result<Vec<u8>>> {
        let directory = self.directories.get(file_of(node));
        if directory.is_some_and(|known| !self.attribute_lifetime(&known.attributes).is_zero())
            && let Some((acl, _)) = self
                .client
                .name_cache()
                .leased(file_of(node), |inode| inode.acls.clone().whole(kind, inode.attributes.mode))
        {
            return Some(acl.as_ref().map(encode).ok_or(Errno::ENODATA.into()));
        }
        let is_own = || caller.is_ours();
        if self.has_no_acl(node) && (is_check(kind, Call::at_once(caller).flatten()) || is_own()) {
            return Some(Err(GO_BY_MODE.into()));
        }
        // The mount's own walks must not wait for the cluster. Root overrides this error.
        (caller.uid == 0 && is_own()).then_some(Err(Errno::EACCES.into()))
    }

    pub(crate) async fn get_acl(&self, caller: &Caller, node: INodeNo, kind: AclKind) -> Result<Vec<u8>> {
        // Only a permission check has just had the cache confirmed, by asking for the inode's attributes.
        let is_check = is_check(kind, Call::soon(caller).await.unwrap_or(None));
        if is_check && self.has_no_acl(node) {
            return Err(GO_BY_MODE.into());
        }
        let acl = match self.client.name_cache().describe_unconfirmed(file_of(node)).filter(|_| is_check) {
            Some(inode) => inode.acls.whole(kind, inode.attributes.mode),
            None => self
                .reader_for(caller)
                .get_acl(file_of(node), kind)
                .await
                .map_err(|error| self.failed_check(file_of(node), error))?,
        };
        if is_check && acl.is_none() {
            return Err(GO_BY_MODE.into());
        }
        match self.directories.get(file_of(node)) {
            Some(_) => self.invalidate_directory(caller, node).await?,
            None => self.invalidate_file(caller, node).await?,
        }
        Ok(encode(&acl.ok_or(Errno::ENODATA)?))
    }

    /// Whether no attributes that the kernel was given have shown one.
    fn has_no_acl(&self, node: INodeNo) -> bool {
        let of_directory = self.directories.get(file_of(node)).map(|known| known.has_had_acl);
        of_directory.or_else(|| self.files.inodes.has_had_acl(node)) == Some(false)
    }

    /// An invalidation also makes the kernel drop the attributes that are on their way to other calls, which then go by the
    /// old ones. So the kernel must first have taken any that have changed.
    async fn invalidate_directory(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        loop {
            let mut outcome = None;
            let known = self.directories.change(file_of(node), |known| {
                known.is_echoed = true;
                if !known.has_new_rights || self.open_directories.is_echoing(caller) {
                    outcome = Some(self.connection.void_replies(node));
                }
            });
            match outcome {
                None if known.is_some() => self.open_directories.outlast_echoes(file_of(node)).await,
                outcome => return outcome.unwrap_or_else(|| self.connection.void_replies(node)),
            }
        }
    }

    /// The same for any other inode.
    async fn invalidate_file(&self, caller: &Caller, node: INodeNo) -> Result<()> {
        let _invalidating = self.files.inodes.begin_invalidation(node);
        Box::pin(self.files.await_attributes_taken(caller, node)).await?;
        self.connection.void_replies(node)
    }

    /// `None` removes it.
    pub(crate) async fn set_acl(
        &self,
        caller: &Caller,
        node: INodeNo,
        kind: AclKind,
        value: Option<&[u8]>,
    ) -> Result<()> {
        let acl = value.map(|value| decode(value).ok_or(Errno::EINVAL)).transpose()?;
        let client = self.client_for(caller);
        let set = || client.set_acl(file_of(node), kind, acl.clone());
        client.despite_late_closes(set).await.map_err(Failure::of_inode)
    }
}

/// Whether the kernel surely wants this ACL only to check a permission.
fn is_check(kind: AclKind, call: Option<Call>) -> bool {
    kind == AclKind::Access && call.is_some_and(|call| !call.may_read_acl())
}

fn encode(acl: &Acl) -> Vec<u8> {
    let [owner, middle, others] = [6, 3, 0].map(|shift| (acl.mode >> shift & 0o7) as u8);
    let mut entries = vec![(OWNER, owner, NO_ID)];
    match &acl.extended {
        None => entries.push((OWNING_GROUP, middle, NO_ID)),
        Some(ExtendedEntries { owning_group, users, groups }) => {
            entries.extend(users.iter().map(|&(id, rights)| (USER, rights, id)));
            entries.push((OWNING_GROUP, *owning_group, NO_ID));
            entries.extend(groups.iter().map(|&(id, rights)| (GROUP, rights, id)));
            entries.push((MASK, middle, NO_ID));
        }
    }
    entries.push((OTHERS, others, NO_ID));
    let pack = |(tag, rights, id)| u64::from(tag) | u64::from(rights) << 16 | u64::from(id) << 32;
    HEADER.into_iter().chain(entries.into_iter().map(pack).flat_map(u64::to_le_bytes)).collect()
}

/// The kernel has checked the entries' order, and that none is missing.
fn decode(value: &[u8]) -> Option<Acl> {
    let (entries, []) = value.strip_prefix(&HEADER)?.as_chunks() else { return None };
    let (mut owner, mut mask, mut others, mut extended) = (None, None, None, ExtendedEntries::default());
    for entry in entries.iter().copied().map(u64::from_le_bytes) {
        let (rights, id) = ((entry >> 16) as u8 & 0o7, (entry >> 32) as u32);
        match entry as u16 {
            OWNER => owner = Some(rights),
            USER => extended.users.push((id, rights)),
            OWNING_GROUP => extended.owning_group = rights,
            GROUP => extended.groups.push((id, rights)),
            MASK => mask = Some(rights),
            OTHERS => others = Some(rights),
            _ => return None,
        }
    }
    let classes = [owner?, mask.unwrap_or(extended.owning_group), others?];
    let mode = classes.into_iter().fold(0, |mode, rights| mode << 3 | u16::from(rights));
    Some(Acl { mode, extended: mask.map(|_| extended) })
}
