//! Who may do what to an inode: Linux's rules for owners, modes, ACLs, and sticky and set-id bits.
//!
//! The metadata service calls these functions in the step that applies a change, so no other change can come
//! between the check and the effect. A mount's kernel checks the same rules first, but from attributes that may be
//! out of date: for example, it still believes that a descriptor's holder owns a file that root has since taken away.
//!
//! As on NFS, only uid 0 is privileged. A process's capabilities mean nothing here, because any user can have them
//! all inside a user namespace.

use std::ops::{BitOr, Deref};

use serde::{Deserialize, Serialize};

use super::{Acl, AclKind, Acls, Answer, Attributes, Changes, Inode, Kind, Permissions, Refusal, SetTime};

/// The bits that `chmod` can set.
pub const MODE_BITS: u16 = 0o7777;
/// The set-user-id and set-group-id bits.
pub const SET_ID_BITS: u16 = SET_UID | SET_GID;
/// The most supplementary groups that a request carries.
pub const MAX_GROUPS: usize = 1024;

const SET_UID: u16 = 0o4000;
const SET_GID: u16 = 0o2000;
const STICKY: u16 = 0o1000;
const GROUP_EXECUTE: u16 = 0o010;
const RIGHTS: u16 = 0o777;

/// All that an inode's permissions are judged by. Its mode alone would give the owning group the rights of an ACL's mask.
#[derive(Clone, Debug)]
pub struct Protection {
    /// Its owners and mode.
    pub attributes: Attributes,
    /// Its ACLs.
    pub acls: Acls,
}

impl Deref for Protection {
    type Target = Attributes;

    fn deref(&self) -> &Attributes {
        &self.attributes
    }
}

impl Inode {
    /// What its permissions are judged by.
    pub fn protection(&self) -> Protection {
        Protection { attributes: self.attributes, acls: self.acls.clone() }
    }
}

/// Who makes a request. The sender holds the cluster key, and so is believed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The user.
    pub uid: u32,
    /// The primary group.
    pub gid: u32,
    /// The supplementary groups.
    pub groups: Vec<u32>,
    /// The lease under which the user holds or has lost an exclusive lock. Once it has ended, the user's changes are refused.
    pub locks_under: Option<super::LeaseId>,
}

/// A set of the rights to read, write and execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access(u8);

impl Access {
    /// To read a file, or list a directory.
    pub const READ: Self = Self(4);
    /// To write a file, or change the names in a directory.
    pub const WRITE: Self = Self(2);
    /// To run a file, or search a directory.
    pub const EXECUTE: Self = Self(1);
    /// To read and to write.
    pub const READ_WRITE: Self = Self(6);

    /// Whether it has all of `rights`.
    pub fn includes(self, rights: Self) -> bool {
        self | rights == self
    }
}

impl Default for Access {
    fn default() -> Self {
        Self::READ_WRITE
    }
}

impl BitOr for Access {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Credentials {
    /// Root, who is also the default.
    pub const ROOT: Self = Self { uid: 0, gid: 0, groups: Vec::new(), locks_under: None };

    /// Groups beyond [`MAX_GROUPS`] are left out.
    pub fn new(uid: u32, gid: u32, groups: impl IntoIterator<Item = u32>) -> Self {
        Self { uid, gid, groups: groups.into_iter().take(MAX_GROUPS).collect(), locks_under: None }
    }

    /// Whether every check passes.
    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    /// Checks the inode's mode and access ACL.
    pub fn may_access(&self, inode: &Protection, wanted: Access) -> Answer<()> {
        if wanted.includes(Access::WRITE) {
            inode.require_mutable()?;
        }
        if self.is_root() || self.has_rights(inode, wanted) { Ok(()) } else { Err(Refusal::Denied) }
    }

