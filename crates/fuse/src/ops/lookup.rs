//! Lookups, and the requests that make names.

use std::time::Instant;

use client::namespace::{Attributes, Body, Contents, Inode, Kind, Permissions, Place, RenameMode, Serial};
use fuser::{Errno, FileType, INodeNo, Mode, Owner, RenameFlags};

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::failure::Result;
use crate::kernel::dentry::lifetimes::AT_LIMIT_FOR;
use crate::limits::lookup_timeout::may_be_renaming;
use crate::nodes::{Found, file_of, node_of};
use crate::volume::Volume;

impl Volume {
    /// Measuring a file waits behind its writes, and a creating open holds its directory's lock meanwhile. So a file
    /// whose size in the kernel is far is not measured. Nor is one that cannot be measured just now: its caller asks
    /// again before it opens, and then waits with no lock held.
    pub(crate) async fn lookup(&self, caller: &Caller, parent: INodeNo, name: &[u8]) -> Result<Found> {
        self.gate.await_gate().await?;
        let place = Place::new(file_of(parent), name);
        self.publications.note_lookup(caller, &place);
        if let Some(found) = self.find_open_file(caller, &place).await {
            self.double_lookups.check(caller, &place, Some(&found.attributes)).await?;
            return Ok(found);
        }
        let mut buried = None;
        loop {
            let found = self.find(caller, &place, buried.is_none()).await;
            let file = found.as_ref().ok().map(|(inode, _)| &inode.attributes);
            let stand_in = self.double_lookups.check(caller, &place, file).await?;
            let (inode, asked) = found?;
            let attributes = inode.attributes;
            if let Some(node) = stand_in {
                return Ok(Found { node, attributes });
            }
            if attributes.kind == Kind::Directory {
                let leases = self.client.inode_leases();
                let keep = || leases.keep_place(attributes.id, &place, asked);
                match self.directories.note(leases, &place, &attributes, keep) {
                    Some(true) => {
                        self.moves.sightings.note(caller, attributes);
                        self.lifetimes.expire_attributes(None);
                    }
                    Some(false) => {}
                    None => continue,
                }
                return Ok(self.found(attributes));
            }
            let (node, began) = (node_of(attributes.id), Instant::now());
            let has_writers = matches!(inode.body, Body::File(Contents { closed: None, .. }));
            let needs_no_size =
                self.files.is_surely_far(node) || has_writers && self.may_find_unmeasured(caller, node).await;
            let measured = match needs_no_size {
                true => None,
                false => {
                    self.patience.wait_for(&self.recent_users, caller, self.client.measured(inode)).await
                }
            };
            let Some(measured) = measured else {
                let kept = self.files.inodes.size(node, |size| size.likely()).flatten();
                return Ok(Found {
                    node,
                    attributes: Attributes { size: kept.unwrap_or(attributes.size), ..attributes },
                });
            };
            match measured {
                // A file that is buried before it is measured has lost the name, perhaps to another. If the
                // name still leads to it, the metadata was restored from before the file was deleted.
                Err(client::Error::Stale) if buried.replace(attributes.id) != Some(attributes.id) => {}
                measured => {
                    let measured = measured?;
                    self.files.spare_untouched(caller, node, measured.size, began);
                    return Ok(self.found(measured));
                }
            }
        }
    }

