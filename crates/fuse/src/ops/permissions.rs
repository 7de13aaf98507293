//! Refuses what the kernel would allow because it knows nothing of `chattr +i` or of a squashed root.
//!
//! The kernel judges `access`, `chdir` and each step of a path by itself. All that the mount gets is a `GETATTR` just
//! before, if the attributes have [no lifetime](super::dentry::lifetimes). An error in that reply becomes the call's.
//! So in those two cases the mount looks at the caller's system call. See `journal/kernel-rights.md`.

use client::namespace::{Access, Acls, Attributes, InodeFlags, Kind, Refusal};
use fuser::{Errno, INodeNo};
use protocol::FileId;

use crate::caller::apart::run_apart;
use crate::caller::blocking_pool;
use crate::caller::last_request::{Caller, Step};
use crate::caller::syscall::Call;
use crate::caller::thread::Thread;
use crate::failure::{Failure, Result};
use crate::nodes::{Found, file_of, node_of};
use crate::volume::Volume;

impl Volume {
    /// Call it before the reply to each `GETATTR`.
    pub(crate) async fn check_for_kernel(&self, caller: &Caller, inode: &Attributes) -> Result<()> {
        let may_be_misjudged = inode.flags.contains(InodeFlags::IMMUTABLE) || caller.may_be_squashed();
        if !may_be_misjudged || caller.thread.is_none_or(Thread::is_ours) {
            return Ok(());
        }
        Box::pin(self.check_call(caller, inode)).await
    }

    async fn check_call(&self, caller: &Caller, inode: &Attributes) -> Result<()> {
        let Some(call) = Call::soon(caller).await? else { return Ok(()) };
        let is_directory = inode.kind == Kind::Directory;
        let is_open_to_all = inode.mode & 0o111 == 0o111 && !inode.flags.intersects(Acls::FLAGS);
        if is_directory && !is_open_to_all && !self.may_search(caller, node_of(inode.id)).await? {
            if call.enters_directory() {
                return Err(Errno::EACCES.into());
            }
            // This fails unless the call is about the directory itself.
            self.target_of(caller, call).await?;
        }
        let Some(wanted) = call.rights_in_question() else { return Ok(()) };
        if !wanted.includes(Access::WRITE) && !caller.may_be_squashed() {
            return Ok(());
        }
        let client = self.client_for(caller);
        let check = async |id| client.check_access(id, wanted).await.map_err(Failure::of_inode);
        match check(inode.id).await {
            // The path may only be passing through.
            Err(Failure(Errno::EACCES | Errno::EPERM)) if is_directory => {
                match self.target_of(caller, call).await? {
                    Some(target) => check(target).await,
                    None => Ok(()),
                }
            }
            verdict => verdict,
        }
    }

    /// Fails as the call's walk should. None if it has no path that we know of, or that leads out of the mount.
    async fn target_of(&self, caller: &Caller, call: Call) -> Result<Option<FileId>> {
        let (Some(thread), Some(path), Some(&device)) =
            (caller.thread, call.path(), self.connection.device.get())
        else {
            return Ok(None);
        };
        let (user, deadline) = (caller.credentials(), self.client.servers().options().deadline);
        let follow = move || run_apart(move || path.follow(thread, &user, device));
        let target = blocking_pool::require(caller.uid, deadline, follow).await?.map_err(Errno::from)?;
        Ok(target.filter(|target| target.device == device).map(|target| target.file))
    }

    /// The kernel lets root search any directory, so the mount checks that for a squashed one.
    pub(crate) async fn may_search(&self, caller: &Caller, directory: INodeNo) -> Result<bool> {
        if !caller.may_be_squashed() {
            return Ok(true);
        }
        match Box::pin(self.client_for(caller).check_access(file_of(directory), Access::EXECUTE)).await {
            Ok(()) => Ok(!caller.is_barred_from(directory)),
            Err(client::Error::Refused(Refusal::Denied)) => Ok(false),
            Err(error) => Err(self.failed_check(file_of(directory), error)),
        }
    }

    /// Refuses a lookup. An error would make the kernel drop the name, which breaks other users' `getcwd` and detaches what
    /// is mounted there. So a name that exists is given, and the caller's next request about it fails.
    /// A call that would make no such request has been [refused already](crate::ops::permissions), if the mount can see it.
    pub(crate) async fn bar(&self, caller: &Caller, found: Result<Found>) -> Result<Found> {
        let is_seen = Call::of(caller).await?.is_some();
        let found = found.ok().filter(|_| is_seen).ok_or(Errno::EACCES)?;
        self.trails.leave(caller, Step::Barred(found.node));
        Ok(found)
    }
}
