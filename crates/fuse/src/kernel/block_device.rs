//! Mounts as `fuseblk`, so that `syncfs` and `sync` reach the mount.
//!
//! For a plain FUSE mount the kernel answers those calls by itself, and so confirms writes that are only in a buffer.
//! From Linux 6.18 on, it passes them on if the mount has a block device. This one is an empty loop device, which nothing ever reads.

use std::ffi::{CString, c_int};
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mount::MountFlags;

/// From `linux/loop.h`.
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;

/// Another process may take a free loop device first.
const ATTEMPTS: usize = 100;

/// `struct loop_config`, with the fields that stay zero left unnamed.
#[repr(C)]
struct LoopConfig {
    backing_file: c_int,
    before_flags: [u32; 14],
    flags: u32,
    after_flags: [u64; 30],
}

const _: () = assert!(size_of::<LoopConfig>() == 304);

/// Its number is not given to another mount for as long as this is kept.
pub(crate) struct LoopDevice {
    pub path: String,
    _open: File,
}

/// Returns the connection to the kernel. That takes root, and the right to make a loop device.
pub(crate) fn mount(directory: &Path, no_atime: bool) -> io::Result<(OwnedFd, LoopDevice)> {
    // The last holder of such a mount waits for this process to answer. That would be this process itself, for ever, if
    // it were killed as the last in its mount namespace. Held by a descriptor, the namespace ends after the connection.
    static NAMESPACE: OnceLock<File> = OnceLock::new();
    let namespace = File::open("/proc/self/ns/mnt")?;
    NAMESPACE.get_or_init(|| namespace);

    let device = empty_device()?;
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    let options = format!(
        "fd={},rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other",
        connection.as_raw_fd()
    );
    let mut flags = MountFlags::NOSUID | MountFlags::NODEV;
    flags.set(MountFlags::NOATIME, no_atime);
    rustix::mount::mount(
        &device.path,
        directory,
        "fuseblk.stripeline",
        flags,
        CString::new(options)?.as_c_str(),
    )?;
    Ok((connection.into(), device))
}

/// The device is freed once it is neither open nor mounted.
#[allow(unsafe_code, reason = "no library of ours wraps these calls")]
fn empty_device() -> io::Result<LoopDevice> {
    let check = |result: c_int| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    let (control, nothing) =
        (File::open("/dev/loop-control")?, memfd_create("stripeline", MemfdFlags::CLOEXEC)?);
    let config = LoopConfig {
        backing_file: nothing.as_raw_fd(),
        before_flags: [0; 14],
        flags: LO_FLAGS_AUTOCLEAR,
        after_flags: [0; 30],
    };
    for _ in 0..ATTEMPTS {
        // SAFETY: no memory is involved.
        let number = check(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{number}");
        let configured = File::options().read(true).write(true).open(&path).and_then(|device| {
            // SAFETY: the structure has the layout that the command reads.
            check(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })
                .map(|_| device)
        });
        match configured {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
            configured => return configured.map(|_open| LoopDevice { path, _open }),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}
