//! What the kernel reports about the drive and the file system under a file, as far as crash safety depends on it.
//!
//! See `journal/trusting-the-machine.md`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, fstatfs, major, minor, statx};

use crate::{BLOCK, Hazard};

/// Values of `f_type`.
const XFS: u32 = 0x5846_5342;
const BTRFS: u32 = 0x9123_683e;
const ZFS: u32 = 0x2fc1_2fc1;

/// The inode in which ext4 keeps an internal journal.
const JOURNAL_INODE: u32 = 8;

/// The hazards that can be seen without writing to a directory.
pub(crate) fn hazards(directory: &File) -> Vec<Hazard> {
    let large_sectors = physical_sector(directory).filter(|&bytes| bytes > BLOCK).map(Hazard::LargeSectors);
    let copy_on_write = matches!(file_system(directory), Some(BTRFS | ZFS)).then_some(Hazard::CopyOnWrite);
    large_sectors.into_iter().chain(copy_on_write).collect()
}

/// Refuses a file whose direct I/O needs more alignment than a [`BLOCK`], because every such call would fail with `EINVAL`.
pub(crate) fn check_alignment(file: &File) -> io::Result<()> {
    let alignment = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?.stx_dio_offset_align as usize;
    if alignment > BLOCK {
        return Err(io::Error::new(io::ErrorKind::Unsupported, Hazard::LargeSectors(alignment).to_string()));
    }
    Ok(())
}

/// Whether a direct write that extends this file reaches stable storage before the file's new length does.
///
/// XFS and ext4 extend a file only once the write has completed, but its data may then still be in the drive's cache. So the
/// journal must flush that cache before it commits the length.
pub(crate) fn stores_data_before_length(file: &File) -> bool {
    file_system(file) == Some(XFS) || ext4_flushes_before_commits(file).unwrap_or(false)
}

/// Only ext4's default set-up is trusted: `data=ordered`, barriers, and a journal on the same drive as the data.
///
/// A commit flushes the cache of the journal's drive. With an external journal, that leaves direct writes in the cache of the
/// other drive. With no journal there is no `data=` option, and `journal_async_commit`, which lets a commit overtake the
/// flush, cannot be combined with `data=ordered`.
fn ext4_flushes_before_commits(file: &File) -> Option<bool> {
    let device = sysfs_directory(file)?;
    let name = device.file_name()?.to_str()?;
    let options = fs::read_to_string(format!("/proc/fs/ext4/{name}/options")).ok()?;
    let has_option = |wanted| options.lines().any(|option| option == wanted);
    // The kernel lists an internal journal as `sda1-8`, and an external one under the name of the journal's own device.
    let has_internal_journal = Path::new(&format!("/proc/fs/jbd2/{name}-{JOURNAL_INODE}")).exists();
    Some(has_option("data=ordered") && has_option("barrier") && has_internal_journal)
}

/// The unit that the drive rewrites whole, and that a power cut can tear. A drive may accept smaller, logical sectors.
fn physical_sector(file: &File) -> Option<usize> {
    let device = sysfs_directory(file)?;
    let drive = if device.join("partition").exists() { device.parent()? } else { &device };
    fs::read_to_string(drive.join("queue/physical_block_size")).ok()?.trim().parse().ok()
}

/// `None` if the file system has no single block device, like tmpfs and btrfs.
fn sysfs_directory(file: &File) -> Option<PathBuf> {
    let device = file.metadata().ok()?.dev();
    fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()
}

fn file_system(file: &File) -> Option<u32> {
    Some(fstatfs(file).ok()?.f_type as u32)
}

#[cfg(test)]
mod tests {
    use std::io::BufRead;
    use std::process::{Command, Stdio};

    use crate::{Access, Host};

    /// Whether the ext4 that `script` mounts on `top`, from the file `image`, is trusted. The mount is in a namespace of its
    /// own, which ends with the shell when its input is closed.
    fn is_trusted(script: &str) -> bool {
        let scratch = tempfile::tempdir().unwrap();
        let script = format!("truncate -s 32M image; mkdir top; {script}; echo ready; read -r _");
        let mut shell = Command::new("unshare");
        shell.args(["--mount", "sh", "-ec", &script]).current_dir(&scratch);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let said = std::io::BufReader::new(shell.stdout.take().unwrap()).lines().next();
        assert_eq!(said.unwrap().unwrap(), "ready");
        let disk = Host::real().open_disk(format!("/proc/{}/cwd/top/node", shell.id()).as_ref()).unwrap();
        let verdict = disk.open("log", Access::Direct).unwrap().stores_data_before_length();
        shell.wait().unwrap();
        verdict
    }

    #[tokio::test]
    async fn as_root_only_ext4_in_its_default_mode_is_trusted_to_store_data_before_length() {
        for (features, options, verdict) in [
            ("has_journal", "defaults", true),
            ("^has_journal", "defaults", false),
            ("has_journal", "data=writeback,journal_async_commit", false),
            ("has_journal", "nobarrier", false),
        ] {
            let script = format!("mkfs.ext4 -q -O {features} image; mount -o loop,{options} image top");
            assert_eq!(is_trusted(&script), verdict, "{features}, {options}");
        }
    }

    #[tokio::test]
    async fn as_root_ext4_with_an_external_journal_is_not_trusted() {
        // The journal's device is detached while it is in use, so it goes with the mount.
        let script = r#"truncate -s 16M journal; journal=$(losetup --find --show journal)
            (trap 'losetup --detach "$journal"' EXIT
            mke2fs -q -b 4096 -O journal_dev "$journal"; mkfs.ext4 -q -b 4096 -J "device=$journal" image
            mount -o loop,data=ordered image top) >&2"#;
        assert!(!is_trusted(script));
    }
}