    /// Only the first class that the caller is in counts: owner, named user, any group, others. So the owner of a file with
    /// mode 0077 may not read it. The rights of several groups do not add up.
    fn has_rights(&self, inode: &Protection, wanted: Access) -> bool {
        let [owner, mask, others] = [6, 3, 0].map(|shift| (inode.mode >> shift & 0o7) as u8);
        let suffices = |rights| Access(rights).includes(wanted);
        if self.uid == inode.uid {
            return suffices(owner);
        }
        // Linux passes over an ACL whose mask is empty, so those whom it names get the others' rights.
        let Some(acl) = inode.acls.access.as_ref().filter(|_| mask != 0) else {
            return suffices(if self.is_in_group(inode.gid) { mask } else { others });
        };
        if let Some((_, rights)) = acl.users.iter().find(|&&(uid, _)| uid == self.uid) {
            return suffices(rights & mask);
        }
        let groups = acl.groups.iter().copied().chain([(inode.gid, acl.owning_group)]);
        let own = groups.filter(|&(gid, _)| self.is_in_group(gid));
        own.map(|(_, rights)| suffices(rights & mask)).max().unwrap_or(suffices(others))
    }

    /// Checks that the caller may change an inode as its owner or as root.
    pub fn must_own(&self, inode: &Attributes) -> Answer<()> {
        inode.require_mutable()?;
        permitted(self.owns(inode))
    }

    /// Checks that the caller may add a name to a directory.
    pub fn may_add_name(&self, directory: &Protection) -> Answer<()> {
        self.may_access(directory, Access::WRITE | Access::EXECUTE)
    }

    /// Checks that the caller may remove, move or replace the name that `child` has in a directory.
    pub fn may_remove_name(&self, directory: &Protection, child: &Attributes) -> Answer<()> {
        self.may_add_name(directory)?;
        child.require_mutable()?;
        permitted(directory.mode & STICKY == 0 || self.owns(directory) || self.owns(child))
    }

    /// Checks that the caller may give an inode another name, as Linux does with `fs.protected_hardlinks` on.
    /// Otherwise a user could keep another's set-id program alive after its owner has deleted it.
    pub fn may_link(&self, inode: &Protection) -> Answer<()> {
        inode.require_mutable()?;
        let is_plain_file = inode.kind == Kind::File && privileges(inode.mode) == 0;
        permitted(self.owns(inode) || (is_plain_file && self.may_access(inode, Access::READ_WRITE).is_ok()))
    }

    /// Checks that the caller may read or write an extended attribute. All but `user.*` are root's alone.
    pub fn may_use_xattr(&self, inode: &Protection, name: &[u8], wanted: Access) -> Answer<()> {
        permitted(self.is_root() || name.starts_with(b"user."))?;
        if wanted != Access::READ && inode.kind == Kind::Directory && inode.mode & STICKY != 0 {
            self.must_own(inode)?;
        }
        self.may_access(inode, wanted)
    }

    /// Checks that the caller may make an inode in a directory, and returns its owner and mode. Only root may
    /// choose the owner.
    pub fn may_make(&self, directory: &Protection, kind: Kind, wanted: Permissions) -> Answer<Permissions> {
        self.may_add_name(directory)?;
        permitted(self.is_root() || !matches!(kind, Kind::CharDevice | Kind::BlockDevice))?;
        let mut made =
            if self.is_root() { wanted } else { Permissions { uid: self.uid, gid: self.gid, ..wanted } };
        if directory.mode & SET_GID != 0 {
            made.gid = directory.gid;
            if kind == Kind::Directory {
                made.mode |= SET_GID;
            } else if made.mode & GROUP_EXECUTE != 0 && !self.may_set_gid(made.gid) {
                made.mode &= !SET_GID;
            }
        }
        let allowed = directory.acls.default.as_ref().map_or(!wanted.umask, |acl| acl.mode);
        Ok(Permissions::new(made.mode & (allowed | !RIGHTS), made.uid, made.gid))
    }

    /// Checks that the caller may replace or remove an ACL, and returns the inode's new mode. It is judged as a `chmod` is.
    pub fn may_set_acl(&self, inode: &Protection, kind: AclKind, acl: Option<&Acl>) -> Answer<Permissions> {
        let mode = acl.map_or(inode.mode, |acl| inode.mode & !RIGHTS | acl.mode & RIGHTS);
        let changed = self.may_change(inode, &Changes { mode: Some(mode), ..Changes::default() }, false)?;
        match (kind, acl) {
            _ if inode.kind == Kind::Symlink => Err(Refusal::Invalid),
            (AclKind::Default, Some(_)) if inode.kind != Kind::Directory => Err(Refusal::Denied),
            (AclKind::Access, Some(_)) => Ok(changed),
            _ => Ok(Permissions { mode: inode.mode, ..changed }),
        }
    }

