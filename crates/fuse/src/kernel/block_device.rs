//! Mounts as `fuseblk`, so that `syncfs` and `sync` reach the mount.
//!
//! For a plain FUSE mount the kernel answers those calls by itself, and so confirms writes that are only in a buffer.
//! From Linux 6.18 on, it passes them on if the mount has a block device. This one is an empty loop device, which nothing ever reads.
//! On older kernels it is backed by the [bell](super::sync_bell).

use std::ffi::{CString, c_int};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mount::MountFlags;
use rustix::thread::UnshareFlags;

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
    pub file: Arc<File>,
}

/// Returns the connection to the kernel. That takes root, and the right to make a loop device. `directory` must be absolute.
pub(crate) fn mount(
    source: &str,
    directory: &Path,
    flags: MountFlags,
    backing: Option<File>,
) -> io::Result<(OwnedFd, LoopDevice)> {
    // The last holder of such a mount waits for this process to answer. That would be this process itself, for ever, if
    // it were killed as the last in its mount namespace. Held by a descriptor, the namespace ends after the connection.
    static NAMESPACE: OnceLock<File> = OnceLock::new();
    let namespace = File::open("/proc/self/ns/mnt")?;
    NAMESPACE.get_or_init(|| namespace);

    let nothing = || memfd_create("stripeline", MemfdFlags::CLOEXEC).map(File::from);
    let device = loop_device(&backing.map_or_else(nothing, Ok)?)?;
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    let options = format!(
        "fd={},rootmode=40000,user_id=0,group_id=0,default_permissions,allow_other",
        connection.as_raw_fd()
    );
    let options = CString::new(options)?;
    let mount =
        |source: &str| rustix::mount::mount(source, directory, "fuseblk.stripeline", flags, &*options);
    under_name(&device.path, source, || Ok(mount(source)?)).or_else(|error| {
        tracing::debug!("cannot mount under the name {source}: {error}");
        mount(&device.path)
    })?;
    Ok((connection.into(), device))
}

/// Runs `work` in a directory where the relative path `name` leads to the device. The table of mounts shows the path by
/// which the kernel was given the device, and tools take `/dev/loop0` for a local disk.
#[allow(unsafe_code, reason = "rustix has no safe form of this call")]
fn under_name(device: &str, name: &str, work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    // `$TMPDIR` may be on the new mount, which answers nothing yet when this is removed.
    let scratch =
        tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o700)).tempdir_in("/run")?;
    let link = scratch.path().join(name);
    link.parent().map(fs::create_dir_all).transpose()?;
    symlink(device, link)?;
    let enter = || {
        // SAFETY: only the working directory is unshared, so every descriptor stays valid.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FS) }?;
        std::env::set_current_dir(&scratch).and_then(|()| work())
    };
    std::thread::scope(|scope| scope.spawn(enter).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The device is freed once it is neither open nor mounted.
#[allow(unsafe_code, reason = "no library of ours wraps these calls")]
fn loop_device(backing: &File) -> io::Result<LoopDevice> {
    let check = |result: c_int| if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) };
    let control = File::open("/dev/loop-control")?;
    let config = LoopConfig {
        backing_file: backing.as_raw_fd(),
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
            configured => return configured.map(|file| LoopDevice { path, file: Arc::new(file) }),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}
