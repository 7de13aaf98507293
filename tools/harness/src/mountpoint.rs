//! Finds and clears mounts without touching them, for one whose daemon is stopped would block us.

use std::fs;
use std::path::Path;

use crate::{Result, at};

const MOUNT_TABLE: &str = "/proc/self/mounts";

/// Whether anything, alive or dead, is mounted at this canonical path.
pub(crate) fn is_mounted(path: &Path) -> Result<bool> {
    let table = fs::read(MOUNT_TABLE).map_err(at(MOUNT_TABLE))?;
    let escaped = path.to_string_lossy().replace('\\', "\\134").replace(' ', "\\040");
    Ok(String::from_utf8_lossy(&table).lines().any(|line| line.split(' ').nth(1) == Some(&escaped)))
}

/// Detaches whatever is mounted there.
pub(crate) fn clear(path: &Path) -> Result<()> {
    while is_mounted(path)? {
        // A daemon that is stopping may get there first.
        if let Err(error) = fuse::unmount(path)
            && is_mounted(path)?
        {
            return Err(error.into());
        }
    }
    Ok(())
}
