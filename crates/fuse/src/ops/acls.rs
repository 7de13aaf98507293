//! ACLs, which the kernel reads and writes as two extended attributes.
//!
//! The kernel asks for the access ACL of every inode on a path that the caller does not own, and forgets the answer at
//! the inode's next lookup or `GETATTR`. It has always just been given the inode's attributes, or keeps them under a lease.
//! Those say whether there is an ACL, so the usual answer, "none", costs no message. See `journal/acls.md`.

use client::namespace::{Acl, AclKind, Acls, Attributes, ExtendedEntries};
use fuser::{Errno, INodeNo};

use crate::caller::last_request::{Caller, Thread};
use crate::failure::{Failure, Result};
use crate::kernel::inodes::file_of;
use crate::volume::Volume;

/// From `linux/posix_acl_xattr.h` and `linux/posix_acl.h`. Each entry is a tag, rights and an id, all little-endian.
const HEADER: [u8; 4] = 2u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;
const NO_ID: u32 = u32::MAX;

/// What the mount remembers of an inode's ACLs, until the kernel forgets the inode.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum AclMemory {
    #[default]
    Unknown,
    /// No attributes have shown any.
    Absent,
    /// The same, and the kernel has been told so.
    ToldAbsent,
    /// Some have. This is final, because older attributes can be noted after newer ones.
    Seen,
}

impl AclMemory {
    /// Returns whether the kernel must be made to forget the inode's ACLs before it gets these attributes. Their caller has
    /// had it forget them, but a slower call may since have left "none" there.
    pub(crate) fn note(&mut self, attributes: &Attributes) -> bool {
        if attributes.flags.intersects(Acls::FLAGS) {
            return std::mem::replace(self, Self::Seen) == Self::ToldAbsent;
        }
        if *self == Self::Unknown {
            *self = Self::Absent;
        }
        false
    }

    /// Returns whether the kernel may be told that there is none.
    fn tell_absent(&mut self) -> bool {
        if *self == Self::Absent {
            *self = Self::ToldAbsent;
        }
        *self == Self::ToldAbsent
    }
}

impl Volume {
    /// The answer to a question about an ACL, if it needs no message.
    pub(crate) fn acl_at_once(&self, caller: &Caller, node: INodeNo) -> Option<Errno> {
        let mut is_absent = false;
        if self.directories.change(file_of(node), |known| is_absent = known.acls.tell_absent()).is_none() {
            self.inodes.if_known(node, |inode| is_absent = inode.acls.tell_absent());
        }
        if is_absent {
            return Some(Errno::ENODATA);
        }
        // The mount's own walks must not wait for the cluster. The kernel does not cache this error, and root overrides it.
        let is_own = caller.uid == 0 && caller.thread.is_some_and(Thread::is_ours);
        is_own.then_some(Errno::EACCES)
    }

    /// The cache needs no confirmation, because the kernel has just been given the inode's attributes.
    pub(crate) async fn get_acl(&self, caller: &Caller, node: INodeNo, kind: AclKind) -> Result<Vec<u8>> {
        let acl = match self.client.name_cache().describe_unconfirmed(file_of(node)) {
            Some(inode) => inode.acls.whole(kind, inode.attributes.mode),
            None => self.reader_for(caller).get_acl(file_of(node), kind).await.map_err(Failure::of_inode)?,
        };
        Ok(encode(&acl.ok_or(Errno::ENODATA)?))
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
