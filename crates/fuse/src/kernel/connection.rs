//! The mount's ways to its kernel, and what that kernel can do.

use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{OwnedFd, RawFd};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use rustix::fs::Dev;
use tokio::sync::watch;

use crate::Options;
use crate::caller::descriptors::{Descriptor, MountedFile};
use crate::caller::last_request::Caller;
use crate::failure::Result;
use crate::kernel::dentry::flock_guards::GuardThread;
use crate::kernel::notices::{NO_PAGES, Notices, untold};
use crate::kernel::readers::Readers;
use crate::kernel::root::{Alias, Root};
use crate::kernel::sync_bell::Bell;
use crate::limits::page_limit::least_full_request;
use crate::nodes::file_of;

#[derive(Default)]
pub(crate) struct Connection {
    /// Set before the first request.
    pub notifier: OnceLock<Notifier>,
    /// Likewise. It is for [what the notifier cannot send](super::notices).
    pub fuse: OnceLock<Arc<OwnedFd>>,
    /// Likewise.
    pub notices: OnceLock<Notices>,
    /// Set before the mount is reported as made.
    pub device: OnceLock<Dev>,
    pub root: Root,
    /// The name of the directory of [aliases](super::aliases).
    pub hidden_name: String,
    pub readers: Readers,
    pub guards: Arc<GuardThread>,
    /// False until a `syncfs` has arrived, because the kernel may let that succeed without the buffers.
    pub may_buffer: AtomicBool,
    /// How `syncfs` arrives on old kernels.
    pub bell: Arc<Bell>,
    /// Whether the kernel may answer by itself under a lease, which it may not if the machine can be suspended.
    pub may_use_leases: bool,
    /// Whether this kernel lets the mount raise a size. Unset until that has been tried.
    pub stores_raise_sizes: OnceLock<bool>,
    /// Whether this kernel lets writes to one inode overlap. Set before the first request.
    pub has_parallel_writes: OnceLock<bool>,
    /// Whether it allows shared mappings of the mount's files. Likewise.
    pub has_shared_maps: OnceLock<bool>,
    /// Whether reads are held at the [gate](super::pages::read_gate). None until that is known.
    pub has_gate: watch::Sender<Option<bool>>,
    /// As it was when the mount was made.
    pub least_full_request: usize,
    /// The most bytes that this kernel puts in a request. Set before the first request.
    pub full_request: OnceLock<usize>,
}

impl Connection {
    pub(crate) fn new(options: Options) -> Self {
        let random = || RandomState::new().hash_one(());
        Self {
            hidden_name: format!(".stripeline-{:016x}{:016x}", random(), random()),
            may_buffer: AtomicBool::new(options.ignore_syncfs),
            may_use_leases: options.is_never_suspended || !can_suspend(),
            least_full_request: least_full_request(),
            ..Self::default()
        }
    }

    pub(crate) fn notices(&self) -> Result<&Notices> {
        self.notices.get().ok_or(fuser::Errno::ENOTCONN.into())
    }

    pub(crate) fn alias(&self, node: INodeNo) -> Alias {
        Alias(self.root.clone(), Path::new(&self.hidden_name).join(node.0.to_string()))
    }

    pub(crate) fn locate(&self, node: INodeNo) -> MountedFile {
        (self.device.get().copied(), file_of(node))
    }

    /// None unless the caller's descriptor leads to this node's file.
    pub(crate) async fn descriptor(
        &self,
        caller: &Caller,
        number: RawFd,
        node: INodeNo,
    ) -> Result<Option<Descriptor>> {
        Ok(Descriptor::of(caller, number).await?.filter(|it| it.kept.is(self.locate(node))))
    }

    /// Has the kernel drop the attributes of every request that it has already made, the seek's own included.
    /// So the seek must then fail unless the size is made right without them.
    pub(crate) fn void_replies(&self, node: INodeNo) -> Result<()> {
        let Some(kernel) = self.notifier.get() else { return Ok(()) };
        kernel.inval_inode(node, NO_PAGES, 0).map_err(untold("to drop old attributes"))
    }
}

fn can_suspend() -> bool {
    match std::fs::read_to_string("/sys/power/state") {
        Ok(states) => !states.trim().is_empty(),
        Err(error) => error.kind() != io::ErrorKind::NotFound || !Path::new("/sys/kernel").exists(),
    }
}