    /// Checks a chmod, chown, utimes or truncate, and returns the inode's new owner and mode.
    ///
    /// `open_for_writing` says that the caller acts through such a descriptor, which stays good whatever the mode
    /// has become. With no changes at all, this is `chown(-1, -1)`, which only clears set-id bits. That is also how
    /// a writer has them cleared.
    pub fn may_change(
        &self,
        inode: &Protection,
        changes: &Changes,
        open_for_writing: bool,
    ) -> Answer<Permissions> {
        inode.require_mutable()?;
        let Changes { mode, uid, gid, size, atime, mtime } = *changes;
        let may_write = if open_for_writing { Ok(()) } else { self.may_access(inode, Access::WRITE) };
        let is_chown = uid.is_some() || gid.is_some();
        if mode.is_some() || is_chown {
            self.must_own(inode)?;
        }
        permitted(uid.is_none_or(|uid| uid == inode.uid || self.is_root()))?;
        permitted(gid.is_none_or(|gid| gid == inode.gid || self.may_set_gid(gid)))?;
        if size.is_some() {
            may_write.clone()?;
        }
        match (atime, mtime) {
            _ if self.owns(inode) => {}
            (None, None) => {}
            (None, Some(SetTime::Now)) if size.is_some() || open_for_writing => {}
            (Some(SetTime::Now), Some(SetTime::Now)) => may_write.clone()?,
            _ => return Err(Refusal::NotPermitted),
        }

        let is_empty = mode.is_none() && !is_chown && size.is_none() && atime.is_none() && mtime.is_none();
        let clears_set_id = is_chown
            || (size.is_some() && !self.is_root())
            || (is_empty && (self.owns(inode) || may_write.is_ok()));
        let (uid, gid) = (uid.unwrap_or(inode.uid), gid.unwrap_or(inode.gid));
        let mode = match mode {
            Some(mode) if self.may_set_gid(gid) => mode,
            Some(mode) => mode & !SET_GID,
            None if clears_set_id => inode.mode & !self.set_id_bits_to_clear(inode),
            None => inode.mode,
        };
        Ok(Permissions::new(mode & MODE_BITS, uid, gid))
    }

    /// The bits that an inode loses when this caller writes it or changes its owner.
    pub fn set_id_bits_to_clear(&self, inode: &Attributes) -> u16 {
        match inode.kind {
            Kind::Directory => 0,
            _ if self.may_set_gid(inode.gid) => privileges(inode.mode),
            _ => inode.mode & SET_ID_BITS,
        }
    }

    fn owns(&self, inode: &Attributes) -> bool {
        self.is_root() || self.uid == inode.uid
    }

    fn is_in_group(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }

    fn may_set_gid(&self, gid: u32) -> bool {
        self.is_root() || self.is_in_group(gid)
    }
}

impl Permissions {
    /// Whether some user's write would have more bits to clear from a regular file than it has now. For a set-gid bit, that
    /// also depends on the file's group, and on whether the group may run it.
    pub fn adds_set_id(&self, file: &Attributes) -> bool {
        let added = self.mode & SET_ID_BITS & !file.mode | privileges(self.mode) & !privileges(file.mode);
        file.kind == Kind::File && (added != 0 || self.mode & SET_GID != 0 && self.gid != file.gid)
    }
}

/// The bits of a mode that lend privileges to a program. Set-gid lends none unless the group may run it.
fn privileges(mode: u16) -> u16 {
    mode & if mode & GROUP_EXECUTE != 0 { SET_ID_BITS } else { SET_UID }
}

fn permitted(condition: bool) -> Answer<()> {
    if condition { Ok(()) } else { Err(Refusal::NotPermitted) }
}

#[cfg(test)]
mod tests {
    use super::Refusal::{Denied, NotPermitted};
    use super::*;
    use crate::FileId;
    use crate::namespace::Time;

    const OWNER: u32 = 10;
    const GROUP: u32 = 20;

