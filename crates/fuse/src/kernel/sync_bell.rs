//! Makes `sync` and `syncfs` wait for buffered writes on Linux before 6.18, which sends a mount no request for them.
//!
//! Both calls do write back the mount's [loop device](super::block_device), and wait for that. So the device is backed by a
//! file that this process serves, the *bell*. Before a write is answered, the mount *arms* the bell, by dirtying the device's
//! one sector in the page cache. A sync then *rings* it, by writing that sector back, and the mount holds that write until
//! its buffers have drained. The kernel's periodic write-back rings it too, which only drains them early.
//!
//! See `journal/sync-on-old-kernels.md`. [`super::sync_errors`] makes a `syncfs` fail.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, SystemTime};

use fuser::*;
use futures::future::BoxFuture;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
};

use crate::caller::apart::apart_with;
use crate::caller::descriptors::path_of;

const SECTOR: [u8; 512] = [0; 512];

/// The first release that passes `syncfs` on to a mount with a block device.
const FIRST_WITH_SYNCFS: [u32; 2] = [6, 18];

/// The bell's attributes never change, so `losetup` need not wait for a stopped mount to see them.
const ATTRIBUTES_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// Whether this kernel may need a bell. A wrong guess is safe, because the mount buffers only after it has seen a `syncfs` arrive.
pub(crate) fn is_kernel_old() -> bool {
    is_before_syncfs(rustix::system::uname().release())
}

fn is_before_syncfs(release: &CStr) -> bool {
    let release = release.to_string_lossy();
    let numbers = release.split(|it: char| !it.is_ascii_digit()).map_while(|it| it.parse::<u32>().ok());
    numbers.take(2).lt(FIRST_WITH_SYNCFS)
}

/// The mount's side of the bell. Until it is attached to a device, arming it does nothing.
#[derive(Default)]
pub(crate) struct Bell {
    device: OnceLock<Weak<File>>,
    /// How many rings have begun, and how many have been answered.
    rings: AtomicU64,
    answers: AtomicU64,
    /// The sector was dirtied after one fewer rings than this had begun. So while this exceeds `rings`, a ring is still to come.
    armed_for: AtomicU64,
}

impl Bell {
    /// Returns the file that is to back the loop device. At each ring, `drain` saves what was buffered before it, and tells
    /// whether the sync may succeed. It runs on the caller's tokio runtime.
    pub(crate) fn serve(
        self: &Arc<Self>,
        drain: impl Fn() -> BoxFuture<'static, bool> + Send + 'static,
    ) -> io::Result<File> {
        let (rings, rung) = mpsc::channel::<Ring>();
        let file = BellFile(rings).mount()?;
        let (bell, runtime) = (self.clone(), tokio::runtime::Handle::current());
        // The file's own thread may wake no task, so this one does.
        let relay = move || {
            for ring in rung {
                // Count the ring first: a write that the drain misses must arm the bell again.
                bell.rings.fetch_add(1, SeqCst);
                // The device's last close writes it back too, and may be blocking the runtime. The mount is gone by then.
                let is_drained =
                    bell.device().is_none() || runtime.block_on(runtime.spawn(drain())).unwrap_or(false);
                bell.answers.fetch_add(1, SeqCst);
                let _may_have_ended = ring.send(is_drained);
            }
        };
        std::thread::Builder::new().name("sync-bell".into()).spawn(relay)?;
        Ok(file)
    }

    /// `device` is backed by the file that [`Self::serve`] returned.
    pub(crate) fn attach(&self, device: &Arc<File>) {
        self.device.get_or_init(|| Arc::downgrade(device));
    }

    fn device(&self) -> Option<Arc<File>> {
        self.device.get()?.upgrade()
    }

    /// Once this returns, every sync waits for all that was buffered before the call. It makes a system call only once for each ring.
    pub(crate) fn arm(&self) -> io::Result<()> {
        let next_ring = self.rings.load(SeqCst) + 1;
        if self.armed_for.load(SeqCst) < next_ring
            && let Some(device) = self.device()
        {
            device.write_all_at(&SECTOR, 0)?;
            self.armed_for.fetch_max(next_ring, SeqCst);
        }
        Ok(())
    }

