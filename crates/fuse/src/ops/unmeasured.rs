//! Spares an open that only overwrites a file from measuring it.
//!
//! A file that has writers is measured on the storage servers, behind the writes of the ranks that came earlier. With 1,024 nodes
//! that took seconds, with the directory's lock held. But the size cannot matter to such an open, so the lookup and the check of the
//! mode repeat the size that the kernel has, which is zero if the file is new to it.
//!
//! Any reply makes the kernel drop those that are on their way to other calls, and a reader's open counts on the kernel having taken
//! its own. While the file is open for writing here, the end of each write does the same, and the mount allows for that. For a file
//! that is not open, the reply counts as an [invalidation](crate::kernel::dentry::modes), so a reader's new size is then made sure of.
//!
//! An earlier form gave mappings `SIGBUS`. See `journal/leader-throughput.md`.

use fuser::INodeNo;

use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::volume::Volume;

impl Volume {
    /// Whether the lookup of a file that has writers may go without measuring it. The reply must then repeat the kernel's size.
    pub(crate) async fn may_find_unmeasured(&self, caller: &Caller, node: INodeNo) -> bool {
        !caller.is_ours()
            && matches!(Box::pin(Call::soon(caller)).await, Ok(Some(call)) if call.opens_only_to_overwrite())
            && (self.files.inodes.size(node, |_| ()).is_none() || self.take_unmeasured_size(node).is_some())
    }

    /// Whether a request for attributes is from such an open, and [`Self::take_unmeasured_size`] will probably succeed.
    pub(crate) fn may_describe_unmeasured(&self, caller: &Caller, node: INodeNo) -> bool {
        self.unmeasured_size(node).is_some()
            && !caller.is_ours()
            && Call::at_once(caller).flatten().is_some_and(|call| call.opens_only_to_overwrite())
    }

    /// The size for a reply that is about to be sent, if it may be the kernel's own.
    pub(crate) fn take_unmeasured_size(&self, node: INodeNo) -> Option<u64> {
        self.unmeasured_size(node)?;
        if !self.files.inodes.is_open(node) {
            // The kernel drops this reply in its turn if it takes a later one first, so the invalidation need not outlast it.
            drop(self.files.inodes.begin_invalidation(node));
        }
        self.unmeasured_size(node)
    }

    fn unmeasured_size(&self, node: INodeNo) -> Option<u64> {
        let inodes = &self.files.inodes;
        let size = match inodes.is_open(node) {
            true => self.size_to_repeat(node),
            false => inodes.size(node, |size| size.likely().filter(|_| size.is_set_by_replies())).flatten(),
        };
        size.filter(|_| !self.files.is_guarded(node))
    }
}
