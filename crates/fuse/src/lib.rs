//! The FUSE mount: the kernel's door into [`client::Client`].
//!
//! The kernel caches only mapped pages and directories' attributes, each under a lease. Reads and writes bypass the
//! page cache. So a call on one mount sees every call that has returned on another.
//!
//! Each folder imports only from those below it in this table.
//!
//! | folder | job |
//! |---|---|
//! | `dispatch` | Hands each request to a task, which calls a method of `volume::Volume`, and turns the result into a reply. |
//! | `ops` | The file system's operations. |
//! | `watchdog` | A second process, which empties the kernel's caches if this one is paused or killed. |
//! | `kernel` | Makes up for what FUSE lacks: the kernel's cached `size`, each `append`, its `pages`, and its names (`dentry`). `inodes` holds each file's state. |
//! | `limits` | Bounds on memory and on waiting. |
//! | `caller` | What the mount finds out about the calling process, and does to it. |
//!
//! `striping`, `recoding` and `health` let commands that have no cluster key ask the mount, through extended attributes.
//! `control` carries their other requests, by ioctl.

mod caller;
mod confinement;
pub mod control;
mod core_dumps;
mod dispatch;
mod failed_writes;
mod failure;
pub mod health;
mod kernel;
mod limits;
mod mount;
mod nodes;
mod ops;
pub mod pinned;
pub mod recoding;
pub mod striping;
mod timelines;
mod unmounted;
mod volume;
mod watchdog;

use std::io;
use std::path::PathBuf;

pub use confinement::Subdirectory;
pub use kernel::sync_errors::fail_write_back;
pub use mount::{Mount, mount, unmount};
pub use unmounted::Unmounted;
pub use watchdog::process::run_watchdog;

/// How to mount.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Writes mappings back in whole pages, and keeps no twins. That is faster, above all if several nodes have the file open
    /// for writing, but two nodes that write to one page can undo each other's bytes. See `journal/shared-mappings.md`.
    pub shared_maps: bool,
    /// Leaves `fs.fuse.max_pages_limit` alone. Otherwise root raises it for the instant of mounting, so that
    /// the kernel does not cut a call of 1 MiB in two.
    pub keep_page_limit: bool,
    /// Gives no process a capability, so that the preload library and the C API go through the kernel.
    pub no_capabilities: bool,
    /// Takes no loop device. Otherwise root does, because most kernels pass `syncfs` and `sync` on only to a mount that has one.
    pub no_block_device: bool,
    /// Has the kernel hold no reads. Otherwise root does, because some would go by an old size or old pages.
    pub no_read_gate: bool,
    /// Buffers writes even if `syncfs` and `sync` do not reach the mount, and so return without waiting for them.
    pub ignore_syncfs: bool,
    /// Refuses the kernel's requests for `syncfs`, so that a new kernel acts as one before Linux 6.18. It is for tests.
    pub old_syncfs: bool,
    /// Lets the kernel keep attributes even if this machine could be suspended, which stops their time-outs.
    pub is_never_suspended: bool,
    /// Reading a file leaves its `atime` alone. A read-only client implies it.
    pub no_atime: bool,
    /// Judges user 0 and group 0 as 65534.
    pub root_squash: bool,
}

/// Why a mount, or a question put to one, failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The kernel or `fusermount3` refused to mount.
    #[error("cannot mount on {0}: {1}; it must be a directory, and a user needs /dev/fuse and fusermount3")]
    Mount(PathBuf, io::Error),
    /// A system call that the mount needs is missing or forbidden.
    #[error(
        "cannot mount, because the system call {0} fails: {1}; use Linux 5.10 or later, and allow it in a container"
    )]
    Kernel(&'static str, io::Error),
    /// The kernel's FUSE lacks a feature.
    #[error("cannot mount: {0}")]
    Unsupported(io::Error),
    /// The directory that was to be mounted cannot be found.
    #[error(
        "cannot mount the subdirectory {0:?}: {1}; give its path from the root of the file system, without a mount point"
    )]
    Subdirectory(PathBuf, String),
    /// A live FUSE file system is there.
    #[error("{0} is already a mount; unmount it first, or choose another directory")]
    Occupied(PathBuf),
    /// The kernel or `fusermount3` refused to unmount.
    #[error("cannot unmount {0}: {1}")]
    Unmount(PathBuf, io::Error),
    /// The path belongs to some other file system.
    #[error("{0} is not a file or directory inside a Stripeline mount")]
    Foreign(PathBuf),
    /// A layout was given for a file that has one.
    #[error("{0} exists, so give a new name or a directory; `stripeline migrate` changes a file's code")]
    Exists(PathBuf),
    /// The cluster cannot make such a layout.
    #[error(
        "{0}: this cluster has no layout with that code, stripe unit and count; the code must be one that \
         `stripeline status` lists, and the unit at most 16 MiB divided by its K (2 MiB at 8+2)"
    )]
    Impossible(PathBuf),
    /// A file or directory could not be given another code.
    #[error("{0}")]
    Recode(String),
    /// A request through the control channel failed, for this reason.
    #[error("{0}: {1}")]
    Refused(PathBuf, String),
    /// The mount does not understand this command.
    #[error("{0} is mounted by another version of stripeline; run the command of that version")]
    OtherBuild(PathBuf),
    /// A call on the path failed.
    #[error("{0}: {1}")]
    Path(PathBuf, io::Error),
}
