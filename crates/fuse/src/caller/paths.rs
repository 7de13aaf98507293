//! Follows the path in a caller's system call, because FUSE does not say which step of a walk is the last.

use std::io;
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};

use client::namespace::Credentials;
use rustix::fs::{AtFlags, Dev, FileType, Gid, Mode, OFlags, ResolveFlags, StatxFlags};
use rustix::io::Errno;

use crate::caller::descriptors::{Kept, path_of};
use crate::caller::thread::Thread;

/// The kernel's limit on symbolic links in one walk.
const LINKS_MAX: usize = 40;

/// A path among a system call's arguments.
#[derive(Clone, Copy)]
pub(crate) struct PathArgument {
    /// Where a relative path starts. It may be `AT_FDCWD`.
    pub start: RawFd,
    pub address: u64,
    pub follows_last_link: bool,
}

impl PathArgument {
    /// Where the path leads, for the caller and with its rights. `device` is the mount's. None if the caller's
    /// request comes from an overlay, which has the mount as a layer and judges by rules of its own.
    ///
    /// It goes name by name, because the kernel would take `/` and `/proc/self` for the mount's own.
    /// Run it [apart](super::apart), on a thread that then ends: it waits for the mount, and changes the thread's ids.
    pub(crate) fn follow(self, thread: Thread, user: &Credentials, device: Dev) -> io::Result<Option<Kept>> {
        let home = format!("/proc/{}", thread.0);
        let of_caller = |name: &str| rustix::fs::open(format!("{home}/{name}"), OFlags::PATH, Mode::empty());
        let (path, root) = (self.read(thread)?, of_caller("root")?);
        let mut here = match self.start {
            _ if path.starts_with(b"/") => root.try_clone()?,
            libc::AT_FDCWD => of_caller("cwd")?,
            start => of_caller(&format!("fd/{start}"))?,
        };
        let home_directory = of_caller("")?;
        // Only root on the host may read this.
        let is_in_overlay =
            std::fs::read_to_string(format!("{home}/stack")).map(|it| it.contains(" ovl_")).ok();
        // Root is squashed only inside the mount.
        let is_root = user.uid == crate::confinement::squashed(0) && std::fs::metadata(&home)?.uid() == 0;
        if rustix::process::geteuid().is_root() {
            let groups = Vec::from_iter(user.groups.iter().map(|&group| Gid::from_raw(group)));
            let _a_container_may_forbid_it = rustix::thread::set_thread_groups(&groups);
        }
        let (mut names, mut links) = (names_backwards(&path), 0);
        // The caller's `/proc`, while the walk is in or below its own directory there. That is taken from the mount's `/proc`,
        // and what lies above it may be hidden from the caller.
        let mut above_home = None;
        while let Some(name) = names.pop() {
            let is_inside = Kept::at(&path_of(&here))?.device == device;
            if name == b".."
                && position(&here)? == position(&home_directory)?
                && let Some(above) = above_home.take()
            {
                here = above;
                continue;
            }
            // A process may always look into its own directory, whoever owns that.
            let is_home = above_home.is_some();
            act_as(if is_home || is_root && !is_inside { 0 } else { user.uid }, user.gid);
            if name == b".." && position(&here)? == position(&root)? {
                continue;
            }
            let step = |flags| rustix::fs::openat(&here, &name[..], OFlags::PATH | flags, Mode::empty());
            let is_on = |magic| !is_inside && rustix::fs::fstatfs(&here).is_ok_and(|it| it.f_type == magic);
            let next = if is_on(libc::OVERLAYFS_SUPER_MAGIC) && is_in_overlay != Some(false) {
                // The caller may be inside this very lookup, waiting for the mount as one of the overlay's layers.
                let (flags, cached) = (OFlags::PATH | OFlags::NOFOLLOW, ResolveFlags::CACHED);
                match rustix::fs::openat2(&here, &name[..], flags, Mode::empty(), cached) {
                    Ok(next) => next,
                    Err(_) if is_in_overlay == Some(true) => return Ok(None),
                    Err(_) => return Err(Errno::ACCESS.into()),
                }
            } else {
                step(OFlags::NOFOLLOW)?
            };
            let follows = self.follows_last_link || !names.is_empty() || path.ends_with(b"/");
            if !follows || FileType::from_raw_mode(kept(&next)?.stx_mode.into()) != FileType::Symlink {
                here = next;
            } else if is_on(rustix::fs::PROC_SUPER_MAGIC) {
                let is_own = is_home || is_root || kept(&next)?.stx_uid == user.uid;
                if name == b"self" || name == b"thread-self" {
                    if name != b"self" {
                        names.extend(names_backwards(format!("task/{}", thread.0).as_bytes()));
                    }
                    above_home = Some(std::mem::replace(&mut here, home_directory.try_clone()?));
                } else if is_own {
                    (here, above_home) = (step(OFlags::empty())?, None);
                } else {
                    // This thread may still look into other users' processes, which the caller may not.
                    return Err(Errno::ACCESS.into());
                }
            } else if links == LINKS_MAX {
                return Err(Errno::LOOP.into());
            } else {
                let target = rustix::fs::readlinkat(&next, "", Vec::new())?.into_bytes();
                if target.starts_with(b"/") {
                    here = root.try_clone()?;
                }
                names.extend(names_backwards(&target));
                links += 1;
            }
        }
        Kept::at(&path_of(&here)).map(Some)
    }

    /// A null pointer stands for the empty path.
    fn read(self, thread: Thread) -> io::Result<Vec<u8>> {
        let mut path = vec![0; libc::PATH_MAX as usize];
        if self.address != 0 {
            let _ends_with_the_mapping = thread.memory()?.read_at(&mut path, self.address)?;
        }
        path.truncate(path.iter().position(|&byte| byte == 0).ok_or(Errno::NAMETOOLONG)?);
        Ok(path)
    }
}

fn names_backwards(path: &[u8]) -> Vec<Vec<u8>> {
    path.rsplit(|&byte| byte == b'/').filter(|name| !name.is_empty()).map(<[u8]>::to_vec).collect()
}

fn kept(file: &OwnedFd) -> io::Result<rustix::fs::Statx> {
    let wanted = StatxFlags::TYPE | StatxFlags::UID | StatxFlags::INO | StatxFlags::MNT_ID;
    Ok(rustix::fs::statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?)
}

fn position(directory: &OwnedFd) -> io::Result<(u64, u64)> {
    kept(directory).map(|it| (it.stx_mnt_id, it.stx_ino))
}

/// For this thread's use of files. It does nothing on a user's own mount, which has only that user's calls.
#[allow(unsafe_code, reason = "no library of ours wraps these calls")]
fn act_as(uid: u32, gid: u32) {
    // SAFETY: both take plain integers, and change only the calling thread.
    unsafe {
        libc::setfsgid(gid);
        libc::setfsuid(uid);
    }
}