    /// Whether the bell rings, and is answered, before `sync` returns. If no bell is attached, `sync` is not called.
    pub(crate) fn holds_up(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<bool> {
        let answers = self.answers.load(SeqCst);
        if self.device().is_some() {
            self.arm().and_then(|()| sync())?;
        }
        Ok(self.answers.load(SeqCst) > answers)
    }
}

/// Takes the answer to one ring: whether the sector's write succeeds.
type Ring = mpsc::Sender<bool>;

/// A file system whose root is the bell. It is attached nowhere, and ends when the loop device lets go of it.
struct BellFile(mpsc::Sender<Ring>);

impl BellFile {
    /// Only the serving thread keeps the connection open. If this process is killed, closing the dirty device waits for the bell,
    /// and would wait for ever if the connection were behind it in the same table of descriptors.
    #[allow(unsafe_code, reason = "the serving thread has a table of descriptors of its own")]
    fn mount(self) -> io::Result<File> {
        let connection = File::options().read(true).write(true).open("/dev/fuse")?;
        let number = connection.as_raw_fd();
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_set_string(&context, "fd", number.to_string())?;
        for (key, value) in [("rootmode", "100000"), ("user_id", "0"), ("group_id", "0")] {
            fsconfig_set_string(&context, key, value)?;
        }
        fsconfig_create(&context)?;
        let root = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;

        let (started, has_started) = mpsc::channel();
        apart_with(number, move || {
            // SAFETY: this thread's copy of the descriptor has no other owner.
            let connection = unsafe { OwnedFd::from_raw_fd(number) };
            // As for the daemon's own table: see `block_device::mount`.
            let _namespace = File::open("/proc/self/ns/mnt")?;
            started.send(()).map_err(io::Error::other)?;
            Session::from_fd(self, connection, SessionACL::All, Config::default())
                .and_then(Session::run)
                .inspect_err(|error| tracing::error!("`sync` no longer reaches the mount: {error}"))
        })?;
        has_started.recv().map_err(io::Error::other)?;
        drop(connection);

        let file = File::options().read(true).write(true).open(path_of(&root))?;
        // Old loop drivers take the size that the kernel has cached.
        file.metadata()?;
        Ok(file)
    }
}

#[rustfmt::skip] // One line for each argument would bury the work under the signatures.
impl Filesystem for BellFile {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (size, never) = (SECTOR.len() as u64, SystemTime::UNIX_EPOCH);
        reply.attr(&ATTRIBUTES_LIFETIME, &FileAttr {
            ino, size, blocks: 1, atime: never, mtime: never, ctime: never, crtime: never, kind: FileType::RegularFile,
            perm: 0o600, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: size as u32, flags: 0,
        });
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(&self, _: &Request, _: INodeNo, _: FileHandle, _: u64, length: u32, _: OpenFlags, _: Option<LockOwner>, reply: ReplyData) {
        reply.data(&SECTOR[..SECTOR.len().min(length as usize)]);
    }

    fn write(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, bytes: &[u8], _: WriteFlags, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let (ring, answer) = mpsc::channel();
        match self.0.send(ring).is_ok() && answer.recv() == Ok(true) {
            true => reply.written(bytes.len() as u32),
            false => reply.error(Errno::EIO),
        }
    }

    // `fuser` would log a warning for each of these.

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &std::ffi::OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn releases_are_compared_by_their_first_two_numbers() {
        for old in [c"5.14.0-503.el9.x86_64", c"6.9.12", c"6.17-rc1", c"unknown"] {
            assert!(is_before_syncfs(old), "{old:?}");
        }
        for new in [c"6.18", c"6.18.0-1-amd64", c"6.100.1", c"7.0.0"] {
            assert!(!is_before_syncfs(new), "{new:?}");
        }
    }
}
