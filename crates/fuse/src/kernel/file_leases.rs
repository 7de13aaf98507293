//! Makes the kernel's leases (`F_SETLEASE`) yield to other nodes' writers.
//!
//! The kernel grants them without telling the mount, and only an open for writing breaks or bars them. So the mount *mirrors*
//! another node's writer with such an open of its own, until the file is closed here. See `journal/bugs/N4-*`.

use std::io;
use std::sync::mpsc;

use fuser::{INodeNo, OpenFlags};

use crate::caller::blocking_pool;
use crate::caller::descriptors::path_of;
use crate::caller::last_request::Caller;
use crate::kernel::dentry::flock_guards::Mirror;
use crate::kernel::files::Files;
use crate::nodes::file_of;

/// No other open of the mount's has these.
const FLAGS: i32 = libc::O_WRONLY | libc::O_DSYNC;

pub(crate) fn is_mirror(caller: &Caller, flags: OpenFlags) -> bool {
    flags.0 & FLAGS == FLAGS && caller.is_ours()
}

impl Files {
    /// Returns once the node has no lease, and can get none.
    pub(crate) async fn mirror_writer(&self, user: u32, node: INodeNo) {
        let Some(mirror) = self.inodes.if_open(node, |inode| inode.mirror.get_or_insert_default().clone())
        else {
            return;
        };
        let (thread, alias) = (self.connection.guards.clone(), self.connection.alias(node));
        let place = move || {
            let (owner, (finish, finished)) = (thread.clone(), mpsc::channel());
            let open = move || {
                let flags = rustix::fs::OFlags::from_bits_retain(FLAGS.unsigned_abs());
                let file =
                    rustix::fs::open(path_of(&alias.pin_uncovered()?), flags, rustix::fs::Mode::empty())?;
                Ok(Mirror(owner, Some(file.into())))
            };
            // The open waits for the leases' holders, so it gets a thread that shares the table.
            thread
                .send(move |_| drop(std::thread::Builder::new().spawn(move || drop(finish.send(open())))))?;
            finished.recv().map_err(io::Error::other)?
        };
        let placed = blocking_pool::require(user, self.deadline(), place);
        let placed = async || placed.await.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
        if let Err::<_, io::Error>(error) = mirror.get_or_try_init(placed).await
            && self.inodes.is_open(node)
        {
            tracing::warn!(file = %file_of(node), "cannot bar leases on a file that another node writes: {error}");
        }
    }

    /// For a file that is about to run. It has no writer anywhere, and a mirror would make the kernel give `ETXTBSY`.
    pub(crate) async fn end_mirror(&self, node: INodeNo) -> io::Result<()> {
        self.client.set_written_elsewhere(file_of(node), false);
        self.inodes.if_open(node, |inode| inode.mirror.take());
        self.connection.guards.run(|_| Ok(())).await
    }
}
