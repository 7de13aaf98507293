//! Clears a scratch cluster away even if the process that made it is killed.
//!
//! The janitor is a shell that waits on a pipe. The kernel closes our end however we die.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::{Result, at};

/// Set this to keep scratch clusters' data and logs.
const KEEP: &str = "STRIPELINE_KEEP";

pub(crate) struct Janitor(Child);

impl Janitor {
    pub fn hire(binary: &Path, dir: &Path) -> Result<Janitor> {
        let script = format!(
            r#"read -r _; "$0" local down --dir "$1"; [ -n "${KEEP}" ] || rm -rf --one-file-system "$1""#
        );
        let mut shell = Command::new("sh");
        shell.arg("-c").arg(script).arg(binary).arg(dir);
        // In a group of its own, it is spared the Ctrl-C that ends us.
        shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        shell.spawn().map(Janitor).map_err(at("sh"))
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}