    /// Answers the lookup of an `open` with no request to the cluster, if this node has the file open for writing already.
    ///
    /// The kernel holds the directory's lock through the lookup of an `open` with `O_CREAT`. So a node's ranks come here one at a
    /// time, and cannot share a request. A file that other nodes write has no lease, but the directory's lease covers its name.
    ///
    /// The reply repeats the attributes that the kernel has. An `open` does not go by those, because the kernel asks for fresh ones
    /// once it has released the lock. The exception is `fs.protected_regular`, which compares owners in a sticky directory. Other
    /// calls, such as `chmod` and `unlink`, are judged by the attributes of their lookup.
    async fn find_open_file(&self, caller: &Caller, place: &Place) -> Option<Found> {
        let cache = self.client.name_cache();
        let id = cache.id_unconfirmed(place).filter(|&id| self.size_to_repeat(node_of(id)).is_some())?;
        if caller.is_ours() || cache.describe_unconfirmed(id).is_some() {
            return None;
        }
        Box::pin(Call::soon(caller)).await.ok()?.filter(Call::is_open)?;
        let node = node_of(cache.id_unconfirmed(place).filter(|&now| now == id)?);
        let attributes = self.files.inodes.repeatable(node, self.size_to_repeat(node)?)?;
        let is_sticky = self.directories.get(place.parent)?.attributes.mode & libc::S_ISVTX as u16 != 0;
        (attributes.links > 0 && (!is_sticky || attributes.uid == caller.uid))
            .then_some(Found { node, attributes })
    }

    /// The size that the kernel has, if a reply may repeat that without measuring the file.
    ///
    /// Any reply makes the kernel drop those that are on their way to other calls, which may be newer. So it is only for a file that is
    /// open for writing here. The end of each write does the same, and the mount [allows for that](crate::kernel::dentry::modes).
    pub(crate) fn size_to_repeat(&self, node: INodeNo) -> Option<u64> {
        let inodes = &self.files.inodes;
        inodes
            .is_open(node)
            .then(|| inodes.size(node, |size| size.likely().filter(|_| !size.is_set_by_replies())))??
    }

    /// What a name leads to, and when a directory's lease on its place was asked for.
    ///
    /// The cache needs no confirmation, because the kernel has checked the parent's mode in this same system call. Either
    /// that confirmed the cache, or the kernel had the mode under a term.
    async fn find(
        &self,
        caller: &Caller,
        place: &Place,
        may_be_cached: bool,
    ) -> client::Result<(Inode, Serial)> {
        let leases = self.client.inode_leases();
        let is_placed =
            |it: &Attributes| it.kind != Kind::Directory || leases.place(it.id).as_ref() == Some(place);
        match self.client.name_cache().find_unconfirmed(place).filter(|_| may_be_cached).transpose()? {
            Some(inode) if is_placed(&inode.attributes) => Ok((inode, Serial::default())),
            _ => {
                let asked = leases.now();
                Ok((self.reader_for(caller).find_leased(place.clone()).await?, asked))
            }
        }
    }

    /// A rename takes its files' locks while it holds the whole mount's, and a write that is stuck has its file's. So a
    /// user who is at a limit waits for their own writes first, in a request of the walk that holds no lock.
    pub(crate) async fn outlast_writes_before_rename(&self, caller: &Caller) -> Result<()> {
        if self.client.servers().was_held_back(caller.uid, AT_LIMIT_FOR)
            && may_be_renaming(caller, &self.recent_users).await
        {
            self.writes.borrow_in_time(&self.client, caller.uid, u32::MAX as usize).await?;
        }
        Ok(())
    }

    pub(crate) async fn mkdir(
        &self,
        caller: &Caller,
        place: Place,
        permissions: Permissions,
    ) -> Result<Found> {
        let (client, leases) = (self.client_for(caller), self.client.inode_leases());
        let asked = leases.now();
        let made = client.mkdir(place.parent, &place.name, permissions).await?;
        self.directories.note(leases, &place, &made, || {
            if !leases.keep_place(made.id, &place, asked) {
                leases.claim_place(made.id, &place);
            }
            true
        });
        Ok(self.found(made))
    }

    /// Introduces an inode to the kernel.
    pub(crate) fn found(&self, attributes: Attributes) -> Found {
        self.directories.observe(&attributes);
        self.seen_inside.note(attributes.id);
        Found { node: node_of(attributes.id), attributes }
    }
}

/// The service applies the umask, because only it knows whether the directory has a default ACL at that moment.
pub(crate) fn permissions(mode: Mode, umask: Mode, owner: Owner) -> Permissions {
    Permissions { mode: mode.bits(), umask: umask.bits(), uid: owner.uid, gid: owner.gid }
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
