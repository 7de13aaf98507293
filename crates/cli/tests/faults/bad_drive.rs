//! Unreadable sectors, hung reads and slow syncs, injected beneath the daemons by `bad_drive.c`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use tempfile::TempDir;

pub struct BadDrives(TempDir);

impl BadDrives {
    pub fn new() -> Result<Self> {
        let drives = Self(tempfile::tempdir()?);
        let (dir, real) = (drives.0.path().display(), crate::scene::binary().display());
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/bad_drive.c");
        let (define, library) = (format!("-DDIR=\"{dir}\""), format!("{dir}/bad_drive.so"));
        let arguments = ["-shared", "-fPIC", &define, "-o", &library, source, "-ldl"];
        ensure!(Command::new("cc").args(arguments).status()?.success(), "cannot compile {source}");
        fs::write(drives.binary(), format!("#!/bin/sh\nLD_PRELOAD='{library}' exec '{real}' \"$@\"\n"))?;
        fs::set_permissions(drives.binary(), fs::Permissions::from_mode(0o755))?;
        Ok(drives)
    }

    /// What to start the cluster from.
    pub fn binary(&self) -> PathBuf {
        self.0.path().join("stripeline")
    }

    /// Makes every read by a process wait, or lets them go on.
    pub fn set_reads_hung(&self, pid: u32, hung: bool) -> Result<()> {
        let flag = self.0.path().join(format!("hung-{pid}"));
        Ok(if hung { fs::write(flag, "") } else { fs::remove_file(flag) }?)
    }

    /// Makes each sync by a process take a second.
    pub fn slow_syncs(&self, pid: u32) -> Result<()> {
        Ok(fs::write(self.0.path().join(format!("slow-{pid}")), "")?)
    }

    /// Every read of the 512-byte sectors that hold these offsets of these files fails, all from the same moment.
    pub fn spoil_sectors(&self, places: &[(PathBuf, usize)]) -> Result<()> {
        let mut list = String::new();
        for (file, offset) in places {
            let start = offset / 512 * 512;
            list += &format!("{} {start} {}\n", file.canonicalize()?.display(), start + 512);
        }
        let draft = self.0.path().join("draft");
        fs::write(&draft, list)?;
        Ok(fs::rename(draft, self.0.path().join("unreadable"))?)
    }
}
