//! POSIX access control lists.
//!
//! Three entries of an access ACL are the inode's mode: the owner's, the mask and the others'. Only the rest is kept
//! beside the inode. So `chmod` moves the mask without knowing of ACLs, and the two can never disagree.

use serde::{Deserialize, Serialize};

use super::InodeFlags;
use crate::{FencingToken, FileId};

/// The most users and groups that one ACL can name. A directory's two ACLs then take no more room than a link's target.
pub const MAX_ACL_NAMES: usize = 250;

/// A whole ACL, as `getfacl` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl {
    /// Nine bits, as in a mode. The middle three are the mask if there are extended entries, and otherwise the owning group's.
    pub mode: u16,
    /// What a mode cannot say.
    pub extended: Option<ExtendedEntries>,
}

/// The entries that the mask limits. Rights are three bits, as in a mode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtendedEntries {
    /// The rights of the inode's group.
    pub owning_group: u8,
    /// Each named user's id and rights.
    pub users: Vec<(u32, u8)>,
    /// Each named group's id and rights.
    pub groups: Vec<(u32, u8)>,
}

impl ExtendedEntries {
    /// How many users and groups it names.
    pub fn names(&self) -> usize {
        self.users.len() + self.groups.len()
    }
}

impl Acl {
    /// Whether it has no bits but read, write and execute.
    pub fn is_valid(&self) -> bool {
        let has_only_rights = |it: &ExtendedEntries| {
            it.owning_group <= 0o7 && it.users.iter().chain(&it.groups).all(|&(_, rights)| rights <= 0o7)
        };
        self.mode <= 0o777 && self.extended.as_ref().is_none_or(has_only_rights)
    }
}

/// An inode's ACLs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acls {
    /// What its access ACL adds to its mode.
    pub access: Option<Box<ExtendedEntries>>,
    /// What a directory hands down, in place of its callers' umasks.
    pub default: Option<Box<Acl>>,
}

impl Acls {
    /// The flags that show that an inode has any.
    pub const FLAGS: InodeFlags = InodeFlags::ACCESS_ACL.union(InodeFlags::DEFAULT_ACL);

    /// One of them, for an inode with this mode.
    pub fn whole(self, kind: AclKind, mode: u16) -> Option<Acl> {
        match kind {
            AclKind::Access => {
                self.access.map(|entries| Acl { mode: mode & 0o777, extended: Some(*entries) })
            }
            AclKind::Default => self.default.map(|acl| *acl),
        }
    }
}

/// Which of an inode's ACLs is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AclKind {
    /// See [`Acls::access`].
    Access,
    /// See [`Acls::default`].
    Default,
}

impl AclKind {
    const ALL: [(Self, InodeFlags, &[u8]); 2] = [
        (Self::Access, InodeFlags::ACCESS_ACL, b"system.posix_acl_access"),
        (Self::Default, InodeFlags::DEFAULT_ACL, b"system.posix_acl_default"),
    ];

    /// The ACL that Linux shows as this extended attribute.
    pub fn of_xattr(name: &[u8]) -> Option<Self> {
        Self::ALL.into_iter().find(|&(.., own)| own == name).map(|(kind, ..)| kind)
    }

    /// Those attributes' names, for the ACLs of an inode with these flags.
    pub fn xattr_names(flags: InodeFlags) -> Vec<Vec<u8>> {
        Self::ALL
            .into_iter()
            .filter(|&(_, flag, _)| flags.contains(flag))
            .map(|(.., name)| name.to_vec())
            .collect()
    }
}

/// Replaces or removes an ACL. A new access ACL also sets the mode.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAcl {
    /// The inode.
    pub id: FileId,
    /// Which ACL.
    pub kind: AclKind,
    /// `None` removes it, and leaves the mode as it is.
    pub acl: Option<Acl>,
    /// See [`super::SetAttributes::token`]. A mask that lets the group run a set-gid file needs one.
    pub token: Option<FencingToken>,
}