    fn inode(kind: Kind, mode: u16) -> Protection {
        let (id, time) = (FileId(2), Time::default());
        let (atime, mtime, ctime) = (time, time, time);
        let attributes = Attributes {
            id,
            kind,
            mode,
            links: 1,
            uid: OWNER,
            gid: GROUP,
            device: 0,
            size: 0,
            atime,
            mtime,
            ctime,
            flags: Default::default(),
            allocated: None,
        };
        Protection { attributes, acls: Acls::default() }
    }

    /// Root, the owner (who is not in the group), a member of the group, and a stranger.
    fn each_caller<T>(judge: impl Fn(&Credentials) -> T) -> [T; 4] {
        [(0, None), (OWNER, None), (11, Some(GROUP)), (12, None)]
            .map(|(uid, group)| judge(&Credentials::new(uid, uid, group)))
    }

    fn mode_after(mode: u16, changes: Changes) -> [Answer<u16>; 4] {
        each_caller(|caller| caller.may_change(&inode(Kind::File, mode), &changes, false).map(|new| new.mode))
    }

    #[test]
    fn only_the_callers_own_class_of_bits_counts() {
        let read =
            |mode| each_caller(|caller| caller.may_access(&inode(Kind::File, mode), Access::READ).is_ok());
        assert_eq!(read(0o400), [true, true, false, false]);
        assert_eq!(read(0o040), [true, false, true, false]);
        assert_eq!(read(0o004), [true, false, false, true]);
    }

    #[test]
    fn a_sticky_directory_keeps_names_for_their_owners() {
        let mut directory = inode(Kind::Directory, 0o1777);
        directory.attributes.uid = 11;
        let verdicts = each_caller(|caller| caller.may_remove_name(&directory, &inode(Kind::File, 0o666)));
        assert_eq!(verdicts, [Ok(()), Ok(()), Ok(()), Err(NotPermitted)]);
    }

    #[test]
    fn only_the_owner_changes_a_mode_and_only_root_an_owner() {
        let chmod = mode_after(0o666, Changes { mode: Some(0o6755), ..Changes::default() });
        assert_eq!(chmod, [Ok(0o6755), Ok(0o4755), Err(NotPermitted), Err(NotPermitted)]);
        for chown in
            [Changes { uid: Some(11), ..Changes::default() }, Changes { gid: Some(11), ..Changes::default() }]
        {
            assert_eq!(
                mode_after(0o6777, chown),
                [Ok(0o777), Err(NotPermitted), Err(NotPermitted), Err(NotPermitted)]
            );
        }
    }

    #[test]
    fn a_writer_may_touch_a_file_but_not_choose_its_times() {
        let both = |time| Changes { atime: Some(time), mtime: Some(time), ..Changes::default() };
        assert_eq!(mode_after(0o060, both(SetTime::Now)), [Ok(0o060), Ok(0o060), Ok(0o060), Err(Denied)]);
        assert_eq!(mode_after(0o666, both(SetTime::At(Time::default())))[2], Err(NotPermitted));
    }

    #[test]
    fn a_truncate_needs_the_mode_or_a_descriptor_and_clears_set_id_bits() {
        let truncate = Changes { size: Some(0), ..Changes::default() };
        assert_eq!(mode_after(0o6660, truncate), [Ok(0o6660), Ok(0o660), Ok(0o2660), Err(Denied)]);
        assert!(Credentials::new(12, 12, []).may_change(&inode(Kind::File, 0), &truncate, true).is_ok());
        assert_eq!(mode_after(0o4775, Changes::default()), [Ok(0o775), Ok(0o775), Ok(0o775), Ok(0o4775)]);
    }

    #[test]
    fn a_new_file_is_its_makers_and_is_set_gid_only_for_a_member_of_its_group() {
        let wanted = Permissions::new(0o2755, 0, 0);
        let made = each_caller(|caller| caller.may_make(&inode(Kind::Directory, 0o2777), Kind::File, wanted));
        assert_eq!(made[2], Ok(Permissions::new(0o2755, 11, GROUP)));
        assert_eq!(made[3], Ok(Permissions::new(0o755, 12, GROUP)));
    }
}
