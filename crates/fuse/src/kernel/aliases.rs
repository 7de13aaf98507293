//! Gives the mount a path of its own to each kernel inode that is open, or that an unseen caller may be resizing.
//!
//! The mount cannot borrow the descriptor of a caller that it may not trace, and a name may lead to another file, or be
//! gone. So the root has a hidden directory, with a random name, in which each such node is found under its number. Only
//! the mount's own user may search it. The kernel is allowed to remember that directory, so a walk through it waits for no
//! lock that a program can hold.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::time::Duration;

use client::namespace::{Attributes, Kind, ROOT, Time};
use fuser::{Errno, INodeNo};
use protocol::FileId;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::caller::descriptors::unreached;
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::files::Files;
use crate::kernel::notices::NO_PAGES;
use crate::kernel::root::is_walker;
use crate::nodes::{Found, file_of};

/// It stands for the root, under another node id.
pub(crate) const HIDDEN_DIRECTORY: INodeNo = INodeNo(1 << FileId::BITS | ROOT.0);

/// An empty file in the hidden directory, on which the mount tries the kernel's behaviour.
pub(crate) const SPECIMEN: INodeNo = INodeNo(2 << FileId::BITS | ROOT.0);

/// A file of one byte in the hidden directory. Every write to it fails: see [`super::sync_errors`].
pub(crate) const UNWRITABLE: INodeNo = INodeNo(3 << FileId::BITS | ROOT.0);

/// How long a walk to an alias waits for the metadata service.
const ROOT_MODE_TIMEOUT: Duration = Duration::from_secs(1);

impl Files {
    /// Acts on an open node, on behalf of a caller that waits. The walk has the kernel drop all attributes that are on
    /// their way to that node, as a write does.
    pub(crate) async fn through_alias<T: Send + 'static>(
        &self,
        caller: &Caller,
        node: INodeNo,
        act: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let alias = self.connection.alias(node);
        self.await_alias(caller, move || run_apart(move || alias.pinned(act))).await
    }

    /// Runs a job that follows an alias. That asks the metadata service for the root's mode: see [`echo_root_if_slow`].
    pub(crate) async fn await_alias<T: Send + 'static>(
        &self,
        caller: &Caller,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        blocking_pool::require(caller.uid, self.deadline(), job).await?.map_err(unreached)
    }

    /// Whether a node is found in the hidden directory. A truncate by name needs no open, and nor does a read of an ACL.
    pub(crate) fn has_alias(&self, node: INodeNo) -> bool {
        self.inodes.is_open(node) || self.has_alias_while_closed(node)
    }

    fn has_alias_while_closed(&self, node: INodeNo) -> bool {
        self.inodes.size(node, |size| size.was_resized) == Some(true) || self.inodes.was_invalidated(node)
    }

    /// The node that this name is the alias of, even while that is not open.
    pub(crate) fn closed_alias(&self, caller: &Caller, parent: INodeNo, name: &OsStr) -> Option<INodeNo> {
        let is_own = parent == HIDDEN_DIRECTORY && caller.uid == rustix::process::geteuid().as_raw();
        let node = INodeNo(name.to_str().filter(|_| is_own)?.parse().ok()?);
        self.has_alias_while_closed(node).then_some(node)
    }

    /// It gives true attributes. To have the kernel drop them would also drop a new mode that is on its way to another
    /// call, and [`crate::kernel::dentry::modes`] makes up for that only on open nodes.
    pub(crate) async fn look_up_closed(&self, node: INodeNo) -> Result<Found> {
        let attributes = self.client.stat(file_of(node)).await?;
        if attributes.kind == Kind::Directory {
            return Err(Errno::ENOENT.into());
        }
        Ok(Found { node, attributes })
    }

    /// None unless the name is the hidden directory's, or is in it.
    pub(crate) fn look_up_hidden(
        &self,
        caller: &Caller,
        parent: INodeNo,
        name: &OsStr,
    ) -> Option<Result<Found>> {
        let is_own = caller.uid == rustix::process::geteuid().as_raw();
        if parent == HIDDEN_DIRECTORY {
            return Some(self.look_up_alias(name).filter(|_| is_own).ok_or(Errno::ENOENT.into()));
        }
        let found = || Ok(Found { node: HIDDEN_DIRECTORY, attributes: hidden_attributes() });
        (is_own && parent == INodeNo::ROOT && name == self.connection.hidden_name.as_str()).then(found)
    }

    /// The kernel is made to drop the reply's attributes, so they need not be true.
    fn look_up_alias(&self, name: &OsStr) -> Option<Found> {
        let node = INodeNo(name.to_str()?.parse().ok()?);
        if node == UNWRITABLE {
            return Some(Found { node, attributes: unwritable_attributes() });
        }
        if node != SPECIMEN {
            self.connection
                .notifier
                .get()
                .filter(|_| self.inodes.is_open(node))?
                .inval_inode(node, NO_PAGES, 0)
                .ok()?;
        }
        let attributes = Attributes { id: file_of(node), kind: Kind::File, mode: 0, ..hidden_attributes() };
        Some(Found { node, attributes })
    }
}

/// What the kernel was last told of the root, if a walk to a kernel inode has waited too long for news. For other callers it never returns.
///
/// Reads and writes need aliases, and must go on without the metadata service. It does not answer at once, because an
/// [echo](crate::kernel::dentry::flock_guards) can make the kernel drop a newer reply.
pub(crate) async fn echo_root_if_slow(
    directories: &Directories,
    caller: &Caller,
    node: INodeNo,
) -> Attributes {
    if node == INodeNo::ROOT && caller.thread.is_some_and(is_walker) {
        tokio::time::sleep(ROOT_MODE_TIMEOUT).await;
        if let Some(known) = directories.change(file_of(node), |known| known.is_echoed = true) {
            return known.attributes;
        }
    }
    std::future::pending().await
}

pub(crate) fn unwritable_attributes() -> Attributes {
    Attributes { kind: Kind::File, mode: 0o600, size: 1, ..hidden_attributes() }
}

/// The hidden directory's.
pub(crate) fn hidden_attributes() -> Attributes {
    let never = Time { seconds: 0, nanos: 0 };
    Attributes {
        id: ROOT,
        kind: Kind::Directory,
        mode: 0o100,
        links: 1,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        device: 0,
        size: 0,
        atime: never,
        mtime: never,
        ctime: never,
        flags: Default::default(),
        allocated: None,
    }
}
