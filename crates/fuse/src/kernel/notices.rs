//! Notifications to the kernel that `fuser` cannot send.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use fuser::INodeNo;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::caller::apart::{apart_with, finish};
use crate::failure::Failure;
use crate::kernel::size::state::FAR;

/// The offset of an eviction that takes only the inode's attributes.
pub(crate) const NO_PAGES: i64 = -1;

/// The way for notifications that can wait for a page.
///
/// No signal ends that wait, and the page may be waiting for a request that the daemon has taken. The kernel fails such
/// requests only once their descriptor is closed. So these notifications use another, on threads that hold nothing else: a
/// killed daemon's requests then fail, and its watchdog sees its death.
#[derive(Clone)]
pub(crate) struct Notices(Arc<OwnedFd>);

impl Notices {
    pub(crate) fn new(connection: &OwnedFd) -> io::Result<Self> {
        Ok(Self(Arc::new(clone_connection(connection)?.into())))
    }

    /// This blocks. `send` runs [apart](crate::caller::apart).
    pub(crate) fn send(
        &self,
        send: impl FnOnce(&OwnedFd) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let connection = self.0.clone();
        finish(apart_with(self.0.as_raw_fd(), move || send(&connection))?)
    }

    /// The same in the background, where it goes on if the result is dropped, and keeps `held` until it has ended. It has
    /// a thread of its own, because those of any pool may all be waiting for pages.
    pub(crate) fn send_holding(
        &self,
        held: impl Send + 'static,
        send: impl FnOnce(&OwnedFd) -> io::Result<()> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<()>> {
        let (notices, (report, reported)) = (self.clone(), oneshot::channel());
        let started = std::thread::Builder::new().name("notice".into()).spawn(move || {
            let sent = notices.send(send);
            drop(held);
            report.send(sent)
        });
        Box::pin(async { started.map(|_| reported)?.await.map_err(io::Error::other)? })
    }
}

/// Unlike a `dup`, this lets the kernel see the daemon's death, and fail the requests that the daemon had taken.
#[allow(unsafe_code, reason = "no library of ours wraps this call")]
pub(crate) fn clone_connection(connection: &OwnedFd) -> io::Result<File> {
    const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;
    let (clone, number) = (File::options().read(true).write(true).open("/dev/fuse")?, connection.as_raw_fd());
    // SAFETY: the command reads one 32-bit number.
    let result = unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &raw const number) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(clone) }
}

/// Raises the kernel's size by a store of the file's last bytes that fails.
///
/// `fuse_notify_store` raises the size first, and only then copies the bytes. This store's byte is at an address that is
/// not mapped, so the page cache stays as it was. The true byte could be in doubt, or be changed in a shared mapping.
///
/// The store waits for its first page, and leaves it in the cache, empty. Below a far size each thread has a secret page for
/// that, which no program can keep locked, and which serves for the next 512 MiB.
#[allow(unsafe_code, reason = "no slice can name memory that is not there")]
pub(crate) fn grow(connection: &OwnedFd, node: INodeNo, size: u64) -> io::Result<()> {
    const FUSE_NOTIFY_STORE: u32 = 4;
    /// A `fuse_out_header`, and a `fuse_notify_store_out`.
    #[repr(C)]
    struct Store {
        length: u32,
        code: u32,
        request: u64,
        node: u64,
        offset: u64,
        bytes: u32,
        padding: u32,
    }

    const STEP: u64 = 1 << 29;
    thread_local!(static SECRET: u64 = RandomState::new().hash_one(()) % STEP);

    let Some(last) = size.checked_sub(1) else { return Ok(()) };
    let offset = if size < FAR { last } else { last / STEP * STEP - SECRET.with(u64::clone) };
    let bytes = (size - offset) as u32;
    let (length, code) = (size_of::<Store>() as u32 + bytes, FUSE_NOTIFY_STORE);
    let mut store = Store { length, code, request: 0, node: node.0, offset, bytes, padding: 0 };
    let parts = [
        libc::iovec { iov_base: (&raw mut store).cast(), iov_len: size_of::<Store>() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: bytes as usize },
    ];
    // SAFETY: only the kernel follows the pointers, and it only reads.
    let written = unsafe { libc::writev(connection.as_raw_fd(), parts.as_ptr(), 2) };
    match (written < 0).then(io::Error::last_os_error) {
        // The kernel may have forgotten the node, and its size with it.
        Some(error) if !matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT)) => Err(error),
        _ => Ok(()),
    }
}

/// The request fails, because the kernel would go by an old size or old pages.
pub(crate) fn untold(what: &str) -> impl FnOnce(io::Error) -> Failure {
    move |error| Failure::because(format_args!("the mount cannot tell the kernel {what}: {error}"))
}

/// Unlike `fuser`'s notifier, this reports an inode that the kernel lacks.
pub(crate) fn invalidate(connection: &OwnedFd, node: u64, offset: i64, length: u64) -> io::Result<()> {
    const FUSE_NOTIFY_INVAL_INODE: u32 = 2;
    // A `fuse_out_header`, and a `fuse_notify_inval_inode_out`.
    let header = [40, FUSE_NOTIFY_INVAL_INODE].map(u32::to_ne_bytes);
    let rest = [0, node, offset.cast_unsigned(), length].map(u64::to_ne_bytes);
    Ok(rustix::io::write(connection, &[header.as_flattened(), rest.as_flattened()].concat()).map(drop)?)
}
