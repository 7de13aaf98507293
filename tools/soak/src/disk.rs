//! A daemon's own disk: ext4 on a loop device, which can fill up, fail and lose power. Needs root.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::shell::{self, Tether};

/// `EXT4_IOC_SHUTDOWN`, and its flag for flushing neither data nor the journal.
const SHUT_DOWN: libc::Ioctl = 0x8004_587d_u32 as libc::Ioctl;
const WITHOUT_FLUSHING: u32 = 2;

/// A file system in a sparse file.
pub struct Disk {
    mount_point: PathBuf,
    _unmounter: Tether,
}

impl Disk {
    /// Makes a disk, and makes `home` a link to a directory on it.
    pub(crate) fn new(home: &Path, bytes: u64) -> Result<Disk> {
        let mount_point = home.with_extension("disk");
        let at = mount_point.display();
        let _unmounter = Tether::new(&[], &format!("umount -lq '{at}'"))?;
        shell::run(&format!(
            "mkdir '{at}'; truncate -s {bytes} '{at}.image'
             mkfs.ext4 -q -m 0 -b 4096 -N 4096 -E lazy_journal_init=1 '{at}.image'"
        ))?;
        let disk = Disk { mount_point, _unmounter };
        shell::run(&disk.mount_command())?;
        fs::create_dir(disk.mount_point.join("data"))?;
        rustix::fs::syncfs(File::open(&disk.mount_point)?)?;
        std::os::unix::fs::symlink(disk.mount_point.join("data"), home)?;
        Ok(disk)
    }

    /// From now on every write and sync fails with EIO, and what was not synced is lost.
    #[allow(unsafe_code, reason = "an ioctl that no library wraps")]
    pub fn fail(&self) -> Result<()> {
        let root = File::open(&self.mount_point)?;
        // SAFETY: the descriptor is open, and the kernel only reads one u32 from the pointer.
        let result = unsafe { libc::ioctl(root.as_raw_fd(), SHUT_DOWN, &WITHOUT_FLUSHING) };
        ensure!(result == 0, "cannot shut down a file system: {}", std::io::Error::last_os_error());
        Ok(())
    }

    /// Brings failed disks back, as a reboot would. Their daemons must be gone.
    ///
    /// One shell does it for all. Each child of this process closes copies of its descriptors, and while the cluster is
    /// down that takes 2 s for each that holds a lock.
    pub fn power_on<'a>(disks: impl IntoIterator<Item = &'a Disk>) -> Result<()> {
        // Mounting gives the dead file system again while anything holds it. Removing the mount point takes it
        // from other mount namespaces. A forked child may hold it for a moment, so try until it takes a write.
        let remount = |disk: &Disk| {
            let (at, mount) = (disk.mount_point.display(), disk.mount_command());
            format!(
                "if ! touch '{at}/data/../powered'; then
                     umount '{at}'; rmdir '{at}'; mkdir '{at}'; {mount}; touch '{at}/powered'
                 fi
                 rm '{at}/powered'\n"
            )
        };
        let script = String::from_iter(disks.into_iter().map(remount));
        Ok(harness::wait_until("the disks to come back", || Ok(shell::run(&script).is_ok()))?)
    }

    /// Every write waits, uninterruptibly, until the guard is dropped.
    pub fn freeze(&self) -> Result<impl Sized + use<>> {
        let at = self.mount_point.display();
        let thawer = Tether::new(&[], &format!("fsfreeze -u '{at}'"))?;
        shell::run(&format!("fsfreeze -f '{at}'"))?;
        Ok(thawer)
    }

    /// Takes every free block, as a careless neighbour would, until [`Disk::unclutter`].
    pub fn fill(&self) -> Result<()> {
        let ballast = File::create(self.mount_point.join("ballast"))?;
        for step in [64 << 20, 1 << 20, 4096] {
            let flags = rustix::fs::FallocateFlags::empty();
            while rustix::fs::fallocate(&ballast, flags, ballast.metadata()?.len(), step).is_ok() {}
        }
        Ok(())
    }

    /// Gives back what [`Disk::fill`] took.
    pub fn unclutter(&self) -> Result<()> {
        Ok(fs::remove_file(self.mount_point.join("ballast"))?)
    }

    fn mount_command(&self) -> String {
        format!("mount -o loop,discard,noinit_itable '{0}.image' '{0}'", self.mount_point.display())
    }
}

#[test]
fn power_loss_keeps_only_what_was_synced_as_root() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let home = dir.path().join("home");
    let disk = Disk::new(&home, 64 << 20)?;
    fs::write(home.join("synced"), "kept")?;
    File::open(home.join("synced"))?.sync_all()?;
    fs::write(home.join("unsynced"), "lost")?;

    let _copy_of_the_mounts = Tether::new(&["unshare", "--mount"], "")?;
    disk.fail()?;
    assert!(fs::write(home.join("late"), "refused").is_err());
    Disk::power_on([&disk])?;
    assert_eq!(fs::read(home.join("synced"))?, b"kept");
    assert_eq!(fs::read(home.join("unsynced")).unwrap_or_default(), b"");

    disk.fill()?;
    assert!(fs::write(home.join("large"), [1; 1 << 16]).is_err());
    disk.unclutter()?;
    Ok(fs::write(home.join("large"), [1; 1 << 16])?)
}
